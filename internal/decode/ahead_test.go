package decode

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/testbed/pgserver"
)

// feedPipelined feeds the remaining WAL in chunks of random sizes. It parses up to depth batches before it decodes the
// oldest, and converts each ahead if isConverted returns true.
func (r *run) feedPipelined(random *rand.Rand, depth int, isConverted func() bool) {
	var queue []*Batch
	for len(r.getRemainingWAL()) > 0 || len(queue) > 0 {
		batch := &Batch{}
		if len(queue) == depth || len(r.getRemainingWAL()) == 0 {
			batch, queue = queue[0], queue[1:]
			requireNoError(r.fixture.t, r.Decode(batch))
		}
		if data := r.getRemainingWAL(); len(data) > 0 {
			data = data[:min(len(data), 1+random.IntN(20000))]
			requireNoError(r.fixture.t, r.Parse(batch, r.cursor.Timeline, r.streamLSN, data))
			r.streamLSN += pg.LSN(len(data))
			if isConverted() {
				r.ConvertAhead(batch)
			}
			queue = append(queue, batch)
		}
	}
}

// decodeSerially returns the output of a decoder that converts nothing ahead.
func (f *fixture) decodeSerially() *run {
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	r.feedPipelined(rand.New(rand.NewPCG(0, 0)), 1, func() bool { return false })
	return r
}

func TestConvertingAheadDoesNotChangeOutput(t *testing.T) {
	t.Parallel()
	const insert = "INSERT INTO items (id, mood, body) SELECT nextval('ids'), enum_first(NULL::mood), get_text(n * n) FROM generate_series(1, 30) n"
	f := startFixture(t, pgserver.Options{}, `
	CREATE TYPE mood AS ENUM ('calm'); CREATE SEQUENCE ids; CREATE TABLE items (id int PRIMARY KEY, mood mood, note text DEFAULT 'note', body text)
	CREATE FUNCTION get_text(int) RETURNS text LANGUAGE sql RETURN (SELECT string_agg(md5(random()::text) || repeat('x', $1 % 2 * 40), '') FROM generate_series(1, $1))`)
	for _, change := range []string{
		"ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'", "ALTER TABLE items ADD added int DEFAULT 7", "ALTER TABLE items DROP note",
		"UPDATE items SET id = -id WHERE id % 3 = 0", "UPDATE items SET body = body || 'y' WHERE id % 7 = 0", "DELETE FROM items WHERE id % 5 = 0",
		"BEGIN; SAVEPOINT first; ALTER TABLE items ADD aborted int; " + insert + "; ROLLBACK TO first; " + insert + "; COMMIT",
		insert + " ON CONFLICT DO NOTHING", "ALTER TABLE items REPLICA IDENTITY FULL; UPDATE items SET added = 8 WHERE id % 11 = 0",
		"COPY items TO '" + f.server.Directory + "/items'; DELETE FROM items; COPY items FROM '" + f.server.Directory + "/items'",
		"INSERT INTO items (id, body) VALUES (0, repeat('large', 1000000))",
	} {
		f.runScript(insert + "\n" + change + "\n" + insert)
	}
	expected := f.decodeSerially()
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := f.startRun(vfstest.NewMemory(), 0)
		r.feedPipelined(random, 1+3*int(seed), func() bool { return seed%2 == 0 || random.IntN(4) > 0 })
		if !bytes.Equal(expected.messages, r.messages) {
			t.Errorf("seed %d: the output differs from that of a serial conversion", seed)
		}
		if minCount := int64(1000); seed == 0 && r.heap.aheadRowCount < minCount {
			t.Errorf("rows converted ahead: expected at least %d, actual %d", minCount, r.heap.aheadRowCount)
		}
	}
}

func TestMessageFromOtherToastValueIsNotUsed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE items (body text); ALTER TABLE items ALTER body SET STORAGE EXTERNAL")
	f.runScript("INSERT INTO items SELECT repeat(n::text, 5000) FROM generate_series(1, 50) n")
	expected := f.decodeSerially()
	r := f.startRun(vfstest.NewMemory(), 0)
	requireNoError(t, r.feedBytes(len(f.wal)/2))
	requireNoError(t, r.Parse(&r.batch, r.cursor.Timeline, r.streamLSN, r.getRemainingWAL()))
	r.ConvertAhead(&r.batch)
	r.batch.ahead.conversion.Wait()
	row := r.batch.ahead.rows[1]
	row.message[len(row.message)-1]++
	r.batch.ahead.values[row.valueStart].stored[0]++
	requireNoError(t, r.Decode(&r.batch))
	if !bytes.Equal(expected.messages, r.messages) {
		t.Error("the output differs from that of a serial conversion")
	}
}

// The rows of a COPY are buffered in runs, which must divide into the same blocks as single rows.
func TestRunsDoNotChangeRowFiles(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, `
	CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE items (id int, mood mood, body text); CREATE TABLE other (LIKE items)
	ALTER TABLE items ALTER body SET STORAGE EXTERNAL`)
	path := "'" + f.server.Directory + "/rows'"
	f.runScript(strings.NewReplacer("ITEMS", "COPY items (id, body) FROM "+path, "OTHER", "COPY other (id, body) FROM "+path).Replace(`
	ALTER TABLE items ALTER mood SET DEFAULT 'calm'
	COPY (SELECT n, repeat('x', CASE WHEN n % 997 = 0 THEN 5000 ELSE n % 50 END) FROM generate_series(1, 3000) n) TO ` + path + `
	a> BEGIN; ITEMS; OTHER; SAVEPOINT s; ITEMS; ROLLBACK TO s
	ITEMS WHERE id < 500
	a> ITEMS; COMMIT
	ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'
	BEGIN; ITEMS; ALTER TABLE items ADD added int DEFAULT 1; ITEMS; PREPARE TRANSACTION 'large'
	COMMIT PREPARED 'large'`))
	plain := f.decodeAll()
	plain.compareWithPgoutput(4)
	var expectedFiles []byte
	for depth := range 4 {
		r := f.startLoggedRun()
		r.limits.largeTransactionSize, r.limits.blockSize = 50_000, 20_000
		r.feedPipelined(rand.New(rand.NewPCG(uint64(depth), 0)), 1+2*depth, func() bool { return depth > 0 })
		r.readLog()
		var actualFiles []byte
		for _, name := range r.listRowFiles() {
			data, err := vfs.ReadFile(r.filesystem, filepath.Join(logDirectory, name))
			requireNoError(t, err)
			actualFiles = append(actualFiles, data...)
		}
		if depth == 0 {
			expectedFiles = actualFiles
		}
		if !bytes.Equal(r.messages, plain.messages) || len(actualFiles) == 0 || !bytes.Equal(actualFiles, expectedFiles) {
			t.Errorf("depth %d: the entries or the row files differ from those of a serial conversion", depth)
		}
		if depth > 0 && r.heap.aheadRowCount == 0 {
			t.Errorf("depth %d: expected rows that were converted ahead", depth)
		}
	}
}
