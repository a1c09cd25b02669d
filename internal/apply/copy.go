package apply

import (
	"context"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// startCopy empties the tables of a Copy entry, in the entry's transaction.
func (d *directWriter) startCopy(message entry.Message) error {
	start, err := entry.ParseCopyStart(message)
	if err != nil {
		return err
	}
	if err = d.prefetchTables(start.Tables); err != nil {
		return err
	}
	var tables []*target.Table
	for _, id := range start.Tables {
		table, err := d.getTable(id)
		if err != nil {
			return err
		}
		tables = append(tables, table)
	}
	for _, table := range tables {
		if err = d.requireReplaceable(table); err != nil {
			return err
		}
	}
	d.logger.Info("copying tables", "table_count", len(tables), "estimated_row_count", start.EstimatedRowCount)
	d.progress.startCopy(start.EstimatedRowCount)
	if err = d.releaseOwedPrepares(start.OwedPrepares); err != nil {
		return err
	}
	// Unlike TRUNCATE, DELETE leaves the old rows to readers whose snapshots precede the copy.
	for _, table := range tables {
		d.store.ID.QueueAddTable(d.writer.Conn, table.OID)
		d.writer.Conn.Queue(d.getColumnNumbersSQL(table))
		d.writer.WriteEmptinessCheck(table)
		d.writer.Conn.Queue("DELETE FROM " + table.GetSQLName())
	}
	d.copyStart = &start
	return nil
}

// requireReplaceable refuses a table with rows that the subscription has not written, unless an
// operator asked to replace them.
func (s *session) requireReplaceable(table *target.Table) error {
	if s.state.Generation == 0 && s.store.MayReplaceRows {
		return nil
	}
	if record, err := s.readTableRecord(table); err != nil || record.IsReplicated {
		return err
	}
	if hasRows, err := s.hasRows(table); !hasRows {
		return err
	}
	return newBlockedError("table %s is not empty on the subscriber; empty it, or run `%s` to replace its rows",
		table.Source.Name, s.getResyncCommand(table.Source.Name))
}

// getResyncCommand returns the command that replaces the rows of a table.
func (s *session) getResyncCommand(name schema.TableName) string {
	command := "pgfanout resync " + s.subscription.Name
	if s.state.Generation != 0 {
		command += " --table " + name.String()
	}
	return command
}

// releaseOwedPrepares rolls back the prepared transactions that lack their changes to the copied
// tables, and may hold locks on them. They are first recorded as owed, so they are prepared again
// whether or not the copy succeeds.
func (d *directWriter) releaseOwedPrepares(owed []pg.LSN) error {
	for _, lsn := range owed {
		if prepared, isTracked := d.state.Prepared[lsn]; isTracked {
			d.untracked[lsn] = prepared.GID
			d.state.OwedPrepares = append(slices.Clip(d.state.OwedPrepares), lsn)
			delete(d.state.Prepared, lsn)
			delete(d.pending, lsn)
		}
	}
	if len(d.untracked) == 0 {
		return nil
	}
	return d.runWithTimeout(func(ctx context.Context) error {
		if err := d.storeState(ctx); err != nil {
			return err
		}
		return d.rollBackUntracked(ctx, d.header.EndLSN)
	})
}

// storeState commits the session's state at the position before the current entry.
func (d *directWriter) storeState(ctx context.Context) error {
	d.needsCompleteRecord = true
	recorded := d.closeJob(nil)
	err := d.store.InsertRecord(ctx, recorded.sequence, recorded.record)
	if err == nil {
		d.retireJob(recorded)
	}
	return err
}

// finishCopy sets the state that commits with the copied rows.
func (d *directWriter) finishCopy() error {
	if d.copyStart == nil {
		return newSequenceError("a copy without its list of tables")
	}
	d.state.Settings = store.Settings{
		Generation: d.info.Generation, Encoding: d.info.Encoding, IsTwoPhase: d.info.IsTwoPhase, OwedPrepares: d.copyStart.OwedPrepares,
	}
	d.needsCompleteRecord = true
	d.setResumeLSN()
	return d.finishInsertSequence()
}
