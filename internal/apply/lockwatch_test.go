package apply_test

import (
	"context"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestTruncateKeepsItsPositionInTheLockQueue(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.RequireConverged(t)
	reader := subscriber.Server.ConnectForTest(t, subscriber.MustQueryText(t, "SELECT current_database()::text"))
	pgserver.MustExec(t, reader, "BEGIN; TABLE item")
	top.Publisher.MustExec(t, "TRUNCATE item")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		return reader.QueryRow(ctx, "SELECT FROM pg_locks WHERE relation = 'item'::regclass AND clock_timestamp() - waitstart > '2 s'").Scan()
	}))
	pgserver.MustExec(t, reader, "COMMIT")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
}

// The verdict that would release the DDL is later in the stream than the change that waits behind it.
func TestPreparedTransactionYieldsToDDL(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'pending'")
	subscriber.RequirePreparedGIDs(t, "pending")
	locker := subscriber.Server.ConnectForTest(t, subscriber.MustQueryText(t, "SELECT current_database()::text"))
	result := locker.PgConn().Exec(t.Context(), "BEGIN; LOCK item")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		return subscriber.Exec(ctx, "SELECT 1 / count(*) FROM pg_locks WHERE NOT granted")
	}))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	topology.RequireNoError(t, result.Close())
	topology.RequireNoError(t, locker.Close(t.Context()))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.RequirePreparedGIDs(t, "pending")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	top.RequireConverged(t)
}
