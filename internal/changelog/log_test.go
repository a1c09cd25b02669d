package changelog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
)

func requireErrorIs(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %q, actual %v", expected, actual)
	}
}

func requireEqual[T comparable](t testing.TB, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: expected %v, actual %v", subject, expected, actual)
	}
}

func encodeEmptyEntry(kind entry.Kind, lsn pg.LSN) []byte {
	return entry.AppendEnd(entry.AppendBegin(nil, &entry.Header{Kind: kind, Timeline: 1, LSN: lsn, EndLSN: lsn}))
}

// createFilledLog returns a synced log of many small segments, of which none is in memory.
func createFilledLog(t *testing.T, filesystem vfs.FS) (*Log, model) {
	random := newRandom(1)
	entries := generateModel(random, 200)
	l := createTestLog(t, filesystem, Options{SegmentSize: 2000, BlockSize: 500, TailSize: 1})
	appendBuffers(t, l, entries.splitBuffers(random, 10))
	requireNoError(t, l.Sync())
	return l, entries
}

func TestSizesAndRestartsDoNotChangeContents(t *testing.T) {
	for seed := range 80 {
		random := newRandom(seed)
		filesystem := vfstest.NewMemory()
		entries := generateModel(random, 80)
		l := createTestLog(t, filesystem, generateOptions(random))
		for count := 20; count <= len(entries); count += 20 {
			// Each round repeats earlier entries, as a restored decoder does.
			for _, buffer := range entries[random.IntN(count-19):count].splitBuffers(random, 1<<random.IntN(7)) {
				requireNoError(t, l.Append(buffer))
				if random.IntN(10) == 0 {
					requireNoError(t, l.Sync())
				}
			}
			entries.requireContents(t, l, random, 3)
			if random.IntN(2) == 0 {
				requireNoError(t, l.Close())
				l = openTestLog(t, filesystem, generateOptions(random))
			}
			requireEqual(t, "end", l.GetEnd(), pg.Position{SystemID: 7, Timeline: 1, LSN: entries[:count].getEndLSN()})
		}
		requireNoError(t, l.Verify(t.Context()))
		requireNoError(t, l.Close())
	}
}

func TestConcurrentReadersReceiveEveryEntry(t *testing.T) {
	for seed := range 8 {
		random := newRandom(seed)
		entries := generateModel(random, 600)
		l := createTestLog(t, vfstest.NewMemory(), generateOptions(random))
		var group errgroup.Group
		for range 20 {
			after := entries[random.IntN(len(entries)/2)].header.EndLSN
			group.Go(func() error { return entries.followLog(t.Context(), l, after) })
		}
		for index, buffer := range entries.splitBuffers(random, 8) {
			requireNoError(t, l.Append(buffer))
			if index%50 == 0 {
				group.Go(l.Sync)
			}
		}
		requireNoError(t, l.Append(encodeEmptyEntry(entry.Heartbeat, entries.getEndLSN()+1)))
		requireNoError(t, group.Wait())
	}
}

// followLog reads from after, which may be above the log's end, until it passes the model's end.
func (m model) followLog(ctx context.Context, l *Log, after pg.LSN) error {
	reader, err := l.NewReader(ctx, after)
	if err != nil {
		return err
	}
	defer reader.Close()
	checker := newStreamChecker(after)
	for err == nil && checker.endLSN <= m.getEndLSN() {
		var messages []byte
		if messages, err = reader.Next(ctx); err == nil {
			err = entry.ForEachMessage(messages, checker.checkMessage)
		}
	}
	if err == nil && (!bytes.Equal(checker.normalized, m.encodeRange(after, m.getEndLSN())) || !isSameState(reader.GetState(), m.getStateAt(after))) {
		err = errors.New("the entries or the state differ from the model after LSN " + after.String())
	}
	return err
}

func TestEntryLargerThanAllBuffersSpansSegments(t *testing.T) {
	random := newRandom(1)
	filesystem := vfstest.NewMemory()
	table := newTestTable(0, 0)
	header := entry.Header{Kind: entry.Commit, Timeline: 1, LSN: 1500, EndLSN: 1600}
	large := modelEntry{header: header, state: testState, messages: [][]byte{entry.AppendBegin(nil, &header), entry.AppendTable(nil, table)}}
	for range 5000 {
		large.messages = append(large.messages, generateRow(random, table.ID))
	}
	largeRow := entry.Row{Table: table.ID, New: entry.AppendValue(nil, make([]byte, 2*maxRetainedBufferSize))}
	large.messages = append(large.messages, entrytest.AppendRow(nil, entry.MessageInsert, largeRow), entry.AppendEnd(nil))
	entries := model{large}
	options := Options{SegmentSize: 4000, BlockSize: 1000, TailSize: 2000}
	buffers := entries.splitBuffers(random, 10)

	l := createTestLog(t, filesystem, options)
	initialSize := l.GetSize()
	appendBuffers(t, l, buffers[:len(buffers)-1])
	requireNoError(t, l.Close())
	l = openTestLog(t, filesystem, options)
	requireEqual(t, "end after an incomplete entry", l.GetEnd(), testStart)
	requireEqual(t, "size after an incomplete entry", l.GetSize(), initialSize)

	appendBuffers(t, l, buffers)
	requireNoError(t, l.Sync())
	requireNoError(t, l.DeleteBefore(1599))
	requireEqual(t, "floor", l.GetFloor(), testStart.LSN)
	entries.requireContents(t, l, random, 2)
	requireNoError(t, l.DeleteBefore(1600))
	requireEqual(t, "floor", l.GetFloor(), 1600)
	entries.requireContents(t, l, random, 0)
	requireNoError(t, l.Close())
}

