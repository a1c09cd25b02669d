package apply_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

const createAccessMethod = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;"

func requireAccessMethodStop(t *testing.T, top *topology.Topology, table string) {
	t.Helper()
	requireStop(t, top, "blocked", "table public."+table+" has a table access method other than heap",
		`ALTER TABLE "public"."`+table+`" SET ACCESS METHOD heap`)
}

func TestNonHeapPartitionBlocksInitialCopy(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema: createAccessMethod + `CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id);
			CREATE TABLE leaf PARTITION OF item DEFAULT USING other`,
		PublisherSQL:  "CREATE PUBLICATION roots FOR TABLE item WITH (publish_via_partition_root); INSERT INTO item VALUES (1)",
		Subscriptions: []topology.Subscription{{Name: "copy", Publications: []string{"roots"}}},
	})
	for _, daemon := range top.ListDaemons() {
		topology.RequireNoError(t, daemon.Start())
	}
	requireAccessMethodStop(t, top, "leaf")
	top.Publisher.MustExec(t, "ALTER TABLE leaf SET ACCESS METHOD heap")
	requireEqualRows(t, top)
}

func TestNonHeapTableBlocksStream(t *testing.T) {
	top, subscriber := start(t, createAccessMethod+"CREATE TABLE item (id int PRIMARY KEY)", "")
	top.Publisher.MustExec(t, "ALTER TABLE item SET ACCESS METHOD other")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	requireAccessMethodStop(t, top, "item")
	top.Publisher.MustExec(t, "ALTER TABLE item SET ACCESS METHOD heap")
	requireEqualRows(t, top)

	// A new table is neither rewritten nor copied, so only its access method can cause the stop.
	subscriber.MustExec(t, "CREATE TABLE late (id int PRIMARY KEY)")
	top.Publisher.MustExec(t, "CREATE TABLE late (id int PRIMARY KEY) USING other")
	requireAccessMethodStop(t, top, "late")
	top.Publisher.MustExec(t, "DROP TABLE late; INSERT INTO item VALUES (2)")
	requireEqualRows(t, top)
}
