package target

import (
	"fmt"
	"testing"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

func TestDefaultsAreClassifiedByCatalog(t *testing.T) {
	type classification struct{ isIsolated, runsAsOwner, canQuery bool }
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE ROLE app; CREATE DOMAIN own_xid AS xid8 DEFAULT pg_current_xact_id();
			CREATE FUNCTION get_constant() RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION public.random(text) RETURNS int RETURN 1;
			CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = public.random)`)
		source := &schema.Table{
			Name:    schema.TableName{Namespace: "public", Name: "item"},
			Columns: []schema.Column{{Name: "id", Type: &schema.Type{OID: datum.Int8OID, Namespace: "pg_catalog", Name: "int8", Kind: schema.KindBase}, TypeModifier: -1}},
		}
		for expected, columns := range map[classification][]string{
			{}: {
				"serial", "int GENERATED ALWAYS AS IDENTITY", "int DEFAULT get_constant()", "uuid DEFAULT gen_random_uuid()",
				"timestamp DEFAULT clock_timestamp()", "date DEFAULT CURRENT_DATE",
			},
			{isIsolated: true}:                                    {"own_xid", "timestamptz DEFAULT now()", "timestamp DEFAULT LOCALTIMESTAMP"},
			{isIsolated: true, runsAsOwner: true}:                 {"text DEFAULT current_user", "text DEFAULT current_setting('role')"},
			{isIsolated: true, runsAsOwner: true, canQuery: true}: {"int DEFAULT public.random('a')", "int DEFAULT ### 'a'"},
		} {
			for _, column := range columns {
				pgserver.MustExec(t, conn, fmt.Sprintf("DROP TABLE IF EXISTS item; CREATE TABLE item (id int8 DEFAULT txid_current(), added %s); ALTER TABLE item OWNER TO app", column))
				table, err := Load(t.Context(), conn, source)
				if err != nil {
					t.Fatal(err)
				}
				if actual := (classification{table.IsolatedKinds == Insert, table.getCodeContext(Insert).role != "", table.QueryKinds == Insert}); actual != expected {
					t.Errorf("column %s: expected %+v, actual %+v", column, expected, actual)
				}
			}
		}
	})
}
