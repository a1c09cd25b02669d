package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/relay/router"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkThousandStreams measures the CPU time of 1,000 streams without a network. Each takes a thousandth of the commits.
func BenchmarkThousandStreams(b *testing.B) {
	b.Run("filtered", func(b *testing.B) { measureStreams(b, nil) })
	b.Run("routed", func(b *testing.B) { measureStreams(b, &router.Router{}) })
}

func measureStreams(b *testing.B, shared *router.Router) {
	const streamCount, commitsPerRound, int4eq = 1000, 8000, 65
	g := newLogGenerator(0)
	state, table := g.generateState(), g.tables[0]
	state.Publications = nil
	for index := range uint64(streamCount) {
		filter := formatOperator(int4eq, datum.BoolOID, "{VAR :varattno 1 :vartype 23}", formatConstant(datum.Int4OID, binary.LittleEndian.AppendUint64(nil, index)))
		state.Publications = append(state.Publications, schema.Publication{
			Name: fmt.Sprintf("depot_%03d", index), Actions: schema.AllActions, Tables: []schema.PublishedTable{{OID: table.OID, Filter: filter}},
		})
	}
	log := createBusyLog(b, state)
	ctx, cancel := context.WithCancelCause(b.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel(nil)
	heartbeats := make(chan pg.LSN, streamCount)
	for _, subscribed := range state.Publications {
		recorded := &recordedStream{heartbeats: heartbeats}
		group.Go(func() {
			cancel(Run(ctx, Sender{
				Log: log, Router: shared, Publications: []string{subscribed.Name}, Position: 1, Relay: fixedFloorRelay{},
				Send: func(messages []byte) error { return recorded.recordMessages(ctx, messages) },
			}))
		})
	}
	runRound := func() {
		g.lsn += 10
		messages := buildEntry(entry.Commit, g.lsn, 0, entry.AppendTable(nil, table))
		for range commitsPerRound {
			g.lsn += 10
			tuple := entry.AppendNull(entry.AppendNull(entry.AppendValue(nil, binary.BigEndian.AppendUint32(nil, g.Uint32N(streamCount)))))
			messages = append(messages, buildEntry(entry.Commit, g.lsn, 0, entrytest.AppendRow(nil, entry.MessageInsert, entry.Row{Table: table.ID, New: tuple}))...)
		}
		g.lsn += 10
		if err := log.Append(append(messages, buildEntry(entry.Heartbeat, g.lsn, 0)...)); err != nil {
			b.Fatal(err)
		}
		for count := 0; count < streamCount; {
			select {
			case lsn := <-heartbeats:
				if lsn == g.lsn {
					count++
				}
			case <-ctx.Done():
				b.Fatal(context.Cause(ctx))
			}
		}
	}
	runRound() // the streams build their routes and join the feed
	startTime := readCPUTime(b)
	for b.Loop() {
		runRound()
	}
	b.ReportMetric(float64((readCPUTime(b)-startTime).Microseconds())/float64(b.N*commitsPerRound), "cpu-µs/commit")
}
