package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func runBarrier(t *testing.T, conn *pgx.Conn) (isPassed bool) {
	t.Helper()
	pgserver.MustExec(t, conn, "BEGIN")
	for _, sql := range ListBarrierStatements(50 * time.Millisecond) {
		pgserver.MustExec(t, conn, sql)
	}
	defer pgserver.MustExec(t, conn, "COMMIT")
	return pgserver.MustQueryValue[bool](t, conn, "SELECT pgfanout.is_barrier_passed()")
}

func TestBarrierExcludesEarlierSnapshots(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		primary := pgserver.StartForTest(t, pgserver.Options{Version: version, Settings: map[string]string{"autovacuum": "off", "max_standby_streaming_delay": "0"}})
		conn, other := primary.ConnectForTest(t, "postgres"), primary.ConnectForTest(t, "postgres")
		_, err := Open(t.Context(), conn, "barrier")
		topology.RequireNoError(t, err)
		for _, obstacle := range []struct{ startSQL, endSQL string }{
			{"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "COMMIT"},
			{"BEGIN; PREPARE TRANSACTION 'payment'", "COMMIT PREPARED 'payment'"},
		} {
			pgserver.MustExec(t, other, obstacle.startSQL)
			if runBarrier(t, conn) {
				t.Errorf("the barrier has passed %q", obstacle.startSQL)
			}
			pgserver.MustExec(t, other, obstacle.endSQL)
		}

		// Without a dead row, only the freezing can cause the conflict.
		pgserver.MustExec(t, conn, "TRUNCATE pgfanout.snapshot_barrier")
		standby, err := primary.StartStandby(t.Context(), "standby", pgserver.Options{Settings: map[string]string{"hot_standby_feedback": "off"}})
		topology.RequireNoError(t, err)
		standby.CloseAfterTest(t)
		reader := standby.ConnectForTest(t, "postgres")
		pgserver.MustExec(t, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		if !runBarrier(t, conn) {
			t.Fatal("the barrier has not passed on an idle primary")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = reader.Exec(ctx, "SELECT pg_sleep(100)")
		// The standby ends the connection instead if it finds the reader idle.
		if !sqlconn.HasErrorCode(err, "40001") && (err == nil || errors.Is(err, context.DeadlineExceeded)) {
			t.Errorf("the standby's earlier snapshot: expected a recovery conflict, actual %v", err)
		}
	})
}
