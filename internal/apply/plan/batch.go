package plan

import (
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
)

// maxVersionCount is the number of unmerged versions of one row at which a batch is full. The server cannot
// remove them before the commit, and every lookup of the row or of its unique values visits them all.
const maxVersionCount = 12

// minParallelOperationCount is the size from which the other rows of a batch outweigh a hot one.
const minParallelOperationCount = 1000

// The next batch need not keep the order of this one's unique values, because their index entries stay locked. So a batch
// of minDelayingOperationCount is full once that order delays one operation in maxDelayedShare until a recent batch has committed.
// That gains nothing if more than one in maxDelayingShare causes such a delay.
const (
	minDelayingOperationCount = 256
	maxDelayedShare           = 8
	maxDelayingShare          = 32
	recentBatchCount          = 2
)

// step is an operation with its position in the execution order.
type step struct {
	target.Operation
	table      *target.Table
	dependency schedule.CommitIndex
	round      int32
	// versionCount is the number of earlier steps that change the row, and previousIndex the last of them.
	versionCount, previousIndex int32
	isRowByRow                  bool
	canSkipValues               bool // see allowSkipping
	// isLeading marks an INSERT that precedes the other changes of its round, although its table has another unique index.
	isLeading bool
}

// bound is the latest position of a set of steps that acquire or release unique values.
type bound struct {
	dependency schedule.CommitIndex
	round      int32
	// roundCount estimates the versions of a unique value that passes from row to row.
	roundCount int32
	// table is the descriptor of all steps of round, or nil.
	table *target.Table
	// hasRelease reports a DELETE, or an UPDATE whose old value is known.
	hasRelease       bool
	transactionIndex int32 // of the last step
}

// Batch is the operations of one subscriber transaction, or of a part of one.
type Batch struct {
	commitIndex schedule.CommitIndex
	isRowByRow  bool
	isFull      bool
	isIsolated  bool // see target.Table.IsolatedKinds; such a batch tells nothing about the next

	steps       []step
	bounds      map[Key]bound
	truncations map[int32]*target.Truncation // by round
	// Of the steps that are not neutral and wait for a recent batch, delayedCount do so only because of a bound.
	delayedCount, delayingCount int
	canceledCount, insertCount  int
	transactionCount            int32                      // of the finished transactions
	keyVersions                 map[rowIdentity]keyVersion // of the rows that changed since the last barrier
	valueHolders                map[*target.Table]valueHolders
	rowChangingCount            int
	lastOrdered                 orderedStep
	maxRound                    int32
	// barrierRound is the round of the last barrier, or 0. All earlier steps have a lower round, and all
	// later steps a higher one.
	barrierRound      int32
	firstBarrierIndex int
}

// NewBatch returns the batch with the given sequence number, which starts at 1. If isRowByRow,
// each operation gets its own statement, in stream order.
func NewBatch(sequence int64, isRowByRow bool, capacity int) *Batch {
	return &Batch{commitIndex: schedule.GetCommitIndex(sequence), isRowByRow: isRowByRow, steps: make([]step, 0, capacity)}
}

// GetOperationCount returns the number of operations that remain after merging.
func (b *Batch) GetOperationCount() int { return len(b.steps) - b.canceledCount }

// GetInsertCount returns the number of INSERTs that were not merged into an earlier operation.
func (b *Batch) GetInsertCount() int { return b.insertCount }

// IsSerial reports whether a second connection would only slow batches like this one: nearly all their work
// waits for the previous batch, and every open transaction keeps the row versions of the others from being pruned.
func (b *Batch) IsSerial() bool {
	count := b.GetOperationCount()
	return !b.isIsolated && (b.isFull && count < minParallelOperationCount || b.barrierRound > 0 && b.firstBarrierIndex < count/10)
}

// IsFull reports whether the batch must commit before the next transaction, whatever its size.
func (b *Batch) IsFull() bool {
	count := len(b.steps)
	return b.isFull || b.isIsolated || count >= minDelayingOperationCount && maxDelayedShare*b.delayedCount > count && maxDelayingShare*b.delayingCount < count
}

func (b *Batch) isRecent(index schedule.CommitIndex) bool {
	return index > 0 && index.GetSequence()+recentBatchCount >= b.commitIndex.GetSequence()
}

// getPredecessorIndex returns the commit index at which all earlier batches and verdicts are done.
func (b *Batch) getPredecessorIndex() schedule.CommitIndex { return b.commitIndex - 1 }

