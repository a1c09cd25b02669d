package cli_test

import (
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func stopApplier(t *testing.T, top *topology.Topology) {
	t.Helper()
	topology.RequireNoError(t, top.Subscribers[0].Applier.Stop(t.Context()))
	top.RequireState(t, "replica", "disconnected")
}

// startWithAddedTable publishes the table ledger while the transaction "payment", which has run preparedSQL, is prepared.
func startWithAddedTable(t *testing.T, isTwoPhase bool, preparedSQL string) *topology.Topology {
	options := newOptions("CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE ledger (amount int); CREATE TABLE unpublished (id int)")
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE payment; INSERT INTO ledger VALUES (1)"
	options.Subscriptions[0].Keys = topology.Keys{"two_phase": isTwoPhase}
	top := topology.StartForTest(t, options)
	top.Publisher.MustExec(t, "BEGIN; "+preparedSQL+"; PREPARE TRANSACTION 'payment'")
	top.Publisher.MustExec(t, "ALTER PUBLICATION everything ADD TABLE ledger")
	requireCommand(t, top, "wait", 0)
	return top
}

func TestRepairSubtractsThePendingRowsOfATableAddedAfterAPrepare(t *testing.T) {
	t.Parallel()
	for _, isTwoPhase := range []bool{true, false} {
		t.Run(fmt.Sprint("two_phase=", isTwoPhase), func(t *testing.T) {
			t.Parallel()
			top := startWithAddedTable(t, isTwoPhase, "INSERT INTO payment VALUES (1); INSERT INTO ledger VALUES (500)")
			stopApplier(t, top)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
			top.Publisher.MustExec(t, "INSERT INTO ledger VALUES (600)")
			requireCommand(t, top, "repair replica", 0, "public.ledger: equal, 3 rows")
			topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
			top.RequireConverged(t)
		})
	}
}

func TestRepairWritesNothingAfterItLosesItsFence(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions("CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY)"))
	subscriber := top.Subscribers[0]
	blocker := subscriber.ConnectForTest(t)
	subscriber.MustExec(t, "INSERT INTO first VALUES (1)")
	pgserver.MustExec(t, blocker, "BEGIN; SELECT FROM first FOR UPDATE")
	command := top.AddCommand("repair", "repair", "replica")
	topology.RequireNoError(t, command.Start())
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'", "1")
	command.Pause()
	subscriber.MustExec(t, "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND granted")
	pgserver.MustExec(t, blocker, "COMMIT")
	top.Publisher.MustExec(t, "INSERT INTO second VALUES (1)")
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM second", "1")
	command.Resume()
	exitCode, err := command.Wait(t.Context())
	if rowCount := subscriber.MustQueryText(t, "SELECT count(*) FROM second"); exitCode != 1 || rowCount != "1" {
		t.Fatalf("expected exit code 1 and 1 row, actual %d and %s, error %v", exitCode, rowCount, err)
	}
}

func TestRepairSkipsAPartitionWithAnotherReplicaIdentity(t *testing.T) {
	t.Parallel()
	options := newOptions(`CREATE TABLE parcel (id int PRIMARY KEY, barcode int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE parcel_1 PARTITION OF parcel DEFAULT; CREATE UNIQUE INDEX barcodes ON parcel_1 (barcode)`)
	options.PublisherSQL = `ALTER TABLE parcel_1 REPLICA IDENTITY USING INDEX barcodes; INSERT INTO parcel VALUES (1, 1001);
		CREATE PUBLICATION everything FOR TABLE parcel WITH (publish_via_partition_root)`
	top := topology.StartForTest(t, options)
	stopApplier(t, top)
	top.Publisher.MustExec(t, "UPDATE parcel SET id = 10")
	requireCommand(t, top, "repair replica", 1, "lacks the table's key")
	waitForValue(t, top.Subscribers[0].Database, "SELECT id FROM parcel", "1")
	topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
	top.RequireConverged(t)
	requireCommand(t, top, "repair replica", 0, "equal, 1 rows")
}

func TestVerifyAndRepairCompareWhatOmittedActionsCannotExplain(t *testing.T) {
	t.Parallel()
	options := newOptions("CREATE TABLE archive (id int PRIMARY KEY, amount int); CREATE TABLE event (LIKE archive INCLUDING ALL)")
	options.PublisherSQL = `CREATE PUBLICATION everything FOR TABLE archive WITH (publish = 'insert, update');
		CREATE PUBLICATION inserts FOR TABLE event WITH (publish = 'insert');
		INSERT INTO archive SELECT generate_series(1, 9), 0; INSERT INTO event TABLE archive`
	options.Subscriptions[0].Publications = []string{"everything", "inserts"}
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "DELETE FROM archive WHERE id = 9; DELETE FROM event WHERE id = 9; UPDATE event SET amount = 1 WHERE id = 8")
	requireDifferences(t, top)
	requireCommand(t, top, "verify --table event", 7, "different (id)=(8)")

	subscriber.MustExec(t, "DELETE FROM archive WHERE id = 1; UPDATE archive SET amount = 1 WHERE id = 2")
	requireDifferences(t, top, "public.archive different (id)=(2)", "public.archive missing (id)=(1)")
	stopApplier(t, top)
	top.Publisher.MustExec(t, "INSERT INTO archive VALUES (10, 0); UPDATE archive SET amount = 3 WHERE id = 3; DELETE FROM archive WHERE id IN (3, 10)")
	requireCommand(t, top, "repair replica", 0, "public.archive: 2 differ")
	requireCommand(t, top, "verify --timeout 100ms", 6)
	topology.RequireNoError(t, subscriber.Applier.Start())
	waitForValue(t, subscriber.Database, "SELECT count(*) || ' ' || sum(amount) FROM archive", "10 3")

	subscriber.MustExec(t, "INSERT INTO event VALUES (20, 0)")
	top.Publisher.MustExec(t, "INSERT INTO event VALUES (20, 0)")
	top.RequireState(t, "replica", "conflict")
	requireDifferences(t, top, "public.event extra (id)=(20)")
	requireCommand(t, top, "repair replica", 1, "move or delete that row")
	subscriber.MustExec(t, "DELETE FROM event WHERE id IN (1, 20)")
	requireCommand(t, top, "wait", 0)
	requireCommand(t, top, "verify", 1, "except 1 that are undecided")
	requireCommand(t, top, "resync replica --table event", 0)
	requireCommand(t, top, "wait", 0)
	requireDifferences(t, top)
}

func TestRepairRefusesAPromotionThatWasInterrupted(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newOptions(itemSchema))
	subscriber := top.Subscribers[0]
	blocker := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, blocker, "BEGIN; LOCK pgfanout.adopted_transactions IN SHARE MODE")
	command := top.AddCommand("promote", "promote", "replica")
	topology.RequireNoError(t, command.Start())
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM pgfanout.promotions", "1")
	subscriber.Applier.Kill()
	command.Kill()
	subscriber.MustExec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE locktype = 'advisory'")
	pgserver.MustExec(t, blocker, "COMMIT; INSERT INTO item VALUES (1)")
	requireCommand(t, top, "repair replica", 1, "was promoted")
	waitForValue(t, subscriber.Database, "SELECT count(*) FROM item", "1")
}
