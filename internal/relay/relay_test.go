package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

// runInProcess runs relay1 until the test ends, and returns its metrics.
func runInProcess(t *testing.T, cfg *config.Config, filesystem vfs.FS) *prometheus.Registry {
	t.Helper()
	registry := prometheus.NewRegistry()
	result := make(chan error)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	go func() { result <- relay.RunOnFilesystem(t.Context(), cfg, "relay1", logger, registry, filesystem) }()
	t.Cleanup(func() { requireNoError(t, <-result) })
	return registry
}

func setPublisherDSN(t testing.TB, top *topology.Topology, dsn string) {
	t.Helper()
	top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": dsn}}
	requireNoError(t, top.WriteConfig())
}

func TestRoleWithoutSuperuser(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		options := newItemOptions("copy")
		options.PublisherOptions.Version = version
		options.PublisherSQL += "; CREATE ROLE fanout LOGIN; INSERT INTO item DEFAULT VALUES"
		top := topology.CreateForTest(t, options)
		setPublisherDSN(t, top, top.Publisher.GetDSN()+" user=fanout")
		requireNoError(t, top.Relays[0].Start())
		for _, fix := range []string{"ALTER ROLE fanout REPLICATION", "CREATE SCHEMA pgfanout AUTHORIZATION fanout"} {
			waitForError(t, top.Relays[0], fix)
			top.Publisher.MustExec(t, fix)
		}
		requireNoError(t, top.Subscribers[0].Applier.Start())
		requireContains(t, top.RequireState(t, "copy", "blocked").Error, "SELECT on the table")
		top.Publisher.MustExec(t, "GRANT SELECT ON item TO fanout")
		top.RequireConverged(t)
		insertItems(t, top.Publisher, 1)
		top.RequireConverged(t)
		waitForQuery(t, top.Publisher, "true", "SELECT bool_and(restart_lsn >= '"+markPosition(t, top).String()+"') FROM pg_replication_slots")
	})
}

func TestPublisherWithWrongSettingsIsRefused(t *testing.T) {
	t.Parallel()
	options := newItemOptions()
	options.PublisherOptions.Settings = map[string]string{"max_slot_wal_keep_size": "-1", "full_page_writes": "off"}
	top := topology.CreateForTest(t, options)
	requireNoError(t, top.Relays[0].Start())
	waitForError(t, top.Relays[0], "ALTER SYSTEM SET max_slot_wal_keep_size")
	alterSystem(t, top.Publisher, "max_slot_wal_keep_size", "1GB")
	waitForStatus(t, top.Relays[0], "one finding", func(status *protocol.Status) bool {
		return strings.Contains(status.Relay.Error, "full_page_writes") && !strings.Contains(status.Relay.Error, "max_slot_wal_keep_size")
	})
	waitForQuery(t, top.Publisher, "0", "SELECT count(*) FROM pg_replication_slots")
	alterSystem(t, top.Publisher, "full_page_writes", "on")
	top.Publisher.MustExec(t, "CHECKPOINT")
	waitForCheckpoint(t, top, top.Relays[0])
}

func TestApplierDrainsWhilePublisherIsDown(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	insertItems(t, top.Publisher, 10)
	waitForCheckpoint(t, top, top.Relays[0])
	requireNoError(t, top.Publisher.Server.Stop(t.Context())) // a fast shutdown, which the relay must not block
	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	requireNoError(t, subscriber.Applier.Start())
	waitForQuery(t, subscriber.Database, "10000", "SELECT count(*) FROM item")
	requireNoError(t, top.Publisher.Server.Start(t.Context()))
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	requireNoError(t, top.Relays[0].Stop(t.Context()))
}

