package cli_test

import (
	"testing"

	"pgfanout/testbed/topology"
)

// startSharedDatabase replicates the tables ticket and alert to one database, by the subscriptions replica and second.
func startSharedDatabase(t *testing.T) *topology.Topology {
	options := newOptions(`CREATE TYPE level AS ENUM ('medium', 'high'); CREATE TYPE size AS (width int);
		CREATE TABLE ticket (id int PRIMARY KEY, priority level, size size); CREATE TABLE alert (LIKE ticket INCLUDING ALL)`)
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE ticket; CREATE PUBLICATION alerts FOR TABLE alert"
	top := topology.StartForTest(t, options)
	second, err := top.AddSubscriber(t.Context(), topology.Subscription{
		Name: "second", Publications: []string{"alerts"}, Keys: topology.Keys{"two_phase": false, "dsn": top.Subscribers[0].GetDSN()},
	})
	topology.RequireNoError(t, err)
	topology.RequireNoError(t, second.Applier.Start())
	top.RequireState(t, "second", "streaming")
	return top
}

func TestALabelOfASharedTypeIsRenamedByTheOperator(t *testing.T) {
	t.Parallel()
	top := startSharedDatabase(t)
	top.Subscribers[1].Applier.Kill()
	const renameSQL = "ALTER TYPE level RENAME VALUE 'high' TO 'urgent'; ALTER TYPE level RENAME VALUE 'medium' TO 'high'"
	top.Publisher.MustExec(t, "INSERT INTO alert VALUES (1, 'high')")
	top.Publisher.MustExec(t, renameSQL)
	top.RequireState(t, "replica", "blocked")
	topology.RequireNoError(t, top.Subscribers[1].Applier.Start())
	top.RequireState(t, "second", "blocked")
	top.Subscribers[0].MustExec(t, renameSQL)
	requireCommand(t, top, "wait", 0)
	waitForValue(t, top.Subscribers[0].Database, "SELECT priority FROM alert", "urgent")
}

func TestResyncRefusesAPromotedTableThatHasEnteredItsSlice(t *testing.T) {
	t.Parallel()
	top := startSharedDatabase(t)
	requireCommand(t, top, "promote replica", 0)
	top.Subscribers[0].MustExec(t, "INSERT INTO ticket VALUES (1)")
	top.Publisher.MustExec(t, "ALTER PUBLICATION alerts ADD TABLE ticket")
	top.RequireState(t, "second", "blocked")
	requireCommand(t, top, "resync second", 1, "table public.ticket: it was promoted")
	requireCommand(t, top, "resync second --force", 0)
	waitForValue(t, top.Subscribers[0].Database, "SELECT count(*) FROM ticket", "0")
}

func TestVerifyFindsExtraRowsBesideAFormerBuiltInSubscription(t *testing.T) {
	t.Parallel()
	options := newOptions(itemSchema)
	options.PublisherSQL = "CREATE PUBLICATION everything FOR TABLE item"
	top := topology.StartForTest(t, options)
	top.Subscribers[0].MustExec(t, "CREATE SUBSCRIPTION former CONNECTION $$"+top.Publisher.GetDSN()+
		"$$ PUBLICATION everything WITH (enabled = false, create_slot = false, slot_name = NONE, copy_data = false); INSERT INTO item VALUES (1)")
	requireDifferences(t, top, "public.item extra (id)=(1)")
}

func TestAFieldOfASharedTypeIsRenamedByTheOperator(t *testing.T) {
	t.Parallel()
	top := startSharedDatabase(t)
	const renameSQL = "ALTER TYPE size RENAME ATTRIBUTE width TO breadth"
	top.Publisher.MustExec(t, renameSQL)
	top.RequireState(t, "replica", "blocked")
	top.RequireState(t, "second", "blocked")
	top.Subscribers[0].MustExec(t, renameSQL)
	top.Publisher.MustExec(t, "INSERT INTO alert VALUES (1, NULL, '(3)')")
	waitForValue(t, top.Subscribers[0].Database, "SELECT (size).breadth FROM alert", "3")
}
