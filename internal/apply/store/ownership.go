package store

import (
	"context"
	"math"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// Identity distinguishes the transactions that different histories of the publisher prepared at one LSN.
// It is 0 for a transaction that release 0.1 prepared.
type Identity uint32

// NewIdentity returns the identity of the transaction that the publisher prepared at prepareTime. It is never 0.
func NewIdentity(prepareTime pg.Timestamp) Identity {
	return Identity(uint64(prepareTime)%math.MaxInt32 + 1)
}

// OwnTransaction is a transaction that the subscription has prepared on the subscriber.
type OwnTransaction struct {
	GID      string
	Identity Identity
}

// ownTransactionsSQL selects the prepared transactions whose prepare lock has a key between $1 and $2.
//
// Any application can take an advisory lock in that range, but only an applier writes pgfanout.markers. A
// trigger in an applier's transaction can take further advisory locks, so the prepare lock is the one whose low
// 32 bits the identity lock repeats, or else the one with the lowest value. A shared lock is that of another
// transaction, whose verdict this one has awaited.
const ownTransactionsSQL = `
	WITH transactions AS MATERIALIZED (
		SELECT max(gid) AS gid,
			array_agg(` + lockKeyExpression + `) FILTER (WHERE locktype = 'advisory' AND objsubid = 1 AND mode = 'ExclusiveLock') AS keys,
			array_agg(` + lockKeyExpression + `) FILTER (WHERE locktype = 'advisory' AND objsubid = 2) AS identity_keys
		FROM pg_catalog.pg_locks l LEFT JOIN pg_catalog.pg_prepared_xacts p ON transaction = transactionid
		WHERE pid IS NULL GROUP BY virtualtransaction
		HAVING bool_or(p.database = pg_catalog.current_database())
			AND bool_or(relation = 'pgfanout.markers'::regclass AND mode = 'RowExclusiveLock'))
	SELECT key - $1, gid, identity FROM transactions, LATERAL (
		SELECT key, coalesce((SELECT min(candidate & 4294967295) FROM unnest(identity_keys) candidate
			WHERE (candidate >> 32) & 4294967295 = key & 4294967295), 0) AS identity
		FROM unnest(keys) key WHERE (key >> $3) & $4 = ($1::int8 >> $3) & $4
		ORDER BY identity DESC, key & ($2::int8 - $1) LIMIT 1) prepare_lock
	WHERE key BETWEEN $1 AND $2`

// ListOwnTransactions returns the subscription's prepared transactions, by prepare LSN.
func (s *Store) ListOwnTransactions(ctx context.Context) (map[pg.LSN]OwnTransaction, error) {
	rows, _ := s.Conn.Query(ctx, ownTransactionsSQL,
		s.ID.getLockKey(lockPrepare, 0), s.ID.getLockKey(lockPrepare, 1<<lockValueBits-1), lockValueBits, 1<<lockKindBits-1)
	transactions := map[pg.LSN]OwnTransaction{}
	var value int64
	var transaction OwnTransaction
	_, err := pgx.ForEachRow(rows, []any{&value, &transaction.GID, &transaction.Identity}, func() error {
		transactions[pg.LSN(value)*lsnAlignment] = transaction
		return nil
	})
	return transactions, err
}

// ListPrepared returns the GIDs of the subscription's prepared transactions, by prepare LSN.
func (s *Store) ListPrepared(ctx context.Context) (map[pg.LSN]string, error) {
	transactions, err := s.ListOwnTransactions(ctx)
	gids := make(map[pg.LSN]string, len(transactions))
	for lsn, transaction := range transactions {
		gids[lsn] = transaction.GID
	}
	return gids, err
}

// RollBackPrepared rolls back the subscription's transactions whose prepare LSN is selected, and returns their
// GIDs. It lists them anew, because an application can reuse the GID of one that was ended by hand.
func (s *Store) RollBackPrepared(ctx context.Context, isSelected func(pg.LSN) bool) (gids []string, err error) {
	prepared, err := s.ListPrepared(ctx)
	if err != nil {
		return nil, err
	}
	for lsn, gid := range prepared {
		if !isSelected(lsn) {
			continue
		}
		if err := s.EndPrepared(ctx, gid, false); err != nil {
			return gids, err
		}
		gids = append(gids, gid)
	}
	return gids, nil
}
