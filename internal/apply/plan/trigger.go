package plan

import "pgfanout/internal/apply/target"

// A change with target.Operation.IsBatched is never merged, and is a barrier only if its triggers read a replicated table. Those of
// target.Table.OrderedKinds also keep their stream order among each other, and consecutive ones of a table share a statement.

// maxRowChangingCount is the number of changes of target.Table.RowChangingKinds at which a batch is full. Their triggers can
// all update one row, whose versions the server cannot remove before the commit.
const maxRowChangingCount = 128

// orderedStep is the last step of a batch whose triggers make their order visible.
type orderedStep struct {
	table *target.Table // nil if there is none
	kind  target.OperationKind
	round int32
}

func (s *step) hasOrderedTriggers() bool { return s.IsBatched && s.table.OrderedKinds&s.Kind != 0 }

func (s *step) readsReplicatedTable() bool { return s.IsBatched && s.table.ReadingKinds&s.Kind != 0 }

// orderAfterTriggers must precede the orderings that record the position of next.
func (b *Batch) orderAfterTriggers(next *step) {
	if !next.hasOrderedTriggers() {
		return
	}
	next.dependency = b.getPredecessorIndex()
	last := &b.lastOrdered
	if last.table == next.table && next.table.KeepsTriggerOrder && (next.table.Key != nil || last.kind == next.Kind) {
		next.round = max(next.round, last.round)
	} else if last.table != nil {
		next.round = max(next.round, last.round+1)
	}
}

func (b *Batch) addOrderedStep(next *step) {
	next.isLeading = false
	if next.table.RowChangingKinds&next.Kind != 0 {
		b.rowChangingCount++
		b.isFull = b.isFull || b.rowChangingCount >= maxRowChangingCount
	}
	b.lastOrdered = orderedStep{table: next.table, kind: next.Kind, round: next.round}
}

// HasWrittenRow reports whether batch has a change of the row of operation.
func (p *Planner) HasWrittenRow(batch *Batch, table *target.Table, operation target.Operation) bool {
	if !table.HasIdentity() || p.splitTuples(table, &operation) != nil { // Add reports the error
		return false
	}
	oldKey, newKey := p.getKeys(table, &operation)
	oldWrite, _ := p.tracker.get(oldKey)
	newWrite, _ := p.tracker.get(newKey)
	return oldWrite.commitIndex == batch.commitIndex || newWrite.commitIndex == batch.commitIndex
}