// findMergeableStep returns the step of a write, or nil if that is in another batch, precedes a barrier or has
// another descriptor.
func (b *Batch) findMergeableStep(last write, table *target.Table) *step {
	if last.commitIndex != b.commitIndex {
		return nil
	}
	found := &b.steps[last.index]
	if found.table != table || b.barrierRound > 0 && found.round <= b.barrierRound {
		return nil
	}
	return found
}

// cancelStep removes a step that no other follows. It keeps the indexes of the others.
func (b *Batch) cancelStep(index int32) {
	b.steps[index].Operation = target.Operation{}
	b.canceledCount++
}

// listSteps returns the steps that are not canceled.
func (b *Batch) listSteps() []step {
	if b.canceledCount == 0 {
		return b.steps
	}
	return slices.DeleteFunc(slices.Clone(b.steps), func(s step) bool { return s.Kind == 0 })
}

// addVersion records that next changes the row of the write last.
func (b *Batch) addVersion(next *step, last write) {
	if last.commitIndex == b.commitIndex {
		next.previousIndex = last.index
		next.versionCount = b.steps[last.index].versionCount + 1
		b.isFull = b.isFull || next.versionCount >= maxVersionCount && next.Kind != target.Insert
	}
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

func (b *Batch) needsBarrier(next *step) bool {
	return b.isRowByRow || next.table.BarrierKinds&next.Kind != 0 && (!next.IsBatched || next.readsReplicatedTable())
}

// addBarrier appends a step that runs after all earlier batches and steps, and before all later steps.
func (b *Batch) addBarrier(next step) {
	if b.barrierRound == 0 {
		b.firstBarrierIndex = len(b.steps)
	}
	b.keyVersions = nil
	b.maxRound++
	b.barrierRound = b.maxRound
	next.dependency = b.getPredecessorIndex()
	next.round = b.maxRound
	next.isRowByRow = b.isRowByRow || !next.table.AcceptsMerge()
	b.steps = append(b.steps, next)
}

// orderAfterBarrier must precede the other orderings of a step.
func (b *Batch) orderAfterBarrier(next *step) {
	if b.barrierRound > 0 {
		next.dependency = b.getPredecessorIndex()
		next.round = b.barrierRound + 1
	}
}

func (b *Batch) addStep(next step) {
	if next.Kind == target.Insert {
		b.insertCount++
	}
	if next.hasOrderedTriggers() {
		b.addOrderedStep(&next)
	}
	if b.needsBarrier(&next) {
		b.addBarrier(next)
		return
	}
	b.maxRound = max(b.maxRound, next.round)
	b.steps = append(b.steps, next)
}

// orderAfterBound orders next after the steps for which raiseBound had the key. A statement keeps the order of its
// operations, but each descriptor has its own statements, which only rounds order.
func (b *Batch) orderAfterBound(next *step, key Key) {
	last, exists := b.bounds[key]
	if exists && last.table != next.table {
		last.round++
	}
	next.dependency = max(next.dependency, last.dependency)
	next.round = max(next.round, last.round)
}

func (b *Batch) orderAfterBounds(next *step, keys []Key) {
	ownDependency := next.dependency
	for _, key := range keys {
		b.orderAfterBound(next, key)
	}
	if b.isRecent(ownDependency) {
		b.delayingCount++
	} else if b.isRecent(next.dependency) {
		b.delayedCount++
	}
}

// hasProbableRelease reports whether an INSERT should follow the steps of a bound. An UPDATE of an unknown row rarely
// releases a value for another transaction, which would already cause false conflicts between batches.
func (b *Batch) hasProbableRelease(key Key) bool {
	last, exists := b.bounds[key]
	return exists && (last.hasRelease || last.transactionIndex == b.transactionCount)
}

func (b *Batch) raiseBound(key Key, next *step, isRelease bool) {
	if b.bounds == nil {
		b.bounds = map[Key]bound{}
	}
	last, exists := b.bounds[key]
	last.dependency = max(last.dependency, next.dependency)
	last.hasRelease = last.hasRelease || isRelease
	last.transactionIndex = b.transactionCount
	switch {
	case !exists || next.round > last.round:
		last.round = next.round
		last.table = next.table
		last.roundCount++
		b.isFull = b.isFull || last.roundCount > maxVersionCount
	case next.round == last.round && next.table != last.table:
		last.table = nil
	}
	b.bounds[key] = last
}
