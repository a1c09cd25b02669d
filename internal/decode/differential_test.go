package decode

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

const itemsTable = "CREATE TABLE items (id text PRIMARY KEY)"

func readScript(t testing.TB, path string) string {
	script, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(script)
}

// recordMixedWorkload records every kind of row change and transaction.
func recordMixedWorkload(t testing.TB, options pgserver.Options) *fixture {
	f := startFixture(t, options, readScript(t, "testdata/schema.sql"))
	f.runScript(readScript(t, "testdata/rows.sql"))
	return f
}

func TestOutputEqualsPgoutput(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := recordMixedWorkload(t, pgserver.Options{Version: version})
		f.runScript(`
	SELECT pg_switch_wal()
	SET wal_compression = pglz
	VACUUM FULL pg_class
	VACUUM FULL pg_attribute
	SET allow_in_place_tablespaces = on
	CREATE TABLESPACE moved LOCATION ''
	ALTER TABLE items SET TABLESPACE moved
	INSERT INTO items VALUES (70)
	INSERT INTO documents VALUES (70, 0, make_text(1, 3000000))`)
		if version >= 19 {
			f.runScript("REPACK pg_type\nREPACK items\nREPACK (CONCURRENTLY) documents\nUPDATE documents SET revision = 9")
		}
		r := f.decodeAll()
		r.compareWithPgoutput(45)
		r.requireNothingHeld()
	})
}

func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %s", description)
		}
	}
}

// An index expression blocks one upsert between its heap insert and its unique check, while another
// transaction inserts the key.
func TestCanceledSpeculativeInsertIsOmitted(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := startFixture(t, pgserver.Options{Version: version}, `
	CREATE TABLE items (id text NOT NULL, body text)
	CREATE FUNCTION wait_for_lock(id text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		IF current_setting('application_name') = 'blocked' THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN id; END $$
	CREATE INDEX ON items (wait_for_lock(id))
	ALTER TABLE items ADD PRIMARY KEY (id), ALTER body SET STORAGE EXTERNAL`)
		f.runScript("SELECT pg_advisory_lock(1)\nblocked> SET application_name = blocked")
		blocked := f.getConnection("blocked")
		result := make(chan error)
		go func() {
			_, err := blocked.Exec(t.Context(), `INSERT INTO items VALUES ('conflict', repeat('x', 9000)), ('new', 'y')
				ON CONFLICT (id) DO UPDATE SET body = 'updated'`)
			result <- err
		}()
		waitUntil(t, "the upsert waits", func() bool {
			return pgserver.MustQueryValue[bool](t, f.getConnection("main"), "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
		})
		f.runScript("INSERT INTO items VALUES ('conflict', 'first')\nSELECT pg_advisory_unlock(1)")
		requireNoError(t, <-result)
		r := f.decodeAll()
		r.compareWithPgoutput(2)
		r.requireSummary(`c I id="conflict" body="first"`, `c U id="conflict" body="updated" I id="new" body="y"`)
	})
}

// The last segment of a long record is lost in a crash, after the decoder has received the first.
func TestPublisherCrashInsideRecord(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := startFixture(t, pgserver.Options{Version: version, InitdbArguments: []string{"--wal-segsize=1"}}, itemsTable+"\nCREATE TABLE altered ()")
		f.runScript(`
	a> BEGIN; ALTER TABLE altered ADD id int; INSERT INTO items VALUES ('open'); SAVEPOINT s; INSERT INTO items VALUES ('open child')
	BEGIN; INSERT INTO items VALUES ('prepared'); PREPARE TRANSACTION 'survivor'
	SELECT pg_switch_wal()
	SELECT pg_logical_emit_message(true, 'long', repeat('x', 1200000))`)
		lastSegment := pgserver.MustQueryValue[string](t, f.getConnection("main"), "SELECT pg_walfile_name(pg_current_wal_insert_lsn())")
		f.readWAL()
		f.server.Kill()
		r := f.startRun(vfstest.NewMemory(), 0)
		requireNoError(t, r.feedBytes(len(f.wal)-int((f.startLSN+pg.LSN(len(f.wal)))%(1<<20))))
		if statistics := r.GetStatistics(); statistics.OpenTransactionCount != 1 || statistics.PreparedTransactionCount != 1 {
			t.Fatalf("before the crash: %+v", statistics)
		}

		requireNoError(t, os.Remove(filepath.Join(f.server.DataDirectory, "pg_wal", lastSegment)))
		f.startAgain()
		f.runScript("INSERT INTO items VALUES ('after')\nCOMMIT PREPARED 'survivor'")
		f.readWAL()
		r.streamLSN = r.Rewind()
		requireNoError(t, r.feedRemainder())
		r.compareWithPgoutput(3)
		r.requireSummary(`p survivor I id="prepared"`, `c I id="after"`, "k survivor")
		r.requireNothingHeld()
	})
}

