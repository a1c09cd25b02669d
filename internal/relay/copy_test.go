package relay_test

import (
	"testing"
	"time"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

func TestCopyUnderLoad(t *testing.T) {
	t.Parallel()
	freight, err := workload.Load("freight")
	requireNoError(t, err)
	options := topology.NewWorkloadOptions(freight, 3)
	options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
	top := topology.CreateForTest(t, options)
	requireNoError(t, top.Relays[0].Start())
	waitForCheckpoint(t, top, top.Relays[0])
	generator, err := load.Start(t.Context(), load.Options{
		DSN: top.Publisher.GetDSN(), Workload: freight, Rate: 300, ConnectionCount: 4, TwoPhaseShare: 0.2, RollbackShare: 0.2,
		VerdictDelay: time.Second, OpenCount: 10, OpenDuration: time.Second,
	})
	requireNoError(t, err)
	requireNoError(t, top.StartDaemons(t.Context()))
	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	requireNoError(t, top.WaitUntilApplied(t.Context()))
	_, err = generator.Stop()
	requireNoError(t, err)
	top.RequireConverged(t)
}

// Neither the initial copy nor that of an added table waits for the transactions that span it.
func TestCopySpansOpenAndPreparedTransactions(t *testing.T) {
	t.Parallel()
	options := newItemOptions("prepared", "deferred")
	options.Subscriptions[1].Keys = topology.Keys{"two_phase": false}
	top := topology.CreateForTest(t, options)
	requireNoError(t, top.Relays[0].Start())
	waitForCheckpoint(t, top, top.Relays[0])
	open := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, open, "BEGIN; INSERT INTO item (payload) VALUES ('open'); INSERT INTO extra VALUES (1, 'open')")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item (payload) VALUES ('both'); INSERT INTO extra VALUES (2, 'both'); PREPARE TRANSACTION 'both'")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO extra VALUES (3, 'extra'); PREPARE TRANSACTION 'extra'")
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item (payload) VALUES ('undone'); INSERT INTO extra VALUES (4, 'undone'); PREPARE TRANSACTION 'undone'")
	top.Publisher.MustExec(t, "INSERT INTO extra VALUES (5, 'committed')")
	insertItems(t, top.Publisher, 10)

	requireNoError(t, top.StartDaemons(t.Context()))
	top.Subscribers[0].RequirePreparedGIDs(t, "both", "undone")
	top.RequireConverged(t)

	top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE extra WHERE (id < 100)")
	top.Subscribers[0].RequirePreparedGIDs(t, "both", "extra", "undone")
	top.Subscribers[1].RequirePreparedGIDs(t)
	top.RequireConverged(t)

	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	pgserver.MustExec(t, open, "COMMIT")
	for _, sql := range []string{"COMMIT PREPARED 'extra'", "ROLLBACK PREPARED 'undone'", "COMMIT PREPARED 'both'"} {
		top.Publisher.MustExec(t, sql)
	}
	top.RequireConverged(t)
	top.Subscribers[0].RequirePreparedGIDs(t)
	waitForQuery(t, top.Subscribers[1].Database, "{1,2,3,5}", "SELECT array_agg(id ORDER BY id) FROM extra")
}

// The subscriber has prepared a row that the new filter rejects.
func TestChangedFilterWithdrawsPreparedRows(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1), (200)")
	top.Publisher.MustExec(t, "BEGIN; UPDATE item SET payload = 'changed' WHERE id = 200; INSERT INTO item VALUES (201); PREPARE TRANSACTION 'pending'")
	top.Subscribers[0].RequirePreparedGIDs(t, "pending")
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item WHERE (id < 100)")
	waitForQuery(t, top.Subscribers[0].Database, "1", "SELECT count(*) FROM item")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	top.RequireConverged(t)
	top.Subscribers[0].RequirePreparedGIDs(t)
}

