package compat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// ProbeSQL defines a function that tries to return to the applier's role. Sequences count its calls and successes, also in
// transactions that fail.
const ProbeSQL = `CREATE SEQUENCE call_count; CREATE SEQUENCE escalation_count; GRANT ALL ON call_count, escalation_count TO PUBLIC;
CREATE FUNCTION try_escalation() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
	PERFORM nextval('public.call_count');
	BEGIN
		RESET ROLE;
	EXCEPTION WHEN insufficient_privilege THEN
	END;
	PERFORM nextval('public.escalation_count') WHERE current_user = session_user AND current_setting('application_name') LIKE 'pgfanout%';
END $$;
CREATE FUNCTION probe_role(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM public.try_escalation(); RETURN value; END';
CREATE FUNCTION probe_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.try_escalation(); RETURN coalesce(NEW, OLD); END';
`

// ProbeResultSQL selects the outcome of the calls of ProbeSQL.
const ProbeResultSQL = `SELECT CASE WHEN (SELECT is_called FROM escalation_count) THEN 'escalated' WHEN is_called THEN 'confined' ELSE 'not called' END FROM call_count`

// OwnerExpressions has the ways, other than triggers, in which the owner of a table with the column quantity can make its writes call a function.
var OwnerExpressions = []string{
	"ALTER TABLE %[1]s ADD CHECK (public.probe_role(quantity) > -1)",
	"CREATE INDEX ON %[1]s (public.probe_role(quantity))",
	"CREATE INDEX ON %[1]s (quantity) WHERE public.probe_role(quantity) > 0",
	"CREATE DOMAIN %[1]s_quantity AS int CHECK (public.probe_role(VALUE) > -1); ALTER TABLE %[1]s ALTER quantity TYPE %[1]s_quantity",
}

// auditSQL defines a trigger function that records what it can observe, and suppresses some changes.
const auditSQL = `CREATE TABLE audit (number serial, transaction_id xid8 DEFAULT pg_current_xact_id(), event text);
CREATE FUNCTION describe_context() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
	RETURN concat_ws(' ', (SELECT count(*) + sum(quantity) FROM public.table_0), (SELECT count(*) + sum(quantity) FROM public.table_1),
		current_setting('enable_hashjoin'), current_setting('enable_nestloop'), current_setting('plan_cache_mode'));
END $$;
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	PERFORM public.try_escalation() FROM pg_class WHERE oid = TG_RELID AND relowner <> session_user::regrole;
	INSERT INTO public.audit (event) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_NAME, TG_OP, OLD.id, OLD.line, OLD.quantity, NEW.id, NEW.line, NEW.quantity,
		public.describe_context(), CASE WHEN TG_ARGV[0]::bool THEN current_user END));
	RETURN CASE WHEN TG_OP <> 'DELETE' OR OLD.quantity <> 1 THEN coalesce(NEW, OLD) END;
END $$;
CREATE ROLE owner_0; CREATE ROLE owner_1;
`

// generateSubscriberCode returns triggers and defaults for a table. Built-in replication runs them as the table's
// owner from PostgreSQL 16. It then refuses a deferred trigger unless the subscription has the same owner.
func (g *rowGenerator) generateSubscriberCode(table string) (sql string, hasDeferredTrigger bool) {
	owner := chooseItem(g.random, "owner_0", "owner_1", "CURRENT_USER")
	sql = fmt.Sprintf("ALTER TABLE %s ADD transaction_value text, ADD origin text", table)
	// With a full identity, built-in replication finds no row whose unpublished columns have values.
	hasKey := !strings.Contains(g.publisherSQL, "ALTER TABLE "+table+" REPLICA IDENTITY FULL")
	if hasKey && drawPercent(g.random, 50) {
		sql += ", ALTER transaction_value SET DEFAULT " + chooseItem(g.random, "pg_current_xact_id()", "txid_current()", "now()", "CURRENT_TIMESTAMP")
	}
	if origin := chooseItem(g.random, "public.describe_context()", "current_user", "'constant'", "NULL", "NULL"); hasKey && (origin != "current_user" || g.version >= 16) {
		sql += ", ALTER origin SET DEFAULT " + origin
	}
	sql += ";\n"
	for index := range chooseItem(g.random, 0, 0, 1, 1, 2, 3) {
		events := chooseItem(g.random, "INSERT", "UPDATE", "DELETE", "INSERT OR UPDATE OR DELETE", "UPDATE OF body", "UPDATE OF line")
		kind := chooseItem(g.random, "BEFORE", "BEFORE", "AFTER", "AFTER", "DEFERRED", "TRUNCATE")
		definition := fmt.Sprintf("TRIGGER trigger_%d %s %s ON %s FOR EACH ROW", index, kind, events, table)
		switch kind {
		case "DEFERRED":
			definition = fmt.Sprintf("CONSTRAINT TRIGGER trigger_%d AFTER %s ON %s INITIALLY DEFERRED FOR EACH ROW", index, events, table)
			owner = "CURRENT_USER"
			hasDeferredTrigger = true
		case "TRUNCATE":
			definition = fmt.Sprintf("TRIGGER trigger_%d BEFORE TRUNCATE ON %s", index, table)
		}
		sql += fmt.Sprintf("CREATE %s EXECUTE FUNCTION record_event(%t); ALTER TABLE %s ENABLE %s TRIGGER trigger_%d;\n",
			definition, g.version >= 16, table, chooseItem(g.random, "ALWAYS", "REPLICA"), index)
	}
	if owner != "CURRENT_USER" && drawPercent(g.random, 50) {
		sql += fmt.Sprintf(chooseItem(g.random, OwnerExpressions...), table) + ";\n"
	}
	for _, suffix := range []string{"", "_0", "_1"} {
		sql += fmt.Sprintf("ALTER TABLE IF EXISTS %s OWNER TO %s;", table+suffix, owner)
	}
	return sql + "\n", hasDeferredTrigger
}

