package apply_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const waitSQL = "CALL pgfanout.wait_for_lsn($1::text::pg_lsn, $2::text::interval)"

func createWaitingTopology(t *testing.T, subscriberSQL string) (*topology.Topology, *topology.Subscriber) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema:        "CREATE ROLE application LOGIN; CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY); ALTER TABLE item OWNER TO application",
		PublisherSQL:  "CREATE PUBLICATION slice FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "depot", Publications: []string{"slice"}}},
	})
	top.Subscribers[0].MustExec(t, subscriberSQL)
	return top, top.Subscribers[0]
}

func connectApplication(t *testing.T, subscriber *topology.Subscriber) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), subscriber.GetDSN()+" user=application")
	topology.RequireNoError(t, err)
	t.Cleanup(func() { sqlconn.Close(conn) })
	return conn
}

func readFlushLSN(t *testing.T, top *topology.Topology) string {
	return top.Publisher.MustQueryText(t, "SELECT pg_current_wal_flush_lsn()")
}

func TestWaiterSeesItsCommitsAndPreparesThroughKills(t *testing.T) {
	top, subscriber := createWaitingTopology(t, "SELECT")
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	var clients sync.WaitGroup
	for client := range 3 {
		writer, reader := top.Publisher.ConnectForTest(t), connectApplication(t, subscriber)
		pgserver.MustExec(t, reader, "SET default_transaction_isolation = 'repeatable read'")
		var durations []time.Duration
		step := func(sql, condition string) {
			var lsn string
			var isVisible bool
			_, err := writer.Exec(t.Context(), sql)
			if err == nil {
				err = writer.QueryRow(t.Context(), "SELECT pg_current_wal_flush_lsn()::text").Scan(&lsn)
			}
			start := time.Now()
			if err == nil {
				_, err = reader.Exec(t.Context(), waitSQL, lsn, "2 min")
			}
			durations = append(durations, time.Since(start))
			if err == nil {
				err = reader.QueryRow(t.Context(), "SELECT "+condition).Scan(&isVisible)
			}
			if !isVisible {
				t.Errorf("after %s and a wait for %s: expected %s (%v)", sql, lsn, condition, err)
			}
		}
		clients.Go(func() {
			for id := client * 1000; id < client*1000+60 && !t.Failed(); id++ {
				hasRow := fmt.Sprintf("EXISTS (SELECT FROM item WHERE id = %d)", id)
				step(fmt.Sprintf("BEGIN; INSERT INTO item VALUES (%d); PREPARE TRANSACTION '%[1]d'", id), fmt.Sprintf("EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = '%d')", id))
				step(fmt.Sprintf("COMMIT PREPARED '%d'", id), hasRow)
				step(fmt.Sprintf("INSERT INTO other VALUES (%d)", id), "pgfanout.get_applied_lsn() IS NOT NULL")
				step(fmt.Sprintf("DELETE FROM item WHERE id = %d", id), "NOT "+hasRow)
				if client == 0 && id%20 == 10 {
					subscriber.Applier.Kill()
					if err := subscriber.Applier.Start(); err != nil {
						t.Error(err)
					}
				}
			}
			slices.Sort(durations)
			t.Logf("median wait: %s", durations[len(durations)/2])
		})
	}
	clients.Wait()
}

