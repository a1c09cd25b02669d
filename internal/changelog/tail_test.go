package changelog

import (
	"bytes"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/format/entry"
)

func TestEvictedBufferIsReusedOnlyWithoutReaders(t *testing.T) {
	l := createTestLog(t, vfstest.NewMemory(), Options{BlockSize: 500, TailSize: 1})
	lsn := l.GetEnd().LSN
	reader, err := l.NewReader(t.Context(), lsn)
	requireNoError(t, err)
	defer reader.Close()
	appendEntry := func() {
		lsn += pg.LSN(8)
		requireNoError(t, l.Append(encodeEmptyEntry(entry.Commit, lsn)))
	}
	appendEntry()
	held, err := reader.Next(t.Context())
	requireNoError(t, err)
	expected := bytes.Clone(held)

	for range 2000 {
		appendEntry()
	}
	requireNoError(t, l.Sync())
	l.mutex.Lock()
	hasFreeBuffer := len(l.tail.freeBuffers) > 0
	l.mutex.Unlock()
	for range 2000 {
		appendEntry()
	}
	requireEqual(t, "a buffer was kept for reuse", hasFreeBuffer, true)
	requireEqual(t, "messages that a reader holds", string(held), string(expected))
}
