package relay_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

const rewindSchema = `
	CREATE TABLE shipment (id int PRIMARY KEY, region int NOT NULL, code text UNIQUE, weight int);
	CREATE TABLE stop (shipment int, day date, place text, PRIMARY KEY (shipment, day)) PARTITION BY RANGE (day);
	CREATE TABLE stop_early PARTITION OF stop FOR VALUES FROM (MINVALUE) TO ('2030-01-01');
	CREATE TABLE stop_late PARTITION OF stop DEFAULT;
	CREATE TABLE event (payload text);
	ALTER TABLE event REPLICA IDENTITY FULL;
	ALTER TABLE shipment REPLICA IDENTITY FULL;
	CREATE TABLE scan (label text, amount numeric, tags text[], details json);
	CREATE TABLE archive (id int PRIMARY KEY);
	CREATE TABLE rate (id int PRIMARY KEY, price int);
	CREATE TABLE untouched (id int PRIMARY KEY);
	CREATE TABLE private (id int PRIMARY KEY);
	CREATE ROLE owner;
	ALTER TABLE scan OWNER TO owner; ALTER TABLE stop OWNER TO owner; ALTER TABLE stop_early OWNER TO owner; ALTER TABLE stop_late OWNER TO owner`

// rewindFixture has the subscriptions "whole" and, without two-phase commit, "regional".
type rewindFixture struct {
	*topology.Topology
	t       *testing.T
	standby topology.Database
	whole   *topology.Subscriber
}

func startRewindFixture(t *testing.T, relayCount int, hasRegional bool) *rewindFixture {
	t.Helper()
	options := topology.Options{
		Schema: rewindSchema, RelayCount: relayCount, RelayKeys: topology.Keys{"segment_size": "64KiB"},
		PublisherSQL: `INSERT INTO shipment SELECT id, id % 2, 'code ' || id, 0 FROM generate_series(1, 100) id;
			INSERT INTO stop SELECT id, '2029-12-31'::date + id % 2, 'depot' FROM generate_series(1, 100) id;
			INSERT INTO event VALUES ('first'); INSERT INTO rate VALUES (1, 1), (2, 2);
			CREATE PUBLICATION whole FOR TABLE shipment, stop, event, scan, rate, untouched WITH (publish_via_partition_root);
			INSERT INTO scan VALUES ('twice', 1.0, NULL, NULL); INSERT INTO archive VALUES (1), (2);
			CREATE PUBLICATION archive FOR TABLE archive WITH (publish = 'insert');
			CREATE PUBLICATION regional FOR TABLE shipment WHERE (region = 1)`,
		Subscriptions: []topology.Subscription{{
			Name: "whole", Publications: []string{"whole", "archive"},
			Schema: rewindSchema + "; ALTER TABLE shipment ADD note text; ALTER TABLE scan ADD arrival serial",
		}},
	}
	if hasRegional {
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: "regional", Publications: []string{"regional"}, Keys: topology.Keys{"two_phase": false}})
	}
	f := &rewindFixture{Topology: topology.CreateForTest(t, options), t: t}
	f.standby, f.whole = startStandby(t, f.Topology), f.Subscribers[0]
	setStandbyWait(t, f.Topology, "none")
	requireNoError(t, f.StartDaemons(t.Context()))
	f.RequireConverged(t)
	waitForCheckpoint(t, f.Topology, f.Relays...)
	return f
}

func (f *rewindFixture) execEach(statements ...string) {
	f.t.Helper()
	for _, sql := range statements {
		f.Publisher.MustExec(f.t, sql)
	}
}

// eraseCommits lets the subscribers receive statements, and then promotes a standby that lacks them.
func (f *rewindFixture) eraseCommits(statements ...string) {
	f.t.Helper()
	disconnectStandby(f.t, f.Topology, f.standby)
	f.execEach(statements...)
	requireNoError(f.t, f.WaitUntilApplied(f.t.Context()))
	f.failOver()
}

func (f *rewindFixture) failOver() {
	f.t.Helper()
	f.Publisher.Server.Kill()
	promoteStandby(f.t, f.Topology, f.standby)
	for _, subscriber := range f.Subscribers {
		f.RequireState(f.t, subscriber.Name, "lost")
	}
}