// The server's default wal_sender_timeout would delay the shutdown for a minute, and 0 forever.
func TestPausedRelayDoesNotBlockShutdown(t *testing.T) {
	t.Parallel()
	options := newItemOptions()
	options.PublisherOptions.Settings = map[string]string{"wal_sender_timeout": "0"}
	top := topology.StartForTest(t, options)
	waitForCheckpoint(t, top, top.Relays[0])
	top.Relays[0].Pause()
	ctx, cancel := context.WithTimeout(t.Context(), topology.DefaultTimeout)
	defer cancel()
	requireNoError(t, top.Publisher.Server.Restart(ctx))
	top.Relays[0].Resume()
	waitForCheckpoint(t, top, top.Relays[0])
}

func TestSilentPublisherConnectionsTimeOut(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	link := startProxy(t, top.Publisher.Server.GetAddress())
	setPublisherDSN(t, top, fmt.Sprintf("%s port=%d", top.Publisher.GetDSN(), link.GetPort()))
	requireNoError(t, top.StartDaemons(t.Context()))
	link.Silence(proxy.ToClient)
	insertItems(t, top.Publisher, 1)
	waitForStatus(t, top.Relays[0], "a stalled relay", func(status *protocol.Status) bool { return status.Relay.State == protocol.RelayStalled })
	link.Heal()
	top.RequireConverged(t)
}

func startProxy(t testing.TB, address string) *proxy.Proxy {
	t.Helper()
	link, err := proxy.Start(address)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, link.Close()) })
	return link
}

func TestConfigurationIsReloaded(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("first"))
	insertItems(t, top.Publisher, 1)
	added, err := top.AddSubscriber(t.Context(), topology.Subscription{Name: "added", Publications: []string{"items"}})
	requireNoError(t, err)
	requireNoError(t, added.Applier.Start())
	top.RequireConverged(t)

	// The subscriber would never receive the transactions that are already prepared or omitted.
	added.Keys = topology.Keys{"two_phase": false}
	requireNoError(t, top.WriteConfig())
	requireContains(t, top.RequireState(t, "added", "blocked").Error, "pgfanout resync added")
	resyncSubscriber(t, top, added)

	// A DSN that names another database must not replace the relay's data.
	setPublisherDSN(t, top, top.Publisher.Server.GetDSN("postgres"))
	waitForError(t, top.Relays[0], "correct publisher.dsn")
	setPublisherDSN(t, top, top.Publisher.GetDSN())
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers[0])
}

func TestFullDiskOnlyStopsIngestion(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.Keys = topology.Keys{"max_log_size": "1GiB"}
	top := topology.CreateForTest(t, options)
	top.Relays[0].DataDirectory = t.TempDir() // holds only the lock file
	requireNoError(t, top.WriteConfig())
	cfg, err := config.Load(top.ConfigPath)
	requireNoError(t, err)
	filesystem := vfstest.NewMemory()
	subscriber := top.Subscribers[0]
	registry := runInProcess(t, cfg, filesystem)
	requireNoError(t, subscriber.Applier.Start())
	stopApplier(t, top, subscriber)
	insertItems(t, top.Publisher, 10)
	waitForCheckpoint(t, top, top.Relays[0])

	generation := readGeneration(t, top, subscriber.Name)
	filesystem.SetCapacity(0)
	insertItems(t, top.Publisher, 10)
	waitForError(t, top.Relays[0], "no space left on device")
	waitForGauge(t, registry, "pgfanout_relay_state", "stalled")
	requireNoError(t, subscriber.Applier.Start())
	waitForQuery(t, subscriber.Database, "true", "SELECT count(*) >= 10000 FROM item")

	filesystem.SetCapacity(1 << 40)
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	waitForGauge(t, registry, "pgfanout_slot_state", "streaming")
	waitForQuery(t, top.Publisher, fmt.Sprint(generation, " active"), "SELECT generation || ' ' || state FROM pgfanout.slots")
}

// waitForGauge waits until the named gauge is 1 for the given state.
func waitForGauge(t *testing.T, registry *prometheus.Registry, name, state string) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		families, err := registry.Gather()
		requireNoError(t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == name && metric.GetLabel()[0].GetValue() == state && metric.GetGauge().GetValue() == 1 {
					return nil
				}
			}
		}
		return fmt.Errorf("%s{state=%q}: expected 1", name, state)
	})
}
