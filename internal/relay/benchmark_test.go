package relay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/publisher"
	"pgfanout/testbed/load"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
	"pgfanout/testbed/topology"
	"pgfanout/testbed/workload"
)

// waitForRelay polls without the delays of waitUntil, and returns the time at which isExpected held.
func waitForRelay(b *testing.B, relay *topology.Relay, isExpected func(protocol.RelayStatus) bool) time.Time {
	client := newClient(b, &config.Config{}, relay.Address, credential.Identity{})
	for {
		if status, err := client.GetStatus(b.Context()); err == nil && isExpected(status.Relay) {
			return time.Now()
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// BenchmarkIngest restarts a relay from the same checkpoint before a backlog of freight transactions.
// It reports the median run, and for comparison the rate at which the WAL can merely be received.
func BenchmarkIngest(b *testing.B) {
	const transactionCount = 2_000_000
	freight, err := workload.Load("freight")
	requireNoError(b, err)
	top := topology.CreateForTest(b, topology.NewWorkloadOptions(freight, 0))
	relay := top.Relays[0]
	backup := filepath.Join(top.Directory, "backup")
	requireNoError(b, relay.Start())
	waitForCheckpoint(b, top, relay)
	requireNoError(b, relay.Stop(b.Context()))
	requireNoError(b, os.Rename(relay.DataDirectory, backup))
	top.Publisher.MustExec(b, "SELECT pg_copy_physical_replication_slot(slot_name, 'backlog') FROM pg_replication_slots")
	startLSN := markPosition(b, top)
	_, err = load.Run(b.Context(), load.Options{DSN: top.Publisher.GetDSN(), Workload: freight, TransactionCount: transactionCount, TwoPhaseShare: 0.01})
	requireNoError(b, err)
	endLSN := markPosition(b, top)

	samples := map[string][]float64{}
	for b.Loop() {
		requireNoError(b, os.RemoveAll(relay.DataDirectory))
		requireNoError(b, os.CopyFS(relay.DataDirectory, os.DirFS(backup)))
		launchedAt := time.Now()
		requireNoError(b, relay.Start())
		startedAt := waitForRelay(b, relay, func(status protocol.RelayStatus) bool { return status.State == protocol.RelayStreaming })
		endedAt := waitForRelay(b, relay, func(status protocol.RelayStatus) bool { return status.EndLSN >= endLSN })
		cpuTime, err := process.ReadCPUTime(relay.GetPID())
		requireNoError(b, err)
		peakRSS, err := process.ReadPeakRSS(relay.GetPID())
		requireNoError(b, err)
		relay.Kill()
		for unit, value := range map[string]float64{
			"txn/s": transactionCount / endedAt.Sub(startedAt).Seconds(), "cpu-ns/txn": float64(cpuTime) / transactionCount,
			"start-ms": startedAt.Sub(launchedAt).Seconds() * 1000, "RSS-MiB": float64(peakRSS >> 20),
			"receive-only-txn/s": transactionCount / measureReceiveTime(b, top, startLSN, endLSN).Seconds(),
		} {
			samples[unit] = append(samples[unit], value)
		}
	}
	for unit, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
		b.Logf("%s: %.0f", unit, values)
	}
	b.ReportMetric(float64(endLSN-startLSN)/transactionCount, "WAL-bytes/txn")
}

func measureReceiveTime(b *testing.B, top *topology.Topology, startLSN, endLSN pg.LSN) time.Duration {
	hosts, err := publisher.ParseHosts(top.Publisher.GetDSN())
	requireNoError(b, err)
	stream, err := hosts[0].StartWALStream(b.Context(), 1, startLSN)
	requireNoError(b, err)
	defer stream.Close()
	startedAt := time.Now()
	buffer := make([]byte, 512<<10)
	for lsn := startLSN; lsn < endLSN; {
		size, err := stream.Read(buffer)
		requireNoError(b, err)
		lsn += pg.LSN(size)
	}
	return time.Since(startedAt)
}

// BenchmarkLatency measures the time from the acknowledgment of a commit to its arrival on a stream.
// The commits are too far apart for the relay to coalesce them.
func BenchmarkLatency(b *testing.B) {
	for _, name := range []string{"no standby", "asynchronous standby", "synchronous standby"} {
		b.Run(name, func(b *testing.B) {
			options := newItemOptions("copy")
			options.PublisherOptions.Settings = map[string]string{"fsync": "on"}
			top := topology.CreateForTest(b, options)
			if name != "no standby" {
				alterSystem(b, startStandby(b, top), "fsync", "on")
			}
			if name == "synchronous standby" {
				requireSynchronous(b, top)
			}
			requireNoError(b, top.Relays[0].Start())
			waitForCheckpoint(b, top, top.Relays[0])
			requireNoError(b, top.StartDaemons(b.Context()))
			top.Subscribers[0].Applier.Kill()
			status := waitForStatus(b, top.Relays[0], "any status", func(*protocol.Status) bool { return true }).Relay
			position := pg.Position{SystemID: status.SystemID, Timeline: status.Timeline, LSN: status.EndLSN}
			stream, err := newClient(b, &config.Config{}, top.Relays[0].Address, credential.Identity{}).
				OpenStream(b.Context(), protocol.StreamRequest{Subscription: "copy", Generation: readGeneration(b, top, "copy"), Position: position})
			requireNoError(b, err)
			defer stream.Close()
			conn := top.Publisher.ConnectForTest(b)
			var latencies []time.Duration
			for b.Loop() {
				time.Sleep(10 * time.Millisecond)
				payload := pgserver.MustQueryValue[[]byte](b, conn, "INSERT INTO item (payload) VALUES (gen_random_uuid()) RETURNING payload")
				committedAt := time.Now()
				for messages := []byte(nil); !bytes.Contains(messages, payload); {
					messages, err = stream.Receive()
					requireNoError(b, err)
				}
				latencies = append(latencies, time.Since(committedAt))
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
		})
	}
}