// finishRewind starts the appliers, which may have exited, and waits for their copies.
func (f *rewindFixture) finishRewind() {
	f.t.Helper()
	for _, subscriber := range f.Subscribers {
		subscriber.Applier.Kill()
		requireNoError(f.t, subscriber.Applier.Start())
	}
	f.MustRunCommand(f.t, "wait", "--timeout", "1m")
}

func (f *rewindFixture) requireText(expected, sql string) {
	f.t.Helper()
	if actual := f.whole.MustQueryText(f.t, "SELECT coalesce(("+sql+")::text, '')"); actual != expected {
		f.t.Fatalf("%s: expected %q, actual %q", sql, expected, actual)
	}
}

func (f *rewindFixture) requireSavedRows(table, expected string) {
	f.t.Helper()
	f.requireText(expected, "SELECT string_agg(cause || ' ' || row_text, '; ' ORDER BY row_text COLLATE \"C\") FROM pgfanout.saved_rows WHERE table_name = 'public."+table+"'")
}

func (f *rewindFixture) requireRefusal(expected string) {
	f.t.Helper()
	result, err := f.RunCommand(f.t.Context(), "resync", "whole", "--rewind")
	if err != nil || result.ExitCode == 0 {
		f.t.Fatalf("expected a refusal, actual %+v, error %v", result, err)
	}
	requireContains(f.t, result.Stderr, expected)
	f.RequireState(f.t, "whole", "lost")
}

func TestRewindCopiesOnlyChangedKeys(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 2, true)
	f.whole.MustExec(t, "UPDATE shipment SET note = 'note ' || id WHERE id <= 7")
	// A copy of the whole tables would correct these rows.
	f.whole.MustExec(t, "UPDATE shipment SET weight = -1 WHERE id = 99; UPDATE stop SET place = 'local' WHERE shipment = 99")
	f.execEach(
		"BEGIN; UPDATE shipment SET weight = 11 WHERE id = 11; PREPARE TRANSACTION 'committed, then in doubt'",
		"BEGIN; UPDATE shipment SET weight = 13 WHERE id = 13; PREPARE TRANSACTION 'committed, then rolled back'",
		"BEGIN; INSERT INTO untouched VALUES (15); PREPARE TRANSACTION 'rolled back, then committed'",
		"BEGIN; UPDATE shipment SET weight = 17 WHERE id = 17; PREPARE TRANSACTION 'in doubt'")
	f.eraseCommits(
		"UPDATE shipment SET weight = 1 WHERE id IN (1, 2)", "UPDATE shipment SET weight = 2 WHERE id = 1",
		"DELETE FROM shipment WHERE id = 3", "UPDATE shipment SET id = 104 WHERE id = 4", "UPDATE shipment SET region = 0 WHERE id = 5",
		"INSERT INTO shipment VALUES (101, 1, 'retried', 0), (102, 1, 'transient', 0)", "DELETE FROM shipment WHERE id = 102",
		"UPDATE stop SET day = day + 1 WHERE shipment = 2", "UPDATE event SET payload = 'erased'", "TRUNCATE rate; INSERT INTO rate VALUES (3, 3)",
		"ALTER TABLE private ADD erased int",
		"COMMIT PREPARED 'committed, then in doubt'", "COMMIT PREPARED 'committed, then rolled back'", "ROLLBACK PREPARED 'rolled back, then committed'",
		"BEGIN; INSERT INTO shipment VALUES (103, 1, 'prepared', 0); PREPARE TRANSACTION 'erased'")
	f.whole.MustExec(t, "UPDATE shipment SET note = 'note of an erased row' WHERE id = 101; INSERT INTO stop VALUES (200, '2029-01-01', 'local')")
	f.execEach("ROLLBACK PREPARED 'committed, then rolled back'", "COMMIT PREPARED 'rolled back, then committed'",
		"INSERT INTO shipment VALUES (101, 1, 'another', 0), (103, 1, 'retried', 0)", "UPDATE shipment SET weight = 3 WHERE id IN (2, 6)",
		"UPDATE shipment SET id = 107 WHERE id = 7", "DELETE FROM stop WHERE shipment = 4", "INSERT INTO stop VALUES (200, '2029-01-01', 'published')", "INSERT INTO untouched VALUES (1)",
		"BEGIN; INSERT INTO untouched VALUES (2); PREPARE TRANSACTION 'erased'")
	status, err := f.RunCommand(t.Context(), "status")
	requireNoError(t, err)
	requireContains(t, status.Stdout, "pgfanout resync whole --rewind")

	output := f.MustRunCommand(t, "resync", "--lost", "--rewind")
	for _, expected := range []string{
		"erased commits: 12; erased prepared transactions, rolled back: 1", "table public.shipment: discarded rows: 7", "table public.stop: discarded rows: 1",
		"table public.event: copied whole, because it has no key", "table public.rate: copied whole, because an erased transaction has truncated it",
		"discarded rows: 8, which", "table public.shipment: discarded rows: 4", "lost subscriptions: 2; with a new slot: 2",
	} {
		requireContains(t, output, expected)
	}
	f.finishRewind()
	f.whole.RequirePreparedGIDs(t, "committed, then in doubt", "erased", "in doubt")
	f.requireSavedRows("shipment", `erased (1,1,"code 1",2,"note 1"); erased (101,1,retried,0,"note of an erased row"); erased (104,0,"code 4",0,"note 4"); `+
		`erased (11,1,"code 11",11,); erased (13,1,"code 13",13,); erased (2,0,"code 2",1,"note 2"); erased (5,0,"code 5",0,"note 5")`)
	f.requireSavedRows("stop", "erased (2,2030-01-01,depot); overwritten (200,2029-01-01,local)")
	f.requireSavedRows("event", "deleted (erased)")
	f.requireSavedRows("rate", "deleted (3,3)")
	f.requireText("1 note 1, 2 note 2, 5 note 5, 6 note 6, 107 note 7", "SELECT string_agg(id || ' ' || note, ', ' ORDER BY id) FROM shipment")
	f.requireText("-1 local", "SELECT weight || ' ' || place FROM shipment JOIN stop ON shipment = id WHERE id = 99")
	f.whole.MustExec(t, "UPDATE shipment SET weight = 0 WHERE id = 99; UPDATE stop SET place = 'depot' WHERE shipment = 99")
	f.RequireConverged(t)
	f.execEach("COMMIT PREPARED 'committed, then in doubt'", "COMMIT PREPARED 'erased'", "COMMIT PREPARED 'in doubt'")
	f.RequireConverged(t)
	f.whole.RequirePreparedGIDs(t)
	requireContains(t, f.MustRunCommand(t, "resync", "whole", "--rewind"), "has no erased transaction")
}