func TestIdleHeartbeatsDoNotGrowTheLog(t *testing.T) {
	filesystem := vfstest.NewMemory()
	l := createTestLog(t, filesystem, Options{})
	initialSize := l.GetSize()
	reader, err := l.NewReader(t.Context(), testStart.LSN)
	requireNoError(t, err)
	var heartbeat []byte
	for index := range 500 {
		heartbeat = encodeEmptyEntry(entry.Heartbeat, testStart.LSN+pg.LSN(index/2))
		requireNoError(t, l.Append(heartbeat))
		requireNoError(t, l.Sync())
		messages, err := reader.Next(t.Context())
		requireNoError(t, err)
		requireEqual(t, "heartbeat", string(messages), string(heartbeat))
	}
	requireEqual(t, "size", l.GetSize(), initialSize)

	l = openTestLog(t, filesystem.CloneAfterCrash(nil), Options{IsReadOnly: true})
	reader, err = l.NewReader(t.Context(), testStart.LSN+249)
	requireNoError(t, err)
	messages, err := reader.Next(t.Context())
	requireNoError(t, err)
	requireEqual(t, "heartbeat after a crash", string(messages), string(heartbeat))
	_, err = reader.Next(t.Context())
	requireErrorIs(t, err, io.EOF)
}

func TestStalledDiskReaderDelaysNobody(t *testing.T) {
	filesystem := vfstest.NewMemory()
	l, entries := createFilledLog(t, filesystem)
	stalled := make(chan struct{})
	resumed := make(chan struct{})
	var readCount atomic.Int64
	filesystem.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationRead && readCount.Add(1) == 1 {
			close(stalled)
			<-resumed
		}
		return nil
	})
	var group errgroup.Group
	group.Go(func() error { return entries.followLog(t.Context(), l, testStart.LSN) })
	<-stalled
	requireNoError(t, l.Append(encodeEmptyEntry(entry.Heartbeat, entries.getEndLSN()+1)))
	requireNoError(t, l.Sync())
	requireNoError(t, entries.followLog(t.Context(), l, testStart.LSN))
	close(resumed)
	requireNoError(t, group.Wait())
}

func TestReadersShareTheTail(t *testing.T) {
	l := createTestLog(t, vfstest.NewMemory(), Options{})
	requireNoError(t, l.Append(encodeEmptyEntry(entry.Commit, 2000)))
	var addresses [2]*byte
	for index := range addresses {
		reader, err := l.NewReader(t.Context(), testStart.LSN)
		requireNoError(t, err)
		messages, err := reader.Next(t.Context())
		requireNoError(t, err)
		addresses[index] = &messages[0]
	}
	requireEqual(t, "address", addresses[0], addresses[1])
}

func TestDeleteBeforeRaisesTheFloorDurably(t *testing.T) {
	filesystem := vfstest.NewMemory()
	l, entries := createFilledLog(t, filesystem)
	reader, err := l.NewReader(t.Context(), testStart.LSN)
	requireNoError(t, err)
	maxSize := l.GetSize() / 2
	requireEqual(t, "floor for the current size", l.GetFloorForSize(l.GetSize()), testStart.LSN)
	floor := l.GetFloorForSize(maxSize)

	snapshot := l.OpenSnapshot()
	requireNoError(t, l.DeleteBefore(floor))
	requireEqual(t, "floor while a snapshot is open", l.GetFloor(), testStart.LSN)
	snapshot.Close()

	filesystem.SetCapacity(0)
	requireNoError(t, l.DeleteBefore(floor))
	if size := l.GetSize(); size > maxSize || size < maxSize/2 {
		t.Fatalf("size is %d for maxSize %d", size, maxSize)
	}
	_, err = l.NewReader(t.Context(), floor-1)
	requireErrorIs(t, err, ErrBelowFloor)
	for err = nil; err == nil; {
		_, err = reader.Next(t.Context())
	}
	requireErrorIs(t, err, ErrBelowFloor)

	l = openTestLog(t, filesystem.CloneAfterCrash(nil), Options{})
	requireEqual(t, "floor after a crash", l.GetFloor(), floor)
	entries.requireContents(t, l, newRandom(1), 10)
	requireNoError(t, l.Close())
}

