package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/decode/wal"
)

const (
	pollInterval   = 20 * time.Millisecond
	reportDelay    = time.Second
	reportInterval = 10 * time.Second

	// The sizes of XLogPageHeaderData and XLogLongPageHeaderData.
	walPageHeaderSize    = 24
	walSegmentHeaderSize = 40
)

// Bootstrap is the state from which a decoder starts.
//
// Decode from StartLSN and pass every record to Mirror. Discard each transaction for which
// Snapshot.HasEnded holds, since Mirror already contains it. All of those end at or below
// ConsistentLSN, so from there the mirror is the catalog of a prefix of commit order. Every other
// transaction has all its records after StartLSN.
type Bootstrap struct {
	SystemID      pg.SystemID
	Timeline      pg.TimelineID
	MajorVersion  int
	SegmentSize   int64
	Database      pg.OID
	StartLSN      pg.LSN
	ConsistentLSN pg.LSN // the end of a record that the publisher has flushed
	Snapshot      pg.Snapshot
	Mirror        *Mirror
	Origins       ReplicationOrigins
	// Load returns the server's own SystemID and Timeline. The caller replaces both if it sets Renumbering.
	pg.Renumbering
}

// Load reads the catalog of conn's database. startLSN must be the redo LSN of a checkpoint, which
// the restart_lsn of a new physical slot is, and conn must not be in a transaction.
//
// Load needs no privilege. It waits until the transactions that are open or prepared have ended,
// and logs them meanwhile.
func Load(ctx context.Context, conn *pgx.Conn, startLSN pg.LSN, logger *slog.Logger) (*Bootstrap, error) {
	bootstrap := &Bootstrap{StartLSN: startLSN}
	err := bootstrap.queryCluster(ctx, conn)
	for isStable := false; err == nil && !isStable; {
		if isStable, err = bootstrap.loadMirror(ctx, conn, logger); err == nil && !isStable {
			logger.Info("a system catalog was rewritten while it was read; reading it again")
		}
	}
	if err == nil {
		bootstrap.Origins, err = LoadReplicationOrigins(ctx, conn)
	}
	if err != nil {
		return nil, fmt.Errorf("load the publisher's catalog: %w", err)
	}
	return bootstrap, nil
}

// GetCluster returns the properties of the publisher's WAL.
func (b *Bootstrap) GetCluster() wal.Cluster {
	return wal.Cluster{SystemID: b.SystemID, MajorVersion: b.MajorVersion, SegmentSize: b.SegmentSize, Renumbering: b.Renumbering}
}

func (b *Bootstrap) queryCluster(ctx context.Context, conn *pgx.Conn) error {
	var systemID int64
	var hasFullPageWrites bool
	err := conn.QueryRow(ctx, `
		SELECT system_identifier, `+sqlconn.TimelineExpression+`,
			pg_size_bytes(current_setting('wal_segment_size')), current_setting('full_page_writes')::bool
		FROM pg_control_system()`).Scan(&systemID, &b.Timeline, &b.SegmentSize, &hasFullPageWrites)
	if err == nil && !hasFullPageWrites {
		return errors.New("full_page_writes is off; run ALTER SYSTEM SET full_page_writes = on; SELECT pg_reload_conf(); CHECKPOINT")
	}
	b.SystemID = pg.SystemID(systemID)
	return err
}

// loadMirror reports whether the catalogs kept their files meanwhile. Otherwise a transaction that
// the snapshot lacks may have written to a file that the mirror does not follow.
func (b *Bootstrap) loadMirror(ctx context.Context, conn *pgx.Conn, logger *slog.Logger) (isStable bool, err error) {
	initialFiles, err := queryFileNodes(ctx, conn)
	if err != nil {
		return false, err
	}
	overlayStartLSN, barrierXID, err := b.writeBarrier(ctx, conn)
	if err != nil {
		return false, err
	}
	if err := waitForTransactions(ctx, conn, barrierXID, logger); err != nil {
		return false, err
	}
	if err := runInSnapshot(ctx, conn, func() error { return b.querySnapshot(ctx, conn, initialFiles) }); err != nil {
		return false, err
	}
	b.ConsistentLSN, _, err = b.writeBarrier(ctx, conn)
	if err != nil {
		return false, err
	}
	// The snapshot can contain asynchronous commits, which a crash would undo.
	err = pollUntil(ctx, func() (isFlushed bool, err error) {
		err = conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn() >= $1::text::pg_lsn", b.ConsistentLSN.String()).Scan(&isFlushed)
		return isFlushed, err
	})
	if err != nil {
		return false, err
	}
	finalFiles, err := queryFileNodes(ctx, conn)
	b.MajorVersion = b.Mirror.database.MajorVersion
	b.Database = b.Mirror.databaseOID
	b.Mirror.overlayStartLSN = overlayStartLSN
	return initialFiles == finalFiles, err
}

