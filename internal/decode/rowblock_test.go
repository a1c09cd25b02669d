package decode

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
)

const logDirectory = "log"

var smallLimits = limits{largeTransactionSize: 2000, blockSize: 1000, minBlockSize: 100, maxUnpublishedSize: 50_000, maxInlineUnpublishedSize: 200}

// loggedRun is a run with smallLimits whose output goes to a change log.
type loggedRun struct {
	*run
	filesystem *vfstest.Memory
	log        *changelog.Log
}

func (f *fixture) startLoggedRun() *loggedRun {
	filesystem := vfstest.NewMemory()
	r := &loggedRun{run: f.startRun(filesystem, 16<<10)}
	log, err := changelog.Create(filesystem, logDirectory, r.GetPosition(), f.recorder.State, changelog.Options{})
	requireNoError(f.t, err)
	r.filesystem, r.log = filesystem, log
	requireNoError(f.t, r.commitCheckpoint())
	r.crashAndRestore(nil)
	f.t.Cleanup(func() { requireNoError(f.t, r.log.Close()) })
	return r
}

func (r *loggedRun) crashAndRestore(random *rand.Rand) {
	t := r.fixture.t
	r.filesystem = r.filesystem.CloneAfterCrash(random)
	requireNoError(t, r.log.Close())
	var err error
	r.log, err = changelog.Open(r.filesystem, logDirectory, changelog.Options{SegmentSize: 4000, BlockSize: 500, TailSize: 2000})
	requireNoError(t, err)
	r.options.FS, r.options.Output, r.options.RowFiles = r.filesystem, r.log.Append, r.log
	requireNoError(t, r.restore())
	r.limits = smallLimits
}

// readLog decodes the remaining WAL, and stores what a reader of the log receives in r.messages.
func (r *loggedRun) readLog() {
	t := r.fixture.t
	requireNoError(t, r.feedRemainder())
	requireNoError(t, r.log.Sync())
	log, err := changelog.Open(r.filesystem, logDirectory, changelog.Options{IsReadOnly: true})
	requireNoError(t, err)
	requireNoError(t, log.Verify(t.Context()))
	reader, err := log.NewReader(t.Context(), log.GetFloor())
	requireNoError(t, err)
	r.messages = nil
	for messages, err := reader.Next(t.Context()); !errors.Is(err, io.EOF); messages, err = reader.Next(t.Context()) {
		requireNoError(t, err)
		r.messages = append(r.messages, messages...)
	}
}

func (r *loggedRun) listRowFiles() []string {
	names, err := r.filesystem.List(logDirectory)
	requireNoError(r.fixture.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".rows") })
}

func buildInsertSQL(table string, rowCount int) string {
	return fmt.Sprintf("INSERT INTO %s SELECT md5(random()::text) FROM generate_series(1, %d)", table, rowCount)
}

func TestRowFilesDoNotChangeEntries(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable+"\nCREATE TABLE other (id text PRIMARY KEY)")
	f.runScript(strings.NewReplacer("ITEMS", buildInsertSQL("items", 300), "OTHER", buildInsertSQL("other", 100)).Replace(`
	a> BEGIN; ITEMS; SAVEPOINT s; OTHER; ITEMS
	BEGIN; ITEMS; ROLLBACK
	a> ROLLBACK TO s; OTHER ON CONFLICT DO NOTHING; UPDATE items SET id = id || 'x'; TRUNCATE other; ITEMS; COMMIT
	BEGIN; ITEMS; ALTER TABLE items ADD added int DEFAULT 1; ITEMS; DELETE FROM items; PREPARE TRANSACTION 'large'
	COMMIT PREPARED 'large'
	DO $$ BEGIN FOR n IN 1..200 LOOP INSERT INTO items VALUES (n); INSERT INTO other VALUES (n);
		IF n % 7 = 0 THEN BEGIN INSERT INTO other VALUES (-n), (n); EXCEPTION WHEN unique_violation THEN END; END IF; END LOOP; END $$`))
	plain := f.decodeAll()
	plain.compareWithPgoutput(4)
	var r *loggedRun
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		r = f.startLoggedRun()
		for len(r.getRemainingWAL()) > 0 {
			requireNoError(t, r.feedBytes(random.IntN(30_000)))
			switch action := random.IntN(8); {
			case action == 0:
				r.crashAndRestore(random)
			case action < 6:
				requireNoError(t, r.log.Sync())
				if action < 3 {
					requireNoError(t, r.commitCheckpoint())
				}
			}
		}
		r.readLog()
		r.requireNothingHeld()
		if !bytes.Equal(r.messages, plain.messages) || len(r.listRowFiles()) < 3 {
			t.Fatalf("seed %d: expected the same %d bytes and 3 or more row files, actual %d bytes and %q", seed, len(plain.messages), len(r.messages), r.listRowFiles())
		}
	}

	file, err := r.filesystem.OpenReadWrite(filepath.Join(logDirectory, r.listRowFiles()[0]))
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20)
	requireNoError(t, err)
	corruption, isCorrupt := errors.AsType[*changelog.CorruptionError](r.log.Verify(t.Context()))
	if !isCorrupt {
		t.Fatal("expected a CorruptionError for a damaged row file")
	}
	requireNoError(t, r.log.DeleteBefore(corruption.NextLSN))
	requireNoError(t, r.log.Verify(t.Context()))
	requireNoError(t, r.log.DeleteBefore(r.log.GetFloorForSize(5000)))
	if names := r.listRowFiles(); len(names) > 1 || len(names) == 1 && names[0][:16] <= fmt.Sprintf("%016X", uint64(r.log.GetFloor())) {
		t.Errorf("expected at most the small row file of the last entry, above the floor, actual %q", names)
	}
}

