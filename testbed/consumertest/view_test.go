package consumertest

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestSlotView(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := createFixture(t, topology.Options{PublisherOptions: pgserver.Options{Version: version}})
		other, err := f.AddConsumer(f.ctx, "other", "secrets")
		requireNoError(t, err)
		f.startRelays()
		otherClient, err := oracle.ConnectClient(f.ctx, other.GetDSN())
		requireNoError(t, err)
		defer otherClient.Close()
		f.runCommand(otherClient, "CREATE_REPLICATION_SLOT hidden LOGICAL pgoutput")
		consistentLSN := f.createSlot("items")
		requireSlots := func(expected string) {
			t.Helper()
			f.waitForValueAt(f.consumer.GetDSN(), `SELECT string_agg(concat_ws(' ', slot_name, plugin, database, wal_status, temporary, active, two_phase,
				restart_lsn <= confirmed_flush_lsn), ', ' ORDER BY slot_name) FROM pg_replication_slots`, expected)
		}
		requireSlots("items pgoutput publisher reserved f f f t")
		f.waitForValueAt(f.consumer.GetDSN(), "SELECT confirmed_flush_lsn FROM pg_replication_slots", consistentLSN.String())
		f.runCommand(f.connectClient(), "CREATE_REPLICATION_SLOT scratch TEMPORARY LOGICAL pgoutput")
		f.startStream("items", 0, twoPhaseOptions)
		requireSlots("items pgoutput publisher reserved f t t t, scratch pgoutput publisher reserved t t f t")
		f.Relays[0].Kill()
		f.startRelays()
		requireSlots("items pgoutput publisher reserved f f t t")

		// The view has each native column with its type, and hides no other name.
		f.waitForValue(f.Publisher, `SELECT count(*) FROM (SELECT attname, atttypid FROM pg_attribute WHERE attrelid = 'pg_replication_slots'::regclass
			EXCEPT SELECT attname, atttypid FROM pg_attribute WHERE attrelid = 'pgfanout_consumers.pg_replication_slots'::regclass) missing`, "0")
		f.waitForValueAt(f.consumer.GetDSN(), "SELECT count(*) FROM item", "0")

		f.Keys["max_slot_lag"] = "1MiB"
		requireNoError(t, f.WriteConfig())
		f.Publisher.MustExec(t, "INSERT INTO item SELECT generate_series(1, 20000)")
		requireSlots("items pgoutput publisher lost f f f")
		requireNoError(t, f.Relays[0].Stop(f.ctx))
		f.MustRunCommand(t, "uninstall")
		f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pgfanout%'", "0")
	})
}

// The owner of a schema that precedes pg_catalog could run code as the consumer's role.
func TestSlotViewNeedsSchemaOfRelay(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	f.Publisher.MustExec(t, "CREATE ROLE relay LOGIN REPLICATION IN ROLE pg_read_all_data; CREATE SCHEMA pgfanout AUTHORIZATION relay; CREATE ROLE stranger")
	f.Keys["publisher"] = topology.Keys{"dsn": f.Publisher.GetDSN() + " user=relay"}
	f.startRelays()
	f.createSlot("items")
	for _, test := range []struct {
		sql     string
		hasView bool
	}{
		{"SELECT", false},
		{"CREATE SCHEMA pgfanout_consumers AUTHORIZATION stranger; GRANT ALL ON SCHEMA pgfanout_consumers TO PUBLIC", false},
		{"DROP SCHEMA pgfanout_consumers; CREATE SCHEMA pgfanout_consumers AUTHORIZATION relay", true},
	} {
		f.Publisher.MustExec(t, test.sql)
		conn, err := pgx.Connect(f.ctx, f.consumer.GetDSN())
		requireNoError(t, err)
		isInPath := strings.Contains(pgserver.MustQueryValue[string](t, conn, "SHOW search_path"), "pgfanout_consumers")
		hasSlot := pgserver.MustQueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'items')")
		result, err := f.RunCommand(f.ctx, "check")
		requireNoError(t, err)
		if isReported := strings.Contains(result.Stdout, "CREATE SCHEMA pgfanout_consumers"); isInPath != test.hasView || hasSlot != test.hasView || isReported == test.hasView {
			t.Errorf("%s: expected the view = %t, actual search_path %t, slot %t, and finding %t", test.sql, test.hasView, isInPath, hasSlot, isReported)
		}
		requireNoError(t, conn.Close(f.ctx))
	}
}
