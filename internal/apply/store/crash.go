package store

import (
	"context"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// ReadCrashState tells what has happened to the subscriber since the last RecordRecovery. A crash resets the statistics.
func (s *Store) ReadCrashState(ctx context.Context) (state order.CrashState, err error) {
	err = s.Conn.QueryRow(ctx, `SELECT has_crashed, has_crashed AND current_setting('server_version_num')::int >= 170000
			AND (SELECT min(stats_reset) < pg_postmaster_start_time() FROM pg_stat_slru) IS NOT FALSE
		FROM (SELECT ($1::int8, 'recovery') NOT IN (TABLE pgfanout.unlogged_markers)) marker (has_crashed)`, s.ID).Scan(&state.MayHaveLostPrepares, &state.MayHaveRestoredPrepares)
	return state, err
}

// RecordRecovery resets the result of ReadCrashState.
func (s *Store) RecordRecovery(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.unlogged_markers VALUES ($1, 'recovery') ON CONFLICT DO NOTHING", s.ID)
	return err
}

// ListLostAdopted returns the adopted transactions that count as aborted, and with includesPrepared also those that are prepared.
func (s *Store) ListLostAdopted(ctx context.Context, includesPrepared bool) (lostLSNs []pg.LSN, err error) {
	var lsns []int64
	var xids []pg.XID
	err = s.Conn.QueryRow(ctx, `SELECT array_agg(prepare_lsn), array_agg(local_xid) FROM pgfanout.adopted_transactions
		WHERE subscription_id = $1 AND xmin = recorded_xid`, s.ID).Scan(&lsns, &xids)
	if err != nil || len(xids) == 0 {
		return nil, err
	}
	statuses, err := sqlconn.ReadTransactionStatuses(ctx, s.Conn, xids)
	for index, xid := range xids {
		if statuses[xid] == "aborted" || includesPrepared && statuses[xid] == "in progress" {
			lostLSNs = append(lostLSNs, pg.LSN(lsns[index]))
		}
	}
	return lostLSNs, err
}
