package rowfilter

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
)

var update = flag.Bool("update", false, "rewrite functions.txt from pg_proc")

// TestFunctionTable checks that every registered signature is a strict function that has the same OID in
// every version, and is in functions.txt.
func TestFunctionTable(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		conn := pgserver.StartForTest(t, pgserver.Options{Version: version}).ConnectForTest(t, "postgres")
		rows, _ := conn.Query(t.Context(), `
			SELECT oid, prorettype, name, ARRAY(SELECT unnest(proargtypes))
			FROM pg_proc, LATERAL (SELECT proname UNION SELECT oprname FROM pg_operator WHERE oprcode = pg_proc.oid) names (name)
			WHERE proisstrict AND prokind = 'f' AND NOT proretset AND provolatile = 'i' ORDER BY oid`)
		var table strings.Builder
		var oid, resultOID pg.OID
		var name string
		var argumentOIDs []pg.OID
		isFound := map[string]bool{}
		_, err := pgx.ForEachRow(rows, []any{&oid, &resultOID, &name, &argumentOIDs}, func() error {
			if signature := formatSignature(name, argumentOIDs); getRegistry()[signature] != nil {
				isFound[signature] = true
				fmt.Fprintln(&table, oid, resultOID, signature)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		for signature := range getRegistry() {
			if !isFound[signature] {
				t.Errorf("pg_proc has no function %s", signature)
			}
		}
		if *update && version == pgserver.Versions[0] {
			if err := os.WriteFile("functions.txt", []byte(table.String()), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if !*update && table.String() != functionTable {
			t.Errorf("functions.txt differs from pg_proc; expected:\n%s", table.String())
		}
	})
}
