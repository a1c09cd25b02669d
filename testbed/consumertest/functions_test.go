package consumertest

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func (f *fixture) connectOrdinary(dsn string) *pgx.Conn {
	f.t.Helper()
	conn, err := pgx.Connect(f.ctx, dsn)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close(f.ctx) })
	return conn
}

func TestSlotFunctions(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := createFixture(t, topology.Options{PublisherOptions: pgserver.Options{Version: version}})
		other, err := f.AddConsumer(f.ctx, "other", "secrets")
		requireNoError(t, err)
		f.startRelays()
		conn := f.connectOrdinary(f.consumer.GetDSN() + " client_min_messages=error")
		requireRefusal := func(conn *pgx.Conn, call, code, text string) {
			t.Helper()
			_, err := conn.Exec(f.ctx, "SELECT "+call)
			requireErrorCode(t, err, code, text)
		}
		pgserver.MustExec(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		createdLSN := pgserver.MustQueryValue[string](t, conn, "SELECT lsn::text FROM pg_create_logical_replication_slot($1, 'pgoutput')", "items")
		pgserver.MustExec(t, conn, "COMMIT; SELECT pg_create_logical_replication_slot('scratch', 'pgoutput', temporary => true, twophase => true)")
		f.waitForValueAt(f.consumer.GetDSN(), "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE NOT temporary AND NOT two_phase", createdLSN)
		f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'", "0")

		f.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
		beforePrepareLSN := f.markPosition()
		f.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (2); PREPARE TRANSACTION 'pending'")
		skippedLSN := f.markPosition()
		f.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
		client := f.connectClient()
		if row := f.runCommand(client, fmt.Sprintf("SELECT * FROM pg_replication_slot_advance('items', '%s')", skippedLSN)); row[1] != skippedLSN.String() {
			t.Fatalf("end_lsn: expected %s, actual %q", skippedLSN, row)
		}
		f.waitForValueAt(f.consumer.GetDSN(), fmt.Sprintf("SELECT restart_lsn >= '%s' AND restart_lsn < '%s' FROM pg_replication_slots WHERE slot_name = 'items'",
			beforePrepareLSN, skippedLSN), "true")
		requireNoError(t, client.StartStream(f.ctx, "items", 0, textOptions...))
		f.requireMessages(f.readAll(client), "B I2 C")
		requireRefusal(conn, "pg_drop_replication_slot('items')", "55006", "is active")
		requireNoError(t, client.FinishStream(f.ctx))

		requireRefusal(conn, "pg_create_logical_replication_slot('items', 'pgoutput')", "42710", `"items" already exists`)
		requireRefusal(conn, "pg_create_logical_replication_slot('json', 'wal2json')", "0A000", "serves only pgoutput")
		requireRefusal(conn, "pg_replication_slot_advance('items', '0/8')", "55000", "minimum is "+skippedLSN.String())
		f.requireRefusal(client, "SELECT pg_drop_replication_slot('absent')", "42704", `"absent" does not exist`)
		otherConn := f.connectOrdinary(other.GetDSN())
		pgserver.MustExec(t, otherConn, "SET pgfanout.consumer = reports")
		requireRefusal(otherConn, "pg_drop_replication_slot('items')", "42704", "does not exist")
		requireRefusal(otherConn, "pg_drop_replication_slot('reports/items')", "42602", "is invalid")
		requireRefusal(f.connectOrdinary(f.Publisher.GetDSN()), "pgfanout_consumers.pg_drop_replication_slot('items')", "55000", "need a connection to the pgoutput_address")

		endLSN, err := pg.ParseLSN(pgserver.MustQueryValue[string](t, conn, "SELECT end_lsn::text FROM pg_replication_slot_advance('items', 'FF/0')"))
		if err != nil || endLSN <= skippedLSN || endLSN > f.markPosition() {
			t.Fatalf("expected the end of the WAL, actual %s, %v", endLSN, err)
		}
		f.Publisher.MustExec(t, "ALTER ROLE reports CONNECTION LIMIT 1")
		requireRefusal(conn, "pg_drop_replication_slot('items')", "58000", "too many connections")
		f.Publisher.MustExec(t, "ALTER ROLE reports CONNECTION LIMIT -1")
		pgserver.MustExec(t, conn, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active")
		f.waitForSlotNames("reports/scratch")
		requireNoError(t, conn.Close(f.ctx))
		f.waitForSlotNames("")
		f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_stat_activity WHERE application_name ~ '^pgfanout .{36} '", "0")
	})
}
