package apply

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
)

// blockingGIDsSQL lists the prepared transactions that have locked a table for which DDL waits. The locks of a
// prepared transaction have no PID, and share the virtual transaction of the lock on its XID.
const blockingGIDsSQL = `WITH locks AS MATERIALIZED (TABLE pg_catalog.pg_locks)
SELECT gid FROM pg_catalog.pg_prepared_xacts WHERE transaction = ANY (ARRAY(
	SELECT transactionid FROM locks WHERE pid IS NULL AND virtualtransaction = ANY (ARRAY(
		SELECT virtualtransaction FROM locks WHERE pid IS NULL AND (database, relation) IN (
			SELECT database, relation FROM locks
			WHERE NOT granted AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock') AND locktype = 'relation')))))`

// yieldToDDL rolls back the prepared transactions for which DDL on the subscriber waits, and records that they
// must be prepared again before any later commit. Their verdicts may follow a change that waits behind that DDL,
// or a stop that only that DDL can repair. The earlier sessions must be fenced.
func (a *applier) yieldToDDL(ctx context.Context, subscriberStore *store.Store, state *store.State) error {
	if len(state.Prepared) == 0 {
		return nil
	}
	rows, _ := subscriberStore.Conn.Query(ctx, blockingGIDsSQL)
	gids, err := pgx.CollectRows(rows, pgx.RowTo[string])
	lsns := slices.DeleteFunc(slices.Collect(maps.Keys(state.Prepared)), func(lsn pg.LSN) bool { return !slices.Contains(gids, state.Prepared[lsn].GID) })
	if len(lsns) == 0 {
		return err
	}
	for _, lsn := range lsns {
		delete(state.Prepared, lsn)
	}
	state.PreparesToResend = slices.Concat(state.PreparesToResend, lsns)
	slices.Sort(state.PreparesToResend)
	if err = subscriberStore.ReplaceState(ctx, state); err != nil {
		return err
	}
	a.logger.Warn("rolling back prepared transactions that block DDL on the subscriber; they are prepared again after it", "count", len(lsns))
	_, err = subscriberStore.RollBackPrepared(ctx, func(lsn pg.LSN) bool { return slices.Contains(lsns, lsn) })
	return err
}
