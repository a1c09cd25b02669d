package direct

import (
	"context"

	"pgfanout/internal/apply/movedrows"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/format/entry"
)

// maxCaptureRowCount is the number of hidden rows that one statement stores.
const maxCaptureRowCount = 200

// applyMovedRows applies a MovedRow message, and with one of the kind entry.MoveHidden those that directly follow it.
func (d *Applier) applyMovedRows(w *entryWriter, message entry.Message, isSkipped bool) error {
	moved, err := entry.ParseMovedRow(message)
	source := w.tables.GetSource(moved.Table)
	switch {
	case err != nil:
		return err
	case source == nil:
		return sessionerror.NewUnexpectedMessage("a moved row of table %x without its descriptor", moved.Table)
	case w.speculation != nil:
		return errSpeculationUnusable
	case w.writer == nil && (!isSkipped || moved.Kind == entry.MoveHidden): // an earlier session has prepared the entry, or the row stays
		return nil
	case w.writer == nil, moved.Kind == entry.MoveUnknown:
		return w.RequireCopy(entry.CopyRequired{Table: source.Name, Reason: "the keys of the rows that have left its earlier row filter cannot be followed"})
	}
	table, err := w.GetTable(moved.Table)
	if err != nil {
		return err
	}
	moves, rows := []entry.MovedRow{moved}, movedrows.Rows{StoreID: w.Store.ID, Table: table}
	var sql string
	switch moved.Kind {
	case entry.MoveHidden:
		if table.CanReinsertRows() {
			return w.applyRow(moved.Deletion)
		}
		if !table.CanRestoreRows(moved.Columns) || d.Buffer.Stream.MovedRows.IsFull() {
			return w.RequireCopy(entry.CopyRequired{Table: source.Name, Reason: "an UPDATE leaves only its earlier row filter, and the row cannot be kept for the copy"})
		}
		if moves, err = d.readHiddenRows(moves); err != nil {
			return err
		}
		sql = rows.GetCaptureSQL(moves)
	case entry.MoveUpdated:
		sql = rows.GetUpdateSQL(moved.Columns)
	case entry.MoveRevealed:
		sql = rows.GetRevealSQL(moved.Columns)
	default:
		sql = rows.GetDeletionSQL(moved.Columns)
	}
	if w.header.Kind == entry.Prepare && (moved.Kind == entry.MoveHidden || moved.Kind == entry.MoveUpdated) {
		err = w.RunWithTimeout(func(ctx context.Context) error {
			return w.Store.Conn.PgConn().Exec(ctx, rows.GetKeyRecordSQL(moves)).Close()
		})
	}
	if err == nil {
		err = w.sendPart()
	}
	if err != nil {
		return err
	}
	w.queueTableSQL(table, sql)
	for _, hidden := range moves {
		if err == nil && hidden.Kind == entry.MoveHidden {
			err = w.applyRow(hidden.Deletion)
		}
	}
	if err != nil {
		return err
	}
	return w.limitQueuedStatements()
}

// readHiddenRows appends to moves the next messages of the stream, as long as they hide rows of the same table.
func (d *Applier) readHiddenRows(moves []entry.MovedRow) ([]entry.MovedRow, error) {
	for len(moves) < maxCaptureRowCount {
		message, err := d.Buffer.Stream.ReadMessage()
		if err != nil {
			return nil, err
		}
		var next entry.MovedRow
		if message.GetKind() == entry.MessageMovedRow {
			next, _ = entry.ParseMovedRow(message) // applyMovedRows reports the error
		}
		if next.Kind != entry.MoveHidden || next.Table != moves[0].Table || next.Columns == nil {
			d.Buffer.Stream.UnreadMessages(message)
			break
		}
		moves = append(moves, next)
	}
	return moves, nil
}
