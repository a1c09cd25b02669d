package copier

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/task"
)

const (
	// minWALCheckInterval is shorter than the time in which a copy fills the default wal_buffers of 16 MiB.
	// The interval doubles up to maxWALCheckInterval while the WAL writer is not behind, as under max_copy_rate.
	minWALCheckInterval = 5 * time.Millisecond
	maxWALCheckInterval = 40 * time.Millisecond
	// wakeWALWriterSQL commits asynchronously, which wakes the WAL writer, if 1 MiB of WAL is unwritten.
	wakeWALWriterSQL = "SELECT pg_catalog.pg_current_xact_id() WHERE pg_catalog.pg_current_wal_insert_lsn() - pg_catalog.pg_current_wal_lsn() > 1048576"
)

// wakeWALWriter keeps the subscriber's WAL writer at work until ctx ends, and leaves conn usable. That process otherwise sleeps for
// wal_writer_delay, in which the WAL buffers fill up. Each backend then writes WAL one page at a time, while all others wait for its locks.
func wakeWALWriter(ctx context.Context, sessionCtx context.Context, conn *pgx.Conn) error {
	for interval := minWALCheckInterval; task.Sleep(ctx, interval) == nil; {
		tag, err := conn.Exec(sessionCtx, wakeWALWriterSQL)
		if err != nil {
			return err
		}
		if interval = min(2*interval, maxWALCheckInterval); tag.RowsAffected() > 0 {
			interval = minWALCheckInterval
		}
	}
	return nil
}
