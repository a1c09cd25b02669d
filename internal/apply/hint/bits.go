package hint

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"pgfanout/internal/apply/idle"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

const (
	// MinPreparedCount is the number of prepared transactions from which searching them costs more than SetBits.
	MinPreparedCount = 500
	// Settings keeps the connection of SetBits from queueing behind DDL.
	Settings = "SET lock_timeout = '1ms'; SET jit = off;"

	// queryMode uses no named prepared statement, which the code of a table's owner could replace.
	queryMode = pgx.QueryExecModeDescribeExec

	passInterval = 50 * time.Millisecond
	// idleInterval is the time between two looks at Tracker.NeedsBits without a connection, and maxFlushWait limits the wait for a flush.
	idleInterval = time.Second
	maxFlushWait = time.Second
	passTimeout  = 10 * time.Second
	// reconnectInterval follows a failure of the connection.
	reconnectInterval = 10 * time.Second
)

// FormatEndTID returns an expression for the first TID beyond a relation, from which currtid2 fails.
func FormatEndTID(relation string) string {
	return fmt.Sprintf("(SELECT pg_catalog.format('(%%s,0)', pg_catalog.pg_relation_size(%s) / pg_catalog.current_setting('block_size')::int)::pg_catalog.tid)", relation)
}

// readChainsSQL reads the versions from each TID of $2 to the newest. It needs no executor (target/confinement.go), because currtid2
// neither plans a query on the relation nor reads its columns.
var readChainsSQL = `SELECT pg_catalog.count(pg_catalog.currtid2((SELECT $1::pg_catalog.oid::pg_catalog.regclass::pg_catalog.text), tid))
	FROM (SELECT pg_catalog.unnest($2::pg_catalog.tid[]) AS tid) queued
	WHERE pg_catalog.has_table_privilege($1::pg_catalog.oid, 'SELECT') AND tid < ` + FormatEndTID("$1::pg_catalog.oid")

// SetBits sets the hint bits of the versions that RecordTIDs has queued, of their successors, and of the rows of RecordInsert, until ctx ends. It has a
// connection only while Tracker.NeedsBits is set. connect must run Settings. recordResult takes each error, and nil after a success.
func (t *Tracker) SetBits(ctx context.Context, detector *idle.Detector, connect func() (*pgx.Conn, error), recordResult func(error)) {
	for interval := idleInterval; detector.Sleep(ctx, interval) == nil; {
		interval = idleInterval
		if !t.NeedsBits.Load() {
			continue
		}
		conn, err := connect()
		if err == nil {
			growth := growthReader{unread: map[uint32]blockRange{}}
			for err == nil && t.NeedsBits.Load() {
				if err = t.runPass(ctx, conn, &growth); err == nil {
					recordResult(nil)
				}
			}
			sqlconn.Close(conn)
		}
		if err != nil && ctx.Err() == nil {
			recordResult(err)
			interval = reconnectInterval
		}
	}
}

// runPass lasts at least passInterval.
func (t *Tracker) runPass(ctx context.Context, conn *pgx.Conn, growth *growthReader) error {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	queued := t.takeQueued()
	if len(queued) == 0 {
		return cmp.Or(task.Sleep(ctx, passInterval), growth.runPass(ctx, conn, t))
	}
	if err := waitUntilFlushed(ctx, conn); err != nil {
		return err
	}
	for relation, tids := range queued {
		_, err := conn.Exec(ctx, readChainsSQL, queryMode, uint32(relation), convertTIDs(tids))
		if err = ignoreRejection(conn, err); err != nil {
			return err
		}
	}
	return growth.runPass(ctx, conn, t)
}

// ignoreRejection returns only the failure of the connection. DDL can have locked, truncated, renamed or dropped any relation.
func ignoreRejection(conn *pgx.Conn, err error) error {
	if _, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && !conn.IsClosed() {
		return nil
	}
	return err
}

// waitUntilFlushed waits for the commits so far, because the server sets no hint bit before the flush of its commit record.
func waitUntilFlushed(ctx context.Context, conn *pgx.Conn) error {
	var lsn string
	err := conn.QueryRow(ctx, "SELECT pg_catalog.pg_current_wal_insert_lsn()::pg_catalog.text", queryMode).Scan(&lsn)
	isFlushed := false
	for deadline := time.Now().Add(maxFlushWait); err == nil && !isFlushed && time.Now().Before(deadline); {
		if err = task.Sleep(ctx, passInterval); err == nil {
			err = conn.QueryRow(ctx, "SELECT pg_catalog.pg_current_wal_flush_lsn() >= $1::pg_catalog.text::pg_catalog.pg_lsn", queryMode, lsn).Scan(&isFlushed)
		}
	}
	return err
}

// convertTIDs returns them in ascending order, so that each page is visited once.
func convertTIDs(tids []TID) []pgtype.TID {
	slices.SortFunc(tids, func(left, right TID) int { return bytes.Compare(left[:], right[:]) })
	converted := make([]pgtype.TID, len(tids))
	for index, tid := range tids {
		converted[index] = pgtype.TID{BlockNumber: binary.BigEndian.Uint32(tid[:]), OffsetNumber: binary.BigEndian.Uint16(tid[4:]), Valid: true}
	}
	return converted
}
