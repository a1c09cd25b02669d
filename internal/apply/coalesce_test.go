package apply_test

import (
	"fmt"
	"testing"

	"pgfanout/testbed/topology"
)

const coalescedSchema = "CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE total (amount int PRIMARY KEY)"

func startCoalescing(t *testing.T) (*topology.Topology, *topology.Subscriber) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: coalescedSchema, PublisherSQL: "INSERT INTO total VALUES (0); CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions: []topology.Subscription{
			{Name: "copy", Publications: []string{"everything"}, Keys: map[string]any{"coalesce_resolved_prepares": true}},
		},
	})
	top.RequireConverged(t)
	return top, top.Subscribers[0]
}

func getPaymentSQL(id int) string {
	return fmt.Sprintf("BEGIN; INSERT INTO payment VALUES (%d); PREPARE TRANSACTION '%[1]d'", id)
}

func TestCoalescingPreparesOnlyTransactionsInDoubt(t *testing.T) {
	top, subscriber := startCoalescing(t)
	statements := []string{getPaymentSQL(0)}
	for id := 1; id <= 90; id++ {
		verdict := [...]string{"ROLLBACK", "COMMIT", "COMMIT"}[id%3]
		statements = append(statements, getPaymentSQL(id), "UPDATE total SET amount = amount + 1", fmt.Sprintf("%s PREPARED '%d'", verdict, id))
	}
	commitBacklog(t, top, statements...)
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t, "0")
	// Each transaction that is prepared has an XID of its own.
	requireText(t, subscriber.Database, "SELECT (count(DISTINCT xmin::text) < count(*) / 2)::text FROM payment", "true")
	top.Publisher.MustExec(t, "COMMIT PREPARED '0'")
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t)
}

func TestCoalescingKeepsDeferredTransactionsAcrossConflict(t *testing.T) {
	top, subscriber := startCoalescing(t)
	subscriber.MustExec(t, "INSERT INTO payment VALUES (2)")
	// The large INSERT ends a batch, whose position passes both PREPAREs.
	commitBacklog(t, top, getPaymentSQL(1), getPaymentSQL(2), "INSERT INTO payment SELECT generate_series(10, 10000)",
		"COMMIT PREPARED '2'", "COMMIT PREPARED '1'", "INSERT INTO payment VALUES (3)")
	status := requireStop(t, top, "conflict", `GID "2"`, "duplicate key")
	requireText(t, subscriber.Database, "SELECT string_agg(id::text, ' ') FROM payment WHERE id < 10", "2")
	top.MustRunCommand(t, "skip", "copy", "--lsn", status.ErrorLSN.String())
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t)
}