func TestWaitFailsAtConflictAndDuringCopy(t *testing.T) {
	top, subscriber := createWaitingTopology(t, "INSERT INTO other VALUES (0)")
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
	reader := connectApplication(t, subscriber)
	requireTimeout := func(lsn string) {
		t.Helper()
		if _, err := reader.Exec(t.Context(), waitSQL, lsn, "300 ms"); !sqlconn.HasErrorCode(err, "57014") {
			t.Fatalf("wait for %s: expected SQLSTATE 57014, actual %v", lsn, err)
		}
	}
	subscriber.MustExec(t, "INSERT INTO item VALUES (1)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	lsn := readFlushLSN(t, top)
	top.RequireState(t, "depot", "conflict")
	requireTimeout(lsn)
	subscriber.MustExec(t, "DELETE FROM item")
	pgserver.MustExec(t, reader, waitSQL, lsn, "2 min")

	// The subscriber's own row blocks the copy.
	top.Publisher.MustExec(t, "INSERT INTO other VALUES (1); ALTER PUBLICATION slice ADD TABLE other")
	lsn = readFlushLSN(t, top)
	top.RequireState(t, "depot", "blocked")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	requireTimeout(lsn)
	if isUnknown := pgserver.MustQueryValue[bool](t, reader, "SELECT pgfanout.get_applied_lsn() IS NULL"); !isUnknown {
		t.Fatal("expected no applied LSN while a copy is pending")
	}
	subscriber.MustExec(t, "DELETE FROM other")
	pgserver.MustExec(t, reader, waitSQL, lsn, "2 min")
	if actual := subscriber.MustQueryText(t, "SELECT min(id) FROM other"); actual != "1" {
		t.Fatalf("copied row: expected 1, actual %s", actual)
	}

	// An insert LSN follows the header of the new segment.
	top.Publisher.MustExec(t, "SELECT pg_switch_wal()")
	pgserver.MustExec(t, reader, waitSQL, top.Publisher.MustQueryText(t, "SELECT pg_current_wal_insert_lsn()"), "2 min")
}

func TestPublicUsageExposesNoTableOrExecutor(t *testing.T) {
	top, subscriber := createWaitingTopology(t, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO application, PUBLIC; ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO application")
	subscriber.MustExec(t, "ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO application")
	// The default privileges give the role USAGE of its own, with which it could already read the tables.
	subscriber.MustExec(t, "CREATE SCHEMA pgfanout; REVOKE USAGE ON SCHEMA pgfanout FROM application")
	subscriber.MustExec(t, "CREATE TABLE pgfanout.relays (name text)") // as on a subscriber that is also a publisher
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.RequireConverged(t)
	reader := connectApplication(t, subscriber)
	pgserver.MustExec(t, reader, waitSQL, readFlushLSN(t, top), "2 min")
	const tablesSQL = "SELECT coalesce(string_agg(relname, ','), '') FROM pg_class WHERE relnamespace = 'pgfanout'::regnamespace AND relkind IN ('r', 'S') AND has_table_privilege(oid, 'SELECT, INSERT, UPDATE')"
	if names := pgserver.MustQueryValue[string](t, reader, tablesSQL); names != "" {
		t.Errorf("expected no accessible table or sequence, actual %s", names)
	}
	executor := subscriber.MustQueryText(t, "SELECT oid::regprocedure FROM pg_proc WHERE proname ^@ 'execute_as_owner' AND proowner = 'application'::regrole")
	if _, err := reader.Exec(t.Context(), "ALTER FUNCTION "+executor+" SECURITY INVOKER"); !sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		t.Errorf("alter the executor as its owner: expected a refusal, actual %v", err)
	}
}

func TestSchemaStaysPrivateUntilExecutorsHaveTheirOwn(t *testing.T) {
	top, subscriber := createWaitingTopology(t, `CREATE ROLE writer LOGIN IN ROLE application; CREATE SCHEMA pgfanout AUTHORIZATION writer; CREATE ROLE pgfanout_confined ROLE writer;
		GRANT SET ON PARAMETER session_replication_role TO writer`)
	subscriber.Keys = topology.Keys{"dsn": subscriber.GetDSN() + " user=writer"}
	topology.RequireNoError(t, top.WriteConfig())
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.RequireConverged(t)
	reader := connectApplication(t, subscriber)
	if _, err := reader.Exec(t.Context(), "SELECT pgfanout.get_applied_lsn()"); !sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		t.Fatalf("expected a refusal, actual %v", err)
	}
	const fix = "CREATE SCHEMA pgfanout_executors AUTHORIZATION writer;"
	if output := top.MustRunCommand(t, "check"); !strings.Contains(output, fix) {
		t.Fatalf("expected %q in the output of check:\n%s", fix, output)
	}
	subscriber.MustExec(t, fix)
	topology.RequireNoError(t, subscriber.Applier.Stop(context.Background()))
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	top.RequireConverged(t)
	pgserver.MustExec(t, reader, waitSQL, readFlushLSN(t, top), "2 min")
	if actual := subscriber.MustQueryText(t, "SELECT string_agg(DISTINCT pronamespace::regnamespace::text, ',') FROM pg_proc WHERE proname ^@ 'execute_as_owner'"); actual != "pgfanout_executors" {
		t.Fatalf("schemas of the executors: expected pgfanout_executors, actual %s", actual)
	}
}
