package publication

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// findOutdatedShape returns the shape of a column's values if ALTER TYPE has since changed their send format, or nil.
func findOutdatedShape(earlier, later schema.Column) *datum.Shape {
	if earlier.Type.OID != later.Type.OID || earlier.Type == later.Type {
		return nil
	}
	earlierTable := &schema.Table{Columns: []schema.Column{earlier}}
	if !hasOutdatedValues(earlierTable, &schema.Table{Columns: []schema.Column{later}}) {
		return nil
	}
	shape := &datum.Shape{FieldIndexes: map[pg.OID][]int{}}
	for _, used := range earlierTable.ListTypes() {
		shape.Labels = append(shape.Labels, used.Labels...)
		shape.FieldIndexes[used.OID] = datum.ListFieldIndexes(used)
	}
	return shape
}

// reshapeValues replaces the outdated ones among the route's values.
func (r *route) reshapeValues() error {
	for index, shape := range r.outdatedShapes {
		value := &r.values[r.inputIndexes[index]]
		if value.IsNull() || value.IsUnchanged() {
			continue
		}
		data, err := shape.AppendReshaped(nil, r.output.Columns[index].Type, value.GetData())
		if err != nil {
			return errOutdatedValue
		}
		*value = entry.AppendValue(nil, data)
	}
	return nil
}
