package plan

import (
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// minSkippingVersionCount is the number of earlier changes of a row in a batch from which its unique values can
// be left unwritten. That makes the table's further changes wait for all earlier batches.
const minSkippingVersionCount = 3

// A unique value that merging leaves unwritten conflicts if another row has it before it is replaced. That row
// has either acquired it in this batch, which valueHolders shows, or has it when the earlier batches have
// committed, which a target.ProbeUnique shows before the steps that wait for them. A value that passes from one
// row to another can cause a false conflict, so only UniqueOrderNone skips values.

// valueHolders maps each unique value that a batch has written in one table to its row, or to the zero
// rowIdentity if several rows have had it.
type valueHolders map[Key]rowIdentity

func (p *Planner) addHolder(holders valueHolders, table *target.Table, values []entry.Value) {
	row := getRowIdentity(table, values)
	for _, key := range p.getValueKeys(table, values) {
		if holder, isHeld := holders[key]; !isHeld {
			holders[key] = row
		} else if holder != row {
			holders[key] = rowIdentity{}
		}
	}
}

// allowSkipping lets later changes replace the unique values of next, if its row changes often. next must
// not be neutral.
func (p *Planner) allowSkipping(batch *Batch, next *step) {
	table := next.table
	if next.versionCount < minSkippingVersionCount || p.UniqueOrder != UniqueOrderNone || len(next.Old) > 0 ||
		table.Key == nil || table.HasOpaqueUniqueIndex || table.IsSequential || table.Source.Bound != nil {
		return
	}
	if batch.valueHolders[table] == nil {
		holders := valueHolders{}
		values := make([]entry.Value, len(table.Columns))
		for index := range batch.steps {
			if s := &batch.steps[index]; s.table == table && s.New.Split(values) == nil {
				p.addHolder(holders, table, values)
			}
		}
		p.addHolder(holders, table, p.newValues)
		if batch.valueHolders == nil {
			batch.valueHolders = map[*target.Table]valueHolders{}
		}
		batch.valueHolders[table] = holders
	}
	next.dependency = batch.getPredecessorIndex()
	next.canSkipValues = true
}

// canSkipValues reports whether the unique values of last, which are in mergedValues, can be replaced by newValues.
func (p *Planner) canSkipValues(batch *Batch, last *step) bool {
	if !last.canSkipValues || batch.barrierRound > 0 || p.UniqueOrder != UniqueOrderNone {
		return false
	}
	isShared := func(key Key) bool {
		return key == getUnknownValueKey(last.table) || batch.valueHolders[last.table][key] == rowIdentity{}
	}
	return !slices.ContainsFunc(p.getValueKeys(last.table, p.mergedValues), isShared) && !slices.ContainsFunc(p.getValueKeys(last.table, p.newValues), isShared)
}