func TestOpenAndSeekReadOneSegment(t *testing.T) {
	filesystem := vfstest.NewMemory()
	l, entries := createFilledLog(t, filesystem)
	requireNoError(t, l.Close())
	var opened []string
	filesystem.SetHook(func(operation vfstest.Operation, path string) error {
		if operation == vfstest.OperationOpen && strings.HasSuffix(path, segmentSuffix) && !slices.Contains(opened, path) {
			opened = append(opened, path)
		}
		return nil
	})
	l = openTestLog(t, filesystem, Options{})
	requireEqual(t, "segments read by Open", len(opened), 1)
	_, err := l.NewReader(t.Context(), entries[100].header.EndLSN)
	requireNoError(t, err)
	requireEqual(t, "segments read by Open and a seek", len(opened), 2)
	requireNoError(t, l.Close())
}

func TestWaitingEndsWithCancellationOrClose(t *testing.T) {
	l := createTestLog(t, vfstest.NewMemory(), Options{})
	reader, err := l.NewReader(t.Context(), testStart.LSN)
	requireNoError(t, err)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = reader.Next(canceled)
	requireErrorIs(t, err, context.Canceled)
	requireErrorIs(t, l.WaitForLSN(canceled, 5000), context.Canceled)

	var group errgroup.Group
	group.Go(l.Close)
	_, err = reader.Next(t.Context())
	requireErrorIs(t, err, ErrClosed)
	requireNoError(t, group.Wait())
	requireErrorIs(t, l.WaitForLSN(t.Context(), 5000), ErrClosed)
	requireErrorIs(t, l.Append(nil), ErrClosed)
}

func TestAppendRejectsMalformedSequences(t *testing.T) {
	commit := encodeEmptyEntry(entry.Commit, 2000)
	row := generateRow(newRandom(1), 1)
	begin := commit[:len(commit)-entry.MessageHeaderSize]
	heartbeat := encodeEmptyEntry(entry.Heartbeat, 2000)
	for name, messages := range map[string][]byte{
		"row outside an entry":  row,
		"Begin inside an entry": slices.Concat(begin, begin),
		"row in a heartbeat":    slices.Concat(heartbeat[:len(heartbeat)-entry.MessageHeaderSize], row),
		"partial message":       begin[:10],
	} {
		l := createTestLog(t, vfstest.NewMemory(), Options{})
		if l.Append(messages) == nil || l.Append(commit) == nil || l.Sync() == nil {
			t.Errorf("%s: expected Append and later calls to fail", name)
		}
	}
}

func TestReadOnlyLogModifiesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "log")
	_, err := Open(vfs.OS, directory, Options{})
	requireErrorIs(t, err, ErrNoLog)
	random := newRandom(1)
	options := Options{SegmentSize: 2000, BlockSize: 500, TailSize: 1}
	entries := generateModel(random, 100)
	l, err := Create(vfs.OS, directory, testStart, testState, options)
	requireNoError(t, err)
	appendBuffers(t, l, entries[:50].splitBuffers(random, 10))
	requireNoError(t, l.Sync())
	appendBuffers(t, l, entries[50:].splitBuffers(random, 10))

	readOnly, err := Open(vfs.OS, directory, Options{IsReadOnly: true})
	requireNoError(t, err)
	requireEqual(t, "end", readOnly.GetEnd(), l.GetSyncedEnd())
	entries.requireContents(t, readOnly, random, 5)
	requireErrorIs(t, readOnly.Append(nil), errReadOnly)
	requireErrorIs(t, readOnly.DeleteBefore(entries.getEndLSN()), errReadOnly)
	requireNoError(t, readOnly.Close())
	requireNoError(t, l.Sync())
	entries.requireContents(t, l, random, 5)
	requireNoError(t, l.Close())
}

func TestSeekBelowARestoredHeartbeatInANewSegment(t *testing.T) {
	filesystem := vfstest.NewMemory()
	l := createTestLog(t, filesystem, Options{})
	appendBuffers(t, l, [][]byte{encodeEmptyEntry(entry.Commit, 2000), encodeEmptyEntry(entry.Heartbeat, 3000)})
	requireNoError(t, l.Close())
	l = openTestLog(t, filesystem, Options{SegmentSize: 1})
	commit := encodeEmptyEntry(entry.Commit, 4000)
	requireNoError(t, errors.Join(l.Append(commit), l.Sync()))
	entries := model{{header: entry.Header{Kind: entry.Commit, EndLSN: 4000}, messages: [][]byte{commit}, state: testState}}
	requireNoError(t, errors.Join(entries.compareRead(t, l, 2500), l.Close()))
}
