package changelog

import (
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/schema"
)

const benchmarkTransactionCount = 1 << 20

var getFreightBuffers = sync.OnceValue(func() [][]byte { return generateFreight(benchmarkTransactionCount) })

// writeFreightLog appends and syncs the freight buffers while readerCount readers follow the log.
func writeFreightLog(b *testing.B, directory string, readerCount int) (size int64) {
	l, err := Create(vfs.OS, directory, pg.Position{LSN: 1}, &schema.State{}, Options{})
	requireNoError(b, err)
	totalSize := 0
	for _, buffer := range getFreightBuffers() {
		totalSize += len(buffer)
	}
	var readers sync.WaitGroup
	for range readerCount {
		reader, err := l.NewReader(b.Context(), 1)
		requireNoError(b, err)
		readers.Go(func() {
			defer reader.Close()
			for readSize := 0; readSize < totalSize; {
				messages, err := reader.Next(b.Context())
				if err != nil {
					b.Error(err)
					return
				}
				readSize += len(messages)
			}
		})
	}
	for _, buffer := range getFreightBuffers() {
		requireNoError(b, l.Append(buffer))
	}
	readers.Wait()
	requireNoError(b, l.Close())
	b.ReportMetric(float64(totalSize)/benchmarkTransactionCount, "raw-B/txn")
	return l.GetSize()
}

func reportTransactionRate(b *testing.B) {
	b.ReportMetric(float64(b.N)*benchmarkTransactionCount/b.Elapsed().Seconds(), "txn/s")
}

func BenchmarkAppend(b *testing.B) {
	for name, readerCount := range map[string]int{"no readers": 0, "100 readers": 100} {
		b.Run(name, func(b *testing.B) {
			getFreightBuffers()
			var size int64
			for b.Loop() {
				size = writeFreightLog(b, b.TempDir(), readerCount)
			}
			b.ReportMetric(float64(size)/benchmarkTransactionCount, "B/txn")
			reportTransactionRate(b)
		})
	}
}

func openFreightLog(b *testing.B) *Log {
	directory := b.TempDir()
	writeFreightLog(b, directory, 0)
	l, err := Open(vfs.OS, directory, Options{IsReadOnly: true})
	requireNoError(b, err)
	return l
}

func BenchmarkReadFromDisk(b *testing.B) {
	l := openFreightLog(b)
	for b.Loop() {
		reader, err := l.NewReader(b.Context(), 1)
		for err == nil {
			_, err = reader.Next(b.Context())
		}
		if !errors.Is(err, io.EOF) {
			b.Fatal(err)
		}
	}
	reportTransactionRate(b)
}

func BenchmarkSeek(b *testing.B) {
	l := openFreightLog(b)
	startLSN := newFreightGenerator().lsn
	for b.Loop() {
		reader, err := l.NewReader(b.Context(), startLSN+rand.N(l.GetEnd().LSN-startLSN))
		requireNoError(b, err)
		reader.Close()
	}
}
