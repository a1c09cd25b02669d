package decode

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/testbed/pgserver"
)

var (
	seedFlag             = flag.Uint64("seed", 1, "seed of TestRandomTransactions")
	transactionCountFlag = flag.Int("transactions", 25, "transactions of TestRandomTransactions for each dimension and version")
)

const randomSchema = `
	CREATE TABLE items (id serial PRIMARY KEY)
	CREATE TABLE scanned AS SELECT generate_series(1, 100000) AS id
	CREATE INDEX ON scanned (id)
	CREATE TYPE regclass_range AS RANGE (subtype = regclass)
	CREATE TYPE reference AS (id int, target regclass)
	CREATE DOMAIN procedures AS regproc[]
	CREATE TABLE unsupported (plain regclass, list regclass[], span regclass_range, spans regclass_multirange, pairs reference[], named procedures)
	CREATE TABLE orders AS SELECT generate_series(1, 9) AS id
	ALTER TABLE orders ADD currency text DEFAULT 'EUR', ADD empty text DEFAULT '', ADD absent int, ADD tags int[] DEFAULT '{1,2}'
	CREATE TABLE order_history (single orders, list orders[])
	ALTER TABLE orders REPLICA IDENTITY FULL; ALTER TABLE order_history REPLICA IDENTITY FULL
	ALTER TABLE scanned REPLICA IDENTITY FULL; ALTER TABLE unsupported REPLICA IDENTITY FULL
	CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO order_history VALUES (OLD, ARRAY[OLD]); RETURN NULL; END'
	CREATE TRIGGER record_history BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION record_history()
	SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off; SET enable_indexonlyscan = off`

// randomStatements holds the statements of each dimension of TestRandomTransactions.
var randomStatements = map[string][]string{
	"ParallelWorkers": {
		"SELECT count(*) FROM scanned",
		"SAVEPOINT child; INSERT INTO items DEFAULT VALUES; RELEASE child; SELECT count(*) FROM scanned",
		"SAVEPOINT child; ALTER TABLE items ADD note text; RELEASE child; SELECT count(*) FROM scanned; ALTER TABLE items DROP note",
		"INSERT INTO items DEFAULT VALUES",
		"CREATE TEMPORARY TABLE scratch (id int); DROP TABLE scratch",
	},
	"UnsupportedTypes": {
		"INSERT INTO unsupported DEFAULT VALUES",
		"INSERT INTO unsupported (plain, list) VALUES ('pg_class', '{pg_class,NULL}')",
		"INSERT INTO unsupported (span, spans) VALUES ('[pg_type,pg_class]', '{[pg_type,pg_class]}')",
		`INSERT INTO unsupported (pairs, named) VALUES ('{"(1,pg_class)"}', '{now}')`,
		"UPDATE unsupported SET plain = 'pg_type'",
	},
	"RowTypes": {
		"DELETE FROM orders WHERE id = 1",
		"INSERT INTO order_history SELECT orders, ARRAY[orders] FROM orders WHERE id = 2",
		"UPDATE orders SET absent = 1 WHERE id = 3",
		"DELETE FROM order_history",
	},
}

// runRandomTransaction runs statements inside randomly nested savepoints.
func (f *fixture) runRandomTransaction(random *rand.Rand, statements []string) {
	// The next scan prunes the page of this row, which writes a record.
	f.runScript(fmt.Sprintf("DELETE FROM scanned WHERE id = %d\nBEGIN", random.IntN(90000)))
	depth := 0
	for range 8 {
		switch choice := random.IntN(10); {
		case choice < 3 || (depth == 0 && choice < 8):
			f.runScript("SAVEPOINT s")
			depth++
		case choice == 3:
			f.runScript("RELEASE s")
			depth--
		case choice == 4:
			f.runScript("ROLLBACK TO s")
		default:
			f.runScript(statements[random.IntN(len(statements))])
		}
	}
	f.runScript("INSERT INTO items DEFAULT VALUES; COMMIT")
}

func TestRandomTransactions(t *testing.T) {
	t.Parallel()
	for name, statements := range randomStatements {
		t.Run(name, func(t *testing.T) {
			pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
				f := startFixture(t, pgserver.Options{Version: version, Settings: map[string]string{"autovacuum": "off"}}, randomSchema)
				random := rand.New(rand.NewPCG(*seedFlag, uint64(version)))
				for range *transactionCountFlag {
					f.runRandomTransaction(random, statements)
				}
				r := f.decodeAll()
				r.compareWithPgoutput(*transactionCountFlag)
				r.requireNothingHeld()

				r = f.startRun(vfstest.NewMemory(), 0)
				r.limits.maxXIDPageCount = math.MinInt // each new subtransaction evicts the others
				requireNoError(t, r.feedRemainder())
				r.compareWithPgoutput(*transactionCountFlag)
				r.requireNothingHeld()
			})
		})
	}
}
