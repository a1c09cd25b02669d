package upgradetest

import (
	"context"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

func startPartitionedCluster(t *testing.T, releaseCommit string) *cluster {
	t.Helper()
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	const schemaSQL = "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);"
	top := topology.StartForTest(t, topology.Options{
		Binary:        buildPreviousRelease(t, releaseCommit),
		PublisherSQL:  schemaSQL + "INSERT INTO event VALUES (1); CREATE PUBLICATION slice FOR TABLE event WITH (publish_via_partition_root)",
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}, Schema: schemaSQL}},
	})
	c := &cluster{Topology: top, subscriber: top.Subscribers[0], currentBinary: currentBinary}
	c.RequireConverged(t)
	return c
}

// eb54f0b did not record which partitions it had written.
func TestUpgradeDistinguishesLocalPartitions(t *testing.T) {
	t.Parallel()
	c := startPartitionedCluster(t, "eb54f0b")
	c.Publisher.MustExec(t, "CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2)")
	c.RequireConverged(t)
	c.subscriber.MustExec(t, "CREATE TABLE archive (LIKE event INCLUDING ALL); INSERT INTO archive VALUES (0); ALTER TABLE event ATTACH PARTITION archive FOR VALUES IN (0)")

	c.upgradeDaemons(t)
	c.Publisher.MustExec(t, "TRUNCATE event")
	if cause := c.RequireState(t, "warehouse", "blocked").Error; !strings.Contains(cause, "partition public.archive") {
		t.Errorf("expected a stop at the partition archive, actual %q", cause)
	}
	c.subscriber.MustExec(t, "ALTER TABLE event DETACH PARTITION archive")
	c.RequireConverged(t)
	if actual := c.subscriber.MustQueryText(t, "SELECT count(*) FROM pgfanout.saved_rows"); actual != "0" {
		t.Errorf("expected no saved row of the publisher's partitions, actual %s", actual)
	}
}

// The migration cannot see a partition whose creation is prepared.
func TestUpgradeAcceptsPreparedPartition(t *testing.T) {
	t.Parallel()
	c := startPartitionedCluster(t, "59b1c9e")
	c.Publisher.MustExec(t, "BEGIN; CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2); PREPARE TRANSACTION 'creation'")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		return c.subscriber.Exec(ctx, "DO 'BEGIN ASSERT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database()); END'")
	}))

	c.upgradeDaemons(t)
	c.requireHealthy(t)
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	c.Publisher.MustExec(t, "COMMIT PREPARED 'creation'")
	c.RequireConverged(t)
	c.Publisher.MustExec(t, "TRUNCATE event")
	c.RequireConverged(t)
}

// The XIDs of both partitions are those of a leaf that the stream has filled. Only the publisher's bounds distinguish them.
func TestUpgradeProtectsLoadedPartition(t *testing.T) {
	t.Parallel()
	c := startPartitionedCluster(t, "eb54f0b")
	c.subscriber.MustExec(t, "CREATE TABLE renamed PARTITION OF event FOR VALUES IN (2); CREATE TABLE archive PARTITION OF event FOR VALUES IN (0)")
	c.subscriber.MustExec(t, "INSERT INTO archive VALUES (0)")
	c.Publisher.MustExec(t, "CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (2)")
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	c.subscriber.Applier.Kill()
	c.Publisher.MustExec(t, "TRUNCATE event")
	c.Publisher.MustExec(t, "DROP TABLE event_2")

	c.upgradeDaemons(t)
	if cause := c.RequireState(t, "warehouse", "blocked").Error; !strings.Contains(cause, "partition public.archive") {
		t.Errorf("expected a stop at the partition archive, actual %q", cause)
	}
	c.subscriber.MustExec(t, "ALTER TABLE event DETACH PARTITION archive")
	c.RequireConverged(t)
	c.subscriber.MustExec(t, "DO 'BEGIN ASSERT EXISTS (TABLE archive); END'")
}
