package apply_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

const coalescedSchema = "CREATE TABLE payment (id int PRIMARY KEY); CREATE TABLE total (amount int PRIMARY KEY)"

func startPayments(t *testing.T, isCoalescing bool) (*topology.Topology, *topology.Subscriber) {
	t.Parallel()
	top := topology.StartForTest(t, topology.Options{
		Schema: coalescedSchema, PublisherSQL: "INSERT INTO total VALUES (0); CREATE PUBLICATION everything FOR ALL TABLES",
		Subscriptions: []topology.Subscription{
			{Name: "copy", Publications: []string{"everything"}, Keys: map[string]any{"coalesce_resolved_prepares": isCoalescing}},
		},
	})
	top.RequireConverged(t)
	return top, top.Subscribers[0]
}

func getPaymentSQL(id int) string {
	return fmt.Sprintf("BEGIN; INSERT INTO payment VALUES (%d); PREPARE TRANSACTION '%[1]d'", id)
}

func TestCoalescingPreparesOnlyTransactionsInDoubt(t *testing.T) {
	top, subscriber := startPayments(t, true)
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
	top, subscriber := startPayments(t, true)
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

// getFillerSQL returns a commit that separates a PREPARE from its verdict by several buffers and batches.
func getFillerSQL(index int) string {
	return fmt.Sprintf("INSERT INTO payment SELECT %d + generate_series(1, 40000)", index*100_000)
}

func TestResolvedTransactionIsPreparedAtItsVerdict(t *testing.T) {
	top, subscriber := startPayments(t, false)
	subscriber.MustExec(t, "INSERT INTO payment VALUES (4), (5)")
	commitBacklog(t, top, getPaymentSQL(1), getPaymentSQL(2), getPaymentSQL(3), getPaymentSQL(4), getFillerSQL(1), "INSERT INTO payment VALUES (5)",
		"INSERT INTO payment VALUES (6)", "ROLLBACK PREPARED '3'", "COMMIT PREPARED '2'", "COMMIT PREPARED '4'", "INSERT INTO payment VALUES (7)")
	const listSQL = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM payment WHERE id < 10"

	// Each stop ends several sessions, so the relay has to send the deferred transactions again.
	status := requireStop(t, top, "conflict", "key (id)=(5)")
	requireText(t, subscriber.Database, "SELECT min(gid) FROM pg_prepared_xacts", "1")
	requireText(t, subscriber.Database, listSQL, "4 5")
	top.MustRunCommand(t, "skip", "copy", "--lsn", status.ErrorLSN.String())
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if top.RequireState(t, "copy", "conflict").ErrorLSN == status.ErrorLSN {
			return errors.New("the subscription is still stopped at the skipped transaction")
		}
		return nil
	}))
	requireStop(t, top, "conflict", `GID "4"`, "duplicate key")
	requireText(t, subscriber.Database, listSQL, "2 4 5 6")

	subscriber.MustExec(t, "DELETE FROM payment WHERE id = 4")
	top.RequireConverged(t)
	subscriber.RequirePreparedGIDs(t, "1")
	// Only a transaction that was prepared writes a marker.
	requireText(t, subscriber.Database, "SELECT count(*)::text FROM payment JOIN pgfanout.markers ON markers.xmin = payment.xmin WHERE id = 4", "1")
}

func TestDeferredTransactionPrecedesSchemaChange(t *testing.T) {
	top, subscriber := startPayments(t, false)
	top.Publisher.MustExec(t, "CREATE TYPE method AS ENUM ('card'); ALTER TABLE payment ADD method method")
	top.RequireConverged(t)
	commitBacklog(t, top, "BEGIN; INSERT INTO payment VALUES (1, 'card'); PREPARE TRANSACTION '1'", getFillerSQL(1),
		"ALTER TYPE method RENAME VALUE 'card' TO 'credit'", "ALTER TYPE method ADD VALUE 'card'", getFillerSQL(2), "COMMIT PREPARED '1'")
	top.RequireConverged(t)
	requireText(t, subscriber.Database, "SELECT method::text FROM payment WHERE id = 1", "credit")
}

func TestRemediesAtDeferredPrepare(t *testing.T) {
	for name, test := range map[string]struct {
		damage, change string
		remedy         []string
	}{
		"repair of a duplicate":   {"INSERT INTO total VALUES (1)", "INSERT INTO total VALUES (1)", []string{"repair", "copy"}},
		"repair of a missing row": {"DELETE FROM total", "DELETE FROM total", []string{"repair", "copy"}},
		"copy of the table":       {"DELETE FROM total", "UPDATE total SET amount = 1", []string{"resync", "copy", "--table", "public.total"}},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := startPayments(t, false)
			subscriber.MustExec(t, test.damage)
			commitBacklog(t, top, getPaymentSQL(1), getPaymentSQL(2), "BEGIN; INSERT INTO payment VALUES (3); "+test.change+"; PREPARE TRANSACTION '3'",
				getPaymentSQL(4), getFillerSQL(1), "COMMIT PREPARED '3'", "COMMIT PREPARED '2'", "ROLLBACK PREPARED '4'")
			requireStop(t, top, "conflict", `GID "3"`)
			requireText(t, subscriber.Database, "SELECT count(*)::text FROM payment", "40000")
			top.MustRunCommand(t, test.remedy...)
			top.RequireConverged(t)
			subscriber.RequirePreparedGIDs(t, "1")
		})
	}
}

func TestVerdictDoesNotMoveStopAtPrepare(t *testing.T) {
	top, subscriber := startPayments(t, false)
	subscriber.MustExec(t, "INSERT INTO payment VALUES (1)")
	top.Publisher.MustExec(t, getPaymentSQL(1))
	requireStop(t, top, "conflict", `GID "1"`)
	commitBacklog(t, top, getFillerSQL(1), "COMMIT PREPARED '1'")
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
		if log := subscriber.Applier.ReadLog(); strings.LastIndex(log, "state=conflict") < strings.LastIndex(log, "msg=starting") {
			return errors.New("the new applier has not stopped")
		}
		return nil
	}))
	requireText(t, subscriber.Database, "SELECT count(*)::text FROM payment", "1")
}
