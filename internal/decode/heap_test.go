package decode

import (
	"strings"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/pgserver"
)

func TestUndecodableRowBecomesFailure(t *testing.T) {
	t.Parallel()
	f := recordOneInsert(t)
	for expected, damage := range map[string]func(*wal.Block){
		"unknown relation":           func(block *wal.Block) { block.File.FileNode += 1000 },
		"the tuple has 2 attributes": func(block *wal.Block) { block.Data[0]++ },
		"--table public.items":       func(block *wal.Block) { block.Data = block.Data[:len(block.Data)-1] },
	} {
		l := startSyntheticLoad(f, vfstest.NewMemory(), 0)
		l.output.write = l.collectOutput
		damage(&l.insert.Blocks[0])
		l.insertRow(firstSyntheticXID, firstSyntheticXID+1)
		l.commit(firstSyntheticXID, 0) // without the subtransaction
		l.insertRow(firstSyntheticXID+2, firstSyntheticXID+2)
		l.commit(firstSyntheticXID+2, 0)
		l.requireSummary("c F")
		if change := l.parseOutput()[0].Changes[0]; change.Kind != entry.MessageFailure || !strings.Contains(change.Text, expected) {
			t.Errorf("expected a Failure with %q, actual %s", expected, change)
		}
	}
}

// An index expression runs between the INSERT record of an upsert and its CONFIRM record.
func TestWriteInsideSpeculativeInsertLosesNoRow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, itemsTable+`
	CREATE TABLE calls (id text PRIMARY KEY)
	CREATE FUNCTION log_call(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
		IF $1 = 'aborted' THEN INSERT INTO calls VALUES ($1); RAISE EXCEPTION 'abort'; END IF;
		INSERT INTO calls VALUES ($1) ON CONFLICT DO NOTHING; RETURN $1; EXCEPTION WHEN raise_exception THEN RETURN $1; END $$
	CREATE FUNCTION get_key(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN log_call($1); END'
	CREATE INDEX ON items (get_key(id))`)
	f.runScript("INSERT INTO items VALUES ('aborted') ON CONFLICT DO NOTHING")
	f.decodeAll().compareWithPgoutput(1)

	// pgoutput fails at a nested upsert too.
	f.runScript("INSERT INTO items VALUES ('nested') ON CONFLICT DO NOTHING")
	if changes := f.decodeAll().parseOutput()[1].Changes; len(changes) != 2 || changes[1].Kind != entry.MessageFailure {
		t.Errorf("expected an Insert and a Failure, actual %v", changes)
	}
}

// PostgreSQL 19 sets the flag when REPACK (CONCURRENTLY) repeats a DELETE in its transient heap, which resolves to the table.
func TestDeleteThatIsNotForDecodingIsOmitted(t *testing.T) {
	t.Parallel()
	const flagsOffset, noLogicalFlag = 7, 0x20
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE items (id text PRIMARY KEY)")
	f.runScript("INSERT INTO items VALUES ('a')\nBEGIN\nDELETE FROM items\nINSERT INTO items VALUES ('b')\nCOMMIT")
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	for _, record := range r.parseRecords() {
		if record.ResourceManager == wal.ManagerHeap && record.GetOpcode() == wal.OpcodeDelete {
			record.MainData[flagsOffset] |= noLogicalFlag
		}
	}
	requireNoError(t, r.Decode(&r.batch))
	r.requireSummary(`c I id="a"`, `c I id="b"`)
}
