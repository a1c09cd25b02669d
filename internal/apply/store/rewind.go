package store

import (
	"context"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
)

// StoreRewind is ReplaceState after order.State.Rewind. It returns the GIDs of the erased prepared transactions, which it rolls back.
func (s *Store) StoreRewind(ctx context.Context, state *order.State) (gids []string, err error) {
	// These changes are harmless for a subscription that stays lost. The later LSNs will identify other entries.
	// The erased transactions may have changed the keys of moved rows, so the next copy saves those rows.
	_, err = s.Conn.Exec(ctx, `WITH copies AS (UPDATE pgfanout.table_positions SET copy_lsn = $2 WHERE subscription_id = $1 AND copy_lsn > $2),
		moved AS (UPDATE pgfanout.moved_rows SET key = '{}' WHERE subscription_id = $1)
		UPDATE pgfanout.subscriptions SET stop_lsn = NULL, stop_error = NULL WHERE id = $1`, s.ID, int64(state.Position.LSN))
	if err == nil {
		err = s.ReplaceState(ctx, state)
	}
	if err != nil {
		return nil, err
	}
	return s.RollBackPrepared(ctx, func(lsn pg.LSN) bool { return lsn >= state.Position.LSN })
}

// ReadLastCopyAndSkip returns the LSNs of the latest copy and of the highest skipped transaction, or 0.
func (s *Store) ReadLastCopyAndSkip(ctx context.Context) (copyLSN, skipLSN pg.LSN, err error) {
	copyLSN, err = s.queryLSN(ctx, "SELECT coalesce((SELECT lsn FROM pgfanout.copies WHERE subscription_id = $1 ORDER BY installed_at DESC LIMIT 1), '0/0')::text")
	if err == nil {
		skipLSN, err = s.queryLSN(ctx, "SELECT coalesce(pg_catalog.max(lsn), '0/0')::text FROM pgfanout.skips WHERE subscription_id = $1")
	}
	return copyLSN, skipLSN, err
}
