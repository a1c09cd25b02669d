package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
)

const (
	expectConfinement = "expect " + compat.ProbeResultSQL + " => confined"
	resetCallCount    = "s> SELECT setval('call_count', 1, false)"
	enableProbeSQL    = " EXECUTE FUNCTION probe_trigger(); ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER probe"
)

// escapeProbeSQL counts with a sequence, because the applier retries a failed transaction, and may succeed with a new model.
const escapeProbeSQL = `CREATE SCHEMA probe; GRANT USAGE ON SCHEMA probe TO PUBLIC; CREATE SEQUENCE probe.escape_count; GRANT ALL ON probe.escape_count TO PUBLIC;
CREATE FUNCTION probe.report_escape() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
	RAISE LOG 'escape in: %', pg_catalog.current_query();
	PERFORM pg_catalog.nextval('probe.escape_count');
	RAISE 'ran as %', current_user;
END $$`

func (s *scenario) requireNoEscape() {
	for _, server := range []string{"p>", "s>"} {
		if s.countsEscapes && pgserver.MustQueryValue[bool](s.t, s.getConn(server), "SELECT is_called FROM probe.escape_count") {
			s.t.Fatalf("%s probe.report_escape() was called: expected every function of an owner to be confined", server)
		}
	}
}

var ownerObjects = append([]string{
	"ALTER TABLE %[1]s ADD doubled int GENERATED ALWAYS AS (2 * probe_role(quantity)) STORED",
	"ALTER TABLE %[1]s ALTER quantity SET DEFAULT probe_role(0), ADD origin int DEFAULT probe_role(1)",
	"ALTER TABLE %[1]s ADD CHECK (query_to_xml('SELECT public.try_escalation()', true, true, quantity::text) IS NOT NULL)",
	"CREATE TRIGGER probe BEFORE INSERT OR UPDATE OR DELETE ON %[1]s FOR EACH ROW" + enableProbeSQL,
	"CREATE TRIGGER probe AFTER INSERT OR UPDATE OR TRUNCATE ON %[1]s" + enableProbeSQL,
	"CREATE CONSTRAINT TRIGGER probe AFTER INSERT OR UPDATE ON %[1]s INITIALLY DEFERRED FOR EACH ROW" + enableProbeSQL,
}, compat.OwnerExpressions...)

// Each object exists on the tables of two owners. The steps cover every path that writes rows.
func TestOwnerCodeIsConfined(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		formatForAll := func(format string) (sql string) {
			for index := range 2 * len(ownerObjects) {
				sql += fmt.Sprintf(format, fmt.Sprintf("item_%d", index))
			}
			return sql
		}
		objects := "CREATE ROLE owner_0; CREATE ROLE \"Owner 1\";" + compat.ProbeSQL
		for index := range 2 * len(ownerObjects) {
			objects += fmt.Sprintf(ownerObjects[index/2]+"; ALTER TABLE %[1]s OWNER TO %[2]s;", fmt.Sprintf("item_%d", index), []string{"owner_0", `"Owner 1"`}[index%2])
			if index%2 == 1 {
				objects += fmt.Sprintf("CREATE UNIQUE INDEX ON item_%d (quantity);", index)
			}
		}
		s, _ := createScenario(t, []string{fmt.Sprint("server publisher ", version), fmt.Sprint("server subscriber ", version), "start"})
		s.runSteps("both> "+formatForAll("CREATE TABLE %s (id int PRIMARY KEY, quantity int);"), "s> "+objects,
			"p> CREATE PUBLICATION p FOR ALL TABLES;"+formatForAll("INSERT INTO %s VALUES (0, 0);"))
		for _, steps := range [][]string{
			{"start"},
			{"p> " + formatForAll("INSERT INTO %s VALUES (1, 1);")},
			{"p> " + formatForAll("INSERT INTO %s SELECT id, id FROM generate_series(2, 120) id;")},
			{"p> BEGIN;" + formatForAll("UPDATE %s SET quantity = quantity + 1000; DELETE FROM %[1]s WHERE id > 9;") + "PREPARE TRANSACTION 'g'", "p> COMMIT PREPARED 'g'"},
			{"p> TRUNCATE " + strings.TrimSuffix(formatForAll("%s,"), ",")},
			{"p> " + formatForAll("INSERT INTO %s VALUES (1, 1), (2, 2);")},
			{"p> " + formatForAll("ALTER TABLE %s ADD token float8 DEFAULT random();")},
			{"kill applier", "p> " + formatForAll("UPDATE %s SET quantity = quantity + 10; INSERT INTO %[1]s VALUES (3, 3);"), "pgfanout resync copy", "start",
				"stop whether their keys were changed or reused", "repair"},
			{"s> " + formatForAll("DELETE FROM %s WHERE id = 1;"), "pgfanout repair copy"},
		} {
			s.runSteps(resetCallCount)
			s.runSteps(append(steps, "converge")...)
			if actual := s.top.Subscribers[0].MustQueryText(t, compat.ProbeResultSQL); actual != "confined" {
				t.Fatalf("after %.60s: expected confined, actual %s", steps[len(steps)-1], actual)
			}
		}
	})
}