// The tables have no key, or keep rows that the publisher has deleted, so no copy could correct them without a loss.
func TestRewindRevertsInsertions(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	f.execEach("DELETE FROM archive WHERE id = 1")
	f.eraseCommits(`INSERT INTO scan VALUES ('twice', 1.0, NULL, NULL), ('twice', 1.00, '{"a\"b",NULL}', '{ }'), (NULL, NULL, NULL, NULL), (NULL, NULL, NULL, NULL)`,
		"INSERT INTO archive VALUES (3), (4)", "INSERT INTO event VALUES ('erased')")
	f.execEach("INSERT INTO scan VALUES ('later')", "INSERT INTO archive VALUES (4), (5)", "DELETE FROM archive WHERE id = 5")
	f.whole.MustExec(t, "UPDATE event SET payload = 'edited' WHERE payload = 'erased'")
	waitForQuery(t, f.Publisher, "lost", "SELECT state FROM pgfanout.slots")
	// The relay must retain the log of the lost slot.
	for range 3 {
		f.execEach("INSERT INTO untouched SELECT (random() * 2e9)::int FROM generate_series(1, 20000) ON CONFLICT DO NOTHING")
		lsn := markPosition(t, f.Topology)
		waitForStatus(t, f.Relays[0], "a later oldest active LSN", func(status *protocol.Status) bool { return status.Relay.OldestActiveLSN >= lsn })
	}
	requireContains(t, f.MustRunCommand(t, "resync", "whole", "--rewind"), "table public.scan: discarded rows: 4")
	f.finishRewind()
	f.requireText("1 2 4 5", "SELECT string_agg(id::text, ' ' ORDER BY id) FROM archive")
	f.requireText("twice 1, later 6", "SELECT string_agg(label || ' ' || arrival, ', ' ORDER BY arrival) FROM scan")
	f.requireText("4", "SELECT count(*) FROM pgfanout.saved_rows WHERE table_name = 'public.scan' AND cause = 'erased'")
	f.requireSavedRows("archive", "erased (3); erased (4)")
	f.requireSavedRows("event", "deleted (edited)")
	f.whole.MustExec(t, "DELETE FROM archive WHERE id IN (1, 5)")
	f.RequireConverged(t)
	waitForStatus(t, f.Relays[0], "no erased log", func(status *protocol.Status) bool { return len(status.Relay.ErasedRanges) == 0 })
}

