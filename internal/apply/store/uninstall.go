package store

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// RemoveSubscription deletes the subscription from every table, or drops the schema if it is the last one.
// The store must be fenced and have no prepared transaction.
func (s *Store) RemoveSubscription(ctx context.Context) error {
	var isLast bool
	var tables []string
	err := s.Conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pgfanout.subscriptions WHERE id <> $1), ARRAY(
		SELECT c.oid::regclass::text FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
		WHERE relnamespace = 'pgfanout'::regnamespace AND relkind = 'r' AND attname = 'subscription_id')`, s.ID).Scan(&isLast, &tables)
	if err != nil {
		return err
	}
	if isLast {
		return subscriberSchema.Remove(ctx, s.Conn)
	}
	batch := &pgx.Batch{}
	for _, table := range tables {
		batch.Queue("DELETE FROM "+table+" WHERE subscription_id = $1", s.ID)
	}
	batch.Queue("DELETE FROM pgfanout.subscriptions WHERE id = $1", s.ID)
	return s.Conn.SendBatch(ctx, batch).Close()
}

// HasWaitingApplier reports whether an applier waits for the fence that the store holds.
func (s *Store) HasWaitingApplier(ctx context.Context) (isWaiting bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks l WHERE NOT granted AND "+advisoryLockCondition+" AND "+lockKeyExpression+" = $1)",
		s.ID.getLockKey(lockFence, 0)).Scan(&isWaiting)
	return isWaiting, err
}
