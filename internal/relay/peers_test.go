package relay_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

func startTwoRelays(t *testing.T, options topology.Options) *topology.Topology {
	t.Helper()
	options.RelayCount = 2
	top := topology.StartForTest(t, options)
	waitForCheckpoint(t, top, top.Relays...)
	return top
}

func TestAppliersSurviveLossOfEitherRelay(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	if count := strings.Count(top.Relays[0].ReadLog()+top.Relays[1].ReadLog(), "loading the publisher's catalog"); count != 1 {
		t.Fatalf("bootstraps: expected 1, actual %d", count)
	}
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
	for _, relay := range top.Relays {
		relay.Pause()
		insertItems(t, top.Publisher, 1)
		top.RequireConverged(t)
		relay.Resume()
	}
	top.Relays[0].Kill()
	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

// The backlog of a stopped applier is finally served by the rebuilt relay alone.
func TestRelayRebuildsFromPeer(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *topology.Topology){
		"empty disk": func(t *testing.T, top *topology.Topology) {
			requireNoError(t, os.RemoveAll(top.Relays[0].DataDirectory))
		},
		"corrupt segment": func(t *testing.T, top *topology.Topology) { corruptSegment(t, top.Relays[0]) },
		"corrupt checkpoint": func(t *testing.T, top *topology.Topology) {
			requireNoError(t, os.Truncate(filepath.Join(top.Relays[0].DataDirectory, "decoder", "checkpoint"), 100))
		},
		"removed WAL": func(t *testing.T, top *topology.Topology) {
			top.Publisher.MustExec(t, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name LIKE '%relay1%'")
			recycleWAL(t, top)
			waitForQuery(t, top.Publisher, "true", "SELECT bool_and(restart_lsn >= '"+markPosition(t, top).String()+"') FROM pg_replication_slots")
			recycleWAL(t, top)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := startTwoRelays(t, newItemOptions("copy"))
			damaged := top.Relays[0]
			subscriber := top.Subscribers[0]
			stopApplier(t, top, subscriber)
			open := top.Publisher.ConnectForTest(t)
			_, err := open.Exec(t.Context(), "BEGIN; INSERT INTO item DEFAULT VALUES")
			requireNoError(t, err)
			insertItems(t, top.Publisher, 40)
			waitForCheckpoint(t, top, top.Relays...)
			damaged.Kill()
			damage(t, top)
			requireNoError(t, os.Truncate(damaged.Options.LogPath, 0))
			requireNoError(t, damaged.Start())
			waitForLog(t, damaged, "copied the data of a peer")
			waitForCheckpoint(t, top, damaged)

			top.Relays[1].Kill()
			_, err = open.Exec(t.Context(), "COMMIT")
			requireNoError(t, err)
			requireNoError(t, subscriber.Applier.Start())
			top.RequireConverged(t)
			requireFirstGeneration(t, top, subscriber)
		})
	}
}

func TestEmptyRelayWaitsForUnreachablePeer(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	emptyRelays := func(relays ...*topology.Relay) {
		for _, relay := range top.Relays {
			relay.Kill()
		}
		for _, relay := range relays {
			requireNoError(t, os.RemoveAll(relay.DataDirectory))
		}
		insertItems(t, top.Publisher, 1)
		requireNoError(t, top.Relays[0].Start())
		waitForError(t, top.Relays[0], "remove it from the configuration")
		requireFirstGeneration(t, top, top.Subscribers...)
		requireNoError(t, top.Relays[1].Start())
	}
	emptyRelays(top.Relays[0])
	waitForCheckpoint(t, top, top.Relays...)
	top.RequireConverged(t)
	emptyRelays(top.Relays...)
	requireUnstoredLoss(t, top, top.Subscribers[0], "no relay has its change log")
	resyncSubscriber(t, top, top.Subscribers[0])
	waitForCheckpoint(t, top, top.Relays...)
}

func TestRelayRaisesFloorWhenPeerHoldsRange(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	small := top.Relays[1]
	subscriber := top.Subscribers[0]
	restartWithOwnConfig(t, top, small, topology.Keys{"max_log_size": "1MiB"})
	stopApplier(t, top, subscriber)
	stoppedLSN := markPosition(t, top)
	for range 4 {
		insertItems(t, top.Publisher, 20)
		waitForCheckpoint(t, top, top.Relays...)
	}
	waitForStatus(t, small, "a raised floor", func(status *protocol.Status) bool { return status.Relay.FloorLSN > stoppedLSN })

	// The only relay that has the range is down, which must not lose the slot.
	top.Relays[0].Kill()
	requireNoError(t, subscriber.Applier.Start())
	waitForLog(t, small, "another relay may have it")
	requireNoError(t, top.Relays[0].Start())
	top.RequireConverged(t)
	requireFirstGeneration(t, top, subscriber)
}