// The new primary's commit has a lower LSN than the subscriber's erased position.
func TestErasedPositionConfirmsNoLSNOfLaterTimeline(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	f.eraseCommits("SELECT pg_logical_emit_message(true, 'test', repeat('x', 4 << 20))", "INSERT INTO untouched VALUES (1)")
	f.execEach("INSERT INTO untouched VALUES (2)")
	lsn := f.Publisher.MustQueryText(t, "pg_current_wal_flush_lsn()")
	f.requireText("true", "SELECT pgfanout.get_applied_lsn(timeline => 1) > '"+lsn+"'")
	f.requireText("", "SELECT pgfanout.get_applied_lsn(timeline => 2)")
	waitSQL := "CALL pgfanout.wait_for_lsn('" + lsn + "', '%s', timeline => 2)"
	if err := f.whole.Exec(t.Context(), fmt.Sprintf(waitSQL, "0")); !sqlconn.HasErrorCode(err, "57014") {
		t.Fatalf("wait_for_lsn: expected SQLSTATE 57014, actual %v", err)
	}
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.finishRewind()
	f.whole.MustExec(t, fmt.Sprintf(waitSQL, "1 min"))
	f.requireText("2", "SELECT string_agg(id::text, ' ') FROM untouched")
}

const codeExchangeSQL = "UPDATE shipment SET code = NULL WHERE id = 1; UPDATE shipment SET code = 'code 1' WHERE id = 2; UPDATE shipment SET code = 'code 2' WHERE id = 1"

// The keyed merge fails, and the whole table's merge needs consent to fire the trigger.
func TestRewindStopsForConsentToReinsertion(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	f.whole.MustExec(t, `CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER audit AFTER DELETE ON shipment FOR EACH ROW EXECUTE FUNCTION ignore(); ALTER TABLE shipment ENABLE ALWAYS TRIGGER audit`)
	f.eraseCommits(codeExchangeSQL)
	f.whole.Applier.Kill()
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	requireNoError(t, f.whole.Applier.Start())
	requireContains(t, f.RequireState(t, "whole", "blocked").Error, "exchanged unique values")
	f.MustRunCommand(t, "resync", "whole", "--table", "public.shipment")
	f.finishRewind()
	f.RequireConverged(t)
	f.requireSavedRows("shipment", `erased (1,1,"code 2",0,); erased (2,0,"code 1",0,)`)
}

// The tables rate and untouched need a copy of all their rows. The exchanged codes of shipment do not.
func TestRewindFallsBackToWholeTables(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	f.whole.MustExec(t, "UPDATE shipment SET note = 'note' WHERE id = 1; UPDATE shipment SET weight = -1 WHERE id = 99; UPDATE stop SET place = 'local' WHERE shipment = 99")
	f.eraseCommits(codeExchangeSQL,
		"UPDATE rate SET price = 0 WHERE id = 1", "INSERT INTO untouched VALUES (1)", "UPDATE untouched SET id = 1", "DELETE FROM stop WHERE shipment = 1")
	f.execEach("ALTER TABLE rate RENAME price TO amount; ALTER TABLE rate ADD currency text DEFAULT 'EUR'", "TRUNCATE untouched; INSERT INTO untouched VALUES (2)")
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.finishRewind()
	f.requireText("-1 local", "SELECT weight || ' ' || place FROM shipment JOIN stop ON shipment = id WHERE id = 99")
	f.whole.MustExec(t, "UPDATE shipment SET weight = 0 WHERE id = 99; UPDATE stop SET place = 'depot' WHERE shipment = 99")
	f.RequireConverged(t)
	f.requireSavedRows("shipment", `erased (1,1,"code 2",0,note); erased (2,0,"code 1",0,)`)
	f.requireSavedRows("untouched", "erased (1)")
	f.requireText("note", "SELECT note FROM shipment WHERE id = 1")
	f.requireText("1", "SELECT count(*) FROM pgfanout.saved_rows WHERE table_name = 'public.rate' AND cause = 'erased'")
}

