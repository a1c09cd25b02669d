package history

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
)

const (
	walPollInterval = time.Second
	walTimeout      = 30 * time.Second
	// maxRecordLength exceeds that of the workload's transaction records.
	maxRecordLength = 1 << 20

	internalError = "XX000"
)

var walRecordTypes = []string{"COMMIT", "PREPARE", "COMMIT_PREPARED", "ABORT_PREPARED"}

// The header of a verdict has no xid, but its description starts with one.
const walRecordsSQL = `
SELECT (start_lsn - '0/0')::bigint,
       CASE WHEN record_type LIKE '%PREPARED' THEN split_part(description, ':', 1)::xid ELSE xid END,
       array_position($3::text[], record_type) - 1,
       CASE WHEN record_type = 'PREPARE' THEN substring(description FROM '^gid (.*?): ') ELSE '' END,
       hashtext(description),
       (extract(epoch FROM substring(description FROM '\d{4}-\d\d-\d\d [\d:.]+[+-][\d:]+')::timestamptz) * 1000000)::bigint
FROM pg_get_wal_records_info('0/0'::pg_lsn + $1::bigint, '0/0'::pg_lsn + $2::bigint)
WHERE resource_manager = 'Transaction' AND record_type = ANY ($3)`

// oldestLSNSQL selects the start of the oldest segment. A name is the timeline and two halves of a number.
const oldestLSNSQL = `
SELECT min((('x' || substr(name, 9, 8))::bit(32)::bigint << 32) + ('x' || substr(name, 17, 8))::bit(32)::bigint * size)
FROM pg_ls_waldir() WHERE length(name) = 24`

// flushSQL writes and flushes a commit record, without waiting for a standby.
const flushSQL = "BEGIN; SET LOCAL synchronous_commit = local; SELECT pg_logical_emit_message(true, 'history', ''); COMMIT"

// walFollower collects the transaction records of a server's current WAL history. Each poll reads
// the last known record again; if that differs, a failover or a restore has replaced the tail.
type walFollower struct {
	session
	mutex    sync.Mutex // held during a poll
	startLSN pg.LSN
	records  []WALRecord
	// hasGap is true from the end of a cluster's WAL until a poll has found the first segment of its successor.
	hasGap bool
}

func startWALFollower(ctx context.Context, dsn string) (*walFollower, error) {
	f := &walFollower{session: session{dsn: dsn}}
	err := topology.WaitUntil(ctx, func(ctx context.Context) error {
		return f.run(ctx, requestTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
			f.startLSN, err = readFlushLSN(ctx, conn)
			return err
		})
	})
	if err == nil {
		err = f.readToEnd(ctx)
	}
	if err != nil {
		f.close()
	}
	return f, err
}

func readFlushLSN(ctx context.Context, conn *pgx.Conn) (lsn pg.LSN, err error) {
	err = conn.QueryRow(ctx, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint").Scan((*uint64)(&lsn))
	return lsn, err
}

// follow polls until ctx ends. A persistent error is reported by readToEnd.
func (f *walFollower) follow(ctx context.Context) {
	for task.Sleep(ctx, walPollInterval) == nil {
		f.mutex.Lock()
		_ = f.run(ctx, walTimeout, f.poll)
		f.mutex.Unlock()
	}
}

// readToEnd reads the records of all transactions that have ended.
func (f *walFollower) readToEnd(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := topology.WaitUntil(ctx, func(ctx context.Context) error {
		if err := f.exec(ctx, flushSQL); err != nil {
			return err
		}
		return f.run(ctx, walTimeout, f.poll)
	})
	if err != nil {
		return fmt.Errorf("read the WAL with pg_walinspect (if a segment was removed, raise wal_keep_size): %w", err)
	}
	return nil
}

func (f *walFollower) poll(ctx context.Context, conn *pgx.Conn) error {
	end, err := readFlushLSN(ctx, conn)
	if err != nil {
		return err
	}
	if f.hasGap {
		if err := conn.QueryRow(ctx, oldestLSNSQL).Scan((*uint64)(&f.startLSN)); err != nil {
			return err
		}
		f.hasGap = false
	}
	isReplaced := func(index int) bool {
		known := f.records[index]
		if known.LSN >= end {
			return true
		}
		records, readErr := readWALRecords(ctx, conn, known.LSN, min(end, known.LSN+maxRecordLength))
		if sqlconn.GetErrorCode(readErr) == sqlconn.CodeUndefinedFile {
			return false // a restored server lacks the WAL before its backup
		}
		if sqlconn.GetErrorCode(readErr) != internalError { // no record starts in the range
			err = errors.Join(err, readErr)
		}
		return len(records) == 0 || records[0] != known
	}
	if count := len(f.records); count > 0 && isReplaced(count-1) {
		count = sort.Search(count, isReplaced)
		// The WAL of a backup may start after the last record that remains.
		var oldestLSN uint64
		if err = errors.Join(err, conn.QueryRow(ctx, oldestLSNSQL).Scan(&oldestLSN)); err == nil {
			f.records = f.records[:count]
			f.startLSN = max(f.startLSN, pg.LSN(oldestLSN))
		}
	}
	if err != nil {
		return err
	}
	start := f.startLSN
	if len(f.records) > 0 {
		start = max(start, f.records[len(f.records)-1].LSN+1)
	}
	records, err := readWALRecords(ctx, conn, start, end)
	f.records = append(f.records, records...)
	return err
}

func readWALRecords(ctx context.Context, conn *pgx.Conn, start, end pg.LSN) ([]WALRecord, error) {
	rows, _ := conn.Query(ctx, walRecordsSQL, uint64(start), uint64(end), walRecordTypes) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (record WALRecord, err error) {
		err = row.Scan((*uint64)(&record.LSN), (*uint32)(&record.XID), (*uint8)(&record.Kind), &record.GID, &record.DescriptionHash, &record.Time)
		return record, err
	})
}
