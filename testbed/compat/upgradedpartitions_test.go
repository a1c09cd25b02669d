package compat_test

import (
	"testing"

	"pgfanout/testbed/pgserver"
)

// pg_upgrade attaches each partition again, so that all rows are older than their attachment.
func TestOwnPartitioningContinuesAfterMajorUpgrade(t *testing.T) {
	t.Parallel()
	s, _ := createScenario(t, []string{"server subscriber 15 --data-checksums"})
	s.runSteps(
		"p> CREATE TABLE event (id int PRIMARY KEY); INSERT INTO event VALUES (1), (2); CREATE PUBLICATION p FOR TABLE event",
		"s> CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF event FOR VALUES IN (1, 2)",
		"start", "converge", "kill applier")

	subscriber := s.top.Subscribers[0]
	destination := pgserver.StartForTest(t, pgserver.Options{InitdbArguments: []string{"--data-checksums"}})
	upgradeCluster(t, subscriber.Server, destination)
	subscriber.Server = destination
	delete(s.conns, "s>")
	s.runSteps("subscriber_role postgres", "p> ALTER PUBLICATION p SET TABLE event WHERE (id = 1)", "start", "converge", "p> TRUNCATE event", "converge")
}