func TestRewindRefusesErasedSchemaChange(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{"ALTER TABLE rate ADD erased int", "ALTER TABLE rate ADD CHECK (price > 0)"} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			f := startRewindFixture(t, 1, true)
			f.eraseCommits(sql, "UPDATE shipment SET weight = 1")
			f.requireRefusal("changed the schema or the publications of the slice")
			f.MustRunCommand(t, "resync", "regional", "--rewind")
			f.MustRunCommand(t, "resync", "whole", "--pair-by-key")
			f.finishRewind()
			f.RequireConverged(t)
		})
	}
}

// The relay that the applier of "whole" tries first misses the erased commits, and the other one later loses them.
func TestRewindUsesRelayWithErasedLog(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 2, true)
	firstIndex := crc32.ChecksumIEEE([]byte("whole")) % 2
	regional, lacking, keeping := f.Subscribers[1], f.Relays[firstIndex], f.Relays[1-firstIndex]
	for _, subscriber := range f.Subscribers {
		subscriber.MustExec(t, "UPDATE shipment SET weight = -1 WHERE id = 99")
	}
	disconnectStandby(t, f.Topology, f.standby)
	lacking.Kill()
	f.execEach("UPDATE shipment SET weight = 1 WHERE id = 1")
	for _, subscriber := range f.Subscribers {
		waitForQuery(t, subscriber.Database, "1", "SELECT weight FROM shipment WHERE id = 1")
	}
	f.failOver()
	requireNoError(t, lacking.Start())
	waitForCheckpoint(t, f.Topology, f.Relays...)
	keeping.Kill()
	f.requireRefusal("does not have the subscriber's last transaction")
	requireNoError(t, keeping.Start())
	waitForCheckpoint(t, f.Topology, f.Relays...)

	// The first attempt stands for a command that is killed after the relay has rewound the slot.
	f.whole.Applier.Kill()
	regional.Applier.Kill()
	f.whole.MustExec(t, "CREATE TABLE erased_position AS TABLE pgfanout.positions")
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.whole.MustExec(t, "DELETE FROM pgfanout.positions; INSERT INTO pgfanout.positions TABLE erased_position")
	requireLost(t, f.Topology, f.whole, "generation")
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.MustRunCommand(t, "resync", "regional", "--rewind")
	requireNoError(t, f.whole.Applier.Start())
	f.MustRunCommand(t, "wait", "whole", "--timeout", "1m")
	f.requireText("0 -1", "SELECT string_agg(weight::text, ' ' ORDER BY id) FROM shipment WHERE id IN (1, 99)")
	f.whole.MustExec(t, "UPDATE shipment SET weight = 0 WHERE id = 99")

	keeping.Kill()
	requireNoError(t, os.RemoveAll(filepath.Join(keeping.DataDirectory, "erased")))
	requireNoError(t, keeping.Start())
	f.finishRewind()
	f.RequireConverged(t)
	if saved := regional.MustQueryText(t, "SELECT string_agg(row_text, ' ') FROM pgfanout.saved_rows"); !strings.Contains(saved, `(1,1,"code 1",1)`) {
		t.Fatalf("expected the erased row among the saved ones, actual %s", saved)
	}
}

