package decode

import (
	"strings"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/testbed/pgserver"
)

func TestOversizedRowBecomesFailure(t *testing.T) {
	t.Parallel()
	f := startFixture(t, pgserver.Options{}, "CREATE TABLE items (a text, b text)\nALTER TABLE items ALTER b SET STORAGE EXTERNAL")
	f.runScript("INSERT INTO items VALUES (repeat('x', 600000), repeat('y', 600000)), ('small', NULL)")
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	r.heap.maxRowSize = 1 << 20
	requireNoError(t, r.feedRemainder())
	r.requireSummary(`c F I a="small" b=n`)
	if text := r.parseOutput()[0].Changes[0].Text; !strings.Contains(text, "table public.items: the row change at 0/") {
		t.Fatalf("expected the table and the LSN, actual %q", text)
	}
}

func TestPanicOfConverterBecomesFailure(t *testing.T) {
	t.Parallel()
	l := startSyntheticLoad(recordOneInsert(t), vfstest.NewMemory(), 0)
	l.output.write = l.collectOutput
	relation, err := l.mirror.Resolve(l.insert.Blocks[0].File, 0)
	requireNoError(t, err)
	relation.Attributes[0].Converter = func(_, _ []byte) ([]byte, error) { panic("defect") }
	l.insertRow(firstSyntheticXID, firstSyntheticXID)
	l.commit(firstSyntheticXID, 0)
	l.requireSummary("c F")
}

func TestRowOfUnassignedSubtransactionBecomesFailure(t *testing.T) {
	t.Parallel()
	l := startSyntheticLoad(recordOneInsert(t), vfstest.NewMemory(), 0)
	l.output.write = l.collectOutput
	l.insertRow(0, firstSyntheticXID+1)
	l.commit(firstSyntheticXID, 1)
	l.requireSummary("c F")
}
