package apply_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func crashSubscriber(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	subscriber.Server.Kill()
	topology.RequireNoError(t, subscriber.Server.Start(t.Context()))
}

// crashInCheckpoint crashes the subscriber after a checkpoint has written the state files of the prepared transactions,
// but has not ended. A directory in the place of the last file makes it fail there.
func crashInCheckpoint(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	subscriber.MustExec(t, "BEGIN; PREPARE TRANSACTION 'last'")
	nameLength := 16
	if subscriber.Server.Version < 17 {
		nameLength = 8
	}
	fileName := subscriber.MustQueryText(t, "SELECT lpad(upper(to_hex(transaction::text::int8)), $1, '0') FROM pg_prepared_xacts WHERE gid = 'last'", nameLength)
	path := filepath.Join(subscriber.Server.DataDirectory, "pg_twophase", fileName)
	topology.RequireNoError(t, os.Mkdir(path, 0o700))
	if subscriber.Exec(t.Context(), "CHECKPOINT") == nil {
		t.Fatalf("CHECKPOINT: expected a failure at %s, actual none", path)
	}
	topology.RequireNoError(t, os.Remove(path))
	crashSubscriber(t, subscriber)
	subscriber.MustExec(t, "ROLLBACK PREPARED 'last'")
}

// waitForRecordedCheckpoint waits until the row of pgfanout.checkpoints meets condition, on a server that needs that row.
func waitForRecordedCheckpoint(t *testing.T, subscriber *topology.Subscriber, condition string) {
	t.Helper()
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if subscriber.Server.Version >= 17 && subscriber.MustQueryText(t, "SELECT EXISTS (SELECT FROM pgfanout.checkpoints WHERE "+condition+")") != "true" {
			return fmt.Errorf("pgfanout.checkpoints has no row with %s", condition)
		}
		return nil
	}))
}

// prepareCheckpointedPayment prepares payment 1 before a checkpoint that the applier records, and returns its XID on the subscriber.
func prepareCheckpointedPayment(t *testing.T, top *topology.Topology) string {
	t.Helper()
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, getPaymentSQL(1))
	subscriber.RequirePreparedGIDs(t, "1")
	subscriber.MustExec(t, "CHECKPOINT")
	waitForRecordedCheckpoint(t, subscriber, "next_xid > (SELECT transaction::text::int8 FROM pg_prepared_xacts)")
	return subscriber.MustQueryText(t, "SELECT transaction FROM pg_prepared_xacts")
}

func TestTransactionThatASecondCrashRestoresCommitsWithItsRows(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY)", "")
	checkpointedXID := prepareCheckpointedPayment(t, top)
	for id := 2; id <= 4; id++ {
		top.Publisher.MustExec(t, getPaymentSQL(id))
	}
	top.RequireConverged(t)
	subscriber.Applier.Kill()
	crashInCheckpoint(t, subscriber)
	subscriber.MustExec(t, "TABLE payment") // marks the rows of the lost transactions as aborted
	subscriber.MustExec(t, "CHECKPOINT")
	crashSubscriber(t, subscriber)
	for id := 1; id <= 3; id++ {
		top.Publisher.MustExec(t, fmt.Sprintf("COMMIT PREPARED '%d'", id))
	}
	top.Publisher.MustExec(t, "ROLLBACK PREPARED '4'")
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	if subscriber.Server.Version >= 17 {
		if result, err := top.RunCommand(t.Context(), "drop", "copy"); err != nil || !strings.Contains(result.Stderr, `"2" may have lost its rows`) {
			t.Fatalf("drop: expected a refusal, actual %+v, %v", result, err)
		}
	}
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t)
	requireText(t, subscriber.Database, "SELECT xmin FROM payment WHERE id = 1", checkpointedXID)
}

// Patroni starts a leader in this way.
func TestCheckpointedTransactionSurvivesStartAsStandby(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY)", "")
	xid := prepareCheckpointedPayment(t, top)
	topology.RequireNoError(t, subscriber.Server.Stop(t.Context()))
	topology.RequireNoError(t, os.WriteFile(filepath.Join(subscriber.Server.DataDirectory, "standby.signal"), nil, 0o666))
	topology.RequireNoError(t, subscriber.Server.Start(t.Context()))
	topology.RequireNoError(t, subscriber.Server.Promote(t.Context()))
	top.Publisher.MustExec(t, "COMMIT PREPARED '1'")
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "SELECT xmin FROM payment", xid)
}

