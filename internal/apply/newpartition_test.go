package apply_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// A reader holds its lock from planning, which lists the partitions, until after it has taken its snapshot.
func TestNewPartitionDoesNotCommitWhileAReaderHasLockedItsParent(t *testing.T) {
	const sql = "CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (1), (2)"
	t.Run("commit", func(t *testing.T) { requireWaitForReader(t, sql) })
	t.Run("prepared", func(t *testing.T) {
		requireWaitForReader(t, "BEGIN; "+sql+"; PREPARE TRANSACTION 'awaits_reader'", "COMMIT PREPARED 'awaits_reader'")
	})
}

func requireWaitForReader(t *testing.T, statements ...string) {
	t.Helper()
	top, subscriber := start(t, `CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day);
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)`, "")
	reader := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, reader, "BEGIN; SELECT FROM event")
	commitBacklog(t, top, statements...)
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if subscriber.MustQueryText(t, "SELECT to_regclass('event_2')") != "" {
			t.Fatal("the partition was committed while a reader had locked its parent")
		}
		if subscriber.MustQueryText(t, "SELECT count(*) FROM pg_locks WHERE relation = 'event'::regclass AND NOT granted") == "0" {
			return errors.New("the applier does not wait for the reader")
		}
		return nil
	}))
	pgserver.MustExec(t, reader, "COMMIT")
	top.RequireConverged(t)
}

func TestPreparedPartitionInABacklogIsPreparedOnce(t *testing.T) {
	top, subscriber := start(t, "CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day); CREATE TABLE item (id int PRIMARY KEY);"+
		"CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)", "")
	commitBacklog(t, top, "BEGIN; CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2); PREPARE TRANSACTION 'prepared_once'",
		"INSERT INTO item VALUES (1)", "COMMIT PREPARED 'prepared_once'")
	top.RequireConverged(t)
	if log := subscriber.Applier.ReadLog(); strings.Contains(log, "rolling back prepared transactions") {
		t.Fatalf("expected no rollback, actual log:\n%s", log)
	}
}
