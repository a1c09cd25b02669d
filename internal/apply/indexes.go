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
func (d *directWriter) countCopiedRow(table *target.Table) error {
	sequence := &d.insertSequence
	if sequence.table != table {
		if err := d.finishInsertSequence(); err != nil {
			return err
		}
		sequence.table = table
	}
	sequence.rowCount++
	// A trigger may need the indexes. Those of a locked table are not built a second time.
	if sequence.rowCount != minRebuildRowCount || table.IsSequential || d.locked[table.Source.Name] != nil || len(d.locked) >= maxRebuildTableCount {
		return nil
	}
	if err := d.queuePart(); err != nil {
		return err
	}
	d.locked[table.Source.Name], sequence.isRemovalQueued = table, true
	d.queued[d.writer.Conn.GetStatementCount()] = plan.Statement{Table: table}
	d.writer.WriteIndexRemoval(table)
	return nil
}

// finishInsertSequence creates the dropped indexes, if any. It must precede every message other than
// an INSERT, and the end of the entry.
func (d *directWriter) finishInsertSequence() error {
	finished := d.insertSequence
	d.insertSequence = insertSequence{}
	if !finished.isRemovalQueued {
		return nil
	}
	if err := d.queuePart(); err != nil {
		return err
	}
	d.queued[d.writer.Conn.GetStatementCount()] = plan.Statement{Table: finished.table}
	d.writer.WriteIndexCreation()
	return nil
}
