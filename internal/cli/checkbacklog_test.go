package cli_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

func TestCheckAcceptsTablesThatTheBacklogCreates(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE kept (id int PRIMARY KEY)", PublisherSQL: "CREATE PUBLICATION slice FOR TABLES IN SCHEMA public",
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"slice"}}},
	})
	subscriber := top.Subscribers[0]
	top.RequireConverged(t)
	topology.RequireNoError(t, subscriber.Applier.Stop(t.Context()))
	top.Publisher.MustExec(t, "ALTER TABLE item RENAME TO product; CREATE TABLE label (id int PRIMARY KEY)")
	requireCommand(t, top, "check", 0)
	subscriber.MustExec(t, "ALTER TABLE kept RENAME TO moved")
	requireCommand(t, top, "check", 7, "lacks the tables [public.kept]")
	subscriber.MustExec(t, "ALTER TABLE moved RENAME TO kept")
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
}
