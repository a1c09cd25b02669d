package publication

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
)

// BenchmarkProcess filters transactions of three rows with nine columns, from 12 regions in random order.
func BenchmarkProcess(b *testing.B) {
	const transactionCount, rowsPerTransaction = 2000, 3
	for _, benchmark := range []struct{ name, publication string }{
		{"unpublished", ""}, {"rejected", "1?1=99"}, {"rejected_by_text", "1?8=nowhere"}, {"rejected_by_arithmetic", "1?1/99"},
		{"one_region", "1?1=1"}, {"all", "1"}, {"column_list", "1:1,2,3,5,6,9"},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			s := newScript()
			random := rand.New(rand.NewPCG(1, 1))
			runCommands(s, "table orders 1 region* id* a status:text b:text c:text d destination*:text e:text; publication p "+
				benchmark.publication+"; start p")
			filter := NewFilter([]string{"p"}, s.state, nil)
			table := s.tables["orders"]
			output := must(filter.Process(nil, entry.AppendTable(nil, table)))
			var log []byte
			for id := range transactionCount {
				row := entry.Row{Table: table.ID, New: parseTuple(fmt.Sprintf(
					"%d,%d,7,created,twelve_bytes,eight_b.,1,a_destination_of_some_length,eight_b.", 1+random.IntN(12), id))}
				log = entry.AppendBegin(log, &entry.Header{Kind: entry.Commit})
				for _, kind := range [rowsPerTransaction]entry.MessageKind{entry.MessageUpdate, entry.MessageInsert, entry.MessageUpdate} {
					log = entrytest.AppendRow(log, kind, row)
				}
				log = entry.AppendEnd(log)
			}
			output = must(filter.Process(output, log))
			b.ReportAllocs()
			for b.Loop() {
				output = must(filter.Process(output[:0], log))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transactionCount*rowsPerTransaction), "ns/row")
		})
	}
}

// BenchmarkSchemaChange filters a transaction that alters one of 10,000 published tables.
func BenchmarkSchemaChange(b *testing.B) {
	const tableCount, partitionsPerRoot = 10000, 100
	for _, layout := range []string{"plain", "partitioned"} {
		b.Run(layout, func(b *testing.B) {
			s := newScript()
			for oid := 1; oid <= tableCount; oid++ {
				line := fmt.Sprintf("table t%d %d id* a b c d e f g h i", oid, oid)
				if rootOID := oid - (oid-1)%partitionsPerRoot; layout == "partitioned" && rootOID == oid {
					line += " /partitioned"
				} else if layout == "partitioned" {
					line += fmt.Sprintf(" /parent=%d", rootOID)
				}
				runCommands(s, line)
			}
			runCommands(s, "publication p /all /via_root; start p")
			filter := NewFilter([]string{"p"}, s.state, nil)
			change := &schema.Change{Publications: s.state.Publications, Relations: []schema.Relation{s.state.Relations.Get(2)}}
			log := entry.AppendEnd(entry.AppendSchema(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit}), change))
			b.ReportAllocs()
			for b.Loop() {
				must(filter.Process(nil, log))
			}
		})
	}
}
