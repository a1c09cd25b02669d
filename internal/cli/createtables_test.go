package cli_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

func TestCreateTablesLeavesTheBacklogsRenamesToTheApplier(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		PublisherSQL: `CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE item (id int PRIMARY KEY, mood mood); INSERT INTO item VALUES (1);
			CREATE PUBLICATION slice FOR TABLES IN SCHEMA public`,
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"slice"}, Schema: "SELECT"}},
	})
	subscriber := top.Subscribers[0]
	applier := top.AddCommand("creator", "apply", "replica", "--create-tables")
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, applier.Start())
	top.RequireConverged(t)
	subscriber.MustExec(t, "CREATE VIEW item_count AS SELECT count(*) FROM item")

	topology.RequireNoError(t, applier.Stop(t.Context()))
	top.Publisher.MustExec(t, "ALTER TABLE item RENAME TO product; ALTER TYPE mood RENAME TO state; INSERT INTO product VALUES (2)")
	top.Publisher.MustExec(t, "CREATE EXTENSION hstore; CREATE TABLE label (id int PRIMARY KEY, state state, tags hstore); INSERT INTO label VALUES (1, 'sad', 'a=>b')")
	topology.RequireNoError(t, applier.Start())
	top.RequireConverged(t)
	waitForValue(t, subscriber.Database, "SELECT concat_ws(' ', count, to_regtype('mood')) FROM item_count", "2")
}

func TestCreateTablesReplacesATableThatTheSubscriberHasRenamed(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		PublisherSQL: `CREATE TABLE item (id int); INSERT INTO item VALUES (1); CREATE TABLE scan (day int) PARTITION BY LIST (day);
			CREATE TABLE day_1 PARTITION OF scan FOR VALUES IN (1); CREATE PUBLICATION slice FOR TABLES IN SCHEMA public`,
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"slice"}, Schema: "SELECT"}},
	})
	applier := top.AddCommand("creator", "apply", "replica", "--create-tables")
	topology.RequireNoError(t, top.Relays[0].Start())
	topology.RequireNoError(t, applier.Start())
	top.RequireConverged(t)
	topology.RequireNoError(t, applier.Stop(t.Context()))
	top.Subscribers[0].MustExec(t, "ALTER TABLE item RENAME TO archive")
	top.Publisher.MustExec(t, "CREATE TABLE day_2 PARTITION OF scan FOR VALUES IN (2); INSERT INTO scan VALUES (2)")
	topology.RequireNoError(t, applier.Start())
	top.RequireConverged(t)
}
