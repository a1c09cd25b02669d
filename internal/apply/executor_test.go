package apply_test

import (
	"context"
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The backlog has PREPAREs that can run in groups, and others that depend on the commit before them.
func TestBacklogUsesTheConnectionsThatItGets(t *testing.T) {
	for _, connectionLimit := range []int{0, 7, 100} {
		t.Run(fmt.Sprint(connectionLimit), func(t *testing.T) {
			t.Parallel()
			top := topology.CreateForTest(t, topology.Options{
				Schema: coalescedSchema, PublisherSQL: "INSERT INTO total VALUES (0); CREATE PUBLICATION everything FOR ALL TABLES",
				Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"everything"}}},
			})
			subscriber := top.GetSubscriber("copy")
			subscriber.MustExec(t, `CREATE ROLE writer LOGIN; CREATE SCHEMA pgfanout AUTHORIZATION writer; GRANT CREATE ON SCHEMA public TO writer;
				GRANT SET ON PARAMETER session_replication_role TO writer; ALTER TABLE payment OWNER TO writer; ALTER TABLE total OWNER TO writer`)
			subscriber.Keys = topology.Keys{"dsn": subscriber.GetDSN() + " user=writer"}
			topology.RequireNoError(t, top.WriteConfig())
			topology.RequireNoError(t, top.StartDaemons(t.Context()))
			top.RequireConverged(t)

			blocker := subscriber.ConnectForTest(t)
			pgserver.MustExec(t, blocker, "BEGIN; SELECT FROM total FOR UPDATE")
			conn := top.Publisher.ConnectForTest(t)
			pgserver.MustExec(t, conn, "UPDATE total SET amount = amount + 1")
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
				_, err := topology.QueryValue[int](ctx, subscriber.GetDSN(),
					"SELECT 1 FROM pg_stat_activity WHERE usename = 'writer' HAVING count(*) >= 5 AND bool_or(wait_event_type = 'Lock')")
				return err
			}))
			const firstPIDSQL = "SELECT pid::text FROM pg_stat_activity WHERE usename = 'writer' ORDER BY backend_start LIMIT 1"
			expectedPID := subscriber.MustQueryText(t, firstPIDSQL)
			subscriber.MustExec(t, fmt.Sprint("ALTER ROLE writer CONNECTION LIMIT ", connectionLimit))
			for id := range 300 {
				if id%10 == 0 {
					pgserver.MustExec(t, conn, "UPDATE total SET amount = amount + 1")
					pgserver.MustExec(t, conn, fmt.Sprintf("BEGIN; UPDATE total SET amount = amount + 1; PREPARE TRANSACTION '%d'", id))
				} else {
					pgserver.MustExec(t, conn, getPaymentSQL(id))
				}
				pgserver.MustExec(t, conn, fmt.Sprintf("%s PREPARED '%d'", []string{"COMMIT", "COMMIT", "ROLLBACK"}[id%3], id))
			}
			pgserver.MustExec(t, conn, getPaymentSQL(300))
			pgserver.MustExec(t, blocker, "COMMIT")

			top.RequireConverged(t)
			subscriber.RequirePreparedGIDs(t, "300")
			if actual := subscriber.MustQueryText(t, firstPIDSQL); actual != expectedPID {
				t.Fatalf("first backend of the session: expected %s, actual %s", expectedPID, actual)
			}
		})
	}
}
