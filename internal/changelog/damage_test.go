package changelog

import (
	"errors"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
)

func TestDamageIsSkippedUnlessItHasDefinitions(t *testing.T) {
	type storedBlock struct {
		blockHeader
		offset int64
	}
	skippedCount, refusedCount := 0, 0
	for seed := range 100 {
		random := newRandom(seed)
		filesystem := vfstest.NewMemory()
		entries := generateModel(random, 40)
		l := createTestLog(t, filesystem, Options{BlockSize: 200})
		for _, messages := range entries.splitBuffers(random, 200) {
			requireNoError(t, l.Append(messages))
		}
		requireNoError(t, l.Sync())
		var blocks []storedBlock
		source := cursor{log: l}
		for definitionBlockCount := 0; source.offset < l.synced.syncedOffset && definitionBlockCount < 30; source.skipBlock() {
			requireNoError(t, source.readHeader())
			blocks = append(blocks, storedBlock{source.header, source.offset})
			definitionBlockCount += int(source.header.flags & flagDefinitions)
		}
		source.release()
		requireNoError(t, l.Close())

		first := 1 + random.IntN(len(blocks)-4)
		next := first + 1 + random.IntN(3)
		modifyFile(t, filesystem, l.getSegmentPath(l.segments[0]), func(data []byte) []byte {
			clear(data[blocks[first].offset : blocks[next].offset-1])
			return data
		})
		hasDefinitions := false
		for _, block := range blocks[first:next] {
			hasDefinitions = hasDefinitions || block.flags&flagDefinitions != 0
		}
		reopened, err := Open(filesystem, testDirectory, Options{IsReadOnly: true})
		if hasDefinitions {
			requireErrorIs(t, err, ErrCorrupt)
			refusedCount++
			continue
		}
		requireNoError(t, err)
		skippedCount++
		for _, lsn := range []pg.LSN{testStart.LSN, blocks[first].lastLSN, blocks[next-1].lastLSN, blocks[next].lastLSN} {
			if err := entries.compareRead(t, reopened, lsn); err != nil && (lsn == blocks[next].lastLSN || !errors.Is(err, ErrCorrupt)) {
				t.Fatalf("seed %d: read from LSN %s: %v", seed, lsn, err)
			}
		}
		requireErrorIs(t, reopened.Verify(t.Context()), ErrCorrupt)
	}
	if min(skippedCount, refusedCount) < 10 {
		t.Fatalf("expected at least 10 cases of each kind, actual %d skipped and %d refused", skippedCount, refusedCount)
	}
}
