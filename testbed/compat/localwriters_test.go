package compat

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// TestRandomLocalWriters makes every replicated change wait for a local UPDATE of a subscriber-only column of its rows.
func TestRandomLocalWriters(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		triggers := []string{"", "AFTER UPDATE OR DELETE ON %s FOR EACH ROW", "BEFORE UPDATE OR DELETE ON %s FOR EACH ROW", "AFTER UPDATE OR DELETE ON %s"}
		g := newRowGenerator(version, len(rowLayouts), len(rowLayouts)*len(triggers))
		g.subscriberSQL += "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(NEW, OLD); END';\n"
		for index, table := range g.tableNames {
			g.subscriberSQL += fmt.Sprintf("ALTER TABLE %s ADD step int;\n", table)
			if trigger := triggers[index/len(rowLayouts)]; trigger != "" {
				g.subscriberSQL += fmt.Sprintf("CREATE TRIGGER keep "+trigger+" EXECUTE FUNCTION keep_row(); ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER keep;\n", table)
			}
		}
		top := g.startTopology(t)
		top.Publisher.MustExec(t, g.formatInitialRows())
		top.RequireConverged(t)
		for round := range 2 {
			runOverlappingChanges(t, g, top, round*len(g.tableNames))
			top.RequireConverged(t)
			// An old transaction makes the applier find all rows by their ctid.
			pgserver.MustExec(t, top.Subscribers[0].ConnectForTest(t), "BEGIN; SELECT pg_current_xact_id()")
			top.Subscribers[0].MustExec(t, "DO 'BEGIN FOR i IN 1..3000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'")
			top.Subscribers[0].Applier.Kill()
			topology.RequireNoError(t, top.Subscribers[0].Applier.Start())
		}
	})
}

func runOverlappingChanges(t *testing.T, g *rowGenerator, top *topology.Topology, firstStep int) {
	subscriber := top.Subscribers[0]
	publisherConn, localConn := top.Publisher.ConnectForTest(t), subscriber.ConnectForTest(t)
	waitForResult := func(sql, expected string) {
		topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
			requireNoFailedBatch(t, subscriber)
			if actual := pgserver.MustQueryValue[string](t, localConn, sql); actual != expected {
				return errors.New(sql + ": expected " + expected + ", actual " + actual)
			}
			return nil
		}))
	}
	for index, table := range g.tableNames {
		condition := g.generateCondition(table)
		pgserver.MustExec(t, localConn, fmt.Sprintf("BEGIN; UPDATE %s SET step = %d WHERE %s", table, firstStep+index, condition))
		countSQL := fmt.Sprintf("SELECT count(*)::text FROM %s WHERE step = %d", table, firstStep+index)
		expectedCount := pgserver.MustQueryValue[string](t, localConn, countSQL)
		lastID := g.lastID
		pgserver.MustExec(t, publisherConn, g.generateChange(table, condition))
		if isDeleted := g.lastID != lastID; isDeleted {
			expectedCount = "0"
		}
		waitForResult("SELECT count(*)::text FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted", "1")
		pgserver.MustExec(t, localConn, "COMMIT")
		rowsSQL := "SELECT string_agg(concat_ws(':', id, line, quantity, length(body)), ' ' ORDER BY id, line) FROM " + table
		waitForResult(rowsSQL, pgserver.MustQueryValue[string](t, publisherConn, rowsSQL))
		waitForResult(countSQL, expectedCount)
	}
}
