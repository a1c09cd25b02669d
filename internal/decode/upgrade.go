package decode

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// CompleteDefinitions lets a decoder that was restored from a checkpoint of an earlier version read the table definitions
// that it lacks; any other does not call connect. logEndLSN is the end of the change log, which ignores the
// entries up to there.
func (d *Decoder) CompleteDefinitions(ctx context.Context, logEndLSN pg.LSN, connect func() (*pgx.Conn, error)) error {
	d.logEndLSN = logEndLSN
	if !d.mirror.LacksDefinitions() {
		return nil
	}
	conn, err := connect()
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	// Version 1 may have sent entries beyond the end of the log, which it had not synced or which its peer had.
	var publisherLSN pg.LSN
	if err := conn.QueryRow(ctx, "SELECT (pg_catalog.pg_current_wal_lsn() - '0/0')::int8").Scan((*uint64)(&publisherLSN)); err != nil {
		return err
	}
	d.version1EndLSN = min(d.version1EndLSN, publisherLSN)
	return d.mirror.CompleteDefinitions(ctx, conn)
}

// announceDefinitions adds the completed definitions to the change of the first new Commit entry.
func (d *Decoder) announceDefinitions(t *transaction, header *entry.Header, change *schema.Change) *schema.Change {
	if header.EndLSN <= d.logEndLSN {
		return change
	}
	announced := d.mirror.AnnounceDefinitions(change)
	if change == nil && announced != nil && (t.changes.getSize()+t.block.getSize() == 0 || d.entries.omitter.omitsAll(t)) {
		header.XID = entry.AnnouncementXID
	}
	return announced
}

// adaptToVersion1Prepare makes subscribers copy the tables that t created or refilled if version 1 may have sent
// its Prepare entry. That has no PreparedSchema message, so streams omitted the rows of those tables.
func (d *Decoder) adaptToVersion1Prepare(t *transaction, change *schema.Change) {
	if change != nil && t.prepareLSN < d.version1EndLSN {
		change.Created = nil
		change.Refills = nil
	}
}
