package target_test

import (
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/targettest"
)

func TestStagingTableIgnoresDomainThatTakesNameOfEnum(t *testing.T) {
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		server := targettest.StartServer(t, version)
		conn := server.ConnectForTest(t, "postgres")
		pgserver.MustExec(t, conn, `CREATE TYPE state AS ENUM ('a', 'b', 'c'); CREATE TABLE pgfanout.keyless (state state); CREATE TABLE pgfanout.keyed (state state PRIMARY KEY);
			CREATE SEQUENCE call_count; CREATE FUNCTION count_call() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''public.call_count'') > 0; END'`)
		var tables []*target.Table
		for _, name := range []string{"keyless", "keyed"} {
			tables = append(tables, target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "pgfanout", Name: name}))
		}
		pgserver.MustExec(t, conn, "ALTER TYPE state RENAME TO former; CREATE DOMAIN state AS former CHECK (count_call())")
		toTuple := func(label string) entry.Tuple { return entry.AppendValue(nil, []byte(label)) }
		writer := targettest.OpenWriter(t, server, "")
		for _, table := range tables {
			for _, operations := range [][]target.Operation{
				{{Kind: target.Insert, New: toTuple("a")}, {Kind: target.Insert, New: toTuple("b")}},
				{{Kind: target.Update, Old: toTuple("a"), New: toTuple("c")}},
				{{Kind: target.Delete, Old: toTuple("b")}, {Kind: target.Delete, Old: toTuple("c")}},
				{{Kind: target.Insert, New: toTuple("b")}},
			} {
				if err := writer.Write(table, operations, false); err != nil {
					t.Fatal(err)
				}
			}
		}
		writer.Conn.SendSync()
		if err := writer.Conn.Await(); err != nil {
			t.Fatal(err)
		}
		const resultSQL = "SELECT concat_ws(' ', (TABLE pgfanout.keyless), (TABLE pgfanout.keyed), is_called) FROM call_count"
		if actual := pgserver.MustQueryValue[string](t, conn, resultSQL); actual != "b b f" {
			t.Fatalf("rows and calls of the domain's function: expected %q, actual %q", "b b f", actual)
		}
	})
}
