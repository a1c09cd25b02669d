package relay_test

import (
	"errors"
	"os"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/testbed/topology"
)

func TestSlotThatMatchesNothingAdvancesAndFreesLog(t *testing.T) {
	t.Parallel()
	options := newItemOptions("idle")
	options.PublisherSQL = "CREATE PUBLICATION items FOR TABLE extra; CREATE PUBLICATION unused FOR TABLE item"
	top := topology.StartForTest(t, options)
	insertItems(t, top.Publisher, 20)
	middleLSN := markPosition(t, top)
	insertItems(t, top.Publisher, 40)
	endLSN := markPosition(t, top)
	waitForStatus(t, top.Relays[0], "an advanced slot and floor", func(status *protocol.Status) bool {
		return status.Slots[0].RestartLSN >= endLSN && status.Relay.FloorLSN > middleLSN
	})
	waitForQuery(t, top.Publisher, "true", "SELECT bool_and(restart_lsn >= '"+endLSN.String()+"') FROM pg_replication_slots")
}

func TestSlotBeyondCapIsLost(t *testing.T) {
	t.Parallel()
	for key, value := range map[string]string{"max_slot_lag": "8MiB", "max_log_size": "1MiB"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("healthy", "stopped")
			options.Keys = topology.Keys{key: value}
			top := topology.StartForTest(t, options)
			healthy := top.Subscribers[0]
			stopped := top.Subscribers[1]

			stopApplier(t, top, stopped)
			insertItems(t, top.Publisher, 10)
			waitForCheckpoint(t, top, top.Relays[0])
			requireNoError(t, stopped.Applier.Start())
			top.RequireConverged(t)

			stopApplier(t, top, stopped)
			stoppedLSN := markPosition(t, top)
			for range 8 {
				insertItems(t, top.Publisher, 10)
				waitForConfirmation(t, top, healthy)
			}
			waitForStatus(t, top.Relays[0], "a freed log", func(status *protocol.Status) bool { return status.Relay.FloorLSN > stoppedLSN })
			requireLost(t, top, stopped, key)
			waitForQuery(t, stopped.Database, "10000", "SELECT count(*) FROM item")
			requireFirstGeneration(t, top, healthy)
			resyncSubscriber(t, top, stopped)
			top.RequireConverged(t)
		})
	}
}

func TestLostDataOfOnlyRelayLosesSlots(t *testing.T) {
	t.Parallel()
	for name, destroy := range map[string]func(*testing.T, *topology.Topology){
		// No checkpoint occurs, so the new log starts below the subscriber's position without being complete.
		"empty disk": func(t *testing.T, top *topology.Topology) {
			requireNoError(t, os.RemoveAll(top.Relays[0].DataDirectory))
		},
		"corrupt segment": func(t *testing.T, top *topology.Topology) { corruptSegment(t, top.Relays[0]) },
		"invalidated physical slot": func(t *testing.T, top *topology.Topology) {
			alterSystem(t, top.Publisher, "max_slot_wal_keep_size", "16MB")
			recycleWAL(t, top)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := topology.StartForTest(t, newItemOptions("copy"))
			stopApplier(t, top, top.Subscribers[0])
			insertItems(t, top.Publisher, 40)
			waitForCheckpoint(t, top, top.Relays[0])
			top.Relays[0].Kill()
			destroy(t, top)
			requireNoError(t, top.Relays[0].Start())
			if name == "corrupt segment" {
				requireLost(t, top, top.Subscribers[0], "no relay")
			} else {
				requireUnstoredLoss(t, top, top.Subscribers[0], "no relay has its change log")
			}
			resyncSubscriber(t, top, top.Subscribers[0])
		})
	}
}

func TestLossIsReportedWhileBootstrapWaits(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy", "first"))
	waitForConfirmation(t, top, top.Subscribers[0])
	top.Relays[0].Kill()
	requireNoError(t, os.RemoveAll(top.Relays[0].DataDirectory))
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
	requireNoError(t, top.Relays[0].Start())
	requireUnstoredLoss(t, top, top.Subscribers[0], "no relay has its change log")
	top.MustRunCommand(t, "resync", "first")
	requireLost(t, top, top.Subscribers[0], "no relay")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	resyncSubscriber(t, top, top.Subscribers[0])
}

func TestRelayThatStartsWithoutItsVolumeKeepsSlots(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	relay := top.Relays[0]
	waitForConfirmation(t, top, top.Subscribers[0])
	relay.Kill()
	insertItems(t, top.Publisher, 1)
	requireNoError(t, errors.Join(os.Rename(relay.DataDirectory, relay.DataDirectory+".volume"), relay.Start()))
	requireUnstoredLoss(t, top, top.Subscribers[0], "no relay has its change log")
	relay.Kill()
	requireNoError(t, errors.Join(os.RemoveAll(relay.DataDirectory), os.Rename(relay.DataDirectory+".volume", relay.DataDirectory), relay.Start()))
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestLoweredWALLevelLosesSlots(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	server := top.Publisher.Server
	server.SetSetting("wal_level", "replica")
	requireNoError(t, server.Restart(t.Context()))
	insertItems(t, top.Publisher, 1)
	requireLost(t, top, top.Subscribers[0], "wal_level")
	waitForError(t, top.Relays[0], "ALTER SYSTEM SET wal_level = logical")
	server.SetSetting("wal_level", "logical")
	requireNoError(t, server.Restart(t.Context()))
	waitForCheckpoint(t, top, top.Relays[0])
	resyncSubscriber(t, top, top.Subscribers[0])
}

// The slot of a stopped applier stays active until its stream reaches the Gap entry.
func TestStoppedApplierDoesNotPassLoweredWALLevel(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	server := top.Publisher.Server
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	for _, level := range []string{"replica", "logical"} {
		server.SetSetting("wal_level", level)
		requireNoError(t, server.Restart(t.Context()))
		top.Publisher.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	}
	const countSQL = "SELECT count(*) FROM item"
	expected := subscriber.MustQueryText(t, countSQL)
	waitForCheckpoint(t, top, top.Relays[0])
	top.RequireState(t, "copy", "disconnected")
	requireLost(t, top, subscriber, "wal_level")
	if actual := subscriber.MustQueryText(t, countSQL); actual != expected {
		t.Fatalf("row count after the loss: expected %s, actual %s", expected, actual)
	}
	resyncSubscriber(t, top, subscriber)
}

func TestIdleSystemStopsWriting(t *testing.T) {
	t.Parallel()
	options := newItemOptions("first", "second")
	options.RelayCount = 2
	options.PublisherOptions.Settings = map[string]string{"autovacuum": "off", "track_commit_timestamp": "on"}
	options.SubscriberOptions = options.PublisherOptions
	top := topology.StartForTest(t, options)
	insertItems(t, top.Publisher, 1)
	waitForConfirmation(t, top, top.Subscribers[0])
	for _, database := range []topology.Database{top.Publisher, top.Subscribers[0].Database} {
		waitForQuery(t, database, "true", "SELECT timestamp < now() - interval '3s' FROM pg_last_committed_xact()")
	}

	top.Publisher.MustExec(t, "UPDATE pgfanout.relays SET seen_at = seen_at - interval '1 hour'")
	running, err := publisher.ListRelays(t.Context(), top.Publisher.ConnectForTest(t), true, "relay2")
	if err != nil || len(running) != 1 {
		t.Fatalf("running relays: expected [relay1], actual %v, error %v", running, err)
	}
}
