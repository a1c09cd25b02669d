package store

import (
	"fmt"
	"maps"
	"testing"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestOnlyOwnTransactionsAreRolledBack(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	own, err := Open(ctx, server.ConnectForTest(t, "postgres"), "own")
	topology.RequireNoError(t, err)
	other, err := Open(ctx, server.ConnectForTest(t, "postgres"), "other")
	topology.RequireNoError(t, err)
	conn, err := pipeline.New(ctx, server.ConnectForTest(t, "postgres").PgConn())
	topology.RequireNoError(t, err)
	// Each transaction also has a lock in the range of own, as a trigger can take it.
	prepareAsApplier := func(id ID, lsn pg.LSN, gid string, triggerLSN pg.LSN) {
		conn.Begin()
		id.QueueMarker(conn, lsn, 7, 0)
		conn.Queue("SELECT pg_advisory_xact_lock($1::int8)", own.ID.getPrepareLockKey(triggerLSN))
		conn.Queue(GetPrepareSQL(gid))
		conn.SendSync()
		topology.RequireNoError(t, conn.Await())
	}
	const highLSN = 0x7_fffffff8
	prepareAsApplier(own.ID, highLSN, "own", 8)
	prepareAsApplier(other.ID, highLSN, "other subscription", 16)
	prepareAsApplier(own.ID, 1600, "reused", 24)
	pgserver.MustExec(t, own.Conn, "COMMIT PREPARED 'reused'")
	pgserver.MustExec(t, own.Conn, fmt.Sprintf(
		"BEGIN; TABLE pgfanout.markers; SELECT pg_advisory_xact_lock(%d); PREPARE TRANSACTION 'reused'", own.ID.getPrepareLockKey(1600)))
	// It has awaited the verdict of the transaction at LSN 800.
	pgserver.MustExec(t, own.Conn, fmt.Sprintf(`BEGIN; SELECT pg_advisory_xact_lock_shared(%d);
		INSERT INTO pgfanout.markers SELECT %d, 2400 FROM pg_advisory_xact_lock(%d); PREPARE TRANSACTION 'version 1'`,
		own.ID.getPrepareLockKey(800), own.ID, own.ID.getPrepareLockKey(2400)))

	actual, err := own.ListOwnTransactions(ctx)
	topology.RequireNoError(t, err)
	if expected := (map[pg.LSN]order.OwnTransaction{highLSN: {GID: "own", Identity: 7}, 2400: {GID: "version 1"}}); !maps.Equal(actual, expected) {
		t.Errorf("own transactions: expected %v, actual %v", expected, actual)
	}
	_, err = own.RollBackPrepared(ctx, func(pg.LSN) bool { return true })
	topology.RequireNoError(t, err)
	remaining := pgserver.MustQueryValue[string](t, own.Conn, "SELECT string_agg(gid, ', ' ORDER BY gid) FROM pg_prepared_xacts")
	if expected := "other subscription, reused"; remaining != expected {
		t.Errorf("remaining transactions: expected %q, actual %q", expected, remaining)
	}
}
