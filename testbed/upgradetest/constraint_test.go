package upgradetest

import (
	"testing"

	"pgfanout/testbed/topology"
)

func TestConstraintIsDroppedDirectlyAfterUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "59b1c9e"))
	for _, database := range []topology.Database{c.subscriber.Database, c.Publisher} {
		database.MustExec(t, "ALTER TABLE orders ADD CONSTRAINT positive CHECK (id > 0)")
	}
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	c.upgradeDaemons(t)
	c.requireEqualWithoutCopy(t)
	c.Publisher.MustExec(t, "ALTER TABLE orders DROP CONSTRAINT positive; INSERT INTO orders (id) VALUES (-1)")
	c.requireEqualWithoutCopy(t)
}
