package upgradetest

import (
	"errors"
	"os"
	"os/exec"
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
	c.upgradeDaemons(t)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'added'")
	c.Publisher.MustExec(t, c.buildChangeSQL())
	c.requireEqualWithoutCopy(t)

	c.Publisher.MustExec(t, "DROP TABLE readings_old, obsolete; ALTER TABLE readings ALTER value DROP NOT NULL; INSERT INTO readings VALUES (12)")
	c.requireEqualWithoutCopy(t)
	if log := c.subscriber.Applier.ReadLog(); strings.Contains(log, "must be copied") {
		t.Fatalf("expected no copy, actual log:\n%s", log)
	}
}

// testPreparedDDLAcrossUpgrade commits transactions whose rows the previous release may have left to a copy at the verdict.
func testPreparedDDLAcrossUpgrade(t *testing.T, c *cluster) {
	c.subscriber.MustExec(t, "CREATE TABLE readings (day int, value int); CREATE TABLE created (id int PRIMARY KEY)")
	c.Publisher.MustExec(t, "CREATE TABLE readings (day int, value int) PARTITION BY RANGE (day); ALTER PUBLICATION slice ADD TABLE readings")
	c.Publisher.MustExec(t, c.buildChangeSQL())
	c.RequireConverged(t)
	statements := map[string]string{
		"partition": "CREATE TABLE readings_1 PARTITION OF readings FOR VALUES FROM (1) TO (2); INSERT INTO readings VALUES (1, 1)",
		"table":     "CREATE TABLE created (id int PRIMARY KEY); INSERT INTO created VALUES (1); ALTER PUBLICATION slice ADD TABLE created",
		"rewrite":   "ALTER TABLE orders ALTER note TYPE text USING 'rewritten'",
	}
	for gid, statement := range statements {
		c.Publisher.MustExec(t, "BEGIN; "+statement+"; PREPARE TRANSACTION '"+gid+"'")
	}
	c.waitUntilWALReleased(t)
	c.upgradeDaemons(t)
	for gid := range statements {
		c.Publisher.MustExec(t, "COMMIT PREPARED '"+gid+"'")
	}
	c.RequireConverged(t)
}

// testUnsyncedPrepareAcrossUpgrade lets the new release decode a PREPARE that the previous applier has passed.
func testUnsyncedPrepareAcrossUpgrade(t *testing.T, c *cluster) {
	for _, relay := range c.Relays {
		topology.RequireNoError(t, errors.Join(relay.Stop(t.Context()), exec.Command("cp", "-a", relay.DataDirectory, relay.DataDirectory+".synced").Run(), relay.Start()))
	}
	c.Publisher.MustExec(t, `BEGIN; CREATE TABLE journal_1 PARTITION OF journal FOR VALUES IN (1); INSERT INTO journal VALUES (1); PREPARE TRANSACTION 'partition'`)
	topology.RequireNoError(t, c.WaitUntilApplied(t.Context()))
	for _, relay := range c.Relays {
		relay.Kill()
		topology.RequireNoError(t, errors.Join(os.RemoveAll(relay.DataDirectory), os.Rename(relay.DataDirectory+".synced", relay.DataDirectory)))
	}
	c.upgradeDaemons(t)
	c.Publisher.MustExec(t, "COMMIT PREPARED 'partition'")
	c.RequireConverged(t)
}
