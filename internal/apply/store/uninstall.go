package store

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// RemoveSubscription deletes the subscription from every table, or drops the schema if no other needs it.
// A dropped subscription needs it only if it is in laterNames, which the caller removes next.
// The store must be fenced and have no prepared transaction.
func (s *Store) RemoveSubscription(ctx context.Context, laterNames []string) error {
	if err := s.ID.DropAllStaging(ctx, s.Conn); err != nil {
		return err
	}
	if _, err := s.ID.RestoreFillfactors(ctx, s.Conn, 0); err != nil {
		return err
	}
	var isLast bool
	const query = "SELECT NOT EXISTS (SELECT FROM pgfanout.subscriptions WHERE id <> $1 AND (NOT is_dropped OR name = ANY ($2)))"
	if err := s.Conn.QueryRow(ctx, query, s.ID, laterNames).Scan(&isLast); err != nil {
		return err
	}
	if isLast {
		if _, err := s.Conn.Exec(ctx, "SELECT pgfanout.drop_confinement_roles(); SELECT pgfanout.revoke_public_usage()"); err != nil {
			return err
		}
		return subscriberSchema.Remove(ctx, s.Conn)
	}
	return pgx.BeginFunc(ctx, s.Conn, func(pgx.Tx) error {
		if err := s.deleteRecords(ctx); err != nil {
			return err
		}
		_, err := s.Conn.Exec(ctx, "DELETE FROM pgfanout.subscriptions WHERE id = $1", s.ID)
		return err
	})
}

// deleteRecords deletes the subscription's rows from the tables of the migrations, apart from pgfanout.subscriptions
// and keptTables. Any other table of the schema holds a user's rows.
func (s *Store) deleteRecords(ctx context.Context, keptTables ...string) error {
	tables, err := subscriberSchema.ListTables()
	if err != nil {
		return err
	}
	tables = slices.DeleteFunc(tables, func(table string) bool { return slices.Contains(keptTables, table) })
	err = s.Conn.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM unnest($1::text[]) name
		JOIN pg_attribute ON attrelid = to_regclass(name) AND attname = 'subscription_id')`, tables).Scan(&tables)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, table := range tables {
		batch.Queue("DELETE FROM "+table+" WHERE subscription_id = $1", s.ID)
	}
	return s.Conn.SendBatch(ctx, batch).Close()
}

// ForgetTables deletes what an ended subscription has recorded about the subscriber, which anything may have changed
// since. The logs for operators and the records that protect rows remain.
func (s *Store) ForgetTables(ctx context.Context) error {
	if err := s.deleteRecords(ctx, "pgfanout.skips", "pgfanout.copies", "pgfanout.retained_rows", "pgfanout.partially_published_tables"); err != nil {
		return err
	}
	return s.recordRecovery(ctx) // a missing marker would indicate a crash
}

// HasWaitingApplier reports whether an applier waits for the fence that the store holds.
func (s *Store) HasWaitingApplier(ctx context.Context) (isWaiting bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks l WHERE NOT granted AND "+advisoryLockCondition+" AND "+lockKeyExpression+" = $1)",
		s.ID.getLockKey(lockFence, 0)).Scan(&isWaiting)
	return isWaiting, err
}
