package publication

import (
	"slices"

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
	laterTable := &schema.Table{Columns: []schema.Column{later}}
	if !hasOutdatedValues(earlierTable, laterTable) && !earlierTable.HasChangedType(laterTable, hasOtherFields) {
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
func (r *route) reshapeValues() (err error) {
	for index := range r.outdatedShapes {
		value := &r.values[r.inputIndexes[index]]
		if *value, err = r.reshapeValue(index, *value); err != nil {
			return err
		}
	}
	return nil
}

// reshapeValue converts an input value to the type of the output column at index.
func (r *route) reshapeValue(index int, value entry.Value) (entry.Value, error) {
	shape := r.outdatedShapes[index]
	if shape == nil || value.IsNull() || value.IsUnchanged() {
		return value, nil
	}
	data, err := shape.AppendReshaped(nil, r.output.Columns[index].Type, value.GetData())
	if err != nil {
		return nil, errOutdatedValue
	}
	return entry.AppendValue(nil, data), nil
}

// hasOtherFields reports whether a composite type has gained or lost a field.
func hasOtherFields(earlier, later *schema.Type) bool {
	return !slices.Equal(datum.ListFieldIndexes(earlier), datum.ListFieldIndexes(later))
}
