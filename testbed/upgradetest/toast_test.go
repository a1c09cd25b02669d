package upgradetest

import (
	"testing"

	"pgfanout/testbed/topology"
)

// The log of an earlier release has no pointer to the value, so a copy ends the stop.
func TestUpgradeEndsStopAtMissingToastValue(t *testing.T) {
	t.Parallel()
	currentBinary, err := topology.GetBinary("pgfanout")
	topology.RequireNoError(t, err)
	top := topology.StartForTest(t, topology.Options{
		Binary: buildPreviousRelease(t, "10f5c061"),
		Schema: "CREATE TABLE document (id int, region int, body text, PRIMARY KEY (id, region)); ALTER TABLE document ALTER body SET STORAGE EXTERNAL",
		PublisherSQL: `INSERT INTO document SELECT id, 1, repeat(id::text, 5000) FROM generate_series(1, 2) id;
			CREATE PUBLICATION slice FOR TABLE document WHERE (region = 2)`,
		Subscriptions: []topology.Subscription{{Name: "warehouse", Publications: []string{"slice"}}},
	})
	c := &cluster{Topology: top, subscriber: top.Subscribers[0], currentBinary: currentBinary}
	c.RequireConverged(t)
	c.Publisher.MustExec(t, "UPDATE document SET region = 2 WHERE id = 1")
	c.RequireState(t, "warehouse", "blocked")
	c.upgradeDaemons(t)
	c.RequireConverged(t)
	c.Publisher.MustExec(t, "BEGIN; UPDATE document SET region = 2 WHERE id = 2; PREPARE TRANSACTION 'move'")
	c.subscriber.RequirePreparedGIDs(t, "move")
	c.Publisher.MustExec(t, "COMMIT PREPARED 'move'")
	c.RequireConverged(t)
}
