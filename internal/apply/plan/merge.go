package plan

import (
	"bytes"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxMergedIndexRowSize bounds the indexed values of a row version that is left unwritten. A B-tree
// accepts 2,704 bytes, but the stored form of jsonb can be several times as large as its send format.
const maxMergedIndexRowSize = 400

// mergeStep merges next into the last write of its row, if that hides no conflict. It returns the index of the
// step that then writes the row.
func (p *Planner) mergeStep(batch *Batch, last write, next *step, oldKey, newKey Key) (index int32, isMerged bool) {
	table := next.table
	previous := batch.findMergeableStep(last, table)
	switch {
	case previous != nil && previous.Kind == target.ProbeKey && next.Kind == target.Insert:
		return last.index, p.replaceProbe(previous, next)
	case previous == nil || !previous.Kind.IsChange() || table.QueryKinds&(previous.Kind|next.Kind) != 0 || !table.AcceptsMerge():
		return 0, false
	case next.Kind == target.Insert:
		return p.mergeReinsert(batch, last.index, next)
	case previous.Kind == target.Delete:
		return 0, false
	case next.Kind == target.Delete:
		return last.index, p.mergeDelete(batch, previous, next)
	case table.Key != nil && len(next.Old) > 0:
		return last.index, newKey != oldKey && p.isWrittenBefore(newKey, previous) && p.mergeKeyChange(batch, previous, next)
	case table.Key != nil:
		return last.index, p.loadVersion(previous, previous.New, p.newValues) && p.replaceVersion(batch, previous, next)
	case table.Source.Identity == schema.IdentityFull:
		isOrdered := newKey == oldKey || p.isWrittenBefore(newKey, previous)
		return last.index, isOrdered && p.loadVersion(previous, previous.New, p.oldValues) && p.replaceVersion(batch, previous, next)
	default:
		return 0, false // only the statement of next shows that its key matches exactly one row
	}
}

// isWrittenBefore reports whether the last write of key, if any, commits before s runs.
func (p *Planner) isWrittenBefore(key Key, s *step) bool {
	last, _ := p.tracker.get(key)
	return last.commitIndex <= s.dependency && (p.Earlier == nil || p.Earlier.GetDependency([]Key{key}) <= s.dependency)
}

// mergeKeyChange merges an UPDATE of the key. If previous has itself introduced the replaced key, a probe
// takes over the test that no row has it.
func (p *Planner) mergeKeyChange(batch *Batch, previous, next *step) bool {
	table := next.table
	if table.HasOtherUniqueIndex || table.IsSequential || len(table.Key) != len(table.GetMatchColumns()) || table.Source.Bound != nil ||
		previous.Kind == target.Update && len(previous.Old) == 0 {
		return false
	}
	probe := *previous
	probe.Operation = target.Operation{Kind: target.ProbeKey, Old: next.Old}
	if !p.loadVersion(previous, previous.New, p.oldValues) || !p.replaceVersion(batch, previous, next) {
		return false
	}
	batch.steps = append(batch.steps, probe)
	return true
}

// mergeDelete leaves the row version of previous unwritten. An UPDATE becomes the DELETE, and an INSERT a probe.
func (p *Planner) mergeDelete(batch *Batch, previous, next *step) bool {
	table := next.table
	if !table.CanReplaceRow() || len(table.Key) != len(table.GetMatchColumns()) || table.Source.Bound != nil || len(previous.Old) > 0 ||
		!p.loadVersion(previous, previous.New, p.oldValues) || mayExceedSizeLimit(previous, p.mergedValues) {
		return false
	}
	for index, value := range p.mergedValues {
		column := &table.Columns[index]
		if column.IsRestricted || column.Validations&target.ValidateIndexRow != 0 || column.IsNotNull && value.IsNull() || column.Validations != 0 && value.IsUnchanged() {
			return false
		}
	}
	replaced := previous.Operation
	previous.Operation = next.Operation
	if replaced.Kind == target.Insert {
		previous.Kind = target.ProbeKey
	}
	if table.HasChecks() {
		batch.steps = append(batch.steps, step{Operation: target.Operation{Kind: target.Validate, New: replaced.New}, table: table})
	}
	return true
}

// replaceProbe replaces a probe of mergeDelete by the INSERT next, which fails for the same key.
func (p *Planner) replaceProbe(probe, next *step) bool {
	if !p.loadVersion(probe, probe.Old, p.newValues) {
		return false
	}
	probe.Operation = next.Operation
	return true
}

// mergeReinsert turns a DELETE and the INSERT next into an UPDATE, and merges that in turn.
func (p *Planner) mergeReinsert(batch *Batch, deleteIndex int32, next *step) (index int32, isMerged bool) {
	deletion := &batch.steps[deleteIndex]
	if deletion.Kind != target.Delete || !next.table.CanReplaceRow() || !p.loadVersion(deletion, deletion.Old, p.newValues) {
		return 0, false
	}
	deletion.Operation = target.Operation{Kind: target.Update, New: next.New, IsPrepared: next.IsPrepared}
	if deletion.versionCount == 0 {
		return deleteIndex, true
	}
	index = deletion.previousIndex
	previous := batch.findMergeableStep(write{commitIndex: batch.commitIndex, index: index}, next.table)
	if previous == nil || previous.Kind&(target.Insert|target.Update) == 0 || !p.loadVersion(previous, previous.New, p.newValues) || !p.replaceVersion(batch, previous, next) {
		return deleteIndex, true
	}
	batch.cancelStep(deleteIndex)
	return index, true
}

// loadVersion sets mergedValues to a tuple of s, and reports whether its match columns are those of identity.
func (p *Planner) loadVersion(s *step, tuple entry.Tuple, identity []entry.Value) bool {
	p.mergedValues = resizeValues(p.mergedValues, len(identity))
	if tuple.Split(p.mergedValues) != nil {
		return false
	}
	values := p.mergedValues
	if s.table.Key == nil && s.HasUnchanged {
		values = make([]entry.Value, len(identity))
		if s.Old.Split(values) != nil {
			return false
		}
		for index := range values {
			values[index] = resolveValue(p.mergedValues[index], values[index])
		}
	}
	return areEqual(values, identity, s.table.GetMatchColumns())
}

// replaceVersion makes last write the row version of next instead of mergedValues, unless the subscriber might reject those.
func (p *Planner) replaceVersion(batch *Batch, last, next *step) bool {
	table := next.table
	values := p.mergedValues
	var needed, impossible target.OperationKind // of the validations
	if p.UniqueOrder != UniqueOrderNone {
		impossible = target.ValidateIndexRow // it may have caused the false conflict
	}
	canProbe := p.canSkipValues(batch, last)
	needsProbe := false
	hasUnchanged := false
	mayExceedLimit := mayExceedSizeLimit(last, values)
	for index, value := range p.newValues {
		column := &table.Columns[index]
		if values[index].IsUnchanged() {
			impossible |= column.Validations
		}
		if value.IsUnchanged() || bytes.Equal(value, values[index]) {
			hasUnchanged = hasUnchanged || values[index].IsUnchanged()
			continue
		}
		if column.IsRestricted || column.IsUnique && (next.KeepsDeferrableKeys || last.KeepsDeferrableKeys) ||
			column.IsNotNull && values[index].IsNull() || column.HasSizeLimit && mayExceedLimit {
			return false
		}
		needed |= column.Validations
		needsProbe = needsProbe || column.IsUnique && table.HasOtherUniqueIndex
		values[index] = value
	}
	if needed&impossible != 0 || needsProbe && !canProbe {
		return false
	}
	replaced := last.New
	last.New = next.New
	last.HasUnchanged = hasUnchanged
	if next.HasUnchanged {
		last.New = joinValues(values)
	}
	for _, kind := range [...]target.OperationKind{target.Validate, target.ValidateIndexRow} {
		if needed&kind != 0 {
			batch.steps = append(batch.steps, step{Operation: target.Operation{Kind: kind, New: replaced}, table: table})
		}
	}
	if needsProbe {
		batch.steps = append(batch.steps, step{Operation: target.Operation{Kind: target.ProbeUnique, New: replaced}, table: table, dependency: last.dependency})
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
