package decode

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

type publisherConnector = func() (*pgx.Conn, error)

// CompleteDefinitions lets a decoder that was restored from a checkpoint of an earlier version read the table definitions
// and replication origins that it lacks; it keeps connect for completeVersion1Bounds. logEndLSN is the end of the change log, which ignores the
// entries up to there.
func (d *Decoder) CompleteDefinitions(ctx context.Context, logEndLSN pg.LSN, connect func() (*pgx.Conn, error)) error {
	d.logEndLSN, d.connectPublisher = logEndLSN, connect
	if !d.mirror.LacksDefinitions() && d.origins.IsLoaded() {
		return nil
	}
	conn, err := connect()
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	if !d.origins.IsLoaded() {
		if d.origins, err = catalog.LoadReplicationOrigins(ctx, conn); err != nil || !d.mirror.LacksDefinitions() {
			return err
		}
	}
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

// extendVersion1Range treats a PREPARE as one of version 1 if that has decoded a partition of t. No query sees the
// bound before the verdict, so streams omit the rows of its table, and the verdict requires a copy.
func (d *Decoder) extendVersion1Range(t *transaction, header *entry.Header) {
	if d.mirror.LacksBounds(t.xid) {
		d.version1EndLSN = max(d.version1EndLSN, header.EndLSN)
	}
}

// adaptToVersion1Prepare makes subscribers copy the tables that t created or rewritten if version 1 may have sent
// its Prepare entry. That has no PreparedSchema message, so streams omitted the rows of those tables.
func (d *Decoder) adaptToVersion1Prepare(t *transaction, change *schema.Change) {
	if change != nil && t.prepareLSN < d.version1EndLSN {
		change.Created = nil
		change.TableRewrites = nil
	}
}

const (
	boundQueryTimeout  = 10 * time.Second
	commitPollInterval = 20 * time.Millisecond
)

// completeVersion1Bounds precedes the commit of a prepared transaction, whose partitions CompleteDefinitions could not see.
// An error must not stop the relay. It leaves them without bounds, so that a subscriber stops at the first row that needs one.
func (d *Decoder) completeVersion1Bounds(t *transaction) {
	if t.prepareLSN >= d.version1EndLSN || d.connectPublisher == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), boundQueryTimeout)
	defer cancel()
	_ = d.mirror.CompleteBounds(ctx, t.xid, func() (*pgx.Conn, error) {
		conn, err := d.connectPublisher()
		if err != nil {
			return nil, err
		}
		// The commit becomes visible only after its record is flushed.
		for isPrepared := true; isPrepared && err == nil; {
			err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_prepared_xacts WHERE transaction OPERATOR(pg_catalog.=) $1::pg_catalog.xid)", uint32(t.xid)).Scan(&isPrepared)
			if err == nil && isPrepared {
				err = task.Sleep(ctx, commitPollInterval)
			}
		}
		if err != nil {
			sqlconn.Close(conn)
		}
		return conn, err
	})
}