// restartWithOwnConfig gives one relay a configuration file with other top-level keys.
func restartWithOwnConfig(t *testing.T, top *topology.Topology, relay *topology.Relay, keys topology.Keys) {
	t.Helper()
	path := filepath.Join(top.Directory, relay.Name+".toml")
	sharedKeys := top.Keys
	top.Keys = keys
	requireNoError(t, top.WriteConfigTo(path))
	top.Keys = sharedKeys
	relay.Kill()
	relay.Options.Arguments = []string{"relay", relay.Name, "-c", path}
	requireNoError(t, relay.Start())
	waitForCheckpoint(t, top, relay)
}

func TestApplierLeavesRelayThatIsCutOffFromPublisher(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	link := startProxy(t, top.Publisher.Server.GetAddress())
	dsn := fmt.Sprintf("%s port=%d", top.Publisher.GetDSN(), link.GetPort())
	restartWithOwnConfig(t, top, top.Relays[0], topology.Keys{"publisher": topology.Keys{"dsn": dsn}})
	top.Relays[1].Kill()
	top.RequireConverged(t)
	requireNoError(t, top.Relays[1].Start())
	link.Silence(proxy.ToClient)
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
}

func TestRelaysAreAddedAndRemoved(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	added, err := top.AddRelay("relay2")
	requireNoError(t, err)
	requireNoError(t, added.Start())
	waitForCheckpoint(t, top, added)
	requireNoError(t, top.Relays[0].Stop(t.Context()))
	top.Relays = top.Relays[1:]
	requireNoError(t, top.WriteConfig())
	top.Publisher.MustExec(t, "UPDATE pgfanout.relays SET seen_at = seen_at - interval '1 hour' WHERE name = 'relay1'")
	waitForQuery(t, top.Publisher, "{relay2}", "SELECT array_agg(split_part(slot_name, '_', 2)) FROM pg_replication_slots")
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
}

func TestRelayThatKnowsNoPeerDoesNotBootstrapAgain(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	added, err := top.AddRelay("relay2")
	requireNoError(t, err)
	path := filepath.Join(top.Directory, "incomplete.toml")
	relays := top.Relays
	top.Relays = relays[1:]
	requireNoError(t, top.WriteConfigTo(path))
	top.Relays = relays
	added.Options.Arguments = []string{"relay", added.Name, "-c", path}
	requireNoError(t, added.Start())
	waitForError(t, added, "relay relay1 uses this database")
	requireNoError(t, top.WriteConfigTo(path))
	waitForCheckpoint(t, top, added)
	requireFirstGeneration(t, top, top.Subscribers...)
}

// A relay returns with a copy of its data directory that predates its physical slot's position and a
// verdict. The backlog of a stopped applier is finally served by that relay alone.
func TestRelayReturnsWithOldDisk(t *testing.T) {
	t.Parallel()
	for name, isWALRemoved := range map[string]bool{"retained WAL": false, "removed WAL": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			top := startTwoRelays(t, newItemOptions("stopped", "current"))
			restored := top.Relays[0]
			stopped := top.Subscribers[0]
			if !isWALRemoved {
				alterSystem(t, top.Publisher, "wal_keep_size", "1GB")
			}
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
			stopApplier(t, top, stopped)
			restoreDisk := saveDisk(t, top, restored)

			top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
			top.Publisher.MustExec(t, "ALTER TABLE extra ADD COLUMN note text")
			insertItems(t, top.Publisher, 20)
			recycleWAL(t, top)
			waitForQuery(t, top.Publisher, "true", "SELECT bool_and(restart_lsn >= '"+markPosition(t, top).String()+"') FROM pg_replication_slots")
			recycleWAL(t, top)

			restoreDisk()
			waitForCheckpoint(t, top, restored)
			if isWALRemoved && !strings.Contains(restored.ReadLog(), "copied the data of a peer") {
				t.Fatalf("expected a copy from the peer, actual log:\n%s", restored.ReadLog())
			}

			top.Relays[1].Kill()
			insertItems(t, top.Publisher, 1)
			requireNoError(t, stopped.Applier.Start())
			top.RequireConverged(t)
			requireFirstGeneration(t, top, top.Subscribers...)
		})
	}
}

