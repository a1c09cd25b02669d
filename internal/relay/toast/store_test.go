package toast

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newValue returns a value whose contents depend on all arguments.
func newValue(lsn pg.LSN, valueOID pg.OID, size int) (entry.ToastReference, []byte) {
	pattern := fmt.Appendf(nil, "%d.%d ", lsn, valueOID)
	return entry.ToastReference{RecordLSN: lsn, RelationOID: 1, ValueOID: valueOID, RawSize: size, StoredSize: size}, bytes.Repeat(pattern, size/len(pattern)+1)[:size]
}

func openStore(filesystem vfs.FS) *store { return &store{filesystem: filesystem, directory: "toast"} }

// appendValues appends two values for each LSN up to lastLSN.
func appendValues(t *testing.T, s *store, firstLSN, lastLSN pg.LSN) {
	t.Helper()
	for lsn := firstLSN; lsn <= lastLSN; lsn++ {
		requireNoError(t, errors.Join(s.appendValue(newValue(lsn, 1, 40)), s.appendValue(newValue(lsn, 2, 50))))
	}
}

// requireRange checks that the store has exactly the values of appendValues for a range, among the LSNs up to maxLSN.
func requireRange(t *testing.T, s *store, firstLSN, lastLSN, maxLSN pg.LSN) {
	t.Helper()
	for lsn := pg.LSN(1); lsn <= maxLSN; lsn++ {
		for valueOID, size := range map[pg.OID]int{1: 40, 2: 50} {
			reference, expected := newValue(lsn, valueOID, size)
			var actual bytes.Buffer
			err := s.copyValue(&actual, reference)
			if isExpected := firstLSN <= lsn && lsn <= lastLSN; isExpected && (err != nil || !bytes.Equal(actual.Bytes(), expected)) || !isExpected && !errors.Is(err, ErrUnavailable) {
				t.Fatalf("value %d at LSN %d: expected the values from %d to %d, actual %q, error %v", valueOID, lsn, firstLSN, lastLSN, actual.Bytes(), err)
			}
		}
	}
}

func TestStoreKeepsValuesAcrossSegmentsAndRestarts(t *testing.T) {
	t.Parallel()
	filesystem := vfstest.NewMemory()
	const lastLSN = maxSegmentRecordCount + 100
	appendValues(t, openStore(filesystem), 5, lastLSN)
	for lsn := pg.LSN(lastLSN); lsn < lastLSN+2*maxIndexCount; lsn++ {
		appendValues(t, openStore(filesystem), lsn-1, lsn+1) // the decoder repeats WAL
	}
	requireRange(t, openStore(filesystem), 5, lastLSN+2*maxIndexCount, lastLSN+200)
}

func TestStoreDiscardsErasedHistory(t *testing.T) {
	t.Parallel()
	filesystem := vfstest.NewMemory()
	appendValues(t, openStore(filesystem), 1, 10)
	s := openStore(filesystem)
	appendValues(t, s, 11, 20)
	requireNoError(t, s.discardFrom(7))
	requireRange(t, s, 1, 6, 20)
	requireRange(t, openStore(filesystem), 1, 6, 20)
	appendValues(t, s, 7, 8)
	requireRange(t, s, 1, 8, 20)
	requireNoError(t, s.discardFrom(0))
	requireRange(t, openStore(filesystem), 0, 0, 20)
}

func TestStoreReturnsNoDamagedValue(t *testing.T) {
	t.Parallel()
	for offset := range int64(2*recordHeaderSize + 90) {
		filesystem := vfstest.NewMemory()
		s := openStore(filesystem)
		appendValues(t, s, 1, 1)
		file, err := filesystem.OpenReadWrite(s.getPath(s.segments[0]))
		requireNoError(t, err)
		damaged := make([]byte, 1)
		_, readErr := file.ReadAt(damaged, offset)
		_, err = file.WriteAt([]byte{^damaged[0]}, offset)
		requireNoError(t, errors.Join(readErr, err))
		reference, _ := newValue(1, 1, 40)
		if offset >= recordHeaderSize+40 {
			reference, _ = newValue(1, 2, 50)
		}
		if openStore(filesystem).copyValue(&bytes.Buffer{}, reference) == nil {
			t.Errorf("damage at offset %d: expected an error", offset)
		}
	}
}

func TestStoreKeepsValuesUntilTheirCommitsLeaveTheLog(t *testing.T) {
	t.Parallel()
	filesystem := vfstest.NewMemory()
	appendValues(t, openStore(filesystem), 1, 10)
	s := openStore(filesystem)
	appendValues(t, s, 11, 20)
	for _, step := range []struct {
		retention        Retention
		expectedFirstLSN pg.LSN
	}{
		{Retention{FloorLSN: 90, EndLSN: 100, OldestActiveLSN: 5, MaxSize: 1 << 20}, 1},
		{Retention{FloorLSN: 190, EndLSN: 200, OldestActiveLSN: 15, MaxSize: 1 << 20}, 1},
		{Retention{FloorLSN: 200, EndLSN: 300, OldestActiveLSN: 15, MaxSize: 1 << 20}, 11},
		{Retention{FloorLSN: 200, EndLSN: 300, OldestActiveLSN: 15, MaxSize: 100}, 21},
	} {
		requireNoError(t, s.deleteObsolete(step.retention))
		requireRange(t, s, step.expectedFirstLSN, 20, 20)
	}
	if size := s.size.Load(); size != 0 {
		t.Errorf("expected size 0, actual %d", size)
	}
}

func TestRingKeepsTheLatestValues(t *testing.T) {
	t.Parallel()
	r := &ring{directory: t.TempDir(), capacity: 1000}
	defer r.removeValues()
	addValue := func(lsn pg.LSN, valueOID pg.OID, size int) (entry.ToastReference, []byte) {
		reference, stored := newValue(lsn, valueOID, size)
		requireNoError(t, r.addValue(valueKey{reference.RelationOID, valueOID}, lsn, stored))
		return reference, stored
	}
	for lsn := pg.LSN(1); lsn <= 20; lsn++ {
		addValue(lsn, pg.OID(lsn), 300)
		for earlier := pg.LSN(1); earlier <= lsn; earlier++ {
			reference, expected := newValue(earlier, pg.OID(earlier), 300)
			if earlier+3 <= lsn {
				expected = nil
			}
			if actual := r.findValue(reference); !bytes.Equal(actual, expected) {
				t.Fatalf("value %d after value %d: expected %q, actual %q", earlier, lsn, expected, actual)
			}
		}
	}
	// A reused OID hides the earlier value, and is not mistaken for it.
	earlier, _ := addValue(21, 7, 100)
	later, _ := addValue(22, 7, 100)
	if actual := r.findValue(earlier); actual != nil {
		t.Errorf("expected no value at LSN 21, actual %q", actual)
	}
	if addValue(23, 7, 2000); r.findValue(later) != nil {
		t.Error("expected that a value which is too large removes the earlier one")
	}
}
