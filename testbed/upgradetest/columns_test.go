package upgradetest

import "testing"

// testConstraintsAndTypesAcrossUpgrade changes objects of which the previous release has recorded nothing.
func testConstraintsAndTypesAcrossUpgrade(t *testing.T, c *cluster) {
	const schemaSQL = `CREATE TYPE state AS ENUM ('new');
		CREATE TABLE parcels (id int PRIMARY KEY CONSTRAINT positive CHECK (id > 0), state state)`
	c.subscriber.MustExec(t, schemaSQL+"; ALTER TABLE parcels ADD remark text")
	c.Publisher.MustExec(t, schemaSQL+"; ALTER PUBLICATION slice ADD TABLE parcels; INSERT INTO parcels VALUES (1, 'new')")
	c.requireEqualWithoutCopy(t)
	c.subscriber.MustExec(t, "UPDATE parcels SET remark = 'local'")
	c.waitUntilWALReleased(t)
	c.upgradeDaemons(t)
	c.Publisher.MustExec(t, c.buildChangeSQL())
	c.Publisher.MustExec(t, "CHECKPOINT")
	c.requireEqualWithoutCopy(t)

	c.Publisher.MustExec(t, "ALTER TYPE state RENAME VALUE 'new' TO 'open'")
	c.Publisher.MustExec(t, "ALTER TABLE parcels DROP CONSTRAINT positive, ALTER id TYPE bigint; INSERT INTO parcels VALUES (-1)")
	c.requireEqualWithoutCopy(t)
	if actual := c.subscriber.MustQueryText(t, "SELECT remark FROM parcels WHERE id = 1"); actual != "local" {
		t.Fatalf("remark: expected local, actual %q", actual)
	}
}
