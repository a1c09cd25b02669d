package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// Each of these takes the subscription's ID as $1. See order.CrashState for the fault that they detect.
const (
	hasCrashedSQL = "($1::int8, 'recovery') NOT IN (TABLE pgfanout.unlogged_markers)"
	// isRestoredSQL relies on a marker that names the transaction which wrote it. A dump has no prepared transactions.
	isRestoredSQL    = "EXISTS (SELECT FROM pgfanout.unlogged_markers WHERE subscription_id = $1 AND event LIKE 'xid %' AND event <> 'xid ' || xmin)"
	losesPreparesSQL = "current_setting('server_version_num')::int >= 170000"

	// isPromotedSQL is false after a crash recovery, which does not set the time of the last replayed commit, and resets the statistics.
	isPromotedSQL = `(pg_last_wal_receive_lsn() IS NOT NULL OR pg_last_xact_replay_timestamp() IS NOT NULL
		OR pg_last_wal_replay_lsn() IS NOT NULL AND EXISTS (SELECT FROM pg_stat_archiver WHERE stats_reset < pg_postmaster_start_time()))`

	// hasRecoveredOnceSQL proves that the server has accepted no write or hint between the applier's last session and its
	// last recovery. That has replayed more block references, of at least 8 bytes each, than fit between the recorded
	// wal_lsn and its end. After an earlier recovery, it would have begun at a later checkpoint record, which has over
	// 100 bytes. A standby has no such proof, because it replays past the recoveries of its primary.
	hasRecoveredOnceSQL = "NOT " + isPromotedSQL + ` AND EXISTS (SELECT FROM pgfanout.checkpoints, pg_stat_recovery_prefetch
		WHERE subscription_id = $1 AND pg_last_wal_replay_lsn() - wal_lsn BETWEEN 0 AND 100 + 8 * (prefetch + hit + skip_init + skip_new + skip_fpw + skip_rep))`

	// isRecordedHistorySQL is a condition on pgfanout.checkpoints. A recovery from a backup can lose a transaction that precedes the
	// recorded checkpoint. So that is no proof after a start without a recovery, or after any start that follows a promotion.
	isRecordedHistorySQL = "pg_last_wal_replay_lsn() IS NOT NULL AND " + sqlconn.TimelineExpression + " - timeline BETWEEN 0 AND " + isPromotedSQL + "::int4"

	// crashedXIDsSQL selects the row of pgfanout.unproven_xids for the crashes since the last RecordCrash. $2 is the
	// result of hasNoIntermediateStart, and $3 the first of readNewBackupLabel. Such a server may have been a primary since
	// that backup, unless it has streamed the WAL up to the recorded LSN.
	crashedXIDsSQL = `SELECT coalesce((SELECT next_xid FROM pgfanout.checkpoints WHERE subscription_id = $1 AND ` + isRecordedHistorySQL + `
				AND (NOT $3 OR pg_last_wal_receive_lsn() > wal_lsn)), 0),
			` + sqlconn.NextXIDSQL + `,
			ARRAY(SELECT transaction::text::int8 FROM pg_prepared_xacts WHERE $2 OR ` + hasRecoveredOnceSQL + `)
		WHERE ` + hasCrashedSQL + ` AND ` + losesPreparesSQL

	// minRecordedWALSize exceeds the WAL that RecordCheckpoint itself writes, so that an idle server stays idle.
	minRecordedWALSize = 512
)

// ReadCrashState tells what has happened to the subscriber since the last RecordCrash.
func (s *Store) ReadCrashState(ctx context.Context) (state order.CrashState, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT "+hasCrashedSQL+" OR "+isRestoredSQL+", "+isPromotedSQL, s.ID).Scan(&state.MayHaveLostPrepares, &state.IsPromoted)
	if err == nil && state.MayHaveLostPrepares {
		state.LostAdoptedLSNs, err = s.listLostAdopted(ctx)
	}
	return state, err
}