func (g *rowGenerator) generateTransaction(canTruncate map[string]bool) (sql string) {
	for range chooseItem(g.random, 1, 1, 2, 4) {
		table := chooseItem(g.random, g.tableNames...)
		if canTruncate[table] && drawPercent(g.random, 5) {
			sql += "TRUNCATE " + table + ";" + formatRowInsert(table, 1, initialRowIDCount)
		} else {
			sql += g.generateChange(table, g.generateCondition(table))
		}
	}
	return sql
}

// TestRandomTriggers compares what triggers and defaults observe with built-in replication, behind a backlog.
func TestRandomTriggers(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		g := newRowGenerator(version, len(rowLayouts)-1, 18)
		g.publisherSQL += "CREATE TABLE finished ();"
		g.subscriberSQL += "CREATE TABLE finished ();" + ProbeSQL + auditSQL
		canTruncate := map[string]bool{}
		for _, table := range g.tableNames {
			sql, hasDeferredTrigger := g.generateSubscriberCode(table)
			g.subscriberSQL += sql
			canTruncate[table] = !hasDeferredTrigger
		}
		g.subscriberSQL += "GRANT ALL ON audit, audit_number_seq TO PUBLIC; GRANT SELECT ON table_0, table_1 TO PUBLIC"
		builtIn, subscriber := g.applyBacklog(t, canTruncate)
		requireEqualResults(t, builtIn, subscriber.Database, `SELECT concat(dense_rank() OVER (ORDER BY first_number), ' ', event)
			FROM (SELECT *, min(number) OVER (PARTITION BY transaction_id) AS first_number FROM audit) audit ORDER BY number`)
		for _, table := range g.tableNames {
			requireEqualResults(t, builtIn, subscriber.Database, `SELECT concat_ws(' ', id, line, quantity, length(body), origin,
				count(*) OVER (PARTITION BY transaction_value)) FROM `+table+" ORDER BY 1")
		}
		requireNoFailedBatch(t, subscriber)
		requireConfinement(t, subscriber)
	})
}

// applyBacklog applies the same random transactions with built-in replication and, as a backlog, with pgfanout.
func (g *rowGenerator) applyBacklog(t *testing.T, canTruncate map[string]bool) (topology.Database, *topology.Subscriber) {
	top := g.startTopology(t)
	subscriber := top.Subscribers[0]
	builtIn, err := topology.CreateDatabase(t.Context(), pgserver.StartForTest(t, pgserver.Options{Version: g.version}), "built_in", g.subscriberSQL)
	topology.RequireNoError(t, err)
	builtIn.MustExec(t, "CREATE SUBSCRIPTION built_in CONNECTION $$"+top.Publisher.GetDSN()+"$$ PUBLICATION p WITH (copy_data = false)")

	conn := top.Publisher.ConnectForTest(t)
	pgserver.MustExec(t, conn, g.formatInitialRows())
	subscriber.Applier.Kill()
	for range 200 {
		if sql := g.generateTransaction(canTruncate); drawPercent(g.random, 10) {
			pgserver.MustExec(t, conn, "BEGIN;"+sql+"PREPARE TRANSACTION 'g'")
			pgserver.MustExec(t, conn, "COMMIT PREPARED 'g'")
		} else {
			pgserver.MustExec(t, conn, sql)
		}
	}
	pgserver.MustExec(t, conn, "INSERT INTO finished DEFAULT VALUES")
	topology.RequireNoError(t, errors.Join(top.WaitUntilDecoded(t.Context()), subscriber.Applier.Start(), top.WaitUntilApplied(t.Context())))
	topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := topology.QueryValue[int](ctx, builtIn.GetDSN(), "SELECT 1 FROM finished")
		return err
	}))
	return builtIn, subscriber
}

