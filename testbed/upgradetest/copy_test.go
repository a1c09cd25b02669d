package upgradetest

import "testing"

// testUpgradeWithPendingCopy lets the previous release record a copy that only the new one performs.
func testUpgradeWithPendingCopy(t *testing.T, c *cluster) {
	c.prepareTransaction(t, "pending")
	c.subscriber.RequirePreparedGIDs(t, "pending")
	c.subscriber.Applier.Kill()
	c.subscriber.MustExec(t, "DELETE FROM orders WHERE id = 0")
	c.MustRunCommand(t, "resync", "warehouse", "--table", "public.orders")
	c.upgradeDaemons(t)
	c.RequireConverged(t)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	c.RequireConverged(t)
}
