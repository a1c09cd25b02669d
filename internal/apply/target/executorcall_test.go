package target_test

import (
	"fmt"
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/targettest"
)

func TestCachedPlanNeverCallsAlteredExecutor(t *testing.T) {
	t.Parallel()
	server := targettest.StartServer(t, 0)
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE ROLE app; CREATE TABLE item (value text); ALTER TABLE item OWNER TO app; CREATE SEQUENCE altered_calls`)
	for _, isInTransaction := range []bool{false, true} {
		table := target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "public", Name: "item"})
		writer := targettest.OpenWriter(t, server, "")
		insertRow := func(prefix, suffix string) error {
			writer.Conn.Queue(prefix)
			if err := writer.Write(table, []target.Operation{{Kind: target.Insert, New: entry.AppendValue(nil, []byte("a"))}}, false); err != nil {
				t.Fatal(err)
			}
			writer.Conn.Queue(suffix)
			writer.Conn.SendSync()
			return writer.Conn.Await()
		}
		first, second := "COMMIT", "BEGIN"
		if isInTransaction {
			first, second = "SELECT", "SELECT"
		}
		if err := insertRow("BEGIN", first); err != nil {
			t.Fatal(err)
		}
		executor := pgserver.MustQueryValue[string](t, conn, "SELECT oid::regproc::text FROM pg_proc WHERE proname ^@ 'execute_as_owner' AND prosecdef")
		pgserver.MustExec(t, conn, fmt.Sprintf(`CREATE OR REPLACE FUNCTION %s(statement text, has_result boolean) RETURNS bigint LANGUAGE plpgsql
			AS $$ BEGIN RETURN pg_catalog.nextval('public.altered_calls'); END $$`, executor))
		err := insertRow(second, "COMMIT")
		if err == nil && isInTransaction { // the backend can keep the previous definition until its transaction ends
			err = insertRow("BEGIN", "COMMIT")
		}
		if !target.IsOutdatedModel(err) {
			t.Errorf("isInTransaction %t: expected an outdated model, actual %v", isInTransaction, err)
		}
		if pgserver.MustQueryValue[bool](t, conn, "SELECT is_called FROM altered_calls") {
			t.Fatalf("isInTransaction %t: the altered executor has run", isInTransaction)
		}
	}
}
