package apply

import (
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// startCopy empties the tables of a Copy entry, in the entry's transaction.
func (w *entryWriter) startCopy(message entry.Message) error {
	start, err := entry.ParseCopyStart(message)
	if err != nil {
		return err
	}
	if err = w.tables.prefetchTables(start.Tables); err != nil {
		return err
	}
	var tables []*target.Table
	for _, id := range start.Tables {
		table, err := w.getTable(id)
		if err != nil {
			return err
		}
		tables = append(tables, table)
	}
	for _, table := range tables {
		if err = w.requireReplaceable(table); err != nil {
			return err
		}
	}
	w.logger.Info("copying tables", "table_count", len(tables), "estimated_row_count", start.EstimatedRowCount)
	w.progress.startCopy(start.EstimatedRowCount)
	if err = w.recorder.releasePrepares(start.OwedPrepares); err != nil {
		return err
	}
	// Unlike TRUNCATE, DELETE leaves the old rows to readers whose snapshots precede the copy.
	for _, table := range tables {
		w.store.ID.QueueAddTable(w.writer.Conn, table.OID)
		w.writer.Conn.Queue(w.getColumnNumbersSQL(table))
		w.writer.WriteEmptinessCheck(table)
		w.writer.Conn.Queue("DELETE FROM " + table.GetSQLName())
	}
	w.copyStart = &start
	return nil
}

// requireReplaceable refuses a table with rows that the subscription has not written, unless an
// operator asked to replace them.
func (w *entryWriter) requireReplaceable(table *target.Table) error {
	if w.recorder.getSettings().Generation == 0 && w.store.MayReplaceRows {
		return nil
	}
	if record, err := w.readTableRecord(table); err != nil || record.IsReplicated {
		return err
	}
	if hasRows, err := w.hasRows(table); !hasRows {
		return err
	}
	return newBlockedError("table %s is not empty on the subscriber; empty it, or run `%s` to replace its rows",
		table.Source.Name, w.getResyncCommand(table.Source.Name))
}

// getResyncCommand returns the command that replaces the rows of a table.
func (w *entryWriter) getResyncCommand(name schema.TableName) string {
	command := "pgfanout resync " + w.subscriptionName
	if w.recorder.getSettings().Generation != 0 {
		command += " --table " + name.String()
	}
	return command
}

// finishCopy sets the state that commits with the copied rows.
func (w *entryWriter) finishCopy() error {
	if w.copyStart == nil {
		return newSequenceError("a copy without its list of tables")
	}
	w.recorder.setSettings(store.Settings{
		Generation: w.info.Generation, Encoding: w.info.Encoding, IsTwoPhase: w.info.IsTwoPhase, OwedPrepares: w.copyStart.OwedPrepares,
	})
	return w.finishInsertSequence()
}
