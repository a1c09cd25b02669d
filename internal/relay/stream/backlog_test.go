package stream

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/relay/router"
)

// writeBacklog returns a log that has the results of generateMessages in its files, and then a heartbeat.
func writeBacklog(t testing.TB, g *logGenerator, state *schema.State, options changelog.Options, count int, generateMessages func() []byte) *changelog.Log {
	t.Helper()
	options.TailSize = 1
	log, err := changelog.Create(vfstest.NewMemory(), "log", pg.Position{SystemID: 1, Timeline: 1, LSN: 1}, state, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	for ; count > 0 && err == nil; count-- {
		err = log.Append(generateMessages())
	}
	if g.lsn += 10; err == nil {
		err = log.Append(buildEntry(entry.Heartbeat, g.lsn, 0))
	}
	if err == nil {
		err = log.Sync()
	}
	if err != nil {
		t.Fatal(err)
	}
	return log
}

// readBacklog returns the stream up to the end of its log.
func readBacklog(t testing.TB, sender Sender) []byte {
	t.Helper()
	ctx, cancel := context.WithCancelCause(t.Context())
	recorded := &recordedStream{heartbeats: make(chan pg.LSN)}
	sender.Position, sender.Relay, sender.Send = 1, fixedFloorRelay{}, func(messages []byte) error { return recorded.recordMessages(ctx, messages) }
	done := make(chan struct{})
	go func() {
		defer close(done)
		cancel(Run(ctx, sender))
	}()
	for lsn := pg.LSN(0); lsn+10 < sender.Log.GetEnd().LSN; {
		select {
		case lsn = <-recorded.heartbeats:
		case <-ctx.Done():
			t.Fatal(context.Cause(ctx))
		}
	}
	cancel(nil)
	<-done
	return recorded.messages
}

func TestScannedBacklogsEqualFilteredBacklogs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		g := newLogGenerator(seed)
		unpublished := *itemTable
		unpublished.OID += 100
		table := unpublished.Seal()
		// The wide rows keep the selected share low, so that the scanner does not pause.
		row := entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: table.ID, New: entry.AppendValue(nil, make([]byte, 300))})
		log := writeBacklog(t, g, g.generateState(), changelog.Options{BlockSize: 8 << 10 << (2 * seed), SegmentSize: 32 << 10}, 4000, func() []byte {
			messages := g.generateEntry()
			var definition []byte
			if !g.isDefined[table.ID] {
				g.isDefined[table.ID], definition = true, entry.AppendTable(nil, table)
			}
			g.lsn += 10
			return append(messages, buildEntry(entry.Commit, g.lsn, 0, definition, row)...)
		})
		for index := range routedStreamCount {
			sender := Sender{Log: log, Publications: []string{fmt.Sprintf("depot_%02d", index)}, IsTwoPhase: index%2 == 0}
			expected := readBacklog(t, sender)
			sender.Router = &router.Router{}
			if actual := readBacklog(t, sender); !bytes.Equal(expected, actual) {
				t.Errorf("seed %d, depot_%02d: the scanned stream of %d bytes differs from the filtered stream of %d bytes", seed, index, len(actual), len(expected))
			}
		}
	}
}

// BenchmarkBacklog measures a stream that takes a share of the single-row commits of a backlog.
func BenchmarkBacklog(b *testing.B) {
	const commitCount, commitsPerHeartbeat, int4eq = 4_000_000, 800, 65
	for _, depotCount := range []uint32{1000, 12, 1} {
		g := newLogGenerator(0)
		state, table := g.generateState(), g.tables[0]
		filter := formatOperator(int4eq, datum.BoolOID, "{VAR :varattno 1 :vartype 23}", formatConstant(datum.Int4OID, make([]byte, 8)))
		state.Publications[0].Actions, state.Publications[0].Tables = schema.AllActions, []schema.PublishedTable{{OID: table.OID, Filter: filter}}
		definition := entry.AppendTable(nil, table)
		log := writeBacklog(b, g, state, changelog.Options{}, commitCount/commitsPerHeartbeat, func() (messages []byte) {
			for range commitsPerHeartbeat {
				g.lsn += 10
				tuple := entry.AppendValue(nil, binary.BigEndian.AppendUint32(nil, g.Uint32N(depotCount)))
				tuple = entry.AppendValue(entry.AppendValue(tuple, binary.BigEndian.AppendUint32(nil, g.Uint32())), fmt.Appendf(nil, "%016x", g.Uint64()))
				messages = append(messages, buildEntry(entry.Commit, g.lsn, 0, definition, entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: table.ID, New: tuple}))...)
				definition = nil
			}
			g.lsn += 10
			return append(messages, buildEntry(entry.Heartbeat, g.lsn, 0)...)
		})
		for name, shared := range map[string]*router.Router{"filtered": nil, "scanned": {}} {
			b.Run(fmt.Sprintf("depots=%d/%s", depotCount, name), func(b *testing.B) {
				startTime := readCPUTime(b)
				for b.Loop() {
					readBacklog(b, Sender{Log: log, Router: shared, Publications: []string{"depot_00"}})
				}
				b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N*commitCount), "cpu-ns/commit")
			})
		}
	}
}
