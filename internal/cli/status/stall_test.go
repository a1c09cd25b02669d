package status_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/format/failure"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestStatusNamesAbsentSynchronousStandby(t *testing.T) {
	top, subscriber := startReplication(t)
	for code, database := range map[failure.Code]topology.Database{failure.CodeRelayStalled: top.Publisher, failure.CodeSynchronousStandby: subscriber.Database} {
		setServerSetting(t, database, "synchronous_standby_names", "absent")
		top.Publisher.MustExec(t, "SET synchronous_commit = local; UPDATE item SET note = note || '.'")
		requireSubstring(t, requireFailure(t, top, code).Error, `synchronous_standby_names = "absent"`)
		requireWaitFails(t, top)
		setServerSetting(t, database, "synchronous_standby_names", "")
		requireWaitIsTrue(t, top)
		top.RequireState(t, subscriptionName, "streaming")
	}
}

func TestStatusNamesLockHolder(t *testing.T) {
	top, subscriber := startReplication(t)
	holder := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, holder, "BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE")
	top.Publisher.MustExec(t, "DELETE FROM item WHERE id = 1")
	requireSubstring(t, requireFailure(t, top, failure.CodeLockWait).Error, fmt.Sprintf("public.item: the applier waits for a lock of process %d", holder.PgConn().PID()))
	pgserver.MustExec(t, holder, "ROLLBACK")
	top.RequireConverged(t)
}

func TestStatusNamesSilentSubscriber(t *testing.T) {
	top, subscriber := startReplication(t)
	subscriber.Server.Pause()
	defer subscriber.Server.Resume()
	requireSubstring(t, top.RequireState(t, subscriptionName, "disconnected").Error, "the subscriber has answered no query")
	subscriber.Server.Resume()
	top.RequireState(t, subscriptionName, "streaming")
}

func TestRecreatedSubscriberTableStops(t *testing.T) {
	top, subscriber := startReplication(t)
	// The row can arrive before or after the running session notices the new table.
	subscriber.MustExec(t, "DROP TABLE item;"+tableSQL)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (-1)")
	requireWaitFails(t, top)
	requireSubstring(t, top.RequireState(t, subscriptionName, "blocked").Error, "pgfanout resync warehouse --table public.item")
	top.MustRunCommand(t, "resync", subscriptionName, "--table", "public.item")
	requireWaitIsTrue(t, top)

	subscriber.Applier.Kill()
	subscriber.MustExec(t, "DROP TABLE item;"+tableSQL)
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (0)")
	stopped := requireFailure(t, top, failure.CodeCopyRequired)
	command, _, _ := strings.Cut(stopped.NextSteps[0], "#")
	top.MustRunCommand(t, strings.Fields(command)[1:]...)
	requireWaitIsTrue(t, top)
}

func TestWaitFailsAfterSubscriberDDLRemovesRows(t *testing.T) {
	top, subscriber := startReplication(t)
	const partitionSQL = "CREATE TABLE item_all PARTITION OF item DEFAULT"
	for _, sql := range []string{
		"TRUNCATE item",
		"ALTER TABLE item RENAME TO former; CREATE TABLE item (LIKE former INCLUDING ALL) PARTITION BY RANGE (id);" + partitionSQL,
		"TRUNCATE item_all",
		"DROP TABLE item_all;" + partitionSQL,
	} {
		subscriber.Applier.Kill()
		subscriber.MustExec(t, sql)
		topology.RequireNoError(t, subscriber.Applier.Start())
		requireWaitFails(t, top)
		requireFailure(t, top, failure.CodeCopyRequired)
		top.MustRunCommand(t, "resync", subscriptionName, "--table", "public.item")
		requireWaitIsTrue(t, top)
	}
}

