package plan

import (
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
)

// step is an operation with its position in the execution order.
type step struct {
	target.Operation
	table      *target.Table
	dependency schedule.CommitIndex
	round      int32
	isRowByRow bool
}

// tableOrder holds the lower bounds that keep the unique values of one table in stream order.
type tableOrder struct {
	minDependency schedule.CommitIndex
	minRound      int32
	lastTable     *target.Table
}

// Batch is the operations of one subscriber transaction, or of a part of one.
type Batch struct {
	commitIndex schedule.CommitIndex
	isRowByRow  bool
	isFull      bool

	steps       []step
	tables      map[pg.OID]*tableOrder
	truncations map[int32]*target.Truncation // by round
	maxRound    int32
	// barrierRound is the round of the last barrier, or 0. All earlier steps have a lower round, and all
	// later steps a higher one.
	barrierRound int32
}

// NewBatch returns the batch with the given sequence number, which starts at 1. If isRowByRow,
// each operation gets its own statement, in stream order.
func NewBatch(sequence int64, isRowByRow bool, capacity int) *Batch {
	return &Batch{commitIndex: schedule.GetCommitIndex(sequence), isRowByRow: isRowByRow, steps: make([]step, 0, capacity)}
}

// GetOperationCount returns the number of operations that remain after merging.
func (b *Batch) GetOperationCount() int { return len(b.steps) }

// IsFull reports whether the batch must commit before the next transaction, whatever its size.
func (b *Batch) IsFull() bool { return b.isFull }

// getPredecessorIndex returns the commit index at which all earlier batches and verdicts are done.
func (b *Batch) getPredecessorIndex() schedule.CommitIndex { return b.commitIndex - 1 }

// findMergeableStep returns the step of a write, or nil if that is in another batch or precedes a barrier.
func (b *Batch) findMergeableStep(last write) *step {
	if last.commitIndex != b.commitIndex || b.barrierRound > 0 && b.steps[last.index].round <= b.barrierRound {
		return nil
	}
	return &b.steps[last.index]
}

// orderAfter orders next after the last write of one of its keys.
func (b *Batch) orderAfter(next *step, last write) {
	if last.commitIndex != b.commitIndex {
		next.dependency = max(next.dependency, last.commitIndex)
		return
	}
	previous := &b.steps[last.index]
	round := previous.round + 1
	if next.table.Key == nil && next.Kind == target.Insert && previous.Kind == target.Insert {
		round = previous.round // equal rows can be inserted together
	}
	next.dependency = max(next.dependency, previous.dependency)
	next.round = max(next.round, round)
}

// addBarrier appends a step that runs alone, after all earlier batches and steps, and before all later steps.
func (b *Batch) addBarrier(next step) {
	b.maxRound++
	b.barrierRound = b.maxRound
	next.dependency = b.getPredecessorIndex()
	next.round = b.maxRound
	next.isRowByRow = true
	b.steps = append(b.steps, next)
}

// addStep appends a step. isNeutral tells that it neither acquires nor releases a value of a unique
// index other than the table's key.
func (b *Batch) addStep(next step, isNeutral bool) {
	if b.isRowByRow || next.table.IsSequential {
		b.addBarrier(next)
		return
	}
	if b.barrierRound > 0 {
		next.dependency = b.getPredecessorIndex()
		next.round = max(next.round, b.barrierRound+1)
	}
	if !isNeutral {
		b.orderInTable(&next)
	}
	b.maxRound = max(b.maxRound, next.round)
	b.steps = append(b.steps, next)
}

func (b *Batch) orderInTable(next *step) {
	order := b.tables[next.table.OID]
	if order == nil {
		if b.tables == nil {
			b.tables = map[pg.OID]*tableOrder{}
		}
		order = &tableOrder{lastTable: next.table}
		b.tables[next.table.OID] = order
	}
	if next.table != order.lastTable {
		// Each descriptor has its own statements, which only rounds order.
		order.lastTable = next.table
		order.minRound++
	}
	next.dependency = max(next.dependency, order.minDependency)
	next.round = max(next.round, order.minRound)
	order.minDependency = next.dependency
	order.minRound = next.round
}