// createServerFile creates a file of zeros that the server's user owns.
func (f *fixture) createServerFile(name string, size int) {
	directory, err := os.Stat(f.server.DataDirectory)
	requireNoError(f.t, err)
	owner := directory.Sys().(*syscall.Stat_t)
	path := filepath.Join(f.server.DataDirectory, name)
	requireNoError(f.t, os.WriteFile(path, make([]byte, size), 0o600))
	requireNoError(f.t, os.Chown(path, int(owner.Uid), int(owner.Gid)))
}

func TestTimelineSwitch(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := startFixture(t, pgserver.Options{Version: version}, itemsTable)
		f.runScript(`
	a> BEGIN; INSERT INTO items VALUES ('open')
	BEGIN; INSERT INTO items VALUES ('prepared'); PREPARE TRANSACTION 'survivor'`)
		r := f.decodeAll()
		f.server.Kill()
		f.createServerFile("standby.signal", 0)
		f.startAgain()
		requireNoError(t, f.server.Promote(t.Context()))
		f.runScript("SELECT pg_switch_wal()\nCOMMIT PREPARED 'survivor'")
		f.readWAL()
		r.cursor.Timeline = 2
		r.streamLSN = r.Rewind()
		requireNoError(t, r.feedRemainder())
		r.requireSummary(`p survivor I id="prepared"`, "k survivor")
		r.requireNothingHeld()
		if entries := r.parseOutput(); entries[0].Timeline != 1 || entries[1].Timeline != 2 || entries[1].PrepareLSN != entries[0].LSN {
			t.Fatalf("unexpected headers %+v and %+v", entries[0].Header, entries[1].Header)
		}
	})
}

func TestXIDWraparound(t *testing.T) {
	t.Parallel()
	const firstXID = 1<<32 - 100
	f := startServer(t, pgserver.Options{Settings: map[string]string{"autovacuum": "off"}})
	f.runScript("VACUUM FREEZE")
	requireNoError(t, f.server.Stop(t.Context()))
	_, err := f.server.RunProgram(t.Context(), "pg_resetwal", "-x", fmt.Sprint(firstXID), "-u", fmt.Sprint(firstXID-1000), f.server.DataDirectory)
	requireNoError(t, err)
	f.createServerFile("pg_xact/0FFF", 256<<10)
	f.startAgain()
	f.runScript(itemsTable)
	f.startRecording()
	f.runScript(`
	a> BEGIN; INSERT INTO items VALUES ('open')
	BEGIN; INSERT INTO items VALUES ('prepared'); PREPARE TRANSACTION 'old'
	DO $$ BEGIN FOR i IN 1..300 LOOP BEGIN INSERT INTO items VALUES (i); PERFORM 1 / (i % 3);
		EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$
	INSERT INTO items VALUES ('wrapped')
	a> SAVEPOINT s; INSERT INTO items VALUES ('child'); COMMIT
	COMMIT PREPARED 'old'`)
	r := f.decodeAll()
	r.compareWithPgoutput(5)
	r.requireNothingHeld()
	if entries := r.parseOutput(); entries[1].XID < firstXID || entries[2].XID > 1000 {
		t.Fatalf("the XIDs did not wrap around: %d, %d", entries[1].XID, entries[2].XID)
	}
}

func TestTransactionsInBootstrapSnapshotAreOmitted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable+`
	a> BEGIN; SAVEPOINT s; INSERT INTO items VALUES ('child before the start')
	BEGIN; INSERT INTO items VALUES ('prepared before the start'); PREPARE TRANSACTION 'early'
	CHECKPOINT
	a> INSERT INTO items VALUES ('child after the start'); COMMIT
	COMMIT PREPARED 'early'
	BEGIN; INSERT INTO items VALUES ('prepared after the start'); PREPARE TRANSACTION 'late'
	COMMIT PREPARED 'late'
	ALTER TABLE items ADD note text; INSERT INTO items VALUES ('altered', 'x')`)
	f.runScript("INSERT INTO items VALUES ('first', 'y')")
	r := f.decodeAll()
	r.requireSummary(`c I id="first" note="y"`)
	r.requireNothingHeld()
}

