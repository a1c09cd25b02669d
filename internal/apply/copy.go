package apply

import (
	"context"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/entry"
	"pgfanout/internal/pg"
)

// startCopy empties the tables of a Copy entry, in the entry's transaction.
func (d *directWriter) startCopy(message entry.Message) error {
	start, err := entry.ParseCopyStart(message)
	if err != nil {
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
	if err = d.withTimeout(func(ctx context.Context) error { return d.requireReplaceable(ctx, tables) }); err != nil {
		return err
	}
	d.logger.Info("copying tables", "table_count", len(tables), "estimated_row_count", start.EstimatedRowCount)
	d.progress.startCopy(start.EstimatedRowCount)
	if err = d.releaseOwedPrepares(start.OwedPrepares); err != nil {
		return err
	}
	// Unlike TRUNCATE, DELETE leaves the old rows to readers whose snapshots precede the copy.
	for _, table := range tables {
		d.store.ID.QueueAddTable(d.writer.Conn, table.OID)
		d.writer.Conn.Queue("DELETE FROM " + table.GetSQLName())
	}
	d.copyStart = &start
	return nil
}

// requireReplaceable refuses to delete rows that the subscription has not written, unless an
// operator asked for that.
func (s *session) requireReplaceable(ctx context.Context, tables []*target.Table) error {
	if s.state.Generation == 0 && s.store.MayReplaceRows {
		return nil
	}
	replicated, err := s.store.ListTables(ctx)
	if err != nil {
		return err
	}
	for _, table := range tables {
		var hasRows bool
		if !slices.Contains(replicated, table.OID) {
			if err := s.store.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+table.GetSQLName()+")").Scan(&hasRows); err != nil {
				return err
			}
		}
		if hasRows {
			command := "pgfanout resync " + s.subscription.Name
			if s.state.Generation != 0 {
				command += " --table " + table.Source.Name.String()
			}
			return newBlockedError("table %s is not empty on the subscriber; empty it, or run `%s` to replace its rows", table.Source.Name, command)
		}
	}
	return nil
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
	d.needsCompleteRecord = true
	recorded := d.closeJob(nil)
	return d.withTimeout(func(ctx context.Context) error {
		if err := d.store.InsertRecord(ctx, recorded.sequence, recorded.record); err != nil {
			return err
		}
		d.retire(recorded)
		return d.rollBackUntracked(ctx, d.header.EndLSN)
	})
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
	return nil
}
