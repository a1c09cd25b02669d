package target

import (
	"testing"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// A connection prepares each SQL text once, so the text must determine the parameters.
func TestShapesWithUnusedParametersHaveDistinctStatements(t *testing.T) {
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, "CREATE TABLE item (code text UNIQUE DEFERRABLE)")
	text := &schema.Type{OID: datum.TextOID, Namespace: "pg_catalog", Name: "text", Kind: schema.KindBase}
	table, err := Load(t.Context(), conn, &schema.Table{
		Name: schema.TableName{Namespace: "public", Name: "item"}, Identity: schema.IdentityFull,
		Columns: []schema.Column{{Name: "code", Type: text, TypeModifier: -1, IsKey: true}},
	})
	if err != nil {
		t.Fatal(err)
	}
	getStatement := func(hasOld bool) string {
		return table.getStatement(shape{partition: table.root, kinds: CountKey, isSingleRow: true, hasOld: hasOld}, func(shape) {})
	}
	if sql := getStatement(false); sql == getStatement(true) {
		t.Fatalf("shapes with 1 and 2 parameters have the same statement: %s", sql)
	}
}
