package relay_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

// startFourteenSubscriptions starts subscribers that share one server.
func startFourteenSubscriptions(b *testing.B) *topology.Topology {
	server := pgserver.StartForTest(b, pgserver.Options{Settings: map[string]string{"max_connections": "500"}})
	options := newItemOptions()
	options.RelayKeys = nil
	for index := range 14 {
		options.Subscriptions = append(options.Subscriptions, topology.Subscription{Name: fmt.Sprint("copy", index), Publications: []string{"items"}, Server: server})
	}
	return topology.StartForTest(b, options)
}

func queryNumber(b *testing.B, database topology.Database, expression string) float64 {
	number, err := strconv.ParseFloat(database.MustQueryText(b, "SELECT "+expression), 64)
	requireNoError(b, err)
	return number
}

func readIdleCounters(b *testing.B, top *topology.Topology) map[string]float64 {
	readCPUSeconds := func(pid int) float64 {
		duration, err := process.ReadCPUTime(pid)
		requireNoError(b, err)
		return duration.Seconds()
	}
	const nextXID = "pg_snapshot_xmax(pg_current_snapshot())"
	counters := map[string]float64{
		"relay-cores":       readCPUSeconds(top.Relays[0].GetPID()),
		"publisher-XIDs/s":  queryNumber(b, top.Publisher, nextXID),
		"subscriber-XIDs/s": queryNumber(b, top.Subscribers[0].Database, nextXID),
	}
	for _, subscriber := range top.Subscribers {
		counters["applier-cores"] += readCPUSeconds(subscriber.Applier.GetPID())
	}
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", top.Relays[0].GetPID()))
	requireNoError(b, err)
	fields := strings.Fields(string(text))
	counters["relay-written-B/s"], err = strconv.ParseFloat(fields[slices.Index(fields, "write_bytes:")+1], 64)
	requireNoError(b, err)
	return counters
}

func BenchmarkIdle(b *testing.B) {
	top := startFourteenSubscriptions(b)
	time.Sleep(20 * time.Second) // the publisher logs its running transactions 15 s after the last write
	before := readIdleCounters(b, top)
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	for unit, after := range readIdleCounters(b, top) {
		b.ReportMetric((after-before[unit])/b.Elapsed().Seconds(), unit)
	}
}

