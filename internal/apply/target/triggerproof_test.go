package target_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func describeBatching(table *target.Table) string {
	var words []string
	for index, kinds := range []target.OperationKind{table.BatchedKinds, table.OrderedKinds, table.SharedTimeKinds, table.VersionedKinds, table.ReadingKinds} {
		if kinds&table.BatchedKinds&target.Update != 0 {
			words = append(words, []string{"batched", "ordered", "time", "versioned", "reading"}[index])
		}
	}
	return strings.Join(words, " ")
}

func TestTriggersAreProvenBySourceAndCatalog(t *testing.T) {
	const insertion = "INSERT INTO audit VALUES (1)"
	cases := []struct{ statement, condition, setupSQL, expected string }{
		{statement: "NEW.note := upper(OLD.note) || current_user", expected: "batched"},
		{statement: "NEW.note := get_constant()", setupSQL: "CREATE FUNCTION get_constant() RETURNS int IMMUTABLE RETURN 1", expected: "batched"},
		{statement: "NULL", condition: "WHEN (OLD.* IS DISTINCT FROM NEW.*)", setupSQL: "CREATE EXTENSION pg_trgm; CREATE EXTENSION citext", expected: "batched"},
		{statement: "NEW.note := current_setting('a.b', true)::numeric(9, 2)::varchar(9)", expected: "batched"},
		{statement: "NEW.note := LOCALTIMESTAMP", expected: "batched time"},
		{statement: "NEW.note := clock_timestamp()", expected: "batched ordered"},
		{statement: insertion, setupSQL: "ALTER TABLE audit ADD number serial, ADD name text DEFAULT current_user", expected: "batched ordered"},
		{statement: insertion, setupSQL: "ALTER TABLE audit ADD at timestamp DEFAULT now()", expected: "batched ordered time versioned"},
		{statement: insertion, setupSQL: "ALTER TABLE audit ADD at timestamptz DEFAULT CURRENT_TIMESTAMP", expected: "batched ordered time versioned"},
		{statement: "SELECT max(a.id) INTO NEW.note FROM audit a", expected: "batched ordered"},
		{statement: "UPDATE audit SET id = id + 1; IF NOT FOUND THEN " + insertion + "; END IF", expected: "batched ordered"},
		{statement: "NEW.note := txid_current()"},
		{statement: "NEW.note := set_config('a.b', 'c', true)"},
		{statement: "PERFORM pg_notify('a', 'b')"},
		{statement: "NEW.note := (SELECT count(*) FROM item)", expected: "batched ordered reading"},
		{statement: "NEW.note := (SELECT count(*) FROM audit)", setupSQL: "INSERT INTO pgfanout.replicated_tables VALUES (1, 'audit')", expected: "batched ordered reading"},
		{statement: "NEW.note := (SELECT count(*) FROM audit, pg_class)"},
		{statement: "NEW.note := (SELECT count(*) FROM pgfanout.positions)"},
		{statement: "NEW.note := (SELECT count(*) FROM audit)", setupSQL: "ALTER FUNCTION observe STABLE"},
		{statement: "NEW.note := (SELECT count(*) FROM audit)", setupSQL: "CREATE TABLE child () INHERITS (audit)", expected: "batched ordered reading"},
		{statement: "SELECT a.get_xid INTO NEW.note FROM audit a", setupSQL: "CREATE FUNCTION get_xid(audit) RETURNS int8 RETURN txid_current()"},
		{statement: "INSERT INTO pg_temp.audit VALUES (1)"},
		{statement: "NEW.note := upper(1)", setupSQL: "CREATE FUNCTION upper(int) RETURNS int8 RETURN txid_current()"},
		{statement: "NULL", setupSQL: "CREATE FUNCTION convert_item(item) RETURNS json RETURN to_json(txid_current()); CREATE CAST (item AS json) WITH FUNCTION convert_item"},
		{statement: "NULL", condition: "WHEN (txid_current() > 0)"},
		{statement: "NULL", setupSQL: "CREATE TRIGGER other AFTER UPDATE ON item EXECUTE FUNCTION observe(); ALTER TABLE item ENABLE ALWAYS TRIGGER other"},
		{statement: "NEW.id := 1"},
		{statement: "NEW.note := 1", setupSQL: "CREATE UNIQUE INDEX ON item (lower(note))"},
		{statement: "RETURN NULL", setupSQL: "CREATE UNIQUE INDEX ON item (note)"},
		{statement: "INSERT INTO absent VALUES (1)"},
		{statement: "INSERT INTO item VALUES (1)"},
		{statement: insertion, setupSQL: "CREATE SCHEMA other CREATE VIEW audit AS SELECT 1"},
		{statement: insertion, setupSQL: "CREATE RULE notify AS ON INSERT TO audit DO ALSO NOTIFY a"},
		{statement: insertion, setupSQL: "ALTER TABLE audit ENABLE ROW LEVEL SECURITY"},
		{statement: insertion, setupSQL: "CREATE DOMAIN own_xid AS int8 DEFAULT txid_current(); ALTER TABLE audit ADD xid own_xid"},
		{statement: insertion, setupSQL: "INSERT INTO pgfanout.replicated_tables VALUES (1, 'audit')"},
		{statement: insertion, setupSQL: "CREATE TABLE parent (); ALTER TABLE audit INHERIT parent"},
		{statement: "NULL", setupSQL: "DROP FUNCTION pgfanout.hash_trigger_objects"}, // as in release 0.4.0; this case must be the last
	}
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		if _, err := store.Open(t.Context(), conn, "copy"); err != nil {
			t.Fatal(err)
		}
		for _, c := range cases {
			pgserver.MustExec(t, conn, fmt.Sprintf(`SET search_path = public; DROP SCHEMA IF EXISTS public, other CASCADE; CREATE SCHEMA public;
				CREATE TABLE item (id int8 PRIMARY KEY, note text); CREATE TABLE audit (id int);
				CREATE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
				CREATE TRIGGER observe BEFORE UPDATE ON item FOR EACH ROW %s EXECUTE FUNCTION observe(); ALTER TABLE item ENABLE REPLICA TRIGGER observe; %s`,
				c.statement, c.condition, c.setupSQL))
			source := *target.ItemSource
			source.Identity, source.Columns = schema.IdentityKey, slices.Clone(source.Columns)
			source.Columns[0].IsKey = true
			requireBatching := func(expected string, rowLocalNames ...string) *target.Table {
				table, err := target.Load(t.Context(), conn, &source)
				if err != nil {
					t.Fatal(err)
				}
				if table.AllowBatchedTriggers(rowLocalNames); describeBatching(table) != expected {
					t.Errorf("%+v with declared functions %v: expected %q, actual %q", c, rowLocalNames, expected, describeBatching(table))
				}
				return table
			}
			var rowLocalNames []string
			if strings.Contains(c.expected, "time") {
				requireBatching("")
				rowLocalNames = []string{"public.observe"}
			}
			table := requireBatching(c.expected, rowLocalNames...)
			for _, sql := range table.ListTriggerGuards() {
				pgserver.MustExec(t, conn, sql)
			}
		}
	})
}
