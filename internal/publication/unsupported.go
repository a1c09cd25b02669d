package publication

import (
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// checkType returns the reason why only NULL can be replicated in a column, or nil.
func checkType(column schema.Column) error {
	if err := datum.CheckSupported(column.Type); err != nil {
		return failure.FromError(err, failure.CodeUnsupportedType).WithColumn(column.Name)
	}
	return nil
}

// CheckTypes returns the reason why a value other than NULL in a published column would stop the
// subscription, or nil.
func (t *Target) CheckTypes() error {
	for _, column := range t.Table.Columns {
		if err := checkType(column); err != nil {
			return failure.FromError(err, failure.CodeUnsupportedType).WithTable(t.Table.Name)
		}
	}
	return nil
}

// listUnsupportedIndexes returns the indexes of the output columns that fail checkType.
func (r *route) listUnsupportedIndexes() (indexes []int) {
	for index, column := range r.output.Columns {
		if checkType(column) != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkUnsupportedValues returns a failure if a published column of an unsupported type has a value.
func (r *route) checkUnsupportedValues(row entry.Row) error {
	for _, tuple := range [...]entry.Tuple{row.Old, row.New} {
		if tuple.Split(r.values) != nil {
			continue // absent, or malformed, which appendTuple reports
		}
		for _, index := range r.unsupportedIndexes {
			if value := r.values[r.inputIndexes[index]]; !value.IsNull() && !value.IsUnchanged() {
				return r.wrapError(checkType(r.output.Columns[index]))
			}
		}
	}
	return nil
}
