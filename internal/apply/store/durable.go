package store

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// positionsFileSQL changes with a restore of the subscriber's database, also if that only replaces the rows.
const positionsFileSQL = "pg_catalog.pg_relation_filenode('pgfanout.positions')"

// isSameStoreSQL fails unless pgfanout.positions is the table whose records the connection's session has read; see Join.
const isSameStoreSQL = "CASE WHEN " + positionsFileSQL + ` <> nullif(pg_catalog.current_setting('pgfanout.positions_file', true), '')::oid
	THEN pgfanout.raise_replaced_store() ELSE true END`

// execDurably runs a statement in a transaction of its own, which a synchronous failover cannot erase.
func execDurably(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) error {
	err := sqlconn.RunDurably(conn, func() error {
		_, err := conn.Exec(ctx, sql, arguments...)
		return err
	})
	if errors.Is(err, sqlconn.ErrStandbyWaitCanceled) {
		return failure.New(failure.CodeSynchronousStandby, "on the subscriber, %v", err)
	}
	return err
}

// Flush returns when every transaction that committed before the call is durable. It writes a
// message because a commit waits for the WAL only if its transaction wrote some. conn must have joined a session.
func Flush(ctx context.Context, conn *pgx.Conn) error {
	return execDurably(ctx, conn, "SELECT pg_catalog.pg_logical_emit_message(true, 'pgfanout', '') WHERE "+isSameStoreSQL)
}

// ReadSnapshot returns a text that changes when any transaction with an XID ends on the server. It fails if a restore has
// replaced the records of the session that conn has joined.
func ReadSnapshot(ctx context.Context, conn *pgx.Conn) (snapshot string, err error) {
	err = conn.QueryRow(ctx, "SELECT pg_catalog.pg_current_snapshot()::text, "+isSameStoreSQL).Scan(&snapshot, nil)
	return snapshot, err
}

// IsReplaced reports whether err results from a restore or rewrite of the records, after which a new session is needed.
func IsReplaced(err error) bool {
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && raised.Code == "PF002" && raised.TableName == "positions"
}

// requireCompleteRestore fails while pg_restore has yet to create the constraints, which it does after loading all rows.
func requireCompleteRestore(ctx context.Context, conn *pgx.Conn) error {
	var isIncomplete bool
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_catalog.pg_class c
		WHERE relname = 'positions' AND relnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout')
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = c.oid AND indisprimary))`).Scan(&isIncomplete)
	if err == nil && isIncomplete {
		return errors.New("pgfanout.positions has no primary key, so a restore of the subscriber is incomplete; let it finish, or repeat it")
	}
	return err
}