// The old disk's copy of the slots has another generation than a slot that was dropped and created again.
func TestOldDiskDoesNotReportCurrentSlotAsLost(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	restored := top.Relays[0]
	subscriber := top.Subscribers[0]
	resyncSubscriber(t, top, subscriber)
	waitForConfirmation(t, top, subscriber)
	restoreDisk := saveDisk(t, top, restored)
	requireNoError(t, subscriber.Applier.Stop(t.Context()))
	top.MustRunCommand(t, "drop", subscriber.Name)
	resyncSubscriber(t, top, subscriber)
	stopApplier(t, top, subscriber)
	request := protocol.StreamRequest{Subscription: subscriber.Name, Generation: readGeneration(t, top, subscriber.Name)}
	request.Position.LSN = top.RequireState(t, subscriber.Name, "disconnected").ConfirmedLSN
	insertItems(t, top.Publisher, 1)

	top.Publisher.Server.Kill()
	restoreDisk()
	waitForError(t, restored, "publisher")
	_, err := newClient(t, &config.Config{}, restored.Address, credential.Identity{}).OpenStream(t.Context(), request)
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code == protocol.CodeLost {
		t.Fatalf("expected a temporary refusal, actual %v", err)
	}

	requireNoError(t, top.Publisher.Server.Start(t.Context()))
	waitForCheckpoint(t, top, restored)
	top.Relays[1].Kill()
	requireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	waitForQuery(t, top.Publisher, fmt.Sprint(request.Generation, " active"), "SELECT generation || ' ' || state FROM pgfanout.slots")
}

// A relay reads the slots and the WAL on separate connections, so its log can be newer than its copy of the slots.
func TestOutdatedSlotCopyDoesNotReportResyncedSlotAsLost(t *testing.T) {
	t.Parallel()
	top := startTwoRelays(t, newItemOptions("copy"))
	relay := top.Relays[0]
	subscriber := top.Subscribers[0]
	stopApplier(t, top, subscriber)
	top.MustRunCommand(t, "resync", subscriber.Name)
	slotsPath := filepath.Join(relay.DataDirectory, "slots")
	generation := readGeneration(t, top, subscriber.Name)
	var outdatedSlots []byte
	requireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) (err error) {
		if outdatedSlots, err = os.ReadFile(slotsPath); err == nil && !strings.Contains(string(outdatedSlots), fmt.Sprint(`"generation": `, generation)) {
			err = fmt.Errorf("%s: expected generation %d, actual %q", slotsPath, generation, outdatedSlots)
		}
		return err
	}))
	requireNoError(t, subscriber.Applier.Start())
	top.RequireConverged(t)
	stopApplier(t, top, subscriber)
	request := protocol.StreamRequest{Subscription: subscriber.Name, Generation: generation}
	request.Position.LSN = top.RequireState(t, subscriber.Name, "disconnected").ConfirmedLSN
	waitForCheckpoint(t, top, relay)

	top.Publisher.Server.Kill()
	relay.Kill()
	requireNoError(t, os.WriteFile(slotsPath, outdatedSlots, 0o600))
	requireNoError(t, relay.Start())
	waitForError(t, relay, "publisher")
	_, err := newClient(t, &config.Config{}, relay.Address, credential.Identity{}).OpenStream(t.Context(), request)
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code == protocol.CodeLost {
		t.Fatalf("expected a temporary refusal, actual %v", err)
	}

	requireNoError(t, top.Publisher.Server.Start(t.Context()))
	top.Relays[1].Kill()
	requireNoError(t, subscriber.Applier.Start())
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
}

// saveDisk copies a relay's data directory, and returns a function that restarts the relay with that copy.
func saveDisk(t *testing.T, top *topology.Topology, relay *topology.Relay) (restoreDisk func()) {
	t.Helper()
	waitForCheckpoint(t, top, relay)
	relay.Kill()
	backupDirectory := filepath.Join(top.Directory, "old_disk")
	requireNoError(t, os.CopyFS(backupDirectory, os.DirFS(relay.DataDirectory)))
	requireNoError(t, relay.Start())
	return func() {
		relay.Kill()
		requireNoError(t, os.RemoveAll(relay.DataDirectory))
		requireNoError(t, os.Rename(backupDirectory, relay.DataDirectory))
		requireNoError(t, relay.Start())
	}
}