// RecordCrash resets the result of ReadCrashState, and retains that of ListUnproven. No transaction may have been
// prepared since the crash.
func (s *Store) RecordCrash(ctx context.Context) error {
	isIntact, err := s.hasNoIntermediateStart(ctx)
	var mayBeBackup bool
	var label []byte
	if err == nil {
		mayBeBackup, label, err = s.readNewBackupLabel(ctx)
	}
	if err == nil {
		_, err = s.Conn.Exec(ctx, "INSERT INTO pgfanout.unproven_xids SELECT $1, * FROM ("+crashedXIDsSQL+") crashed ON CONFLICT DO NOTHING", s.ID, isIntact, mayBeBackup)
	}
	if err == nil && label != nil {
		err = s.recordBackupLabel(ctx, label)
	}
	if err != nil {
		return err
	}
	return s.recordRecovery(ctx)
}

func (s *Store) recordRecovery(ctx context.Context) error {
	batch := &pgx.Batch{}
	batch.Queue("DELETE FROM pgfanout.unlogged_markers WHERE subscription_id = $1 AND event LIKE 'xid %' AND "+isRestoredSQL, s.ID)
	batch.Queue("INSERT INTO pgfanout.unlogged_markers SELECT $1, 'recovery' WHERE "+hasCrashedSQL, s.ID)
	batch.Queue(`INSERT INTO pgfanout.unlogged_markers SELECT $1::int8, 'xid ' || pg_current_xact_id()::xid
		WHERE NOT EXISTS (SELECT FROM pgfanout.unlogged_markers WHERE subscription_id = $1 AND event LIKE 'xid %')`, s.ID)
	return s.Conn.SendBatch(ctx, batch).Close()
}

// RecordCheckpoint stores the evidence with which ListUnproven exempts transactions after a later crash. Unless
// isApplying, it does so only while the recorded checkpoint does not exempt one that is prepared.
// It records no checkpoint during a base backup, whose recovery would start from an earlier one.
func (id ID) RecordCheckpoint(ctx context.Context, conn *pgx.Conn, isApplying bool) error {
	var isNeeded bool
	err := conn.QueryRow(ctx, "SELECT "+losesPreparesSQL+` AND current_setting('max_prepared_transactions') <> '0'
		AND has_function_privilege('pg_catalog.pg_control_checkpoint()', 'EXECUTE')
		AND ($2 OR EXISTS (SELECT FROM pg_prepared_xacts, CAST(transaction::text AS int8) xid, pgfanout.checkpoints
			WHERE subscription_id = $1 AND `+sqlconn.FullXIDSQL+` >= next_xid))`, id, isApplying).Scan(&isNeeded)
	if err != nil || !isNeeded {
		return err
	}
	batch := &pgx.Batch{}
	batch.Queue("SELECT set_config('synchronous_commit', 'off', true)") // an earlier row is only weaker evidence
	batch.Queue(`INSERT INTO pgfanout.checkpoints
		SELECT $1, checkpoint_xid, pg_current_wal_insert_lsn(), `+sqlconn.TimelineExpression+`
		FROM pg_control_checkpoint() latest, CAST(CASE
			WHEN EXISTS (TABLE pg_stat_progress_basebackup) THEN coalesce((SELECT next_xid FROM pgfanout.checkpoints WHERE subscription_id = $1), 0)
			ELSE (split_part(latest.next_xid, ':', 1)::int8 << 32) + split_part(latest.next_xid, ':', 2)::int8 END AS int8) checkpoint_xid
		WHERE NOT `+hasCrashedSQL+` AND NOT EXISTS (SELECT FROM pgfanout.checkpoints
			WHERE subscription_id = $1 AND next_xid = checkpoint_xid AND timeline = `+sqlconn.TimelineExpression+`
				AND pg_current_wal_insert_lsn() - wal_lsn BETWEEN 0 AND $2::int4)
		ON CONFLICT (subscription_id) DO UPDATE SET next_xid = excluded.next_xid, wal_lsn = excluded.wal_lsn, timeline = excluded.timeline`, id, minRecordedWALSize)
	return conn.SendBatch(ctx, batch).Close()
}

