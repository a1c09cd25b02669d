package apply_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

const versionedTableSQL = "CREATE TABLE item (id int PRIMARY KEY, transaction_number int)"

// formatTriggerSchema gives the table, which an ordinary role owns, a trigger with the given events and statements.
func formatTriggerSchema(events, statements string) string {
	return versionedTableSQL + `; ALTER TABLE item ADD created_at timestamptz DEFAULT now(), ADD updated_at timestamptz, ADD update_count int DEFAULT 0;
		CREATE TABLE audit (number serial, id int, transaction_number int, context text); CREATE ROLE app; ALTER TABLE item OWNER TO app; ALTER TABLE audit OWNER TO app;
		` + formatTriggerFunction(statements) + `; CREATE TRIGGER observe ` + events + ` ON item FOR EACH ROW EXECUTE FUNCTION observe(); ALTER TABLE item ENABLE REPLICA TRIGGER observe`
}

func formatTriggerFunction(statements string) string {
	return "CREATE OR REPLACE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statements + "; RETURN NEW; END $$"
}

func formatAuditInsert(context string) string {
	return "INSERT INTO audit (id, transaction_number, context) VALUES (NEW.id, NEW.transaction_number, " + context + ")"
}

// formatVersions returns transactions that insert a row each, and update one of the first 20.
func formatVersions(first, last int) string {
	return fmt.Sprintf(`DO $$ BEGIN FOR number IN %d..%d LOOP
		INSERT INTO item VALUES (number, number); UPDATE item SET transaction_number = number WHERE id = (number - 1) %% 20 + 1; COMMIT; END LOOP; END $$`, first, last)
}

func applyVersions(t *testing.T, top *topology.Topology, first, last int) {
	t.Helper()
	applier := top.Subscribers[0].Applier
	applier.Pause()
	top.Publisher.MustExec(t, formatVersions(first, last))
	topology.RequireNoError(t, top.WaitUntilDecoded(t.Context()))
	applier.Resume()
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
}

func declareRowLocal(t *testing.T, top *topology.Topology, functionNames ...string) {
	t.Helper()
	top.Subscribers[0].Keys = topology.Keys{"row_local_triggers": functionNames}
	topology.RequireNoError(t, top.WriteConfig())
}

// Each query counts the publisher's transactions by their now().
func TestUndeclaredTriggerGetsOneTimeForEachTransaction(t *testing.T) {
	for name, c := range map[string]struct{ events, statements, countSQL string }{
		"counter": {
			"BEFORE UPDATE", "NEW.updated_at := now(); NEW.update_count := OLD.update_count + (OLD.updated_at IS DISTINCT FROM now())::int",
			"SELECT sum(update_count) FROM item",
		},
		"audit":   {"AFTER UPDATE", formatAuditInsert("CURRENT_TIMESTAMP"), "SELECT count(DISTINCT context) FROM audit"},
		"default": {"AFTER INSERT", formatAuditInsert("NULL"), "SELECT count(DISTINCT created_at) FROM item"},
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, versionedTableSQL, formatTriggerSchema(c.events, c.statements))
			commitBacklog(t, top, formatVersions(1, 100))
			topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
			requireText(t, subscriber.Database, c.countSQL, "100")
		})
	}
}

func TestTimestampTriggerSharesBatches(t *testing.T) {
	top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("BEFORE UPDATE", "NEW.updated_at := now(); NEW.update_count := OLD.update_count + 1")+
		"; ALTER TABLE item ADD CHECK (updated_at >= created_at)")
	declareRowLocal(t, top, "public.observe")
	commitBacklog(t, top, "INSERT INTO item VALUES (0, 0)", "INSERT INTO item VALUES (-1, 0)", "UPDATE item SET transaction_number = 1 WHERE id = -1", formatVersions(1, 400))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT concat_ws(' ', sum(update_count), count(updated_at), count(DISTINCT xmin::text) < 50) FROM item", "401 21 t")
	requireNoReplay(t, subscriber)
}

func TestAuditTriggerSharesBatchesInCommitOrder(t *testing.T) {
	top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("AFTER UPDATE", formatAuditInsert("now()")))
	declareRowLocal(t, top, "public.observe")
	commitBacklog(t, top, formatVersions(1, 400))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT concat_ws(' ', count(*) FILTER (WHERE number = transaction_number), count(DISTINCT (id, context)), count(DISTINCT xmin::text) < 100) FROM audit", "400 400 t")
	requireNoReplay(t, subscriber)
}

