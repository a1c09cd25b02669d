package apply_test

import (
	"context"
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The server's deadlock detector would write beyond its array here, which need not crash it at once.
// The reader keeps the applier from canceling its wait for the prepared transactions.
func TestNoDeadlockCheckBehindManyPreparedTransactions(t *testing.T) {
	t.Parallel()
	const (
		preparedCount = 100
		schema        = "CREATE TABLE item (id int, note text); CREATE TABLE rate (id int, factor int); INSERT INTO rate VALUES (1, 2)"
	)
	for name, sql := range map[string]string{
		"schema change": "ALTER PUBLICATION p SET TABLE item, rate (id)",
		"truncation":    "TRUNCATE rate",
		"copy":          "ALTER PUBLICATION p SET TABLE item (id), rate (id, factor)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, topology.Options{
				Schema:            schema,
				PublisherSQL:      "CREATE PUBLICATION p FOR TABLE item (id), rate (id)",
				SubscriberOptions: pgserver.Options{Settings: map[string]string{"max_connections": "40", "deadlock_timeout": "400ms"}},
				Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"p"}, Schema: `CREATE TABLE item (id int); CREATE TABLE rate (id int);
					CREATE FUNCTION read_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM public.rate; RETURN NULL; END';
					CREATE TRIGGER read_rate AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION read_rate();
					ALTER TABLE item ENABLE ALWAYS TRIGGER read_rate`}},
			})
			subscriber := top.Subscribers[0]
			top.RequireConverged(t)
			publisher := top.Publisher.ConnectForTest(t)
			for id := range preparedCount {
				pgserver.MustExec(t, publisher, fmt.Sprintf("BEGIN; INSERT INTO item VALUES (%d); PREPARE TRANSACTION '%[1]d'", id))
			}
			top.RequireConverged(t)
			reader := openSession(t, subscriber.Database, "BEGIN; TABLE item; TABLE rate")
			top.Publisher.MustExec(t, sql)
			// Without the prepared transactions, the request keeps its position in the queue.
			var remainingCount int
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
				return reader.QueryRow(ctx, `SELECT (SELECT count(*) FROM pg_prepared_xacts) FROM pg_locks
					WHERE locktype = 'relation' AND clock_timestamp() - waitstart > current_setting('deadlock_timeout')::interval`).Scan(&remainingCount)
			}))
			if remainingCount != 0 {
				t.Errorf("prepared transactions during a wait beyond deadlock_timeout: expected 0, actual %d", remainingCount)
			}
			pgserver.MustExec(t, reader, "COMMIT")
			top.RequireConverged(t)
			waitForPreparedCount := func(ctx context.Context) error {
				return subscriber.Exec(ctx, fmt.Sprintf("SELECT 1 / (count(*) = %d)::int FROM pg_prepared_xacts", preparedCount))
			}
			topology.RequireNoError(t, topology.WaitUntil(t.Context(), waitForPreparedCount))
		})
	}
}
