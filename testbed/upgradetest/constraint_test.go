package upgradetest

import (
	"testing"

	"pgfanout/testbed/topology"
)

func TestConstraintIsDroppedDirectlyAfterUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "59b1c9e"))
	for _, database := range []topology.Database{c.subscriber.Database, c.Publisher} {
		database.MustExec(t, "ALTER TABLE orders ADD CONSTRAINT bounded CHECK (id < 900000)")
	}
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	c.upgradeDaemons(t)
	c.requireEqualWithoutCopy(t)
	c.Publisher.MustExec(t, "ALTER TABLE orders DROP CONSTRAINT bounded; INSERT INTO orders (id) VALUES (900000)")
	c.requireEqualWithoutCopy(t)
}
