package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func runBarrier(t *testing.T, conn *pgx.Conn, timeout time.Duration) (isPassed bool) {
	t.Helper()
	pgserver.MustExec(t, conn, "BEGIN")
	for _, sql := range ListBarrierStatements(timeout, timeout) {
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
			if runBarrier(t, conn, 50*time.Millisecond) {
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
		if !runBarrier(t, conn, time.Minute) {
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

// The reader's later snapshots see the barrier's row, but their xmin precedes it for as long as the writer runs.
func TestBarrierAwaitsEarlierWriter(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn, reader := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	_, err := Open(t.Context(), conn, "barrier")
	topology.RequireNoError(t, err)
	for _, writer := range []struct{ database, startSQL, endSQL string }{
		{"template1", "BEGIN; SELECT pg_current_xact_id()", "COMMIT"},
		{"postgres", "BEGIN; PREPARE TRANSACTION 'payment'", "COMMIT PREPARED 'payment'"},
	} {
		writerConn := server.ConnectForTest(t, writer.database)
		pgserver.MustExec(t, writerConn, writer.startSQL)
		var clients errgroup.Group
		clients.Go(func() error {
			_, err := reader.Exec(t.Context(), "DO $$ BEGIN FOR i IN 1..30 LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END $$")
			return err
		})
		clients.Go(func() error {
			time.Sleep(2 * time.Second)
			_, err := writerConn.Exec(t.Context(), writer.endSQL)
			return err
		})
		if !runBarrier(t, conn, time.Minute) {
			t.Errorf("the barrier has not awaited %q in database %s", writer.startSQL, writer.database)
		}
		topology.RequireNoError(t, clients.Wait())
	}
}

func TestBarrierAwaitsFeedbackOfStandby(t *testing.T) {
	for name, slotName := range map[string]string{"WAL sender": "", "slot": "standby"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := pgserver.StartForTest(t, pgserver.Options{})
			conn := primary.ConnectForTest(t, "postgres")
			_, err := Open(t.Context(), conn, "barrier")
			topology.RequireNoError(t, err)
			pgserver.MustExec(t, conn, "SELECT pg_create_physical_replication_slot('standby', true)")
			standby, err := primary.StartStandby(t.Context(), "standby", pgserver.Options{
				Settings: map[string]string{"hot_standby_feedback": "on", "wal_receiver_status_interval": "1s", "primary_slot_name": slotName},
			})
			topology.RequireNoError(t, err)
			standby.CloseAfterTest(t)
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
				return conn.QueryRow(ctx, "SELECT FROM pg_stat_replication, pg_replication_slots WHERE coalesce(backend_xmin, xmin) IS NOT NULL").Scan()
			}))
			if !runBarrier(t, conn, time.Minute) {
				t.Error("the barrier has not awaited the feedback of an idle standby")
			}
		})
	}
}