func TestWaitSucceedsAfterFilesAreReplacedWithoutLoss(t *testing.T) {
	top, subscriber := startReplication(t)
	for _, step := range []struct {
		database topology.Database
		sql      string
	}{
		{subscriber.Database, "ALTER TABLE item ADD token float8 DEFAULT random(); ALTER TABLE item DROP token"},
		{subscriber.Database, "VACUUM FULL item"},
		{top.Publisher, "TRUNCATE item"},
		{top.Publisher, "INSERT INTO item VALUES (1)"},
		{top.Publisher, "DROP TABLE item; CREATE TABLE item (id bigint PRIMARY KEY, note text); ALTER PUBLICATION slice ADD TABLE item"},
		{top.Publisher, "INSERT INTO item VALUES (1)"},
		{top.Publisher, "DELETE FROM item"},
		{subscriber.Database, "TRUNCATE item"},
		{top.Publisher, "DROP TABLE item"},
		{subscriber.Database, "DROP TABLE item"},
	} {
		step.database.MustExec(t, step.sql)
		top.MustRunCommand(t, "wait", "--timeout", "1m")
	}
}

func TestSleepingTriggerIsNotAStall(t *testing.T) {
	top, subscriber := startReplication(t)
	subscriber.MustExec(t, `CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(13); RETURN NEW; END';
		CREATE TRIGGER delay_row BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION delay_row(); ALTER TABLE item ENABLE ALWAYS TRIGGER delay_row`)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (0)")
	top.RequireConverged(t)
}

func TestRetriesLeaveTheStoredStateUnchanged(t *testing.T) {
	top, subscriber := startReplication(t)
	subscriber.MustExec(t, `CREATE SEQUENCE attempt; ALTER TABLE item ADD CHECK (nextval('public.attempt') < 0) NOT VALID`)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (0)")
	requireFailure(t, top, failure.CodeConflict)
	readVersionAfterRetries := func() string {
		startCount := subscriber.MustQueryText(t, "SELECT last_value FROM attempt")
		topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
			_, err := topology.QueryValue[bool](ctx, subscriber.GetDSN(), "SELECT true FROM attempt WHERE last_value >= 2 + "+startCount)
			return err
		}))
		return subscriber.MustQueryText(t, "SELECT array_agg((p.xmin, s.xmin)) FROM pgfanout.positions p, pgfanout.subscriptions s")
	}
	expected := readVersionAfterRetries()
	if actual := readVersionAfterRetries(); actual != expected {
		t.Errorf("xmin of the stored state: expected %s, actual %s", expected, actual)
	}
}

func TestCopyOfTypesWithoutSendFunction(t *testing.T) {
	t.Parallel()
	const columnsSQL = tableSQL + "; ALTER TABLE item ADD path ltree, ADD box cube; CREATE TABLE nested (id int PRIMARY KEY, paths ltree[])"
	options := newOptions()
	options.Schema = "CREATE EXTENSION ltree VERSION '1.1'; CREATE EXTENSION cube VERSION '1.4';" + columnsSQL
	options.Subscriptions[0].Schema = "CREATE EXTENSION ltree; CREATE EXTENSION cube;" + columnsSQL
	options.PublisherSQL += `; INSERT INTO item VALUES (0, '', 'a.b', '(1,0.1),(3e300,-4)'), (-1, '', '', '(NaN,-Infinity,5)'), (-2, '', 'c', '()');
		INSERT INTO nested VALUES (1, '{a.b}')`
	top := topology.StartForTest(t, options)
	requireWaitIsTrue(t, top)

	top.Publisher.MustExec(t, "ALTER PUBLICATION slice ADD TABLE nested")
	top.Publisher.MustExec(t, requireFailure(t, top, failure.CodeOutdatedExtension).Failure.RepairSQL)
	requireWaitIsTrue(t, top)
}

func TestUnloggedSubscriberTableStops(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newOptions())
	subscriber := top.Subscribers[0]
	subscriber.MustExec(t, "ALTER TABLE item SET UNLOGGED")
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, subscriber.Applier.Start())
	subscriber.MustExec(t, requireFailure(t, top, failure.CodeSubscriberSchema).Failure.RepairSQL)
	requireWaitIsTrue(t, top)
}
