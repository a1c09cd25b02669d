package upgradetest

import (
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// testSchemaChangesAcrossUpgrade needs the definitions that the previous release did not store.
func testSchemaChangesAcrossUpgrade(t *testing.T, c *cluster) {
	c.subscriber.MustExec(t, "CREATE TABLE readings (day int, value int NOT NULL)")
	c.Publisher.MustExec(t, `CREATE TABLE readings (day int, value int NOT NULL) PARTITION BY RANGE (day);
		CREATE TABLE readings_old PARTITION OF readings FOR VALUES FROM (0) TO (10);
		CREATE TABLE readings_new PARTITION OF readings FOR VALUES FROM (10) TO (20);
		CREATE TABLE obsolete (id int) PARTITION BY LIST (id);
		ALTER PUBLICATION slice ADD TABLE readings; INSERT INTO readings VALUES (1, 1), (11, 1)`)
	c.requireEqualWithoutCopy(t)
	c.subscriber.Applier.Kill()
	c.Publisher.MustExec(t, "ALTER TABLE orders ADD carrier text DEFAULT 'rail'; ALTER TABLE orders RENAME note TO comment")
	c.Publisher.MustExec(t, "BEGIN; ALTER TABLE events ADD weight int DEFAULT 1; PREPARE TRANSACTION 'added'")
	c.waitUntilWALReleased(t)
	for _, relay := range c.Relays {
		c.upgradeDaemon(t, relay.Daemon)
	}
	c.upgradeDaemon(t, c.subscriber.Applier)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'added'")
	c.Publisher.MustExec(t, c.buildChangeSQL())
	c.requireEqualWithoutCopy(t)

	c.Publisher.MustExec(t, "DROP TABLE readings_old, obsolete; ALTER TABLE readings ALTER value DROP NOT NULL; INSERT INTO readings VALUES (12)")
	c.requireEqualWithoutCopy(t)
	if log := c.subscriber.Applier.ReadLog(); strings.Contains(log, "must be copied") {
		t.Fatalf("expected no copy, actual log:\n%s", log)
	}
}

// testPreviousApplier streams the entry that adds the definitions to the change log, and then a schema change.
func testPreviousApplier(t *testing.T, c *cluster) {
	// A running applier would read that entry's transaction from the other relay.
	c.subscriber.Applier.Kill()
	for _, relay := range c.Relays {
		c.upgradeDaemon(t, relay.Daemon)
	}
	topology.RequireNoError(t, c.subscriber.Applier.Start())
	c.Publisher.MustExec(t, c.buildChangeSQL())
	c.requireEqualWithoutCopy(t)

	c.Publisher.MustExec(t, "CREATE INDEX ON orders (stage)")
	if status := c.RequireState(t, "warehouse", "blocked"); !strings.Contains(status.Error, "upgrade the applier") {
		t.Fatalf("expected the advice to upgrade the applier, actual %q", status.Error)
	}
	c.upgradeDaemon(t, c.subscriber.Applier)
	c.requireEqualWithoutCopy(t)
}
