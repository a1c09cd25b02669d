package upgradetest

import "testing"

// A subscriber stores the definition of a retired table in the encoding of a SchemaChange message.
func TestTableThatLeftBeforeUpgradeReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildPreviousRelease(t, "10f5c061"))
	c.Publisher.MustExec(t, "UPDATE orders SET note = 'paid'; ALTER PUBLICATION slice DROP TABLE orders")
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	if actual := c.subscriber.MustQueryText(t, "SELECT count(definition) FROM pgfanout.departures"); actual != "1" {
		t.Fatalf("stored definitions: expected 1, actual %s", actual)
	}
	c.upgradeDaemons(t)
	c.Publisher.MustExec(t, "ALTER TABLE orders RENAME note TO remark; INSERT INTO orders (id, remark) VALUES (1, 'new'); ALTER PUBLICATION slice ADD TABLE orders")
	c.MustRunCommand(t, "wait", "--timeout", "1m")
	if actual := c.subscriber.MustQueryText(t, "SELECT string_agg(remark, ',' ORDER BY id) FROM orders"); actual != "paid,new" {
		t.Errorf("values of the renamed column: expected paid,new, actual %s", actual)
	}
}