func TestTransactionThatSurvivesOneCrashCommitsUnreplaced(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, getPaymentSQL(1))
	subscriber.RequirePreparedGIDs(t, "1")
	xid := subscriber.MustQueryText(t, "SELECT transaction FROM pg_prepared_xacts")
	waitForRecordedCheckpoint(t, subscriber, "pg_current_wal_flush_lsn() - wal_lsn BETWEEN 1 AND 1024")
	subscriber.Applier.Kill()
	crashSubscriber(t, subscriber)
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.Publisher.MustExec(t, "COMMIT PREPARED '1'")
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "SELECT xmin FROM payment", xid)
}

func startSubscriberStandby(t *testing.T, subscriber *topology.Subscriber) topology.Database {
	t.Helper()
	standby := subscriber.Database
	var err error
	standby.Server, err = subscriber.Server.StartStandby(t.Context(), "standby", pgserver.Options{})
	topology.RequireNoError(t, err)
	t.Cleanup(func() { topology.RequireNoError(t, standby.Server.Close()) })
	return standby
}

func flushToStandby(t *testing.T, subscriber *topology.Subscriber, standby topology.Database) {
	t.Helper()
	subscriber.MustExec(t, "CREATE TABLE flushed ()")
	lsn := subscriber.MustQueryText(t, "SELECT pg_current_wal_flush_lsn()")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if standby.MustQueryText(t, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", lsn) != "true" {
			return fmt.Errorf("the standby has not replayed LSN %s", lsn)
		}
		return nil
	}))
}

func TestTransactionThatSurvivesAFailoverCommitsUnreplaced(t *testing.T) {
	t.Parallel()
	for name, isSwitchover := range map[string]bool{"crash": false, "switchover": true} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY)", "")
			subscriber.MustExec(t, "ALTER SYSTEM SET wal_keep_size = '64MB'") // the promotion's checkpoint precedes the applier's start
			standby := startSubscriberStandby(t, subscriber)
			top.Publisher.MustExec(t, getPaymentSQL(1))
			top.RequireConverged(t)
			xid := subscriber.MustQueryText(t, "SELECT transaction FROM pg_prepared_xacts")
			// The proof reads the WAL from the recorded LSN, and the standby has none before the checkpoint of its base backup.
			waitForRecordedCheckpoint(t, subscriber, "wal_lsn >= (SELECT redo_lsn FROM pg_control_checkpoint())")
			subscriber.Applier.Kill()
			subscriber.MustExec(t, "CREATE TABLE padding AS SELECT generate_series(1, 50000); SELECT pg_switch_wal()")
			flushToStandby(t, subscriber, standby)
			if isSwitchover {
				topology.RequireNoError(t, subscriber.Server.Stop(t.Context()))
			} else {
				subscriber.Server.Kill()
			}
			topology.RequireNoError(t, standby.Server.Promote(t.Context()))
			subscriber.Database = standby
			topology.RequireNoError(t, top.WriteConfig())
			topology.RequireNoError(t, subscriber.Applier.Start())
			top.Publisher.MustExec(t, "COMMIT PREPARED '1'")
			top.RequireConverged(t)
			requireText(t, standby, "SELECT xmin FROM payment", xid)
		})
	}
}

// The standby keeps the transactions that its primary has lost, and replays the removal of their rows.
func TestFailoverAfterCrashCommitsPreparedRows(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE payment (id int PRIMARY KEY)", "")
	standby := startSubscriberStandby(t, subscriber)
	for id := 1; id <= 3; id++ {
		top.Publisher.MustExec(t, getPaymentSQL(id))
	}
	top.RequireConverged(t)
	const xidQuery = "SELECT transaction FROM pg_prepared_xacts WHERE gid = '3'"
	xid := subscriber.MustQueryText(t, xidQuery)
	subscriber.Applier.Kill()
	subscriber.MustExec(t, "SELECT pg_create_physical_replication_slot('retention', true)")
	crashInCheckpoint(t, subscriber)
	subscriber.MustExec(t, "VACUUM payment")
	flushToStandby(t, subscriber, standby)
	subscriber.Server.Kill()
	topology.RequireNoError(t, standby.Server.Promote(t.Context()))
	subscriber.Database = standby
	topology.RequireNoError(t, top.WriteConfig())
	topology.RequireNoError(t, subscriber.Applier.Start())

	top.Publisher.MustExec(t, "COMMIT PREPARED '1'")
	top.Publisher.MustExec(t, "ROLLBACK PREPARED '2'")
	top.RequireConverged(t)
	requireText(t, standby, xidQuery, xid) // a transaction in doubt is not replaced
	top.Publisher.MustExec(t, "COMMIT PREPARED '3'")
	top.RequireConverged(t)
}
