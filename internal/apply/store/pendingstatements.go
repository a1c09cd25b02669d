package store

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
)

// PendingStatement is a row of pgfanout.pending_statements.
type PendingStatement struct {
	id        int64
	IndexName string // as SQL
	SQL       string
}

// AddPendingStatement records a statement that builds an index after the transaction has committed.
func (s *Store) AddPendingStatement(ctx context.Context, indexName, sql string) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.pending_statements (subscription_id, index_name, statement) VALUES ($1, $2, $3)", s.ID, indexName, sql)
	return err
}

// ListPendingStatements returns those of the subscription, from the oldest.
func (id ID) ListPendingStatements(ctx context.Context, conn *pgx.Conn) ([]PendingStatement, error) {
	rows, _ := conn.Query(ctx, "SELECT id, index_name, statement FROM pgfanout.pending_statements WHERE subscription_id = $1 ORDER BY id", id) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (pending PendingStatement, err error) {
		err = row.Scan(&pending.id, &pending.IndexName, &pending.SQL)
		return pending, err
	})
}

// pendingLockKeySQL is the key of the advisory lock that a session holds while it runs or discards the statement with the ID $1.
const pendingLockKeySQL = "'pgfanout.pending_statements'::regclass::int, $1::int"

// LockPendingStatement returns the subscription's oldest statement, or pgx.ErrNoRows if there is none or a transaction has taken it.
// The session keeps the lock until UnlockPendingStatement.
func (id ID) LockPendingStatement(ctx context.Context, conn *pgx.Conn) (PendingStatement, error) {
	statements, err := id.ListPendingStatements(ctx, conn)
	if len(statements) == 0 {
		return PendingStatement{}, cmp.Or(err, pgx.ErrNoRows)
	}
	pending := statements[0]
	var isLocked, isPending bool
	if err = conn.QueryRow(ctx, "SELECT pg_try_advisory_lock("+pendingLockKeySQL+")", pending.id).Scan(&isLocked); !isLocked {
		return pending, cmp.Or(err, pgx.ErrNoRows)
	}
	if err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.pending_statements WHERE id = $1)", pending.id).Scan(&isPending); !isPending || err != nil {
		return pending, cmp.Or(UnlockPendingStatement(ctx, conn, pending), err, pgx.ErrNoRows)
	}
	return pending, nil
}

// IsInterruption reports whether TakePendingStatement may have caused err, an error of the session that has locked a statement.
func IsInterruption(err error) bool {
	const codeQueryCanceled = "57014"
	return sqlconn.HasErrorCode(err, codeQueryCanceled)
}

// UnlockPendingStatement undoes LockPendingStatement.
func UnlockPendingStatement(ctx context.Context, conn *pgx.Conn, pending PendingStatement) error {
	for {
		if _, err := conn.Exec(ctx, "SELECT pg_advisory_unlock("+pendingLockKeySQL+")", pending.id); !IsInterruption(err) {
			return err
		}
	}
}

// TakePendingStatement deletes a statement in the transaction of conn, and reports whether it was still pending. It cancels a
// session that runs the statement, which may be waiting for this transaction. It waits for a prepared transaction that has taken it.
func TakePendingStatement(ctx context.Context, conn *pgx.Conn, pending PendingStatement) (isPending bool, err error) {
	const cancelInterval = 20 * time.Millisecond
	for isLocked := false; !isLocked; {
		err = conn.QueryRow(ctx, `SELECT CASE WHEN pg_try_advisory_xact_lock(`+pendingLockKeySQL+`) THEN true ELSE (
			SELECT CASE WHEN pid IS NULL THEN pg_advisory_xact_lock(`+pendingLockKeySQL+`) IS NOT NULL ELSE pg_cancel_backend(pid) IS NULL END
			FROM pg_locks WHERE locktype = 'advisory' AND granted AND (classid::int, objid::int, objsubid) = (`+pendingLockKeySQL+`, 2)
				AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) IS TRUE END`, pending.id).Scan(&isLocked)
		if err == nil && !isLocked {
			err = task.Sleep(ctx, cancelInterval)
		}
		if err != nil {
			return false, err
		}
	}
	return DeletePendingStatement(ctx, conn, pending)
}

// FindPendingIndex returns the index of a statement, or 0. An interrupted run leaves an invalid one.
func FindPendingIndex(ctx context.Context, conn *pgx.Conn, pending PendingStatement) (index pg.OID, isValid bool, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(min(indexrelid), 0), bool_or(indisvalid) IS TRUE FROM pg_index WHERE indexrelid = to_regclass($1)",
		pending.IndexName).Scan(&index, &isValid)
	return index, isValid, err
}

// DeletePendingStatement records that a statement has run, and reports whether it was still pending.
func DeletePendingStatement(ctx context.Context, conn *pgx.Conn, pending PendingStatement) (wasPending bool, err error) {
	tag, err := conn.Exec(ctx, "DELETE FROM pgfanout.pending_statements WHERE id = $1", pending.id)
	return tag.RowsAffected() > 0, err
}
