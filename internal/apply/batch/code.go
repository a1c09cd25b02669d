package batch

import (
	"slices"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
)

// This file decides which of the transactions that run the subscriber's triggers and defaults share a batch; see target.Table.IsolatedKinds.
//
// The transactions of a batch get their start times in one of two ways. A default can compute a time for each of them from target.Operation.TimeOffset, but
// a trigger reads that of the batch. A batch never mixes the two, because a row could then be updated at an earlier time than it was inserted.

// entryCode is what the subscriber's code needs for the buffered entry.
type entryCode struct {
	isIsolated     bool // from all other transactions
	sharesTime     bool // it has a change of target.Table.SharedTimeKinds or DeclaredKinds
	needsTimeOrder bool // it has one of the former
}

// classifyEntry stops batching such code after repeated failures, such as those of a CHECK that compares a column with now().
func (b *batcher) classifyEntry() (code entryCode) {
	for index := range b.Buffered.Changes {
		switch next := &b.Buffered.Changes[index]; {
		case !next.isIsolated():
		case b.planner.UniqueOrder == plan.UniqueOrderByStream || !next.isBatchable() && !next.acceptsTimeOffset():
			return entryCode{isIsolated: true}
		case next.isBatchable() && (next.Table.SharedTimeKinds|next.Table.DeclaredKinds)&next.Kind != 0:
			code.sharesTime = true
			code.needsTimeOrder = code.needsTimeOrder || next.Table.SharedTimeKinds&next.Kind != 0
		}
	}
	return code
}

func (b *batcher) NeedsOwnBatch() bool {
	if b.open.size == 0 {
		return false
	}
	code := b.classifyEntry()
	return code.isIsolated || code.sharesTime && (b.open.lastTimeOffset > 0 || slices.ContainsFunc(b.Buffered.Changes, b.repeatsVersionedRow))
}

func (b *batcher) repeatsVersionedRow(next change) bool {
	return next.isBatchable() && next.Table.VersionedKinds&next.Kind != 0 && b.planner.HasWrittenRow(b.open.rows, next.Table, next.Operation)
}

// exemptEntry exempts the changes of the buffered entry from their isolation, if that is possible for all of them.
func (b *batcher) exemptEntry() {
	code := b.classifyEntry()
	if code.isIsolated {
		return
	}
	b.open.sharesTime = b.open.sharesTime || code.sharesTime
	b.open.needsTimeOrder = b.open.needsTimeOrder || code.needsTimeOrder
	offset := b.open.lastTimeOffset + 1
	for index := range b.Buffered.Changes {
		switch next := &b.Buffered.Changes[index]; {
		case !next.isIsolated():
		case next.isBatchable() || b.open.sharesTime || b.hasSharedTime:
			next.IsBatched = true
		default:
			next.TimeOffset = offset
			b.open.lastTimeOffset = offset
		}
	}
}

func (c *change) isBatchable() bool { return c.Truncation == nil && c.Table.BatchedKinds&c.Kind != 0 }

func (c *change) acceptsTimeOffset() bool {
	return c.Truncation == nil && c.Table.AcceptsTimeOffset(c.Kind)
}

func (c *change) isIsolated() bool {
	if c.Truncation == nil {
		return c.Table.IsolatedKinds&c.Kind != 0
	}
	return slices.ContainsFunc(c.Truncation.Tables, func(table *target.Table) bool { return table.IsolatedKinds&target.Truncate != 0 })
}