// A commit that waits for remote_apply on a paused standby is in the change log, but in no snapshot.
func TestCopyIncludesCommitsThatItsSnapshotLacks(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	// No set-based statement can change the identity column of this table.
	options.Schema += "; CREATE TABLE numbered (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY)"
	options.PublisherSQL += "; INSERT INTO numbered VALUES (1); ALTER PUBLICATION items ADD TABLE numbered"
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	requireSynchronous(t, top)
	requireNoError(t, top.Relays[0].Start())
	waitForCheckpoint(t, top, top.Relays[0])
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item (payload) VALUES ('prepared'); PREPARE TRANSACTION 'late'")
	standby.MustExec(t, "SELECT pg_wal_replay_pause()")
	waitForQuery(t, standby, "paused", "pg_get_wal_replay_pause_state()")
	results := make(chan error)
	for _, sql := range []string{"INSERT INTO item (payload) VALUES ('ordinary'); UPDATE numbered SET number = DEFAULT", "COMMIT PREPARED 'late'"} {
		conn := top.Publisher.ConnectForTest(t)
		pgserver.MustExec(t, conn, "SET synchronous_commit = remote_apply")
		go func() {
			_, err := conn.Exec(t.Context(), sql)
			results <- err
		}()
	}
	waitForQuery(t, top.Publisher, "2", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name <> 'pgfanout'")

	requireNoError(t, top.StartDaemons(t.Context()))
	waitForQuery(t, top.Subscribers[0].Database, "2", "SELECT count(*) FROM item")
	standby.MustExec(t, "SELECT pg_wal_replay_resume()")
	requireNoError(t, <-results)
	requireNoError(t, <-results)
	top.RequireConverged(t)
}

// The table that waits for its lock is copied later, and the other table continues meanwhile.
func TestLockedTableDoesNotStopTheStream(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	top.Publisher.MustExec(t, "INSERT INTO extra VALUES (1); ALTER PUBLICATION items ADD TABLE extra")
	top.Publisher.MustExec(t, "BEGIN; LOCK extra; INSERT INTO extra VALUES (2); PREPARE TRANSACTION 'lock'")
	requireNoError(t, subscriber.Applier.Start())
	requireContains(t, top.RequireState(t, "copy", "blocked").Error, "table public.extra is locked on the publisher by the prepared transaction with XID ")
	insertItems(t, top.Publisher, 1)
	waitForQuery(t, subscriber.Database, "1000", "SELECT count(*) FROM item")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'lock'")
	top.RequireConverged(t)
}

func TestCopyNeedsPrivilegeOnlyOnPublishedRoot(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.Schema = `CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE small PARTITION OF item FOR VALUES FROM (0) TO (10); CREATE TABLE large PARTITION OF item DEFAULT`
	options.PublisherSQL = `INSERT INTO item SELECT generate_series(1, 50000); CREATE PUBLICATION items FOR TABLE item WITH (publish_via_partition_root);
		CREATE ROLE relay LOGIN REPLICATION; GRANT SELECT ON item TO relay; CREATE SCHEMA pgfanout AUTHORIZATION relay`
	top := topology.CreateForTest(t, options)
	setPublisherDSN(t, top, top.Publisher.GetDSN()+" user=relay")
	requireNoError(t, top.StartDaemons(t.Context()))
	top.RequireConverged(t)
}

// The held stream skips a verdict whose Prepare entry the relay has deleted, so every table is copied.
func TestHeldCopyReplacesDeletedPrepareEntry(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.PublisherSQL += ", extra"
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item (payload) VALUES ('prepared'); PREPARE TRANSACTION 'early'")
	prepareLSN := markPosition(t, top)
	insertItems(t, top.Publisher, 10)
	stopApplier(t, top, subscriber)
	// Only the appliers of earlier releases let restart_lsn pass a pending PREPARE.
	top.Publisher.MustExec(t, "UPDATE pgfanout.slots SET restart_lsn = confirmed_lsn")
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item, extra WHERE (id < 100)")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'early'")
	top.Publisher.MustExec(t, "ALTER TABLE extra ADD added int; INSERT INTO extra VALUES (1, 'x', 2)")
	waitForStatus(t, top.Relays[0], "a floor above the PREPARE", func(status *protocol.Status) bool { return status.Relay.FloorLSN > prepareLSN })
	requireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t)
	waitForQuery(t, subscriber.Database, "2", "SELECT table_count FROM pgfanout.copies ORDER BY lsn DESC LIMIT 1")
}