// startClockWriter stores the current time in the table item every 10 ms, until the benchmark ends.
func startClockWriter(b *testing.B, top *topology.Topology) {
	const statement = "INSERT INTO item VALUES (0, clock_timestamp()) ON CONFLICT (id) DO UPDATE SET payload = excluded.payload"
	conn := top.Publisher.ConnectForTest(b)
	pgserver.MustExec(b, conn, statement)
	var goroutines sync.WaitGroup
	b.Cleanup(goroutines.Wait)
	goroutines.Go(func() {
		for b.Context().Err() == nil {
			if _, err := conn.Exec(context.Background(), statement); err != nil {
				b.Error(err)
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	requireNoError(b, top.WaitUntilApplied(b.Context()))
}

// observeLag passes the age of the subscriber's clock row to observe, until that returns false.
func observeLag(b *testing.B, subscriber *topology.Subscriber, observe func(lag time.Duration) bool) {
	conn := subscriber.ConnectForTest(b)
	for observe(time.Since(pgserver.MustQueryValue[time.Time](b, conn, "SELECT payload::timestamptz FROM item WHERE id = 0"))) {
		time.Sleep(5 * time.Millisecond)
	}
}

func BenchmarkSlotWritesDuringPrepare(b *testing.B) {
	top := startFourteenSubscriptions(b)
	top.Publisher.MustExec(b, "BEGIN; INSERT INTO extra VALUES (1); PREPARE TRANSACTION 'pending'")
	startClockWriter(b, top)
	for b.Loop() {
		for range 600 {
			top.Publisher.MustExec(b, "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 200000))")
			time.Sleep(100 * time.Millisecond)
		}
	}
	b.ReportMetric(queryNumber(b, top.Publisher, "pg_stat_get_tuples_updated('pgfanout.slots'::regclass)"), "row-versions")
	b.ReportMetric(queryNumber(b, top.Publisher, "pg_relation_size('pgfanout.slots')"), "table-B")
}

// BenchmarkRelayLoss reports the highest lag after a fault of the relay that serves the stream.
func BenchmarkRelayLoss(b *testing.B) {
	for _, fault := range []string{"none", "kill", "pause", "silent publisher link"} {
		b.Run(fault, func(b *testing.B) {
			options := newItemOptions("copy")
			options.RelayCount = 2
			top := topology.CreateForTest(b, options)
			var links []*proxy.Proxy
			for _, relay := range top.Relays {
				link := startProxy(b, top.Publisher.Server.GetAddress())
				links = append(links, link)
				top.Keys["publisher"] = topology.Keys{"dsn": fmt.Sprint(top.Publisher.GetDSN(), " port=", link.GetPort())}
				requireNoError(b, top.WriteConfigTo(top.ConfigPath+relay.Name))
				relay.Options.Arguments = append(relay.Options.Arguments, "-c", top.ConfigPath+relay.Name)
			}
			requireNoError(b, top.StartDaemons(b.Context()))
			waitForCheckpoint(b, top, top.Relays...)
			startClockWriter(b, top)
			time.Sleep(time.Second)
			index := slices.IndexFunc(top.Relays, func(relay *topology.Relay) bool { return strings.Contains(relay.ReadLog(), "stream started") })
			map[string]func(){
				"none": func() {},
				"kill": top.Relays[index].Kill, "pause": top.Relays[index].Pause, "silent publisher link": func() { links[index].Silence(proxy.BothDirections) },
			}[fault]()
			var maxLag time.Duration
			for b.Loop() {
				deadline := time.Now().Add(5 * time.Second)
				observeLag(b, top.Subscribers[0], func(lag time.Duration) bool {
					maxLag = max(maxLag, lag)
					return time.Now().Before(deadline)
				})
			}
			b.ReportMetric(float64(maxLag.Milliseconds()), "max-lag-ms")
			b.ReportMetric(float64(strings.Count(top.Relays[1-index].ReadLog(), "stream started")), "failovers")
		})
	}
}

// BenchmarkPartition reports the time from the end of a partition until changes arrive again. It drops
// packets, which a proxy cannot do, so it runs only in an empty network namespace: unshare --net go test.
func BenchmarkPartition(b *testing.B) {
	interfaces, err := net.Interfaces()
	requireNoError(b, err)
	if slices.ContainsFunc(interfaces, func(found net.Interface) bool { return found.Flags&net.FlagUp != 0 }) {
		b.Skip("expected a new network namespace")
	}
	runShell := func(b *testing.B, format string, arguments ...any) {
		if output, err := exec.Command("sh", "-ec", fmt.Sprintf(format, arguments...)).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, output)
		}
	}
	// Routing table 9 leads to a device that nothing reads.
	runShell(b, `ip link set lo up; ip tuntap add sink mode tun; ip link set sink up; sysctl -w net.ipv4.conf.all.route_localnet=1
		ip route add default dev sink table 9 src 127.0.0.1; ip rule add pref 100 table local; ip rule del pref 0`)
	for _, target := range []string{"publisher", "relay", "subscriber"} {
		b.Run(target, func(b *testing.B) {
			top := topology.CreateForTest(b, newItemOptions("copy"))
			subscriber := top.Subscribers[0]
			_, relayPort, _ := strings.Cut(top.Relays[0].Address, ":")
			ports := map[string]any{
				"publisher": startProxy(b, top.Publisher.Server.GetAddress()).GetPort(),
				"relay":     relayPort, "subscriber": startProxy(b, subscriber.Server.GetAddress()).GetPort(),
			}
			subscriber.Keys = topology.Keys{"dsn": fmt.Sprint(subscriber.GetDSN(), " port=", ports["subscriber"])}
			setPublisherDSN(b, top, fmt.Sprint(top.Publisher.GetDSN(), " port=", ports["publisher"]))
			requireNoError(b, top.StartDaemons(b.Context()))
			startClockWriter(b, top)
			for b.Loop() {
				runShell(b, "for side in sport dport; do ip rule add pref 1 $side %v table 9; done", ports[target])
				time.Sleep(14 * time.Second) // just beyond the sixth retransmission
				runShell(b, "ip rule del pref 1; ip rule del pref 1")
				healedAt := time.Now()
				observeLag(b, subscriber, func(lag time.Duration) bool { return lag > time.Since(healedAt) })
				b.ReportMetric(float64(time.Since(healedAt).Milliseconds()), "recovery-ms")
			}
		})
	}
}

// BenchmarkLightLoad measures from a commit's timestamp to its arrival on a stream, at 2,000 txn/s.
func BenchmarkLightLoad(b *testing.B) {
	options := newItemOptions()
	options.RelayKeys = nil
	top := topology.StartForTest(b, options)
	relay := top.Relays[0]
	waitForCheckpoint(b, top, relay)
	stream, err := newClient(b, &config.Config{}, relay.Address, credential.Identity{}).OpenLog(b.Context(), markPosition(b, top))
	requireNoError(b, err)
	defer stream.Close()
	script := filepath.Join(top.Publisher.Server.Directory, "insert.sql")
	requireNoError(b, os.WriteFile(script, []byte("INSERT INTO item DEFAULT VALUES"), 0o644))
	var latencies []time.Duration
	observeMessage := func(message entry.Message) error {
		var header entry.Header
		if message.GetKind() == entry.MessageBegin && entry.ParseBegin(message, &header) == nil && header.Kind == entry.Commit {
			latencies = append(latencies, time.Since(header.Time.ToTime()))
		}
		return nil
	}
	for b.Loop() {
		var load errgroup.Group
		load.Go(func() error {
			_, err := top.Publisher.Server.RunProgram(b.Context(), "pgbench", "-n", "-c8", "-t1250", "-R2000", "-f", script, top.Publisher.GetDSN())
			if err != nil {
				stream.Close()
			}
			return err
		})
		for expectedCount := len(latencies) + 8*1250; len(latencies) < expectedCount; {
			messages, err := stream.Receive()
			requireNoError(b, errors.Join(err, entry.ForEachMessage(messages, observeMessage)))
		}
		requireNoError(b, load.Wait())
	}
	slices.Sort(latencies)
	cpuTime, err := process.ReadCPUTime(relay.GetPID())
	requireNoError(b, err)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(cpuTime.Seconds()/b.Elapsed().Seconds(), "relay-cores")
}
