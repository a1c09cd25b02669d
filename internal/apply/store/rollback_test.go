package store

import (
	"fmt"
	"slices"
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestConcurrentRollbacksAreFenced(t *testing.T) {
	t.Parallel()
	server := pgserver.StartForTest(t, pgserver.Options{})
	ctx := t.Context()
	conn, err := sqlconn.ConnectSubscriber(ctx, &config.Subscription{DSN: server.GetDSN("postgres")}, "test", nil)
	topology.RequireNoError(t, err)
	defer sqlconn.Close(conn)
	own, err := Open(ctx, conn, "own")
	topology.RequireNoError(t, err)
	var expected []string
	for index := range 4 * minRollbacksPerConnection {
		expected = append(expected, fmt.Sprintf("payment %02d", index))
		pgserver.MustExec(t, own.Conn, "BEGIN; "+GetPrepareSQL(expected[index]))
	}
	actual, err := own.rollBackConcurrently(ctx, expected)
	topology.RequireNoError(t, err)
	remainingCount := pgserver.MustQueryValue[int](t, own.Conn, "SELECT count(*) FROM pg_prepared_xacts")
	if slices.Sort(actual); !slices.Equal(actual, expected) || remainingCount != 0 {
		t.Errorf("expected the GIDs %v and no remaining transaction, actual %v and %d", expected, actual, remainingCount)
	}
	// A rollback of an earlier session could otherwise end a transaction that the next one has prepared again.
	conns := own.openRollbackConnections(ctx, 2)
	topology.RequireNoError(t, own.Fence(ctx, 0))
	if len(conns) != 2 || conns[0].Ping(ctx) == nil || conns[1].Ping(ctx) == nil {
		t.Errorf("expected 2 connections that the fence has ended, actual %d", len(conns))
	}
}
