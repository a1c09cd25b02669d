package apply_test

import (
	"context"
	"fmt"
	"strings"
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

func waitForLockRequest(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		return subscriber.Exec(ctx, "SELECT 1 / count(*) FROM pg_locks WHERE NOT granted")
	}))
}

// The verdict that would release the DDL is later in the stream than the change that waits behind it.
func TestPreparedTransactionYieldsToDDL(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'pending'")
	subscriber.RequirePreparedGIDs(t, "pending")
	locker := subscriber.Server.ConnectForTest(t, subscriber.MustQueryText(t, "SELECT current_database()::text"))
	result := locker.PgConn().Exec(t.Context(), "BEGIN; LOCK item")
	waitForLockRequest(t, subscriber)
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2)")
	topology.RequireNoError(t, result.Close())
	topology.RequireNoError(t, locker.Close(t.Context()))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.RequirePreparedGIDs(t, "pending")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	top.RequireConverged(t)
}

func TestWaitingDDLLetsReadersPass(t *testing.T) {
	for name, sql := range map[string]string{
		"requested lock": "ALTER TABLE item ADD note text",
		"truncation":     "TRUNCATE item",
		"granted lock":   "ALTER TABLE another ADD note text; ALTER TABLE item ADD note text",
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, "CREATE TABLE another (id int); CREATE TABLE item (id int)", "")
			report := openSession(t, subscriber.Database, "BEGIN; TABLE item")
			top.Publisher.MustExec(t, sql)
			// Each query would wait until the report ends.
			for range 2 {
				waitForLockRequest(t, subscriber)
				subscriber.MustExec(t, "SET lock_timeout = '60s'; TABLE another; TABLE item")
			}
			requireStop(t, top, "blocked", "waits for a lock of process")
			pgserver.MustExec(t, report, "COMMIT")
			top.RequireConverged(t)
		})
	}
}

func TestLockWaitsNeedNoTrackedActivity(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE SCHEMA shop; CREATE TABLE shop.item (id int, note text)", PublisherSQL: "CREATE PUBLICATION p FOR TABLE shop.item (id)",
		SubscriberOptions: pgserver.Options{Settings: map[string]string{"track_activities": "off"}},
		Subscriptions:     []topology.Subscription{{Name: "copy", Publications: []string{"p"}, Schema: "SELECT"}},
	})
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO shop.item VALUES (1); PREPARE TRANSACTION 'pending'")
	top.RequireConverged(t)
	report := openSession(t, subscriber.Database, "BEGIN; TABLE shop.item")
	top.Publisher.MustExec(t, "ALTER PUBLICATION p SET TABLE shop.item")
	requireStop(t, top, "blocked", "waits for a lock of")
	pgserver.MustExec(t, report, "COMMIT")
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t, "pending")
}

func TestLocalPreparedTransactionsLimitPreparesAhead(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE payment (id int PRIMARY KEY)", PublisherSQL: "CREATE PUBLICATION p FOR ALL TABLES",
		SubscriberOptions: pgserver.Options{Settings: map[string]string{"max_prepared_transactions": "4"}},
		Subscriptions:     []topology.Subscription{{Name: "copy", Publications: []string{"p"}}},
	})
	top.RequireConverged(t)
	for id := range 3 {
		top.Subscribers[0].MustExec(t, fmt.Sprintf("BEGIN; PREPARE TRANSACTION 'local %d'", id))
	}
	var statements []string
	for id := range 50 {
		statements = append(statements, getPaymentSQL(id), fmt.Sprintf("COMMIT PREPARED '%d'", id))
	}
	commitBacklog(t, top, statements...)
	top.RequireConverged(t)
	requireNoReplay(t, top.Subscribers[0])
}

// The trigger makes any two transactions conflict on the subscriber.
func TestContendedBacklogIsApplied(t *testing.T) {
	const schema = "CREATE TABLE payment (id int PRIMARY KEY);"
	top, subscriber := start(t, schema, schema+`CREATE TABLE total AS SELECT 0 AS count;
		CREATE FUNCTION count_payment() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.total SET count = count + 1; RETURN NULL; END';
		CREATE TRIGGER count_payment AFTER INSERT ON payment FOR EACH ROW EXECUTE FUNCTION count_payment();
		ALTER TABLE payment ENABLE ALWAYS TRIGGER count_payment`)
	const paymentCount, pendingCount = 100, 3
	var statements []string
	for id := range paymentCount + pendingCount {
		if id < paymentCount {
			statements = append(statements, getPaymentSQL(id), fmt.Sprintf("INSERT INTO payment VALUES (%d)", -1-id))
		}
		if id >= pendingCount {
			statements = append(statements, fmt.Sprintf("COMMIT PREPARED '%d'", id-pendingCount))
		}
	}
	commitBacklog(t, top, statements...)
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "TABLE total", fmt.Sprint(2*paymentCount))
	if count := strings.Count(subscriber.Applier.ReadLog(), "rolling back"); count > paymentCount/10 {
		t.Errorf("rollbacks: expected only those of the first conflicts, actual %d", count)
	}
}

func TestConcurrentIndexDropPassesPreparedTransaction(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE item (id int PRIMARY KEY, code int); CREATE UNIQUE INDEX item_code ON item (code)", "")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1, 1); PREPARE TRANSACTION 'pending'")
	result := top.Publisher.ConnectForTest(t).PgConn().Exec(t.Context(), "DROP INDEX CONCURRENTLY item_code")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		return top.Publisher.Exec(ctx, "SELECT 1 / count(*) FROM pg_index WHERE NOT indisvalid")
	}))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	subscriber.RequirePreparedGIDs(t, "pending")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	topology.RequireNoError(t, result.Close())
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (2, 1)")
	top.RequireConverged(t)
}

// The subscriber's own index rejects a second PREPARE, after the commit for which the first was rolled back.
func TestPreemptedTransactionIsNotPreparedForItsRollback(t *testing.T) {
	const schema = "CREATE TABLE item (id int PRIMARY KEY, code int);"
	top, subscriber := start(t, schema, schema+"CREATE UNIQUE INDEX ON item (code)")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (1, 1); PREPARE TRANSACTION 'pending'")
	subscriber.RequirePreparedGIDs(t, "pending")
	top.RequireConverged(t)
	subscriber.MustExec(t, "INSERT INTO item VALUES (3)")
	commitBacklog(t, top, "INSERT INTO item VALUES (2, 1)", "INSERT INTO item VALUES (3)", "ROLLBACK PREPARED 'pending'")
	requireStop(t, top, "conflict", "key (id)=(3)")
	subscriber.Applier.Kill()
	subscriber.MustExec(t, "DELETE FROM item WHERE id = 3")
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t)
}

// Each prepared transaction locks pgfanout.markers, which recovery reads.
func TestPreparedTransactionYieldsToMaintenanceOfMarkers(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, getPaymentSQL(1))
	subscriber.RequirePreparedGIDs(t, "1")
	for index, sql := range []string{"VACUUM FULL pgfanout.markers", "REINDEX TABLE pgfanout.markers"} {
		result := subscriber.ConnectForTest(t).PgConn().Exec(t.Context(), sql)
		waitForLockRequest(t, subscriber)
		top.Publisher.MustExec(t, getPaymentSQL(2+index))
		top.RequireConverged(t)
		topology.RequireNoError(t, result.Close())
	}
	subscriber.RequirePreparedGIDs(t, "1", "2", "3")
}