func startUnpublishedFixture(t *testing.T) *fixture {
	f := startFixture(t, pgserver.Options{}, itemsTable+`
	CREATE TABLE other (id text PRIMARY KEY); CREATE TABLE late (id text); ALTER TABLE late ALTER id SET STORAGE EXTERNAL
	CREATE TABLE root (id text) PARTITION BY LIST (id); CREATE PUBLICATION some_tables FOR TABLE items, root`)
	f.runScript("DROP PUBLICATION oracle_5\nINSERT INTO other VALUES ('stops the subscriptions of oracle_5')")
	return f
}

// requireCounts compares the last entries with their kinds, row counts and numbers of rewritten and created tables.
func (r *loggedRun) requireCounts(expected ...string) {
	r.fixture.t.Helper()
	r.fixture.readWAL()
	r.readLog()
	var actual []string
	for _, transaction := range r.parseOutput() {
		rows := slices.DeleteFunc(transaction.Changes, func(change oracle.Change) bool { return change.Kind != entry.MessageInsert })
		line := fmt.Sprintf("%c %d", transaction.Kind, len(rows))
		if transaction.Schema != nil {
			line += fmt.Sprintf(" rewritten %d created %d", len(transaction.Schema.Rewritten), len(transaction.Schema.Created))
		}
		actual = append(actual, line)
	}
	if actual = actual[max(0, len(actual)-len(expected)):]; !slices.Equal(actual, expected) {
		r.fixture.t.Fatalf("expected %q, actual %q", expected, actual)
	}
	requireNoError(r.fixture.t, r.commitCheckpoint())
	r.crashAndRestore(nil)
}

func TestUnpublishedRowsAboveLimitAreDiscarded(t *testing.T) {
	t.Parallel()
	f := startUnpublishedFixture(t)
	r := f.startLoggedRun()
	f.runScript("a> BEGIN; " + buildInsertSQL("other", 5000) + " ON CONFLICT DO NOTHING\nb> BEGIN; INSERT INTO late VALUES (repeat('x', 9000000))")
	r.requireCounts("c 1")
	if statistics := r.GetStatistics(); statistics.SpilledBytes > 2*smallLimits.maxUnpublishedSize {
		t.Errorf("expected about %d bytes, actual %+v", smallLimits.maxUnpublishedSize, statistics)
	}
	f.runScript(`ALTER PUBLICATION some_tables ADD TABLE other, late
	a> PREPARE TRANSACTION 'incomplete'
	b> COMMIT`)
	r.requireCounts("c 0 rewritten 0 created 0", "p 0", "c 0 rewritten 1 created 0")
	f.runScript(`COMMIT PREPARED 'incomplete'
	CREATE TABLE leaf PARTITION OF root DEFAULT; ` + buildInsertSQL("leaf", 5000) + `
	CREATE TABLE fresh (id text); ` + buildInsertSQL("fresh", 5000) + "; ALTER PUBLICATION some_tables ADD TABLE fresh")
	r.requireCounts("k 0 rewritten 1 created 0", "c 5000 rewritten 0 created 1", "c 1087 rewritten 1 created 0")
}

func TestPreparedUnpublishedRowsLastUntilVerdict(t *testing.T) {
	t.Parallel()
	f := startUnpublishedFixture(t)
	r := f.startLoggedRun()
	initialSize := r.log.GetSize()
	for _, table := range []string{"other", "late"} {
		f.runScript("BEGIN; " + buildInsertSQL(table, 1000) + "; " + buildInsertSQL("items", 1) + "; PREPARE TRANSACTION '" + table + "'")
	}
	r.requireCounts("p 1001", "p 1001")
	if growth := r.log.GetSize() - initialSize; growth > 5000 {
		t.Errorf("growth of the log: expected at most 5000 bytes, actual %d", growth)
	}
	f.runScript("ALTER PUBLICATION some_tables ADD TABLE late\nCOMMIT PREPARED 'other'\nCOMMIT PREPARED 'late'")
	r.requireCounts("p 1", "p 1001", "c 0 rewritten 0 created 0", "k 0", "k 0")
	if names := r.listRowFiles(); len(names) != 1 {
		t.Errorf("expected only the row file of the published table, actual %q", names)
	}
}
