package adopt

import (
	"context"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
)

// requireRowsAtLSN proves that the subscriber has exactly the commits up to the LSN of the options: either
// it is an unchanged physical copy that left the publisher's timeline there, or its rows are those of that position.
func (a *adopter) requireRowsAtLSN(ctx context.Context, adoption protocol.Adoption) error {
	forkLSN, err := a.readForkLSN(ctx, adoption.Position)
	if err != nil {
		return err
	}
	if wasWritten, err := a.wasSliceWritten(ctx, forkLSN); err != nil {
		return err
	} else if wasWritten {
		forkLSN = 0
	}
	if forkLSN == a.LSN {
		return a.refuseRenamedFork(ctx)
	}
	if err := a.compareRows(ctx, adoption); err != nil {
		advice := "correct --lsn"
		if forkLSN != 0 {
			advice = "its recovery ended elsewhere, so use --lsn " + forkLSN.String()
		}
		return fmt.Errorf("the subscriber may not have the rows of --lsn %s, because %w; %s, or copy the rows with `pgfanout resync %s`", a.LSN, err, advice, a.Subscription.Name)
	}
	return nil
}

// wasSliceWritten reports whether the subscriber has a trace of a subscription or of a write to the slice. A base backup
// has no statistics, and they are known to be complete only if the server has neither restarted nor reset them since forkLSN.
func (a *adopter) wasSliceWritten(ctx context.Context, forkLSN pg.LSN) (wasWritten bool, err error) {
	if source, err := a.Store.ReadAdoptionSource(ctx); err != nil || source != "" {
		return true, err
	}
	names := make([]string, len(a.targets))
	for index, target := range a.targets {
		names[index] = target.Table.Name.Quote()
	}
	err = a.Store.Conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM unnest($1::text[]) name, to_regclass(name) root,
			LATERAL (SELECT root UNION SELECT relid FROM pg_partition_tree(root)) member (oid)
		WHERE pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid) > 0
			OR oid IN (SELECT srrelid FROM pg_subscription_rel))
		OR pg_last_wal_replay_lsn() IS DISTINCT FROM $2::text::pg_lsn
		OR (SELECT stats_reset IS NOT NULL FROM pg_stat_database WHERE datname = current_database())`, names, forkLSN.String()).Scan(&wasWritten)
	return wasWritten, err
}

// readForkLSN returns the LSN at which the subscriber's database left the timeline of position, or 0 if that is not known.
func (a *adopter) readForkLSN(ctx context.Context, position pg.Position) (forkLSN pg.LSN, err error) {
	const identitySQL = `SELECT system_identifier || ':' || (SELECT oid FROM pg_database WHERE datname = current_database()),
		left(pg_walfile_name(pg_current_wal_lsn()), 8) FROM pg_control_system()`
	var expected, actual, timeline string
	if err := a.publisher.Conn.QueryRow(ctx, identitySQL).Scan(&expected, nil); err != nil {
		return 0, err
	}
	if err := a.Store.Conn.QueryRow(ctx, identitySQL).Scan(&actual, &timeline); err != nil || actual != expected {
		return 0, err
	}
	// A line of a timeline's history has an earlier timeline and the LSN at which that was left.
	err = a.Store.Conn.QueryRow(ctx, `SELECT coalesce(min(split_part(line, chr(9), 2)::pg_lsn) - '0/0', 0)::int8
		FROM string_to_table(pg_read_file('pg_wal/' || $1 || '.history', 0, 1 << 24, true), chr(10)) line
		WHERE split_part(line, chr(9), 1) = $2`, timeline, fmt.Sprint(uint32(position.Timeline))).Scan(&forkLSN)
	if !sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return forkLSN, err
	}
	if timeline != fmt.Sprintf("%08X", uint32(position.Timeline)+1) {
		return 0, nil
	}
	// Crash recovery sets pg_last_wal_replay_lsn too, but receives no WAL.
	err = a.Store.Conn.QueryRow(ctx, "SELECT CASE WHEN pg_last_wal_receive_lsn() IS NULL THEN 0 ELSE (pg_last_wal_replay_lsn() - '0/0')::int8 END").Scan(&forkLSN)
	return forkLSN, err
}
