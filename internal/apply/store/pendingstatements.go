package store

import (
	"context"

	"github.com/jackc/pgx/v5"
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

// ReadPendingStatement returns the subscription's oldest one, or pgx.ErrNoRows.
func (id ID) ReadPendingStatement(ctx context.Context, conn *pgx.Conn) (pending PendingStatement, err error) {
	err = conn.QueryRow(ctx, "SELECT id, index_name, statement FROM pgfanout.pending_statements WHERE subscription_id = $1 ORDER BY id LIMIT 1",
		id).Scan(&pending.id, &pending.IndexName, &pending.SQL)
	return pending, err
}

// DeletePendingStatement records that a statement has run.
func DeletePendingStatement(ctx context.Context, conn *pgx.Conn, pending PendingStatement) error {
	_, err := conn.Exec(ctx, "DELETE FROM pgfanout.pending_statements WHERE id = $1", pending.id)
	return err
}
