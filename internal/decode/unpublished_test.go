package decode

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

func TestChangesOfUnpublishedTablesAreOmitted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable+`
	CREATE TABLE other (id text); CREATE TABLE late (id text); CREATE SCHEMA listed; CREATE TABLE listed.member (id text)
	CREATE TABLE root (id text) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF root DEFAULT
	CREATE PUBLICATION some_tables FOR TABLE items, root, TABLES IN SCHEMA listed`)
	f.runScript(`
	DROP PUBLICATION oracle_5
	INSERT INTO other VALUES ('stops the subscriptions of oracle_5'), ('omitted')
	INSERT INTO other VALUES ('omitted'); TRUNCATE other
	INSERT INTO items VALUES ('a'); INSERT INTO other VALUES ('omitted'); INSERT INTO leaf VALUES ('b'); INSERT INTO listed.member VALUES ('c')
	TRUNCATE other, items
	a> BEGIN; INSERT INTO late VALUES ('open')
	BEGIN; INSERT INTO late VALUES ('prepared'); PREPARE TRANSACTION 'pending'
	INSERT INTO late VALUES ('publishing'); ALTER PUBLICATION some_tables ADD TABLE late
	a> COMMIT
	INSERT INTO items VALUES ('last'); ALTER PUBLICATION some_tables DROP TABLE items
	INSERT INTO items VALUES ('omitted')`)
	f.decodeAll().requireSummary("c S", `c I id="stops the subscriptions of oracle_5"`, `c I id="a" I id="b" I id="c"`, "c X",
		`p pending I id="prepared"`, `c S I id="publishing"`, `c I id="open"`, `c S I id="last"`)
}

// A commit that waits for a synchronous standby is in WAL, but in no snapshot.
func TestPublishingEntryListsInvisibleOmittedCommits(t *testing.T) {
	t.Parallel()
	settings := map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local"}
	f := startFixture(t, pgserver.Options{Settings: settings}, itemsTable)
	f.runScript(`
	DROP PUBLICATION oracle_5
	INSERT INTO items VALUES ('kept'), ('visible')
	a> SET synchronous_commit = on; BEGIN; INSERT INTO items VALUES ('invisible')`)
	waiting := f.getConnection("a")
	expected := []pg.XID{pg.XID(pgserver.MustQueryValue[int64](t, waiting, "SELECT txid_current()"))}
	result := make(chan error, 1)
	go func() {
		_, err := waiting.Exec(t.Context(), "COMMIT")
		result <- err
	}()
	waitUntil(t, "the commit waits", func() bool {
		return pgserver.MustQueryValue[bool](t, f.getConnection("main"), "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	})
	f.runScript("CHECKPOINT")
	r := f.decodeAll()
	requireNoError(t, r.commitCheckpoint())
	requireNoError(t, r.Close())
	requireNoError(t, r.restore())
	f.runScript("CREATE PUBLICATION late FOR TABLE items\nSELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	requireNoError(t, <-result)
	f.readWAL()
	requireNoError(t, r.feedRemainder())

	var omitted entry.Omitted
	requireNoError(t, entry.ForEachMessage(r.messages, func(message entry.Message) (err error) {
		if message.GetKind() == entry.MessageOmitted {
			omitted, err = entry.ParseOmitted(message)
		}
		return err
	}))
	if !slices.Equal(omitted.XIDs, expected) {
		t.Fatalf("expected the XIDs %v, actual %v", expected, omitted.XIDs)
	}
}

func TestDescriptorsOfUnpublishedTablesAreLimitedAndOmitted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable+"\nCREATE TABLE other (); CREATE PUBLICATION some_tables FOR TABLE items")
	f.runScript(`
	DROP PUBLICATION oracle_5
	INSERT INTO other DEFAULT VALUES
	a> BEGIN; DO $$ BEGIN FOR n IN 1..300 LOOP EXECUTE format('ALTER TABLE other ADD added_%s int DEFAULT 1', n); INSERT INTO other DEFAULT VALUES; END LOOP; END $$`)
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	r.limits = smallLimits
	requireNoError(t, r.feedRemainder())
	if count := len(r.transactions.list[0].tables.list); count > 2*maxUncountedTableCount {
		t.Errorf("descriptors of the open transaction: expected at most %d, actual %d", 2*maxUncountedTableCount, count)
	}
	f.runScript("a> INSERT INTO items VALUES ('a'); COMMIT")
	f.readWAL()
	requireNoError(t, r.feedRemainder())
	r.requireSummary("c S", "c I", `c S I id="a"`)
	if count := bytes.Count(r.messages, []byte("\x07added_1")); count != 1 {
		t.Errorf("descriptors with the first added column: expected 1, in the Schema message, actual %d", count)
	}
}

func TestUnpublishedCommitReadsNoSpillFile(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable)
	f.runScript("DROP PUBLICATION oracle_5\nINSERT INTO items VALUES ('kept')\na> BEGIN; INSERT INTO items SELECT generate_series(1, 20000)\nCHECKPOINT")
	f.readWAL()
	filesystem := vfstest.NewMemory()
	r := f.startRun(filesystem, 64<<10)
	requireNoError(t, errors.Join(r.feedRemainder(), r.commitCheckpoint(), r.Close()))
	names, _ := filesystem.List(testDirectory)
	path := filepath.Join(testDirectory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, spillFilePrefix) })])
	contents, err := vfs.ReadFile(filesystem, path)
	requireNoError(t, err)
	contents[len(contents)/2] ^= 1
	requireNoError(t, errors.Join(vfs.ReplaceFile(filesystem, path, contents), r.restore()))
	f.runScript("a> COMMIT")
	f.readWAL()
	requireNoError(t, r.feedRemainder())
	r.requireNothingHeld()
}

func TestLargeDefaultsOfUnpublishedTableAreNotRetained(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable)
	f.runScript("DROP PUBLICATION oracle_5\nINSERT INTO items VALUES ('kept')\nALTER TABLE items ADD large text DEFAULT repeat('x', 500000)")
	r := f.decodeAll()
	for oid := range r.mirror.GetState().Relations.All() {
		relation, err := r.mirror.ResolveOID(oid, 0)
		requireNoError(t, err)
		added := relation.Attributes[len(relation.Attributes)-1]
		if value, err := added.GetMissing(entry.MaxRowSize); err != nil || len(value) != 500000 || added.Missing != nil {
			t.Errorf("expected 500000 bytes on demand, actual %d with %d retained, error %v", len(value), len(added.Missing), err)
		}
	}
}
