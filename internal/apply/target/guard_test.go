package target_test

import (
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/targettest"
)

func TestEarlyGuardFollowsEveryWriteOfItsTable(t *testing.T) {
	t.Parallel()
	server := targettest.StartServer(t, 0)
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE ROLE app; CREATE TABLE item (value text); CREATE TABLE event (value text) PARTITION BY LIST (value);
		CREATE TABLE event_all PARTITION OF event DEFAULT; ALTER TABLE item OWNER TO app; ALTER TABLE event OWNER TO app; ALTER TABLE event_all OWNER TO app`)
	item := target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "public", Name: "item"})
	event := target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "public", Name: "event"})
	writer := targettest.OpenWriter(t, server, "")
	insertRow := func(table *target.Table) {
		if err := writer.Write(table, []target.Operation{{Kind: target.Insert, New: entry.AppendValue(nil, []byte("a"))}}, false); err != nil {
			t.Fatal(err)
		}
	}
	requireStatementCount := func(label string, expected int, queue func()) {
		start := writer.Conn.GetStatementCount()
		queue()
		if actual := writer.Conn.GetStatementCount() - start; actual != expected {
			t.Errorf("%s: expected %d statements, actual %d", label, expected, actual)
		}
	}
	writer.Conn.Begin()
	insertRow(event)
	requireStatementCount("partitioned table", 0, writer.QueueEarlyGuards)
	insertRow(item)
	requireStatementCount("first write", 1, writer.QueueEarlyGuards)
	requireStatementCount("no further write", 0, writer.QueueEarlyGuards)
	insertRow(item)
	requireStatementCount("deferred triggers, the record of partitions and both guards", 4, writer.FinishTransaction)
	writer.Conn.Queue("COMMIT")
	writer.Conn.SendSync()
	if err := writer.Conn.Await(); err != nil {
		t.Fatal(err)
	}

	pgserver.MustExec(t, conn, "ALTER TABLE item ADD CHECK (value <> '')")
	writer.Conn.Begin()
	insertRow(item)
	writer.QueueEarlyGuards()
	writer.Conn.SendSync()
	if err := writer.Conn.Await(); !target.IsOutdatedModel(err) {
		t.Errorf("early guard after DDL: expected an outdated model, actual %v", err)
	}
}

func TestTablesShareTheRecordOfWrittenLeaves(t *testing.T) {
	t.Parallel()
	server := targettest.StartServer(t, 0)
	conn := server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, conn, `CREATE TABLE first (value text); CREATE TABLE second (value text); CREATE TABLE event (value text) PARTITION BY LIST (value);
		CREATE TABLE event_a PARTITION OF event FOR VALUES IN ('a'); CREATE TABLE event_b PARTITION OF event FOR VALUES IN ('b')`)
	writer := targettest.OpenWriter(t, server, "")
	writer.WrittenLeaves = &target.WrittenLeaves{}
	for range 2 { // the second transaction finds the records of the first
		writer.Conn.Begin()
		for _, name := range []string{"first", "second", "event"} {
			table := target.LoadWithOwnTypes(t, conn, schema.TableName{Namespace: "public", Name: name})
			if err := writer.Write(table, []target.Operation{{Kind: target.Insert, New: entry.AppendValue(nil, []byte("a"))}}, false); err != nil {
				t.Fatal(err)
			}
		}
		writer.FinishTransaction()
		writer.Conn.Queue("COMMIT")
		writer.Conn.SendSync()
		if err := writer.Conn.Await(); err != nil {
			t.Fatal(err)
		}
	}
	const expected = "event event_a, first first, second second"
	actual := pgserver.MustQueryValue[string](t, conn, `SELECT string_agg(table_oid || ' ' || leaf_oid::regclass, ', ' ORDER BY table_oid::text)
		FROM pgfanout.file_changes WHERE kind = 'written' AND has_rows`)
	if actual != expected {
		t.Errorf("recorded tables and leaves: expected %q, actual %q", expected, actual)
	}
}
