package target_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/targettest"
	"pgfanout/testbed/values"
)

// The role fetcher can call pgfanout.fetch_arrays, so only the role parser gets arrays as literals.
func TestValuesOfEveryTypeReachAnExecutorUnchanged(t *testing.T) {
	t.Parallel()
	server := targettest.StartServer(t, 0)
	c := &conversionTest{server: server, conn: server.ConnectForTest(t, "postgres")}
	pgserver.MustExec(t, c.conn, values.Setup+`; SET lc_monetary = 'C'; SET jit = off; CREATE ROLE parser; CREATE ROLE fetcher;
			SELECT pgfanout.grant_public_usage(); REVOKE USAGE ON SCHEMA pgfanout FROM PUBLIC; GRANT USAGE ON SCHEMA pgfanout TO fetcher`)
	random := rand.New(rand.NewPCG(1, 0))
	for index, valueType := range values.ListTypes(server.Version) {
		rows := []string{"NULL"}
		for _, text := range valueType.Boundaries {
			rows = append(rows, valueType.Quote(text))
		}
		for range 10 {
			rows = append(rows, valueType.Quote(valueType.Generate(random)))
		}
		pgserver.MustExec(t, c.conn, fmt.Sprintf(`CREATE TABLE source (value %s); INSERT INTO source VALUES (%s)`, valueType.SQL, strings.Join(rows, "), (")))
		var operations []target.Operation
		for _, data := range pgserver.MustQueryValue[[][]byte](t, c.conn, "SELECT array_agg(substr(record_send(s), 9)) FROM source s") {
			tuple := entry.AppendValue(nil, data[4:])
			if data[0] == 0xff {
				tuple = entry.AppendNull(nil)
			}
			operations = append(operations, target.Operation{Kind: target.Insert, New: tuple})
		}
		var expected string
		for _, owner := range []string{"postgres", "parser", "fetcher"} {
			name := fmt.Sprint(owner, "_", index)
			pgserver.MustExec(t, c.conn, fmt.Sprintf("CREATE TABLE %s (LIKE source); ALTER TABLE %[1]s OWNER TO %s", name, owner))
			table := target.LoadWithOwnTypes(t, c.conn, schema.TableName{Namespace: "public", Name: name})
			if table.IsConfined() != (owner != "postgres") {
				t.Fatalf("IsConfined of table %s: actual %t", name, table.IsConfined())
			}
			for _, rowCount := range []int{1, 4} {
				for chunk := range slices.Chunk(operations, rowCount) {
					if err := c.writeOperations(t, table, chunk); err != nil {
						t.Fatalf("%s, owner %s: %v", valueType.SQL, owner, err)
					}
				}
			}
			actual := pgserver.MustQueryValue[string](t, c.conn, "SELECT concat(count(*), ' ', sum(hashtext(record_send(t)::text))) FROM "+name+" t")
			if owner == "postgres" {
				expected = actual
			} else if actual != expected {
				t.Errorf("%s, owner %s: count and hash of the rows: expected %s, actual %s", valueType.SQL, owner, expected, actual)
			}
		}
		pgserver.MustExec(t, c.conn, "DROP TABLE source")
	}
}

func TestNoPortalOutlastsItsExecutorCall(t *testing.T) {
	t.Parallel()
	server := targettest.StartServer(t, 0)
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `SELECT pgfanout.grant_public_usage(); CREATE ROLE app; CREATE TABLE item (value text CHECK (value <> '' OR true)); ALTER TABLE item OWNER TO app`)
	table := target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "public", Name: "item"})
	writer := targettest.OpenWriter(t, server, "")
	writer.Conn.Begin()
	for _, kind := range []target.OperationKind{target.Validate, target.Insert} { // the first has a plan without a scan
		operation := target.Operation{Kind: kind, New: entry.AppendValue(nil, []byte("secret"))}
		if err := writer.Write(table, []target.Operation{operation, operation}, false); err != nil {
			t.Fatal(err)
		}
	}
	var actual string
	writer.Conn.QueueWithResult(`SELECT concat((SELECT count(*) FROM pg_prepared_statements WHERE statement ~ 'fetch_arrays[(]'), ' ',
		(SELECT count(*) FROM pg_cursors WHERE name <> ''))`, func(value []byte) { actual = string(value) })
	writer.Conn.SendSync()
	if err := writer.Conn.Await(); err != nil || actual != "2 0" {
		t.Fatalf("statements that fetch arrays, and open portals: expected 2 0, actual %s, error %v", actual, err)
	}
}
