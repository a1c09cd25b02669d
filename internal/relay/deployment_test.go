package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

func requireCheckFails(t *testing.T, top *topology.Topology, expected string) {
	t.Helper()
	result, err := top.RunCommand(t.Context(), "check")
	if err != nil || result.ExitCode == 0 {
		t.Fatalf("check: expected a nonzero exit code, actual %+v, error %v", result, err)
	}
	requireContains(t, result.Stdout, expected)
}

func TestRelayKeepsForeignFiles(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	relay := top.Relays[0]
	path := filepath.Join(relay.DataDirectory, "log", "audit.txt")
	requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
	requireCheckFails(t, top, "set data_directory to an empty directory")
	requireNoError(t, relay.Start())
	if exitCode, err := relay.Wait(t.Context()); exitCode != 1 {
		t.Fatalf("exit code of the relay: expected 1, actual %d, error %v", exitCode, err)
	}
	requireNoError(t, getError(os.Stat(path)))

	relay.DataDirectory = filepath.Join(relay.DataDirectory, "own")
	requireNoError(t, top.WriteConfig())
	requireNoError(t, top.StartDaemons(t.Context()))
}

func TestEmptyRelayKeepsSlotsOfOtherConfiguration(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("own", "other"))
	relay := top.Relays[0]
	subscribers := top.Subscribers
	stopApplier(t, top, subscribers[1])
	relay.Kill()
	top.Subscribers = subscribers[:1]
	requireNoError(t, errors.Join(top.WriteConfig(), os.RemoveAll(relay.DataDirectory), relay.Start()))
	top.Subscribers = subscribers
	waitForError(t, relay, "pgfanout drop other")
	requireFirstGeneration(t, top, subscribers...)

	top.MustRunCommand(t, "drop", "other")
	requireUnstoredLoss(t, top, subscribers[0], "no relay has its change log")
	resyncSubscriber(t, top, subscribers[0])
}

func TestStandbyWithoutSlotLimitIsReportedAndFollowed(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	alterSystem(t, standby, "max_slot_wal_keep_size", "-1")
	waitForQuery(t, standby, "-1", "current_setting('max_slot_wal_keep_size')")
	requireNoError(t, top.StartDaemons(t.Context()))
	requireCheckFails(t, top, "on that host: ALTER SYSTEM SET max_slot_wal_keep_size")
	waitForCheckpoint(t, top, top.Relays[0])
	requireNoError(t, top.Publisher.Server.Stop(t.Context()))
	promoteStandby(t, top, standby)
	insertItems(t, standby, 1)
	top.RequireConverged(t)

	alterSystem(t, standby, "max_slot_wal_keep_size", "100GB")
	waitForQuery(t, standby, "100GB", "current_setting('max_slot_wal_keep_size')")
	top.MustRunCommand(t, "check")
}

func TestErasedSlotIsStoredAsLost(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	stopApplier(t, top, top.Subscribers[0])
	requireNoError(t, top.Relays[0].Stop(t.Context()))
	top.Publisher.MustExec(t, "DELETE FROM pgfanout.slots")
	requireNoError(t, top.Publisher.Server.Restart(t.Context()))
	requireNoError(t, top.Relays[0].Start())
	requireLost(t, top, top.Subscribers[0], "erased it")
	resyncSubscriber(t, top, top.Subscribers[0])
}

func TestRefusedApplierDoesNotStoreDroppedSlot(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.RelayCount = 2
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	waitForCheckpoint(t, top, top.Relays...)
	stopApplier(t, top, subscriber)
	requireNoError(t, newClient(t, &config.Config{}, top.Relays[0].Address, credential.Identity{}).DropSlot(t.Context(), subscriber.Name))
	requireNoError(t, subscriber.Applier.Start())
	if exitCode, err := subscriber.Applier.Wait(t.Context()); exitCode != 3 {
		t.Fatalf("exit code of the applier: expected 3, actual %d, error %v", exitCode, err)
	}
	top.RequireState(t, subscriber.Name, "lost")
	if count := top.Publisher.MustQueryText(t, "SELECT count(*) FROM pgfanout.slots"); count != "0" {
		t.Fatalf("slot count: expected 0, actual %s", count)
	}
	resyncSubscriber(t, top, subscriber)
}

func TestCheckRefusesHostOfAnotherPublisher(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions())
	other := topology.CreateForTest(t, newItemOptions())
	setPublisherDSN(t, top, getFailoverDSN(top, other.Publisher.Server))
	requireCheckFails(t, top, "remove it from publisher.dsn")
	setPublisherDSN(t, top, top.Publisher.GetDSN()+" host=127.0.0.1,localhost")
	top.MustRunCommand(t, "check")
}

func TestCheckRequiresAFreeReplicationSlot(t *testing.T) {
	t.Parallel()
	options := newItemOptions()
	options.PublisherOptions.Settings = map[string]string{"max_replication_slots": "1"}
	top := topology.CreateForTest(t, options)
	const remedy = "ALTER SYSTEM SET max_replication_slots = 2"
	requireCheckFails(t, top, remedy)
	top.Publisher.MustExec(t, remedy)
	requireNoError(t, top.Publisher.Server.Restart(t.Context()))
	top.MustRunCommand(t, "check")
}

func TestEmptyRelayWaitsForRelayOfItsName(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	other := topology.CreateForTest(t, newItemOptions("copy"))
	setPublisherDSN(t, other, top.Publisher.GetDSN())
	requireNoError(t, other.Relays[0].Start())
	waitForError(t, other.Relays[0], "another relay named relay1")
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestDatabaseWithoutPositionLosesNoSlot(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	options.RelayCount = 2
	top := topology.StartForTest(t, options)
	subscriber := top.Subscribers[0]
	waitForCheckpoint(t, top, top.Relays...)
	stopApplier(t, top, subscriber)
	subscriber.Keys = topology.Keys{"dsn": subscriber.Server.GetDSN("postgres")}
	requireNoError(t, errors.Join(top.WriteConfig(), subscriber.Applier.Start()))
	if exitCode, err := subscriber.Applier.Wait(t.Context()); exitCode != 3 {
		t.Fatalf("exit code of the applier: expected 3, actual %d, error %v", exitCode, err)
	}
	requireContains(t, top.RequireState(t, subscriber.Name, "lost").Error, "has no position")
	if state := top.Publisher.MustQueryText(t, "SELECT state FROM pgfanout.slots"); state != "active" {
		t.Fatalf("state of the slot: expected active, actual %s", state)
	}

	subscriber.Keys = nil
	insertItems(t, top.Publisher, 1)
	requireNoError(t, errors.Join(top.WriteConfig(), subscriber.Applier.Start()))
	top.RequireConverged(t)
	requireFirstGeneration(t, top, subscriber)
}
