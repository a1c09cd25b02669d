package decode

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/datum"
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
	relation.Attributes[0].Converter = func(_, _ []byte, _ int) ([]byte, error) { panic("defect") }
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

// Each value takes a few kilobytes of WAL, and its send format more than the limit of an unpublished row.
func TestConversionEndsAtTheRowSizeLimit(t *testing.T) {
	t.Parallel()
	values := []string{
		"('[' || repeat('1e131071,', 100) || '1]')::jsonb", "('$' || repeat('[1e131071]', 100))::jsonpath", "array_fill(NULL::int, '{3000000}')",
		"array_fill('1e131071'::jsonb, '{100}')", "array_fill(ROW('1e131071')::wrapper, '{100}')",
	}
	setup := "CREATE TYPE wrapper AS (contents jsonb)"
	for index, value := range values {
		setup += fmt.Sprintf("\nCREATE TABLE items_%d AS SELECT %s AS value WITH NO DATA", index, value)
	}
	f := startFixture(t, pgserver.Options{}, setup)
	for index, value := range values {
		f.runScript(fmt.Sprintf("INSERT INTO items_%d VALUES (%s)", index, value))
	}
	f.readWAL()
	r := f.startRun(vfstest.NewMemory(), 0)
	r.heap.maxRowSize = maxUnpublishedRowSize
	refusalCount := 0
	for oid := range r.mirror.GetState().Relations.All() {
		relation, err := r.mirror.ResolveOID(oid, 0)
		requireNoError(t, err)
		convert := relation.Attributes[0].Converter
		relation.Attributes[0].Converter = func(dst, data []byte, maxSize int) ([]byte, error) {
			dst, err := convert(dst, data, maxSize)
			if errors.Is(err, datum.ErrTooLarge) {
				refusalCount++
			}
			return dst, err
		}
	}
	requireNoError(t, r.feedRemainder())
	if refusalCount != len(values) {
		t.Errorf("conversions that ended early: expected %d, actual %d", len(values), refusalCount)
	}
	for _, transaction := range r.parseOutput() {
		if text := transaction.Changes[0].Text; !strings.Contains(text, "the limit is 4194303") {
			t.Errorf("expected a failure that names the limit, actual %q", text)
		}
	}
}