// ListUnproven returns the own and adopted transactions that are prepared, and that a crash may have lost before.
// A range that ends in the future is from the dump of another server.
func (s *Store) ListUnproven(ctx context.Context) (lsns []pg.LSN, err error) {
	isIntact, err := s.hasNoIntermediateStart(ctx)
	if err != nil {
		return nil, err
	}
	mayBeBackup, _, err := s.readNewBackupLabel(ctx)
	if err != nil {
		return nil, err
	}
	var xids []pg.XID
	err = s.Conn.QueryRow(ctx, `WITH ranges AS MATERIALIZED (
			SELECT first_xid, end_xid, intact_xids FROM pgfanout.unproven_xids WHERE subscription_id = $1 UNION ALL `+crashedXIDsSQL+`)
		SELECT ARRAY(SELECT DISTINCT xid FROM pg_prepared_xacts, CAST(transaction::text AS int8) xid, CAST(`+sqlconn.NextXIDSQL+` AS int8) next_xid, ranges
			WHERE end_xid <= next_xid AND `+sqlconn.FullXIDSQL+` BETWEEN first_xid AND end_xid - 1 AND xid <> ALL (intact_xids))`, s.ID, isIntact, mayBeBackup).Scan(&xids)
	if err != nil || len(xids) == 0 {
		return nil, err
	}
	isUnproven := make(map[pg.XID]bool, len(xids))
	for _, xid := range xids {
		isUnproven[xid] = true
	}
	adoptedLSNs, err := s.mapAdoptedLSNs(ctx)
	if err != nil {
		return nil, err
	}
	holders, err := s.ID.listLockHolders(ctx, s.Conn, adoptedLSNs, "false")
	for lsn, holder := range holders {
		if isUnproven[holder.xid] {
			lsns = append(lsns, lsn)
		}
	}
	if err != nil {
		return nil, err
	}
	// A statement cannot choose between two transactions with one GID.
	duplicateLSNs, err := s.listDuplicatePrepares(ctx)
	return append(lsns, duplicateLSNs...), err
}

// listLostAdopted returns the adopted transactions that count as aborted.
func (s *Store) listLostAdopted(ctx context.Context) (lostLSNs []pg.LSN, err error) {
	var lsns []int64
	var xids []pg.XID
	err = s.Conn.QueryRow(ctx, `SELECT array_agg(prepare_lsn), array_agg(local_xid) FROM pgfanout.adopted_transactions
		WHERE subscription_id = $1 AND xmin = recorded_xid`, s.ID).Scan(&lsns, &xids)
	if err != nil || len(xids) == 0 {
		return nil, err
	}
	statuses, err := sqlconn.ReadTransactionStatuses(ctx, s.Conn, xids)
	for index, xid := range xids {
		if statuses[xid] == "aborted" {
			lostLSNs = append(lostLSNs, pg.LSN(lsns[index]))
		}
	}
	return lostLSNs, err
}

// RollBackRestoredAdopted rolls back the adopted transactions that a restart has restored after EndAdopted had found
// them aborted. Built-in replication ends each GID with the publisher's XID.
func (s *Store) RollBackRestoredAdopted(ctx context.Context) error {
	var gids []string
	err := s.Conn.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT gid FROM pgfanout.lost_adopted_transactions JOIN pg_prepared_xacts ON transaction::text::int8 = local_xid
		WHERE subscription_id = $1 AND database = current_database() AND gid ~ ('^pg_gid_[0-9]+_' || publisher_xid || '$'))`, s.ID).Scan(&gids)
	for _, gid := range gids {
		if err == nil {
			err = s.EndPrepared(ctx, gid, false)
		}
	}
	return err
}
