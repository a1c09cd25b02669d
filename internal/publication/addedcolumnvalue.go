package publication

import (
	"errors"
	"slices"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

var errSeparateColumn = errors.New("a column was added to one of its partitions separately")

type fillKey struct {
	target *Target
	column string
}

// processAddedColumnValue adds a published column. Every partition of a target has its own AddedColumnValue,
// but the applier assigns the value to the whole target, so only the first is passed.
func (f *Filter) processAddedColumnValue(dst []byte, message entry.Message) ([]byte, error) {
	fill, err := entry.ParseAddedColumnValue(message)
	if err != nil {
		return dst, err
	}
	r, err := f.getRoute(fill.Table)
	if err != nil {
		return dst, err
	}
	index := slices.Index(r.inputIndexes, int(fill.ColumnIndex))
	if index < 0 {
		return dst, nil
	}
	if r.columnErr != nil {
		return f.failChange(dst, r, r.columnErr), nil
	}
	if cause := checkType(r.output.Columns[index]); cause != nil && !fill.Value.IsNull() {
		return f.failChange(dst, r, r.wrapError(cause)), nil
	}
	if fill.Value, err = r.reshapeValue(index, fill.Value); err != nil {
		return f.failChange(dst, r, r.wrapError(failure.New(failure.CodeOutdatedValue, "%v", err))), nil
	}
	if r.target.IsPartitioned {
		key := fillKey{r.target, r.output.Columns[index].Name}
		sentValue, isSent := f.details.fills[key]
		// A table that this transaction created may have gained the column before it was attached.
		isCreated := f.details.change != nil && slices.Contains(f.details.change.Created, r.input.OID)
		if isSent && sentValue == string(fill.Value) {
			return dst, nil
		}
		if isSent || isCreated || f.lacksRewrittenRows(r.target) {
			return f.failChange(dst, r, errSeparateColumn), nil
		}
		if f.details.fills == nil {
			f.details.isUsed = true
			f.details.fills = map[fillKey]string{}
		}
		f.details.fills[key] = string(fill.Value)
	}
	columns := slices.Clone(r.output.Columns)
	for position, column := range columns {
		// The subscriber's types already have their final names. A later change of the added column's type without a rewrite keeps the meaning of the value.
		if finalIndex := r.target.Table.FindColumnByNumber(column.Number); finalIndex >= 0 {
			if final := r.target.Table.Columns[finalIndex]; position == index {
				columns[position].Type, columns[position].TypeModifier = final.Type, final.TypeModifier
			} else if final.Type.OID == column.Type.OID {
				columns[position].Type = final.Type
			}
		}
	}
	after := r.target.newDescriptor(columns, r.output)
	before := r.target.newDescriptor(slices.Delete(slices.Clone(columns), index, index+1), r.output)
	return entry.AppendSchemaChange(f.startEntry(dst), []schema.TableChange{{
		Before: r.target.describeColumns(before), After: r.target.describeColumns(after), IsFullyPublished: r.target.IsFullyPublished,
		AddedValue: &schema.AddedValue{Column: r.output.Columns[index].Name, Value: fill.Value},
	}}), nil
}

// awaitFills records the columns that a partitioned target has beyond those of announced.
func (d *changeDescriber) awaitFills(target *Target, announced *schema.Table) {
	for _, column := range target.Table.Columns {
		if target.IsPartitioned && announced.FindColumnByNumber(column.Number) < 0 {
			if d.details.awaitedFills == nil {
				d.details.awaitedFills = map[fillKey]bool{}
			}
			d.details.awaitedFills[fillKey{target, column.Name}] = true
		}
	}
}

// hasOtherColumns reports whether the rows of a new partition have an added column before the subscriber does, or lack
// it after the subscriber has assigned its value.
func (d *changeDescriber) hasOtherColumns(r *route) bool {
	for key := range d.details.awaitedFills {
		if _, isSent := d.details.fills[key]; key.target == r.target && isSent != (r.output.FindColumn(key.column) >= 0) {
			return true
		}
	}
	return false
}
