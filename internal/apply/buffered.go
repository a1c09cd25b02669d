package apply

import (
	"slices"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

const (
	// maxBufferedSize is the size above which a transaction is streamed to one connection instead of joining a batch.
	maxBufferedSize = 16 << 20
	// truncatedTableSize is the size that each table of a TRUNCATE counts as. It bounds a batch's exclusive locks.
	truncatedTableSize = 16 << 10
)

// change is a parsed row message, or a Truncate message.
type change struct {
	table *target.Table
	target.Operation
	truncation *bufferedTruncation // nil for a row
}

type bufferedTruncation struct {
	target.Truncation
	message entry.Message
}

// bufferedEntry is the changes that have been read of the current entry.
type bufferedEntry struct {
	changes []change
	size    int
}

func (e *bufferedEntry) clearChanges() {
	clear(e.changes)
	e.changes = e.changes[:0]
	e.size = 0
}

// isIsolated reports whether the entry must start a batch; see target.Table.IsolatedKinds.
func (e *bufferedEntry) isIsolated(usesTimeOffsets bool) bool {
	for index := range e.changes {
		if next := &e.changes[index]; next.isIsolated() && (!usesTimeOffsets || !next.acceptsTimeOffset()) {
			return true
		}
	}
	return false
}

// setTimeOffset reports whether a change has accepted offset.
func (e *bufferedEntry) setTimeOffset(offset int32) (isAccepted bool) {
	for index := range e.changes {
		if next := &e.changes[index]; next.acceptsTimeOffset() {
			next.TimeOffset = offset
			isAccepted = true
		}
	}
	return isAccepted
}

func (c *change) acceptsTimeOffset() bool {
	return c.truncation == nil && c.table.AcceptsTimeOffset(c.Kind)
}

func (c *change) isIsolated() bool {
	if c.truncation == nil {
		return c.table.IsolatedKinds&c.Kind != 0
	}
	return slices.ContainsFunc(c.truncation.Tables, func(table *target.Table) bool { return table.IsolatedKinds&target.Truncate != 0 })
}

func (e *bufferedEntry) planChanges(planner *plan.Planner, batch *plan.Batch) error {
	for index := range e.changes {
		next := &e.changes[index]
		if next.truncation != nil {
			planner.AddTruncate(batch, next.truncation.Tables, next.truncation.RestartsIdentity)
		} else if err := planner.Add(batch, next.table, next.Operation); err != nil {
			return err
		}
	}
	planner.FinishTransaction(batch)
	return nil
}

// getChangeSize estimates the memory that a row occupies until its batch is done.
func getChangeSize(message entry.Message) int { return len(message) + 150 }

func newOperation(message entry.Message, row entry.Row) target.Operation {
	operation := target.Operation{Kind: target.Update, Old: row.Old, New: row.New}
	switch message.GetKind() {
	case entry.MessageInsert:
		operation.Kind = target.Insert
	case entry.MessageDelete:
		operation.Kind = target.Delete
	}
	return operation
}
