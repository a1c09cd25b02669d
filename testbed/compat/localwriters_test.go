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
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		triggers := []string{"", "AFTER UPDATE OR DELETE ON %s FOR EACH ROW", "BEFORE UPDATE OR DELETE ON %s FOR EACH ROW", "AFTER UPDATE OR DELETE ON %s"}
		g := newRowGenerator(version, len(rowLayouts), len(rowLayouts)*len(triggers))
		g.subscriberSQL += ProbeSQL + "CREATE ROLE app; CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(NEW, OLD); END';\n"
		for index, table := range g.tableNames {
			g.subscriberSQL += fmt.Sprintf("ALTER TABLE %s ADD step int;\n", table)
			if trigger := triggers[index/len(rowLayouts)]; trigger != "" {
				g.subscriberSQL += fmt.Sprintf("CREATE TRIGGER keep "+trigger+" EXECUTE FUNCTION keep_row(); ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER keep;\n", table)
			}
			if drawPercent(g.random, 50) {
				g.subscriberSQL += fmt.Sprintf(chooseItem(g.random, OwnerExpressions...)+"; ALTER TABLE %[1]s OWNER TO app;\n", table)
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
		requireConfinement(t, top.Subscribers[0])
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

// TestRandomLocalDDL adds an object that counts row versions to a table or its partitions, immediately before a transaction
// whose versions the previous model would merge.
func TestRandomLocalDDL(t *testing.T) {
	t.Parallel()
	const versionCount = 20
	objects := []string{
		"ALTER TABLE %s ADD CHECK (count_value(quantity) >= 0)",
		"CREATE INDEX ON %s (count_value(quantity))",
		"CREATE TRIGGER count AFTER INSERT OR UPDATE ON %[1]s FOR EACH ROW EXECUTE FUNCTION count_row(); ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER count",
	}
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		g := newRowGenerator(version, len(rowLayouts), len(objects)*len(rowLayouts))
		g.subscriberSQL += `CREATE TABLE observed (quantity int); CREATE ROLE app; GRANT ALL ON observed TO app;
			CREATE FUNCTION record_value(value int) RETURNS int LANGUAGE sql AS 'INSERT INTO public.observed VALUES (value) RETURNING quantity';
			CREATE FUNCTION count_value(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.record_value(value); END';
			CREATE FUNCTION count_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.record_value(NEW.quantity); RETURN NULL; END';`
		top := g.startTopology(t)
		subscriber := top.Subscribers[0]
		top.Publisher.MustExec(t, g.formatInitialRows())
		for index, table := range g.tableNames {
			top.Publisher.MustExec(t, "UPDATE "+table+" SET quantity = 0")
			topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			relation := table
			if drawPercent(g.random, 70) {
				relation = subscriber.MustQueryText(t, "SELECT tableoid::regclass FROM "+table+" WHERE id = 1 AND line = 1")
			}
			ddl := fmt.Sprintf(objects[index/len(rowLayouts)], relation)
			subscriber.MustExec(t, ddl+"; ALTER TABLE "+table+" OWNER TO "+chooseItem(g.random, "app", "CURRENT_USER", "CURRENT_USER")+"; DELETE FROM observed")
			top.Publisher.MustExec(t, fmt.Sprintf("DO 'BEGIN FOR number IN 1..%d LOOP UPDATE %s SET quantity = number WHERE id = 1 AND line = 1; END LOOP; END'", versionCount, table))
			topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			if actual := subscriber.MustQueryText(t, "SELECT count(DISTINCT quantity) FROM observed WHERE quantity > 0"); actual != fmt.Sprint(versionCount) {
				t.Fatalf("row versions after %q: expected %d, actual %s", ddl, versionCount, actual)
			}
		}
		top.RequireConverged(t)
	})
}
