package upgradetest

import (
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// testUpgradeWithPendingCopy lets the previous release record a copy that only the new one performs.
func testUpgradeWithPendingCopy(t *testing.T, c *cluster) {
	c.prepareTransaction(t, "pending")
	c.subscriber.RequirePreparedGIDs(t, "pending")
	c.subscriber.Applier.Kill()
	c.subscriber.MustExec(t, "DELETE FROM orders WHERE id = 0")
	c.MustRunCommand(t, "resync", "warehouse", "--table", "public.orders")
	for _, relay := range c.Relays {
		c.upgradeDaemon(t, relay.Daemon)
	}
	topology.RequireNoError(t, c.subscriber.Applier.Start())
	if status := c.RequireState(t, "warehouse", "blocked"); !strings.Contains(status.Error, "upgrade the applier") {
		t.Fatalf("expected the advice to upgrade the applier, actual %q", status.Error)
	}
	c.upgradeDaemon(t, c.subscriber.Applier)
	c.RequireConverged(t)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	c.RequireConverged(t)
}
