package wal_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

func summarizeRecord(record *wal.Record) string {
	summary := fmt.Sprint(record.LSN, record.EndLSN, record.XID, record.TopLevelXID, record.ResourceManager, record.Info, crc32.ChecksumIEEE(record.MainData))
	for _, block := range record.Blocks {
		summary += fmt.Sprint(" ", block.File, block.Number, block.ID, crc32.ChecksumIEEE(block.Data), crc32.ChecksumIEEE(block.Image))
	}
	return summary
}

func TestBatchesStayValidWhileTheReaderContinues(t *testing.T) {
	source := recordWAL(t, 18, mixedQueries...)
	var expected []string
	requireNoError(t, source.visitRecords(len(source.data), func(record *wal.Record) { expected = append(expected, summarizeRecord(record)) }))
	for _, maxFeedSize := range []int{50, 20_000, 1 << 20} {
		reader, err := wal.NewReader(source.cluster, source.cursor)
		requireNoError(t, err)
		random := rand.New(rand.NewPCG(0, 0))
		var actual []string
		var batches [8]wal.Batch
		for offset := 0; offset < len(source.data); {
			for index := range batches {
				size := min(1+random.IntN(maxFeedSize), len(source.data)-offset)
				requireNoError(t, reader.ReadBatch(&batches[index], source.cursor.LSN+pg.LSN(offset), source.data[offset:offset+size]))
				offset += size
			}
			for index := range batches {
				for _, record := range batches[index].Records {
					actual = append(actual, summarizeRecord(&record))
				}
				batches[index].Release()
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("maxFeedSize %d: the %d records differ from the %d that were read in large buffers", maxFeedSize, len(actual), len(expected))
		}
	}
}
