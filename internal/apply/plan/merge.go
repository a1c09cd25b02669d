package plan

import (
	"bytes"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// maxMergedIndexRowSize bounds the indexed values of a row version that is left unwritten. A B-tree
// accepts 2,704 bytes, but the stored form of jsonb can be several times as large as its send format.
const maxMergedIndexRowSize = 400

// mergeUpdate replaces the row version that last writes with that of next, if that hides no conflict.
func (p *Planner) mergeUpdate(batch *Batch, last, next *step) bool {
	table := next.table
	// Without a key, only the statement of next shows that exactly one row matches.
	if last == nil || last.table != table || table.Key == nil || last.Kind == target.Delete || len(next.Old) > 0 {
		return false
	}
	p.mergedValues = resizeValues(p.mergedValues, len(table.Columns))
	values := p.mergedValues
	if last.New.Split(values) != nil || !areEqual(values, p.newValues, table.GetMatchColumns()) {
		return false
	}
	needsValidation := false
	hasUnchanged := false
	mayExceedLimit := mayExceedSizeLimit(last, values)
	for index, value := range p.newValues {
		column := &table.Columns[index]
		if value.IsUnchanged() || bytes.Equal(value, values[index]) {
			hasUnchanged = hasUnchanged || values[index].IsUnchanged()
			continue
		}
		if column.IsRestricted || column.IsNotNull && values[index].IsNull() || column.IsChecked && last.HasUnchanged ||
			column.HasSizeLimit && mayExceedLimit {
			return false
		}
		needsValidation = needsValidation || column.IsChecked
		values[index] = value
	}
	replaced := last.New
	last.New = next.New
	last.HasUnchanged = hasUnchanged
	if next.HasUnchanged {
		last.New = joinValues(values)
	}
	if needsValidation {
		batch.steps = append(batch.steps, step{Operation: target.Operation{Kind: target.Validate, New: replaced}, table: table})
	}
	return true
}

// mayExceedSizeLimit reports whether an index or a page may reject the row version that s writes with values.
func mayExceedSizeLimit(s *step, values []entry.Value) bool {
	if len(s.New) <= maxMergedIndexRowSize && !s.HasUnchanged {
		return false
	}
	size := 0
	for index, value := range values {
		if !s.table.Columns[index].HasSizeLimit {
			continue
		}
		size += len(value)
		if size > maxMergedIndexRowSize || value.IsUnchanged() {
			return true
		}
	}
	return false
}