func TestSummaryTriggerSharesBatches(t *testing.T) {
	top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("AFTER UPDATE",
		"INSERT INTO audit (id, context) VALUES (0, '') ON CONFLICT (id) DO UPDATE SET context = concat(audit.context, ' ', NEW.transaction_number)")+"; CREATE UNIQUE INDEX ON audit (id)")
	commitBacklog(t, top, formatVersions(1, 400))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT context = (SELECT string_agg(' ' || number, '') FROM generate_series(2, 400) number) FROM audit", "true")
	requireText(t, subscriber.Database, "SELECT count(DISTINCT xmin::text) BETWEEN 4 AND 50 FROM item", "true")
	requireNoReplay(t, subscriber)
}

// Each change lets the trigger observe its transaction, and none changes the replicated table.
func TestChangedObjectEndsTriggerBatches(t *testing.T) {
	for name, changeSQL := range map[string]string{
		"function": formatTriggerFunction(formatAuditInsert("txid_current()")),
		"overload": "CREATE FUNCTION public.to_jsonb(item) RETURNS text RETURN txid_current()",
		"operator": "CREATE FUNCTION get_xid(jsonb, int) RETURNS text RETURN txid_current(); CREATE OPERATOR || (LEFTARG = jsonb, RIGHTARG = int, FUNCTION = get_xid)",
		"default":  "ALTER TABLE audit ADD xid int8 DEFAULT txid_current()",
		"trigger": `CREATE FUNCTION set_xid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.context := txid_current(); RETURN NEW; END';
			CREATE TRIGGER set_xid BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION set_xid(); ALTER TABLE audit ENABLE ALWAYS TRIGGER set_xid`,
	} {
		t.Run(name, func(t *testing.T) {
			top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("AFTER UPDATE", formatAuditInsert("to_jsonb(NEW)")))
			applyVersions(t, top, 1, 100)
			subscriber.MustExec(t, changeSQL)
			applyVersions(t, top, 101, 200)
			requireText(t, subscriber.Database, `SELECT concat_ws(' ', count(DISTINCT xmin::text) FILTER (WHERE transaction_number <= 100) < 100,
				count(DISTINCT xmin::text) FILTER (WHERE transaction_number > 100), count(*)) FROM audit`, "t 100 200")
		})
	}
}

func TestDeclaredTriggerSharesBatchesInRowOrder(t *testing.T) {
	top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("AFTER UPDATE", formatAuditInsert("current_user || pg_backend_pid()")))
	declareRowLocal(t, top, "public.observe", "public.absent")
	commitBacklog(t, top, formatVersions(1, 400))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, `SELECT concat_ws(' ', count(*) FILTER (WHERE context LIKE 'app%' AND transaction_number = id + 20 * (version - 1)), count(DISTINCT xid) < 50)
		FROM (SELECT *, xmin::text AS xid, rank() OVER (PARTITION BY id ORDER BY number) AS version FROM audit) versions`, "400 t")
	result, err := top.RunCommand(t.Context(), "check")
	topology.RequireNoError(t, err)
	if !strings.Contains(result.Stdout, "row_local_triggers has public.absent") || strings.Contains(result.Stdout, "public.observe") {
		t.Fatalf("check: expected a warning only about public.absent, actual %s", result.Stdout)
	}
}

// The rows of a superuser's table are merged unless a change fires a trigger.
func TestInsertTriggerSeesInsertedVersion(t *testing.T) {
	top, subscriber := start(t, versionedTableSQL, formatTriggerSchema("AFTER INSERT", formatAuditInsert("NULL"))+"; REASSIGN OWNED BY app TO CURRENT_USER; ALTER TABLE item DROP created_at")
	commitBacklog(t, top, formatVersions(1, 100))
	topology.RequireNoError(t, top.WaitUntilApplied(t.Context()))
	requireText(t, subscriber.Database, "SELECT concat_ws(' ', count(*) FILTER (WHERE transaction_number = id), count(DISTINCT xmin::text) < 50) FROM audit", "100 t")
}