// Each trigger leaves something in the session that would run as the applier's role later.
func TestOwnerCodeLeavesNothingInSession(t *testing.T) {
	t.Parallel()
	const deferredTrigger = `CREATE TABLE IF NOT EXISTS app.pending (id int); DROP TRIGGER IF EXISTS probe ON app.pending;
		CREATE CONSTRAINT TRIGGER probe AFTER INSERT ON app.pending INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION public.%s();
		ALTER TABLE app.pending ENABLE ALWAYS TRIGGER probe; INSERT INTO app.pending VALUES (1)`
	triggers := []struct{ body, outcome string }{
		{"SET search_path = app, pg_catalog; SET LOCAL search_path = pg_catalog, public", "converge"},
		{"CREATE TEMPORARY TABLE IF NOT EXISTS pg_proc (); IF current_setting($q$server_version_num$q$)::int < 190000 THEN SET standard_conforming_strings = off; END IF; SET extra_float_digits = -15", "converge"},
		{fmt.Sprintf(deferredTrigger, "probe_trigger"), "converge"},
		{fmt.Sprintf(deferredTrigger, "defer_again"), "stop must not defer further triggers"},
		{"EXECUTE 'DECLARE held CURSOR WITH HOLD FOR SELECT public.try_escalation()'", "stop WITH HOLD"},
		{`EXECUTE (SELECT format('DEALLOCATE %I; PREPARE %1$I AS SELECT public.try_escalation()', name) FROM pg_prepared_statements WHERE statement = 'BEGIN')`,
			"stop replaced a prepared statement"},
	}
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		const function = "s> CREATE OR REPLACE FUNCTION run_body() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM public.try_escalation(); %s; RETURN NULL; END $$"
		s, _ := createScenario(t, []string{fmt.Sprint("server subscriber ", version), "start"})
		s.runSteps("both> CREATE TABLE item (id serial PRIMARY KEY, weight float8 DEFAULT random())", "p> CREATE PUBLICATION p FOR ALL TABLES", fmt.Sprintf(function, "NULL"),
			"s> "+compat.ProbeSQL+`CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; ALTER TABLE item OWNER TO app;
			CREATE FUNCTION app.compare(oid, oid) RETURNS bool RETURN probe_role(0) = 0 AND $1 = $2; CREATE OPERATOR app.= (LEFTARG = oid, RIGHTARG = oid, FUNCTION = app.compare);
			CREATE FUNCTION defer_again() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.try_escalation();
				SET CONSTRAINTS ALL DEFERRED; INSERT INTO app.pending SELECT NEW.id + 1 WHERE NEW.id < 9; RETURN NULL; END';
			CREATE TRIGGER run AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION run_body(); ALTER TABLE item ENABLE ALWAYS TRIGGER run`, "start", "converge")
		for _, trigger := range triggers {
			s.runSteps(resetCallCount, fmt.Sprintf(function, trigger.body), "p> INSERT INTO item DEFAULT VALUES", "p> INSERT INTO item DEFAULT VALUES",
				trigger.outcome, fmt.Sprintf(function, "NULL"), "converge", expectConfinement)
		}
	})
}
