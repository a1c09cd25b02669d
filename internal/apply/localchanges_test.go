package apply_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The table has no unpublished column, so only the first missed row tells the applier to lock rows.
func TestLocalUpdatesOfPublishedColumnsFailOneBatch(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE job (attempt int); ALTER TABLE job REPLICA IDENTITY FULL", "")
	top.Publisher.MustExec(t, "INSERT INTO job VALUES (0)")
	conn := subscriber.ConnectForTest(t)
	for range 4 {
		top.RequireConverged(t)
		pgserver.MustExec(t, conn, "BEGIN; UPDATE job SET attempt = attempt")
		top.Publisher.MustExec(t, "UPDATE job SET attempt = attempt + 1")
		waitForLockWait(t, subscriber)
		pgserver.MustExec(t, conn, "COMMIT")
	}
	top.RequireConverged(t)
	if failureCount := strings.Count(subscriber.Applier.ReadLog(), "a batch failed"); failureCount > 1 {
		t.Fatalf("failed batches: expected at most 1, actual %d", failureCount)
	}
}

func TestTriggerIsNoticedDuringCopy(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE item (id int PRIMARY KEY, state int); CREATE TABLE archive (body text)",
		PublisherSQL: `CREATE PUBLICATION p FOR TABLE item; INSERT INTO item VALUES (1, 0);
			INSERT INTO archive SELECT repeat(md5(number::text), 30) FROM generate_series(1, 20000) number`,
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"p"}, Keys: topology.Keys{"max_copy_rate": "64KiB"}}},
	})
	subscriber := top.Subscribers[0]
	waitForResult := func(query, expected string) {
		topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
			top.Publisher.MustExec(t, "UPDATE item SET state = 1; UPDATE item SET state = 2")
			if actual := subscriber.MustQueryText(t, query); actual != expected {
				return fmt.Errorf("%s: expected %q, actual %q", query, expected, actual)
			}
			return nil
		}))
	}
	top.Publisher.MustExec(t, "ALTER PUBLICATION p ADD TABLE archive")
	top.RequireState(t, subscriber.Name, "copying")
	waitForResult("SELECT count(*) FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relnamespace = 'pgfanout'::regnamespace AND attname = 'body'", "1")
	subscriber.MustExec(t, "UPDATE item SET state = 0")
	waitForResult("SELECT state FROM item", "2")
	subscriber.MustExec(t, `CREATE TABLE audit (state int);
		CREATE FUNCTION log_state() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.state); RETURN NULL; END';
		CREATE TRIGGER log AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION log_state(); ALTER TABLE item ENABLE REPLICA TRIGGER log`)
	waitForResult("SELECT min(state) FROM audit", "1")
	top.RequireState(t, subscriber.Name, "copying")
}
