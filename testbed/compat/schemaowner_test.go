package compat_test

import (
	"testing"
)

// schemaOwnerSQL gives the role app the database and the schema app, whose function counts each call by a role of pgfanout.
const schemaOwnerSQL = `CREATE ROLE app; DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO app', current_database()); END $$;
	CREATE SCHEMA app AUTHORIZATION app; SET ROLE app; CREATE SCHEMA other; GRANT USAGE ON SCHEMA app, other TO PUBLIC;
	CREATE FUNCTION public.probe(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		PERFORM probe.report_escape() WHERE current_user = session_user AND current_setting('application_name') LIKE 'pgfanout%'; RETURN $1; END $$;
	CREATE FUNCTION public.probe_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM public.probe(0); RETURN NULL; END $$;
	CREATE TABLE other.item (id int PRIMARY KEY CHECK (public.probe(id) >= 0), quantity int); CREATE INDEX ON other.item ((id + public.probe(0)));
	CREATE TRIGGER probe BEFORE TRUNCATE ON other.item EXECUTE FUNCTION public.probe_trigger(); ALTER TABLE other.item ENABLE ALWAYS TRIGGER probe;
	INSERT INTO other.item VALUES (0, 0); GRANT ALL ON other.item TO PUBLIC; RESET ROLE`

const (
	replaceByDropSQL   = "SET ROLE app; DROP TABLE app.item; ALTER TABLE other.item SET SCHEMA app; RESET ROLE"
	replaceByRenameSQL = "SET ROLE app; ALTER SCHEMA app RENAME TO former; ALTER SCHEMA other RENAME TO app; RESET ROLE"
	schemaOwnerItemSQL = "CREATE TABLE app.item (id int PRIMARY KEY, quantity int)"
)

// createSchemaOwnerScenario returns a converged subscription of a superuser's table in the schema app.
func createSchemaOwnerScenario(t *testing.T, subscriberSQL string) *scenario {
	s, _ := createScenario(t, nil)
	s.runSteps("count_escapes", "both> "+schemaOwnerSQL, "p> "+schemaOwnerItemSQL+"; CREATE PUBLICATION p FOR TABLE app.item", "s> "+subscriberSQL,
		"start", "converge", "p> INSERT INTO app.item VALUES (0, 0)", "converge")
	return s
}

// The applier has a model of the table when the schema's owner gives the table's name to its own.
func TestSchemaOwnerReplacesTable(t *testing.T) {
	t.Parallel()
	const partitionedSQL = schemaOwnerItemSQL + " PARTITION BY RANGE (id); CREATE TABLE app.item_all PARTITION OF app.item DEFAULT"
	for name, test := range map[string]struct{ subscriberSQL, replacementSQL, changeSQL string }{
		"COPY after a drop":               {schemaOwnerItemSQL, replaceByDropSQL, "INSERT INTO app.item SELECT generate_series(1, 2000)"},
		"COPY after a rename":             {schemaOwnerItemSQL, replaceByRenameSQL, "INSERT INTO app.item SELECT generate_series(1, 2000)"},
		"INSERT into a partitioned table": {partitionedSQL, replaceByRenameSQL, "INSERT INTO app.item VALUES (1)"},
		"UPDATE of a partition":           {partitionedSQL, "SET ROLE app; DROP TABLE app.item_all; ALTER TABLE other.item RENAME TO item_all; ALTER INDEX other.item_pkey RENAME TO item_all_pkey; ALTER TABLE other.item_all SET SCHEMA app", "UPDATE app.item SET quantity = 1"},
		"TRUNCATE after a drop":           {schemaOwnerItemSQL, replaceByDropSQL, "TRUNCATE app.item"},
		"TRUNCATE after a rename":         {schemaOwnerItemSQL, replaceByRenameSQL, "TRUNCATE app.item"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := createSchemaOwnerScenario(t, test.subscriberSQL)
			s.runSteps("s> "+test.replacementSQL, "p> "+test.changeSQL, "stop app.item")
			s.requireNoEscape()
		})
	}
}

// The schema's owner tries the replacement after the applier has examined the table, and before the statement resolves its name.
func TestSchemaOwnerCannotRedirectDDL(t *testing.T) {
	t.Parallel()
	for name, replacementSQL := range map[string]string{"drop": replaceByDropSQL, "rename": replaceByRenameSQL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := createSchemaOwnerScenario(t, schemaOwnerItemSQL)
			s.runSteps(`s> CREATE FUNCTION wait_for_lock() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
					PERFORM pg_advisory_xact_lock(1) WHERE current_query() LIKE '%TYPE%'; END $$;
				CREATE EVENT TRIGGER wait_for_lock ON ddl_command_start EXECUTE FUNCTION wait_for_lock(); ALTER EVENT TRIGGER wait_for_lock ENABLE REPLICA; SELECT pg_advisory_lock(1)`,
				"p> ALTER TABLE app.item ALTER id TYPE bigint",
				"expect SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND objid = 1 => true",
				"s> GRANT CREATE ON SCHEMA app TO PUBLIC",
				"s> DO $$ BEGIN SET LOCAL lock_timeout = '10ms'; "+replacementSQL+"; EXCEPTION WHEN lock_not_available THEN END $$",
				"s> SELECT pg_advisory_unlock(1)", "expect SELECT tableowner FROM pg_tables WHERE (schemaname, tablename) = ('app', 'item') => postgres", "converge")
			s.requireNoEscape()
		})
	}
}

// A name guard fails after any change of the schema's catalog row, so the applier must continue with a new model.
func TestGrantOnUntrustedSchemaStopsNothing(t *testing.T) {
	t.Parallel()
	s := createSchemaOwnerScenario(t, schemaOwnerItemSQL)
	s.runSteps("s> GRANT CREATE ON SCHEMA app TO PUBLIC", "p> INSERT INTO app.item SELECT generate_series(1, 2000)", "converge",
		"s> REVOKE CREATE ON SCHEMA app FROM PUBLIC", "p> BEGIN; UPDATE app.item SET quantity = 1; PREPARE TRANSACTION 'g'", "expect SELECT count(*) FROM pg_prepared_xacts => 1",
		"expect SELECT count(*) FROM pg_locks WHERE pid IS NULL AND relation = 'pg_namespace'::regclass => 0",
		"p> COMMIT PREPARED 'g'", "p> TRUNCATE app.item", "converge", "pgfanout verify copy", "absent blocked")
}
