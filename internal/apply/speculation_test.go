package apply_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// Each case writes 20 MB, waits until the subscriber has written some of it, and then ends the transaction.
func TestLargeTransactionIsWrittenAheadOfItsCommit(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE item (id int PRIMARY KEY, code int, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		PublisherSQL:  "CREATE PUBLICATION items FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "CREATE UNIQUE INDEX ON item (code)")
	large := top.Publisher.ConnectForTest(t)
	const writeSQL = "UPDATE item SET body = 'updated' WHERE id = 0; INSERT INTO item SELECT n, n, repeat('%s', 4000) FROM generate_series(1, 5000) n"
	continuedCount := 0
	for _, test := range []struct {
		name, otherSQL, localSQL, endSQL string
		killed                           *topology.Daemon
		isContinued                      bool
	}{
		{name: "commit", otherSQL: "INSERT INTO item VALUES (-1)", endSQL: "DELETE FROM item WHERE id = 7; COMMIT", isContinued: true},
		{name: "rollback", endSQL: "ROLLBACK; INSERT INTO item VALUES (1, 1)"},
		{name: "savepoint", endSQL: "ROLLBACK TO s; " + fmt.Sprintf(writeSQL, "y") + "; COMMIT"},
		{name: "DDL", endSQL: "ALTER TABLE item ADD added int DEFAULT 1; COMMIT"},
		{name: "constraint of the subscriber", otherSQL: "INSERT INTO item VALUES (-1, 1)", endSQL: "ROLLBACK"},
		{name: "local lock", localSQL: "BEGIN; LOCK item; COMMIT", endSQL: "COMMIT"},
		{name: "relay killed", killed: top.Relays[0].Daemon, endSQL: "INSERT INTO item SELECT generate_series(-999, -1); COMMIT"},
		{name: "applier killed", killed: subscriber.Applier, endSQL: "COMMIT"},
		{name: "prepare", endSQL: "PREPARE TRANSACTION 'large'"},
	} {
		t.Log(test.name)
		top.Publisher.MustExec(t, "TRUNCATE item; INSERT INTO item VALUES (0)")
		top.RequireConverged(t)
		pgserver.MustExec(t, large, "BEGIN; SAVEPOINT s; "+fmt.Sprintf(writeSQL, "x"))
		waitForItemSize(t, subscriber)
		if test.killed != nil {
			test.killed.Kill()
			topology.RequireNoError(t, test.killed.Start())
		}
		top.Publisher.MustExec(t, test.otherSQL)
		subscriber.MustExec(t, test.localSQL)
		top.RequireConverged(t)
		pgserver.MustExec(t, large, test.endSQL)
		top.RequireConverged(t)
		actualCount := strings.Count(subscriber.Applier.ReadLog(), "written ahead of its commit")
		if test.isContinued && (actualCount != continuedCount+1 || subscriber.MustQueryText(t, "SELECT (pg_relation_size('item') < 30e6)::text") != "true") {
			t.Fatal("expected the entry to continue the open transaction, without writing its rows again")
		}
		continuedCount = actualCount
	}
	subscriber.RequirePreparedGIDs(t, "large")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'large'")
	top.RequireConverged(t)
}

// The update of each row must follow a commit that a local lock delays, and precede none.
func TestRowsAreWrittenAheadOnlyAfterEarlierCommits(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE gate (id int); CREATE TABLE item (id int PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		PublisherSQL:  "INSERT INTO item SELECT generate_series(1, 10000); CREATE PUBLICATION items FOR TABLE gate, item WHERE (id % 2 = 0)",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	local := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, local, "BEGIN; LOCK gate IN SHARE MODE")
	top.Publisher.MustExec(t, "INSERT INTO gate VALUES (1); UPDATE item SET id = -id")
	large := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, large, "BEGIN; UPDATE item SET body = repeat('x', 4000); SELECT pg_sleep(1)")
	pgserver.MustExec(t, local, "COMMIT")
	waitForItemSize(t, subscriber)
	pgserver.MustExec(t, large, "COMMIT")
	top.RequireConverged(t)
}

// waitForItemSize waits until the table item has 10 MB, including uncommitted rows.
func waitForItemSize(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[bool](ctx, subscriber.GetDSN(), "SELECT true WHERE pg_relation_size('item') > 10e6")
		return err
	}))
}

// A default or a trigger must observe a transaction that started after the preceding commit.
func TestSubscriberCodeDoesNotRunInTransactionWrittenAhead(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE job (id int PRIMARY KEY); CREATE TABLE item (id int PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE PLAIN",
		PublisherSQL:  "CREATE PUBLICATION items FOR TABLE job, item",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"items"}}},
	})
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, `CREATE TABLE audit (number serial, started_at timestamptz DEFAULT now(), xid xid8 DEFAULT pg_current_xact_id());
		CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; RETURN NULL; END';
		CREATE TRIGGER audit AFTER INSERT OR TRUNCATE ON job EXECUTE FUNCTION write_audit(); ALTER TABLE job ENABLE ALWAYS TRIGGER audit`)
	large := top.Publisher.ConnectForTest(t)
	for index, endSQL := range []string{"INSERT INTO job VALUES (-1)", "TRUNCATE job"} {
		top.Publisher.MustExec(t, "TRUNCATE item")
		top.RequireConverged(t)
		pgserver.MustExec(t, large, "BEGIN; INSERT INTO item SELECT n, repeat('x', 4000) FROM generate_series(1, 5000) n")
		waitForItemSize(t, subscriber)
		top.Publisher.MustExec(t, "INSERT INTO job VALUES ($1)", index)
		top.RequireConverged(t)
		pgserver.MustExec(t, large, endSQL+"; COMMIT")
		top.RequireConverged(t)
		actual := subscriber.MustQueryText(t, `SELECT concat_ws(' ', count(*), bool_and(later.started_at > earlier.started_at AND later.xid > earlier.xid))
			FROM audit earlier JOIN audit later ON later.number > earlier.number`)
		if expected := fmt.Sprintf("%d t", (index+1)*(2*index+1)); actual != expected {
			t.Errorf("%s: number of pairs of audit rows, and whether all are in commit order: expected %q, actual %q", endSQL, expected, actual)
		}
	}
}
