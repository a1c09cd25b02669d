package upgradetest

import (
	"testing"

	"pgfanout/testbed/topology"
)

func TestRewriteAcrossUpgradeKeepsLocalValues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "eb54f0b"))
	c.subscriber.MustExec(t, "ALTER TABLE orders ADD shelf text; UPDATE orders SET shelf = 'local'")
	conn := c.Publisher.ConnectForTest(t)
	_, err := conn.Exec(t.Context(), "BEGIN; ALTER TABLE orders ADD weight float8 DEFAULT random()")
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, c.WaitUntilDecoded(t.Context()))
	c.upgradeDaemons(t)
	_, err = conn.Exec(t.Context(), "COMMIT")
	topology.RequireNoError(t, err)
	c.requireHealthy(t)
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	if actual := c.subscriber.MustQueryText(t, "SELECT count(shelf) FROM orders WHERE weight IS NOT NULL"); actual != "1" {
		t.Errorf("rows with a subscriber-only value: expected 1, actual %s", actual)
	}
}
