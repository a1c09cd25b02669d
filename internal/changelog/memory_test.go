package changelog

import (
	"bytes"
	"testing"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/rowfile"
)

// Readers fall out of the tail inside blocks, and their number falls below the limit inside blocks too.
func TestManyReadersReceiveSmallResults(t *testing.T) {
	random := newRandom(1)
	filesystem := vfstest.NewMemory()
	l := createTestLog(t, filesystem, Options{SegmentSize: 20_000, BlockSize: 4 * limitedResultSize, TailSize: 8 * limitedResultSize})
	generateRows := func() (rows []byte) {
		for range 1 + random.IntN(100) {
			rows = entry.FinishMessage(append(entry.StartRow(rows, entry.MessageInsert, 1), bytes.Repeat([]byte{byte(random.Int())}, random.IntN(2000))...), len(rows))
		}
		return rows
	}
	receivedSizes := map[*Reader]int{}
	for range maxUnlimitedReaderCount + 8 {
		reader, err := l.NewReader(t.Context(), l.GetEnd().LSN)
		requireNoError(t, err)
		receivedSizes[reader] = 0
	}
	var expected []byte
	readOnce := func(reader *Reader) {
		messages, err := reader.Next(t.Context())
		requireNoError(t, err)
		if !bytes.HasPrefix(expected[receivedSizes[reader]:], messages) || l.HasManyReaders() && len(messages) > limitedResultSize {
			t.Fatalf("unexpected result of %d bytes at byte %d, with %d readers", len(messages), receivedSizes[reader], len(receivedSizes))
		}
		receivedSizes[reader] += len(messages)
	}
	for range 20 {
		id := entry.RowFile{EndLSN: l.GetEnd().LSN + 10, Number: 1}
		start := append(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, Timeline: 1, LSN: id.EndLSN - 1, EndLSN: id.EndLSN}), generateRows()...)
		blockRows := generateRows()
		file := rowfile.AppendBlock(nil, blockRows, 0)
		requireNoError(t, vfs.ReplaceFile(filesystem, "rows", file))
		requireNoError(t, l.LinkRowFile(id, "rows", int64(len(file))))
		expected = entry.AppendEnd(append(append(expected, start...), blockRows...))
		requireNoError(t, l.Append(entry.AppendEnd(entry.AppendRowBlock(start, entry.RowBlock{File: id}))))
		for reader := range receivedSizes {
			for count := random.IntN(16); count > 0 && receivedSizes[reader] < len(expected); count-- {
				readOnce(reader)
			}
		}
		if random.IntN(3) == 0 {
			requireNoError(t, l.Sync())
		}
	}
	for len(receivedSizes) > 0 {
		for reader, size := range receivedSizes {
			if size < len(expected) {
				readOnce(reader)
			} else {
				reader.Close()
				delete(receivedSizes, reader)
			}
		}
	}
}
