package decode

import (
	"errors"
	"reflect"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

// The same statements run while items is published, and in a transaction during which it becomes published.
func TestDeferredRowsEqualConvertedRows(t *testing.T) {
	t.Parallel()
	const statements = `a> BEGIN; INSERT INTO items SELECT n, 'calm', ROW(n, 'b')::pair, '1 day', ARRAY[1.5, n], jsonb_build_object('k', repeat('v', n * 3000)),
		(SELECT string_agg(md5(i::text) || repeat('x', n % 2 * 40), '') FROM generate_series(1, n * n * 20) i) FROM generate_series(0, 5) n
	a> UPDATE items SET id = -id WHERE id > 3; UPDATE items SET mood = NULL WHERE id = 3; INSERT INTO items (id) VALUES (9) ON CONFLICT DO NOTHING
	a> SAVEPOINT first; DELETE FROM items; ROLLBACK TO first; DELETE FROM items`
	for name, end := range map[string]string{"commit": "CREATE PUBLICATION late FOR TABLES IN SCHEMA listed\na> COMMIT", "prepare": "a> PREPARE TRANSACTION 'late'"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, pgserver.Options{}, `
	CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b text); CREATE TABLE other (id text); CREATE SCHEMA listed
	CREATE TABLE listed.items (id int PRIMARY KEY, dropped int, mood mood, pair pair, span interval, amounts numeric[], document jsonb, body text)
	ALTER TABLE listed.items DROP dropped; ALTER DATABASE postgres SET search_path = listed, public`)
			f.runScript(statements + "\na> COMMIT\nTRUNCATE listed.items\nDROP PUBLICATION oracle_5\nINSERT INTO other VALUES ('1')\n" + statements + "\nCHECKPOINT")
			r := f.decodeAll()
			expected := r.parseOutput()[0].Changes
			requireNoError(t, errors.Join(r.commitCheckpoint(), r.Close(), r.restore()))
			f.runScript(end)
			f.readWAL()
			requireNoError(t, r.feedRemainder())
			transactions := r.parseOutput()
			actual := transactions[len(transactions)-1].Changes
			if len(expected) != 17 || len(actual) != 17 {
				t.Fatalf("expected 17 changes in both transactions, actual %d and %d", len(expected), len(actual))
			}
			for index := range expected {
				if !reflect.DeepEqual(expected[index], actual[index]) {
					t.Errorf("change %d: expected %s, actual %s", index, expected[index], actual[index])
				}
			}
		})
	}
}

// A value that cannot be converted shows whether a conversion was attempted.
func TestUnpublishedRowIsConvertedOnlyIfNeeded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE items (document jsonb); CREATE TABLE other (id text)")
	f.runScript("DROP PUBLICATION oracle_5\nINSERT INTO other VALUES ('1')\na> BEGIN; INSERT INTO items VALUES ('1e131071')\nCHECKPOINT")
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	requireNoError(t, r.feedRemainder())
	open := r.transactions.list[0]
	if kind := entry.Message(open.changes.appendMemoryTo(nil)).GetKind(); kind != messageDeferredRow || len(open.unpublished.discardedOIDs) > 0 {
		t.Fatalf("expected a deferred row, actual kind %q and the discarded tables %v", kind, open.unpublished.discardedOIDs)
	}
	f.runScript("a> PREPARE TRANSACTION 'large'")
	f.readWAL()
	requireNoError(t, r.feedRemainder())
	if len(open.unpublished.discardedOIDs) != 1 {
		t.Errorf("tables discarded at the PREPARE: expected 1, actual %v", open.unpublished.discardedOIDs)
	}
	r.requireSummary("c S", `c I id="1"`, "p large")
}

// Without a subtransaction or a spill, the buffer of a small transaction is otherwise output as it is.
func TestSmallTransactionConvertsItsDeferredRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE items (id text); CREATE TABLE other (id text)")
	f.runScript(`DROP PUBLICATION oracle_5
	INSERT INTO other VALUES ('1')
	a> BEGIN; INSERT INTO items VALUES ('2')
	CREATE PUBLICATION late FOR TABLE items
	a> COMMIT`)
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	requireNoError(t, r.feedRemainder())
	r.requireSummary("c S", `c I id="1"`, "c S", `c I id="2"`)
}