func TestAddedColumnValueAndSchemaMessages(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable+"\nCREATE TABLE other (id text)")
	f.runScript(`
	ALTER TABLE items ADD a text DEFAULT 'x'
	BEGIN; INSERT INTO items VALUES ('1'); ALTER TABLE items ADD b text; INSERT INTO items VALUES ('2'); COMMIT
	BEGIN; ALTER TABLE items ADD c text DEFAULT 'y'; SAVEPOINT s; INSERT INTO other VALUES ('aborted'); ROLLBACK TO s; COMMIT
	BEGIN; SAVEPOINT s; ALTER TABLE items ADD aborted text; INSERT INTO other VALUES ('aborted'); ROLLBACK TO s; COMMIT
	BEGIN; ALTER TABLE other ADD d text DEFAULT 'z'; PREPARE TRANSACTION 'altered'
	COMMIT PREPARED 'altered'
	ALTER PUBLICATION oracle_5 SET (publish = 'insert')
	INSERT INTO other VALUES ('without identity'); DELETE FROM other`)
	f.decodeAll().requireSummary(
		`c S L a="x"`,
		`c S I id="1" a="x" L b=n I id="2" a="x" b=n`,
		`c S L c="y"`,
		`p altered L d="z"`,
		`k altered S`,
		`c S`,
		`c I id="without identity" d="z" D`)
}

func TestHeartbeatNamesOldestPrepare(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable)
	r := f.startRun(vfstest.NewMemory(), 0)
	for _, script := range []string{
		"BEGIN; PREPARE TRANSACTION 'a'\nBEGIN; PREPARE TRANSACTION 'b'", "COMMIT PREPARED 'a'", "ROLLBACK PREPARED 'b'",
	} {
		f.runScript(script)
		f.readWAL()
		requireNoError(t, r.feedRemainder())
		requireNoError(t, r.WriteHeartbeat(7))
	}
	r.requireSummary("p a", "p b", "h", "k a", "h", "r b", "h")
	entries := r.parseOutput()
	end := r.GetPosition().LSN
	if entries[2].PrepareLSN != entries[0].LSN || entries[4].PrepareLSN != entries[1].LSN ||
		entries[6].Header != (entry.Header{Kind: entry.Heartbeat, Timeline: 1, LSN: end, EndLSN: end, Time: 7}) {
		t.Fatalf("unexpected heartbeats %+v, %+v and %+v", entries[2].Header, entries[4].Header, entries[6].Header)
	}
}

func (f *fixture) restartWithWALLevel(level string) {
	requireNoError(f.t, f.server.Stop(f.t.Context()))
	f.server.SetSetting("wal_level", level)
	f.startAgain()
}

func TestLoweredWALLevelYieldsGaps(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := startFixture(t, pgserver.Options{Version: version, Settings: map[string]string{"autovacuum": "off"}}, itemsTable)
		requireNoError(t, f.recorder.DropLogicalSlot(t.Context()))
		f.runScript("BEGIN; INSERT INTO items VALUES ('before'); PREPARE TRANSACTION 'complete'")
		f.restartWithWALLevel("replica")
		f.runScript(`
	COMMIT PREPARED 'complete'
	INSERT INTO items VALUES ('missing'); ALTER TABLE items ADD note text
	BEGIN; INSERT INTO items VALUES ('missing too'); PREPARE TRANSACTION 'incomplete'`)
		f.restartWithWALLevel("logical")
		f.runScript("INSERT INTO items VALUES ('after', 'x')\nCOMMIT PREPARED 'incomplete'")
		expected := []string{`p complete I id="before"`, "g F", "k complete", "g S F", `c I id="after" note="x"`, "g F"}
		r := f.decodeAll()
		r.requireSummary(expected...)
		r.requireNothingHeld()

		// The mirror cannot follow a subtransaction here, so it must be loaded again.
		f.restartWithWALLevel("replica")
		f.runScript("BEGIN; SAVEPOINT s; ALTER TABLE items RENAME note TO renamed; COMMIT")
		f.restartWithWALLevel("logical")
		f.runScript("INSERT INTO items VALUES ('renamed', 'x')")
		f.readWAL()
		if err := r.feedRemainder(); !errors.Is(err, ErrStaleCatalog) {
			t.Fatalf("expected ErrStaleCatalog, actual %v", err)
		}
	})
}

// A publisher that is itself a subscriber adds a replication origin to its records.
func TestRecordsWithReplicationOriginAreDecoded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable)
	f.runScript(`
	SELECT pg_replication_origin_create('upstream')
	SELECT pg_replication_origin_session_setup('upstream')
	INSERT INTO items VALUES ('committed')
	BEGIN; SAVEPOINT s; INSERT INTO items VALUES ('prepared'); PREPARE TRANSACTION 'remote'
	COMMIT PREPARED 'remote'`)
	f.decodeAll().requireSummary(`c I id="committed"`, `p remote I id="prepared"`, "k remote")
}

func TestCompactionChangesNoRows(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		f := startFixture(t, pgserver.Options{Version: version}, itemsTable+"\nINSERT INTO items VALUES ('kept')")
		f.runScript("VACUUM FULL items\nCLUSTER items USING items_pkey")
		if version >= 19 {
			f.runScript("REPACK items\nREPACK (CONCURRENTLY) items")
		}
		f.runScript("DELETE FROM items")
		f.decodeAll().requireSummary("c D")
	})
}
