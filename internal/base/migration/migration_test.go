package migration_test

import (
	"testing"
	"testing/fstest"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/migration"
	"pgfanout/testbed/pgserver"
)

func TestMigrate(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	conn := server.ConnectForTest(t, "postgres")
	files := fstest.MapFS{
		"migrations/001_initial.sql": {Data: []byte("CREATE TABLE pgfanout.items (id int)")},
		"migrations/003_row.sql":     {Data: []byte("INSERT INTO pgfanout.items VALUES (1, 5)")},
		"migrations/002_column.sql":  {Data: []byte("ALTER TABLE pgfanout.items ADD size int")},
		"functions/total.sql":        {Data: []byte("CREATE OR REPLACE FUNCTION pgfanout.get_total() RETURNS int8 LANGUAGE sql AS 'SELECT sum(size) FROM pgfanout.items'")},
	}
	schema := migration.Schema{Files: files, HistoryTable: "history", InitialTable: "items", LockSQL: "SELECT pg_advisory_xact_lock(1)"}
	requireTotal := func(expected int) {
		t.Helper()
		var group errgroup.Group
		for range 3 {
			concurrent := server.ConnectForTest(t, "postgres")
			group.Go(func() error { return schema.Migrate(t.Context(), concurrent) })
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		if actual := pgserver.MustQueryValue[int](t, conn, "SELECT pgfanout.get_total()"); actual != expected {
			t.Fatalf("get_total: expected %d, actual %d", expected, actual)
		}
	}

	pgserver.MustExec(t, conn, "CREATE SCHEMA pgfanout; CREATE TABLE pgfanout.items (id int)") // without a history table
	requireTotal(5)
	files["migrations/004_row.sql"] = &fstest.MapFile{Data: []byte("INSERT INTO pgfanout.items VALUES (2, 1)")}
	requireTotal(6)
	pgserver.MustExec(t, conn, "CREATE OR REPLACE FUNCTION pgfanout.get_total() RETURNS int8 LANGUAGE sql AS 'SELECT 0'")
	requireTotal(6)
	pgserver.MustExec(t, conn, "ALTER DATABASE postgres SET default_transaction_read_only = on")
	requireTotal(6)
}