func (b *Bootstrap) querySnapshot(ctx context.Context, conn *pgx.Conn, fileNodes [len(definitions)]pg.OID) (err error) {
	var snapshot string
	if err := conn.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&snapshot); err != nil {
		return err
	}
	b.Snapshot, err = pg.ParseSnapshot(snapshot)
	if err != nil {
		return err
	}
	b.Mirror, err = queryMirror(ctx, conn)
	if err != nil {
		return err
	}
	b.Mirror.mappedFiles = fileNodes
	b.Mirror.selectFiles()
	if err := b.Mirror.queryPages(ctx, conn); err != nil {
		return err
	}
	return b.Mirror.queryMissingValues(ctx, conn)
}

func queryFileNodes(ctx context.Context, conn *pgx.Conn) (fileNodes [len(definitions)]pg.OID, err error) {
	for id, definition := range definitions {
		if err := conn.QueryRow(ctx, "SELECT pg_relation_filenode($1::oid)", uint32(definition.oid)).Scan((*uint32)(&fileNodes[id])); err != nil {
			return fileNodes, fmt.Errorf("query the file of %s: %w", definition.name, err)
		}
	}
	return fileNodes, nil
}

// writeBarrier returns the end of the last WAL record, and then commits a new XID. That XID follows
// the XID of every earlier record, and its commit makes the server flush WAL.
func (b *Bootstrap) writeBarrier(ctx context.Context, conn *pgx.Conn) (lsn pg.LSN, fullXID string, err error) {
	var text string
	if err := conn.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&text); err != nil {
		return 0, "", err
	}
	if lsn, err = pg.ParseLSN(text); err != nil {
		return 0, "", err
	}
	// The insert position skips the header that follows a record at the end of a page.
	if lsn%pg.LSN(b.SegmentSize) == walSegmentHeaderSize || lsn%wal.PageSize == walPageHeaderSize {
		lsn -= lsn % wal.PageSize
	}
	err = conn.QueryRow(ctx, "SELECT pg_current_xact_id()::text").Scan(&fullXID)
	return lsn, fullXID, err
}

// waitForTransactions waits until every transaction up to fullXID has ended.
func waitForTransactions(ctx context.Context, conn *pgx.Conn, fullXID string, logger *slog.Logger) error {
	reportTime := time.Now().Add(reportDelay)
	return pollUntil(ctx, func() (haveEnded bool, err error) {
		err = conn.QueryRow(ctx, "SELECT pg_snapshot_xmin(pg_current_snapshot()) > $1::text::xid8", fullXID).Scan(&haveEnded)
		if err != nil || haveEnded || time.Now().Before(reportTime) {
			return haveEnded, err
		}
		reportTime = time.Now().Add(reportInterval)
		return false, reportTransactions(ctx, conn, fullXID, logger)
	})
}

func reportTransactions(ctx context.Context, conn *pgx.Conn, fullXID string, logger *slog.Logger) error {
	const maxReportedCount = 20
	var preparedCount, openCount int
	var gids []string
	var pids []int32
	err := conn.QueryRow(ctx, `
		SELECT * FROM
			(SELECT count(*), (array_agg(gid ORDER BY prepared))[:$2] FROM pg_prepared_xacts
				WHERE age(transaction) > age($1::text::xid8::xid)) AS prepared,
			(SELECT count(*), (array_agg(pid ORDER BY age(backend_xid) DESC))[:$2] FROM pg_stat_activity
				WHERE backend_xid IS NOT NULL AND age(backend_xid) > age($1::text::xid8::xid)) AS open`,
		fullXID, maxReportedCount).Scan(&preparedCount, &gids, &openCount, &pids)
	if err == nil {
		logger.Warn("the first start waits until the publisher's older transactions have ended",
			"prepared_count", preparedCount, "oldest_gids", gids, "open_count", openCount, "oldest_pids", pids)
	}
	return err
}

func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := task.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
