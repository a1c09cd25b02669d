package apply_test

import (
	"context"
	"errors"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// A reader holds its lock from planning, which lists the partitions, until after it has taken its snapshot.
func TestNewPartitionDoesNotCommitWhileAReaderHasLockedItsParent(t *testing.T) {
	top, subscriber := start(t, `CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day);
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)`, "")
	reader := subscriber.ConnectForTest(t)
	pgserver.MustExec(t, reader, "BEGIN; SELECT FROM event")
	top.Publisher.MustExec(t, "CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (1), (2)")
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
