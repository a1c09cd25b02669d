package upgradetest

import (
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// eb54f0b did not record which partitions it had written.
func TestUpgradeDistinguishesLocalPartitions(t *testing.T) {
	t.Parallel()
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	const schemaSQL = "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1);"
	top := topology.StartForTest(t, topology.Options{
		Binary:        buildPreviousRelease(t, "eb54f0b"),
		PublisherSQL:  schemaSQL + "INSERT INTO event VALUES (1); CREATE PUBLICATION slice FOR TABLE event WITH (publish_via_partition_root)",
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}, Schema: schemaSQL}},
	})
	c := &cluster{Topology: top, subscriber: top.Subscribers[0], currentBinary: currentBinary}
	c.RequireConverged(t)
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
}