// The keys exceed the 4 MiB for which an automatic copy knows that the publisher has replaced the rows.
func TestRewindSavesNoRowOfLaterChanges(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	f.execEach("CREATE TABLE label (name text PRIMARY KEY, version int); ALTER PUBLICATION whole ADD TABLE label",
		"INSERT INTO label SELECT repeat(md5(id::text), 50), 0 FROM generate_series(1, 3000) id")
	f.RequireConverged(t)
	f.eraseCommits("UPDATE label SET version = 1 WHERE name = repeat(md5('1'), 50)")
	f.execEach("UPDATE label SET version = 2")
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.finishRewind()
	f.RequireConverged(t)
	f.requireText("erased", "SELECT string_agg(cause, ' ') FROM pgfanout.saved_rows")
}

// No erased commit has changed a row of the slice, so the stream needs no copy.
func TestRewindOfVerdictsOnly(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	f.execEach("BEGIN; INSERT INTO untouched VALUES (1); PREPARE TRANSACTION 'published'", "BEGIN; INSERT INTO private VALUES (1); PREPARE TRANSACTION 'private'")
	f.eraseCommits("COMMIT PREPARED 'private'", "ROLLBACK PREPARED 'published'", "BEGIN; INSERT INTO untouched VALUES (2); PREPARE TRANSACTION 'erased'")
	requireContains(t, f.MustRunCommand(t, "resync", "whole", "--rewind"), "erased commits: 0; erased prepared transactions, rolled back: 1")
	f.finishRewind()
	f.whole.RequirePreparedGIDs(t, "published")
	f.execEach("COMMIT PREPARED 'published'", "INSERT INTO untouched VALUES (2)")
	f.RequireConverged(t)
	f.requireText("1", "SELECT count(*) FROM pgfanout.copies")
}

// The second standby lacks commits that the first rewind has kept, and that rewind has not been copied yet.
func TestRewindAfterSecondFailover(t *testing.T) {
	t.Parallel()
	f := startRewindFixture(t, 1, false)
	first := f.standby
	server, err := f.Publisher.Server.StartStandby(t.Context(), "second", pgserver.Options{})
	requireNoError(t, err)
	server.CloseAfterTest(t)
	second := topology.Database{Server: server, DatabaseName: first.DatabaseName}
	hosts := []*pgserver.Server{f.Publisher.Server, first.Server, server}
	f.Keys["publisher"].(topology.Keys)["dsn"] = fmt.Sprintf("%s host=%s,%s,%s port=%d,%d,%d", f.Publisher.GetDSN(),
		hosts[0].Host, hosts[1].Host, hosts[2].Host, hosts[0].Port, hosts[1].Port, hosts[2].Port)
	requireNoError(t, errors.Join(f.WriteConfig(), f.Relays[0].Stop(t.Context()), f.Relays[0].Start()))
	waitForQuery(t, second, "1", "SELECT count(*) FROM pg_replication_slots")
	waitForCheckpoint(t, f.Topology, f.Relays...)
	f.whole.MustExec(t, "UPDATE shipment SET weight = -1 WHERE id = 99")

	disconnectStandby(t, f.Topology, second)
	f.execEach("UPDATE shipment SET weight = 1 WHERE id = 1", "INSERT INTO archive VALUES (3)", "UPDATE rate SET price = 0")
	f.eraseCommits("INSERT INTO shipment VALUES (101, 1, 'erased', 0)", "INSERT INTO archive VALUES (4)")
	f.whole.Applier.Kill()
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.Publisher.Server.Kill()
	// The promotion selects a timeline above that of the first standby.
	history, err := os.ReadFile(filepath.Join(first.Server.DataDirectory, "pg_wal", "00000002.history"))
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(server.DataDirectory, "pg_wal", "00000002.history"), history, 0o644)))
	promoteStandby(t, f.Topology, second)
	waitForStatus(t, f.Relays[0], "timeline 3", func(status *protocol.Status) bool { return status.Relay.Timeline == 3 })
	f.MustRunCommand(t, "resync", "whole", "--rewind")
	f.finishRewind()
	f.requireSavedRows("archive", "erased (3); erased (4)")
	f.requireSavedRows("shipment", `erased (1,1,"code 1",1,); erased (101,1,erased,0,)`)
	f.requireText("-1", "SELECT weight FROM shipment WHERE id = 99")
	f.whole.MustExec(t, "UPDATE shipment SET weight = 0 WHERE id = 99")
	f.RequireConverged(t)
}
