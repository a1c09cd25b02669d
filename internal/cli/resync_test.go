package cli_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

func TestResyncShowsNoVerdictBeforeEarlierCommits(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE item (id int PRIMARY KEY)",
		PublisherSQL:  "CREATE PUBLICATION everything FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"everything"}}},
	})
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'second'")
	subscriber.RequirePreparedGIDs(t, "second")
	topology.RequireNoError(t, subscriber.Applier.Stop(t.Context()))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'second'")

	top.MustRunCommand(t, "resync", "replica")
	if actual := subscriber.MustQueryText(t, "SELECT count(*) FROM item"); actual != "0" {
		t.Errorf("expected no row before the copy, actual %s", actual)
	}
	topology.RequireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
}

func TestCheckAcceptsRowsThatResyncReplaces(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema:        "CREATE TABLE item (id int PRIMARY KEY)",
		PublisherSQL:  "INSERT INTO item VALUES (1); CREATE PUBLICATION everything FOR TABLE item",
		Subscriptions: []topology.Subscription{{Name: "replica", Publications: []string{"everything"}}},
	})
	top.RequireConverged(t)
	topology.RequireNoError(t, top.Subscribers[0].Applier.Stop(t.Context()))
	top.MustRunCommand(t, "resync", "replica")
	requireCommand(t, top, "check", 0)
	// A dropped subscription starts no copy until the next resync.
	top.MustRunCommand(t, "drop", "replica")
	requireCommand(t, top, "check", 7, "public.item has rows on the subscriber")
}