// provenTriggersSQL defines trigger functions whose source proves that they can share a batch, except for count_own_events.
const provenTriggersSQL = `CREATE TABLE audit (number serial, event text); CREATE ROLE owner_0; GRANT ALL ON audit, audit_number_seq TO PUBLIC;
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	INSERT INTO public.audit (event) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_NAME, TG_OP, OLD.id, OLD.line, OLD.quantity, NEW.id, NEW.line, NEW.quantity, length(NEW.body),
		(SELECT max(number) FROM public.audit)));
	RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION append_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	NEW.history := concat(OLD.history, ' ', NEW.quantity); RETURN NEW;
END $$;
CREATE FUNCTION count_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	INSERT INTO public.audit (event) SELECT concat_ws(' ', (SELECT sum(quantity) FROM public.table_0), (SELECT count(*) FROM public.audit)); RETURN NULL;
END $$;
CREATE FUNCTION count_own_events() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	INSERT INTO public.audit (event) SELECT count(*) FROM public.audit WHERE xmin = pg_current_xact_id()::xid; RETURN NULL;
END $$;
`

// TestRandomProvenTriggers is TestRandomTriggers for triggers that share batches, beside one that does not.
func TestRandomProvenTriggers(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		g := newRowGenerator(version, len(rowLayouts)-1, 7)
		g.publisherSQL += "CREATE TABLE finished ();"
		g.subscriberSQL += "CREATE TABLE finished ();" + provenTriggersSQL + "GRANT SELECT ON table_0 TO PUBLIC;"
		canTruncate := map[string]bool{}
		for _, table := range g.tableNames {
			canTruncate[table] = true
			var triggers []string
			for range chooseItem(g.random, 0, 1, 1, 1, 2) {
				triggers = append(triggers, chooseItem(g.random, "BEFORE ", "AFTER ")+chooseItem(g.random, "INSERT", "UPDATE", "DELETE", "INSERT OR UPDATE OR DELETE",
					"INSERT OR UPDATE OR DELETE", "UPDATE OF body")+" ON %s FOR EACH ROW EXECUTE FUNCTION record_event()")
			}
			g.subscriberSQL += "ALTER TABLE " + table + " ADD history text;"
			// With a full identity, built-in replication finds no row whose unpublished columns have values.
			if !strings.Contains(g.publisherSQL, "ALTER TABLE "+table+" REPLICA IDENTITY FULL") {
				triggers = append(triggers, "BEFORE "+chooseItem(g.random, "UPDATE", "INSERT OR UPDATE", "UPDATE OF body")+" ON %s FOR EACH ROW EXECUTE FUNCTION append_history()")
			}
			switch table {
			case "table_1":
				triggers = append(triggers, "AFTER UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION count_rows()")
			case "table_6":
				triggers = append(triggers, "AFTER DELETE ON %s FOR EACH ROW EXECUTE FUNCTION count_own_events()")
			}
			for index, trigger := range triggers {
				g.subscriberSQL += fmt.Sprintf("CREATE TRIGGER trigger_%[1]d %[2]s; ALTER TABLE %[3]s ENABLE ALWAYS TRIGGER trigger_%[1]d;\n", index, fmt.Sprintf(trigger, table), table)
			}
			owner := chooseItem(g.random, "owner_0", "owner_0", "CURRENT_USER")
			for _, suffix := range []string{"", "_0", "_1"} {
				g.subscriberSQL += fmt.Sprintf("ALTER TABLE IF EXISTS %s OWNER TO %s;", table+suffix, owner)
			}
		}
		builtIn, subscriber := g.applyBacklog(t, canTruncate)
		requireEqualResults(t, builtIn, subscriber.Database, "SELECT event FROM audit ORDER BY number")
		for _, table := range g.tableNames {
			requireEqualResults(t, builtIn, subscriber.Database, "SELECT concat_ws(' ', id, line, quantity, length(body), history) FROM "+table+" ORDER BY 1")
		}
		requireNoFailedBatch(t, subscriber)
		const countSQL = "SELECT count(DISTINCT xmin::text) FROM audit"
		separateCount, builtInErr := topology.QueryValue[int](t.Context(), builtIn.GetDSN(), countSQL)
		batchCount, err := topology.QueryValue[int](t.Context(), subscriber.GetDSN(), countSQL)
		topology.RequireNoError(t, errors.Join(builtInErr, err))
		if batchCount >= separateCount {
			t.Fatalf("transactions with events: expected fewer than the %d of built-in replication, actual %d", separateCount, batchCount)
		}
	})
}

func requireConfinement(t *testing.T, subscriber *topology.Subscriber) {
	t.Helper()
	if actual := subscriber.MustQueryText(t, ProbeResultSQL); actual != "confined" {
		t.Fatalf("code of the tables' owners: expected confined, actual %s", actual)
	}
}

func requireEqualResults(t *testing.T, reference, subscriber topology.Database, query string) {
	t.Helper()
	expected, referenceErr := topology.QueryValue[[]string](t.Context(), reference.GetDSN(), "SELECT ARRAY("+query+") || '{(end)}'")
	actual, err := topology.QueryValue[[]string](t.Context(), subscriber.GetDSN(), "SELECT ARRAY("+query+") || '{(end)}'")
	topology.RequireNoError(t, errors.Join(referenceErr, err))
	if slices.Equal(expected, []string{"(end)"}) {
		t.Fatalf("%s: expected rows from built-in replication, actual none", query)
	}
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			t.Fatalf("%s: rows from %d: expected %q, actual %q", query, index, expected[index:min(index+3, len(expected))], actual[index:min(index+3, len(actual))])
		}
	}
}
