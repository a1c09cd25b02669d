package upgradetest

import (
	"testing"

	"pgfanout/testbed/topology"
)

// 59b1c9e created published partitions as unrelated tables, and recorded no ownership.
func TestPartitionsGetTheirParentAfterUpgrade(t *testing.T) {
	t.Parallel()
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	top := topology.StartForTest(t, topology.Options{
		Binary: buildPreviousRelease(t, "59b1c9e"),
		PublisherSQL: `CREATE TYPE kind AS ENUM ('first'); CREATE TABLE scans (day int PRIMARY KEY, kind kind, obsolete int) PARTITION BY LIST (day);
			CREATE TABLE day_1 PARTITION OF scans FOR VALUES IN (1); CREATE TABLE day_2 PARTITION OF scans FOR VALUES IN (2);
			INSERT INTO scans VALUES (1, 'first'), (2, 'first'); CREATE PUBLICATION slice FOR ALL TABLES`,
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}}},
	})
	c := &cluster{Topology: top, subscriber: top.Subscribers[0], currentBinary: currentBinary}
	c.Publisher.MustExec(t, "ALTER TABLE scans DROP obsolete; DROP TABLE day_2")
	c.RequireConverged(t)
	expected := c.subscriber.MustQueryText(t, "SELECT xmin || ' {1,3}' FROM day_1")

	c.upgradeDaemons(t)
	c.Publisher.MustExec(t, "ALTER TYPE kind RENAME VALUE 'first' TO 'second'")
	c.Publisher.MustExec(t, "CREATE TABLE day_2 PARTITION OF scans FOR VALUES IN (3); INSERT INTO scans VALUES (3, 'second')")
	c.RequireConverged(t)
	if actual := c.subscriber.MustQueryText(t, "SELECT xmin || ' ' || ARRAY(SELECT day FROM scans ORDER BY day)::text FROM day_1"); actual != expected {
		t.Errorf("xmin of day_1 and days of scans: expected %s, actual %s", expected, actual)
	}
}
