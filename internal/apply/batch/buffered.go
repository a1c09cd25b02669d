package batch

import (
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

const (
	// MaxBufferedSize is the size above which a transaction is streamed to one connection instead of joining a batch.
	MaxBufferedSize = 16 << 20
	// truncatedTableSize is the size that each table of a TRUNCATE counts as. It bounds a batch's exclusive locks.
	truncatedTableSize = 16 << 10
)

// change is a parsed row message, or a Truncate message.
type change struct {
	Table *target.Table
	target.Operation
	Truncation *bufferedTruncation // nil for a row
}

type bufferedTruncation struct {
	target.Truncation
	Message entry.Message
}

// bufferedEntry is the changes that have been read of the current entry.
type bufferedEntry struct {
	Changes []change
	Size    int
}

func (e *bufferedEntry) ClearChanges() {
	clear(e.Changes)
	e.Changes = e.Changes[:0]
	e.Size = 0
}

func (e *bufferedEntry) planChanges(planner *plan.Planner, batch *plan.Batch) error {
	for index := range e.Changes {
		next := &e.Changes[index]
		if next.Truncation != nil {
			planner.AddTruncate(batch, next.Truncation.Tables, next.Truncation.RestartsIdentity)
		} else if err := planner.Add(batch, next.Table, next.Operation); err != nil {
			return err
		}
	}
	planner.FinishTransaction(batch)
	return nil
}

// GetChangeSize estimates the memory that a row occupies until its batch is done.
func GetChangeSize(message entry.Message) int { return len(message) + 150 }

func NewOperation(message entry.Message, row entry.Row) target.Operation {
	operation := target.Operation{Kind: target.Update, Old: row.Old, New: row.New}
	switch message.GetKind() {
	case entry.MessageInsert:
		operation.Kind = target.Insert
	case entry.MessageDelete:
		operation.Kind = target.Delete
	}
	return operation
}
