package target

import (
	"fmt"
	"testing"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

var itemSource = &schema.Table{
	Name:    schema.TableName{Namespace: "public", Name: "item"},
	Columns: []schema.Column{{Name: "id", Type: &schema.Type{OID: datum.Int8OID, Namespace: "pg_catalog", Name: "int8", Kind: schema.KindBase}, TypeModifier: -1}},
}

func TestDefaultsAreClassifiedByCatalog(t *testing.T) {
	type classification struct{ isIsolated, runsAsOwner, canQuery bool }
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE ROLE app; CREATE DOMAIN own_xid AS xid8 DEFAULT pg_current_xact_id();
			CREATE FUNCTION get_constant() RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION public.random(text) RETURNS int RETURN 1;
			CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = public.random)`)
		for expected, columns := range map[classification][]string{
			{}: {
				"serial", "int GENERATED ALWAYS AS IDENTITY", "uuid DEFAULT gen_random_uuid()",
				"timestamp DEFAULT clock_timestamp()", "date DEFAULT CURRENT_DATE",
			},
			{runsAsOwner: true}:                                   {"int DEFAULT get_constant()"},
			{isIsolated: true}:                                    {"own_xid", "timestamptz DEFAULT now()", "timestamp DEFAULT LOCALTIMESTAMP"},
			{isIsolated: true, runsAsOwner: true}:                 {"text DEFAULT current_user", "text DEFAULT current_setting('role')"},
			{isIsolated: true, runsAsOwner: true, canQuery: true}: {"int DEFAULT public.random('a')", "int DEFAULT ### 'a'"},
		} {
			for _, column := range columns {
				pgserver.MustExec(t, conn, fmt.Sprintf("DROP TABLE IF EXISTS item; CREATE TABLE item (id int8 DEFAULT txid_current(), added %s); ALTER TABLE item OWNER TO app", column))
				table, err := Load(t.Context(), conn, itemSource)
				if err != nil {
					t.Fatal(err)
				}
				if actual := (classification{table.IsolatedKinds == Insert, table.runsAsOwner(Insert), table.QueryKinds == Insert}); actual != expected {
					t.Errorf("column %s: expected %+v, actual %+v", column, expected, actual)
				}
			}
		}
	})
}

func TestOwnerCodeIsFoundByCatalog(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE ROLE app; CREATE ROLE administrator SUPERUSER; CREATE EXTENSION citext;
			CREATE FUNCTION run(int8) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 1; END';
			CREATE FUNCTION run_volatile() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
			CREATE DOMAIN checked AS int CHECK (run(VALUE) > 0); CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE wrapper AS (nested checked[]);
			CREATE TYPE state AS ENUM ('a'); CREATE FUNCTION parse(text) RETURNS state RETURN 'a'::state; CREATE CAST (text AS state) WITH FUNCTION parse;
			CREATE FUNCTION subtract(int, int) RETURNS float8 IMMUTABLE RETURN 1; CREATE TYPE span AS RANGE (subtype = int, subtype_diff = subtract)`)
		for expected, definitions := range map[bool][]string{
			false: {
				"(id int8 DEFAULT run(1), a serial, b positive, c uuid DEFAULT gen_random_uuid(), d citext CHECK (d <> ''))",
				"(id int8, a timestamptz DEFAULT now() CHECK (a > CURRENT_DATE), b text); CREATE INDEX ON item (lower(b))",
			},
			true: {
				"(id int8, a int DEFAULT run_volatile())", "(id int8, a wrapper[])", "(id int8, a state)", "(id int8, a span_multirange)",
				"(id int8 CHECK (id::checked > 0))", "(id int8 CHECK (id::text::wrapper IS NULL))", "(id int8 CHECK (pg_reload_conf()))",
				"(id int8 CHECK (set_config('role', 'none', false) <> ''))", "(id int8) PARTITION BY LIST (run(id))",
				"(id int8) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF item (CHECK (run(id) > 0)) DEFAULT",
				"(id int8); CREATE STATISTICS computed ON (run(id)) FROM item",
			},
		} {
			for _, definition := range definitions {
				for _, owner := range []string{"app", "administrator"} {
					pgserver.MustExec(t, conn, "DROP TABLE IF EXISTS item; CREATE TABLE item "+definition+"; ALTER TABLE item OWNER TO "+owner)
					table, err := Load(t.Context(), conn, itemSource)
					if err != nil {
						t.Fatal(err)
					}
					if expected := expected && owner == "app"; table.IsConfined() != expected {
						t.Errorf("IsConfined of %s with owner %s: expected %t", definition, owner, expected)
					}
				}
			}
		}
	})
}
