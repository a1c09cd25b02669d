package apply

import (
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/target"
)

const (
	// minRebuildRowCount is the number of consecutive copied rows after which a table's indexes are
	// dropped. A smaller table gains too little to justify an exclusive lock.
	minRebuildRowCount = 20000
	// maxRebuildTableCount bounds the entries that one copy adds to the server's lock table.
	maxRebuildTableCount = 200
)

// insertSequence describes the latest consecutive INSERTs into one table during a copy.
type insertSequence struct {
	table           *target.Table
	rowCount        int
	isRemovalQueued bool
}

// countCopiedRow must precede each INSERT of a copy. It drops the indexes of a large table.
func (w *entryWriter) countCopiedRow(table *target.Table) error {
	sequence := &w.insertSequence
	if sequence.table != table {
		if err := w.finishInsertSequence(); err != nil {
			return err
		}
		sequence.table = table
	}
	sequence.rowCount++
	// A trigger may need the indexes. Those of a locked table are not built a second time.
	if sequence.rowCount != minRebuildRowCount || table.IsSequential || w.locked[table.Source.Name] != nil || len(w.locked) >= maxRebuildTableCount {
		return nil
	}
	if err := w.queuePart(); err != nil {
		return err
	}
	w.locked[table.Source.Name], sequence.isRemovalQueued = table, true
	w.queued[w.writer.Conn.GetStatementCount()] = plan.Statement{Table: table}
	w.writer.WriteIndexRemoval(table)
	return nil
}

// finishInsertSequence creates the dropped indexes, if any. It must precede every message other than
// an INSERT, and the end of the entry.
func (w *entryWriter) finishInsertSequence() error {
	finished := w.insertSequence
	w.insertSequence = insertSequence{}
	if !finished.isRemovalQueued {
		return nil
	}
	if err := w.queuePart(); err != nil {
		return err
	}
	w.queued[w.writer.Conn.GetStatementCount()] = plan.Statement{Table: finished.table}
	w.writer.WriteIndexCreation()
	return nil
}
