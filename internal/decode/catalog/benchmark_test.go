package catalog

import (
	"fmt"
	"runtime"
	"strconv"
	"testing"

	"pgfanout/internal/decode/wal"
	"pgfanout/testbed/pgserver"
)

// BenchmarkMirror runs on schemas whose tables have a primary key, a TOAST relation and ten columns.
func BenchmarkMirror(b *testing.B) {
	for _, tableCount := range []int{100, 10000} {
		b.Run(fmt.Sprintf("tables=%d", tableCount), func(b *testing.B) {
			p := startPublisher(b, pgserver.Options{})
			p.execSQL(fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..%d LOOP
				EXECUTE format('CREATE TABLE t%%s (id int PRIMARY KEY, a text, b int, c int, d int, e date, f bool, g uuid, h jsonb, i numeric)', n);
				COMMIT; END LOOP; END $$`, tableCount), "CHECKPOINT")
			p.startMirror()
			runMirrorBenchmarks(b, p)
		})
	}
}

func getHeapSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func runMirrorBenchmarks(b *testing.B, p *publisher) {
	m := p.Mirror
	oid := p.queryOID("t1")
	file := wal.RelFileLocator{Tablespace: 1663, Database: p.Database, FileNode: oid}
	b.Run("ObserveAndResolveUserRow", func(b *testing.B) {
		record := &wal.Record{ResourceManager: wal.ManagerHeap, Blocks: []wal.Block{{File: file}}}
		for b.Loop() {
			if _, err := m.Resolve(file, sampleXID); err != nil || m.Observe(record, sampleXID) != nil {
				b.Fatal("expected no error")
			}
		}
	})
	b.Run("CommitRenamedColumn", func(b *testing.B) {
		before := m.committed.listRows(pgAttribute, oid)[1]
		for count := 0; b.Loop(); count++ {
			after := before
			after[attributeName] = strconv.AppendInt(nil, int64(count), 10)
			m.transactions[sampleXID] = newTransaction(m.committed.committed)
			m.transactions[sampleXID].applyChange(sampleXID, pgAttribute, &before, &after)
			if m.Commit(sampleXID, nil) == nil {
				b.Fatal("expected a change")
			}
		}
	})
	var encoded []byte
	for _, hasChanged := range []bool{true, false} {
		b.Run(fmt.Sprintf("AppendCheckpoint/changed=%t", hasChanged), func(b *testing.B) {
			for b.Loop() {
				if hasChanged {
					m.encodedRows = nil
				}
				encoded = m.AppendCheckpoint(encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
	b.Run("ReadCheckpoint", func(b *testing.B) {
		var restored *Mirror
		initialSize := getHeapSize()
		for b.Loop() {
			restored, _ = ReadCheckpoint(encoded)
		}
		b.ReportMetric(float64(getHeapSize()-initialSize), "heap-bytes")
		requireEqual(b, "relation count", len(m.committed.relations), len(restored.committed.relations))
	})
	b.Run("LoadState", func(b *testing.B) {
		for b.Loop() {
			_, err := LoadState(b.Context(), p.observer)
			p.requireSuccess(err)
		}
	})
}
