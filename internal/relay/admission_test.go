package relay_test

import (
	"errors"
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

func readPositionRequest(t *testing.T, subscriber *topology.Subscriber) protocol.PositionRequest {
	t.Helper()
	subscriberStore, err := store.Find(t.Context(), subscriber.ConnectForTest(t), subscriber.Name)
	requireNoError(t, err)
	state, _, err := subscriberStore.ReadState(t.Context())
	requireNoError(t, err)
	return protocol.PositionRequest{SlotRequest: protocol.SlotRequest{Subscription: subscriber.Name}, Generation: state.Generation, Position: state.Position}
}

func TestDroppedSlotDoesNotShareGeneration(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	requireNoError(t, errors.Join(standby.Server.Stop(t.Context()), subscriber.Applier.Stop(t.Context())))
	top.MustRunCommand(t, "drop", subscriber.Name)
	resyncSubscriber(t, top, subscriber)
	subscriber.Server.Kill()
	promoteSubscriber(t, subscriber, standby)
	requireLost(t, top, subscriber, "generation")
	resyncSubscriber(t, top, subscriber)
}

// The position stands for a backup of the subscriber from before a restore of the publisher.
func TestPositionOfErasedHistoryIsNeverAdmitted(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	server := top.Publisher.Server
	relay := top.Relays[0]
	subscriber := top.Subscribers[0]
	top.Publisher.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	waitForConfirmation(t, top, subscriber)
	restoreDisk := saveDisk(t, top, relay)
	requireNoError(t, server.Stop(t.Context()))
	backupPath, err := server.Backup(t.Context(), "old")
	requireNoError(t, errors.Join(err, server.Start(t.Context())))
	const writeWALSQL = "SELECT pg_logical_emit_message(true, 'other', repeat('x', 4000000))"
	top.Publisher.MustExec(t, writeWALSQL)
	stopApplier(t, top, subscriber)
	erased := readPositionRequest(t, subscriber)

	relay.Kill()
	requireNoError(t, server.Restore(t.Context(), backupPath))
	restoreDisk()
	top.Publisher.MustExec(t, "INSERT INTO item DEFAULT VALUES")
	requireNoError(t, subscriber.Applier.Start())
	waitForConfirmation(t, top, subscriber)
	client := newClient(t, &config.Config{}, relay.Address, credential.Identity{})
	missingLSN := readPositionRequest(t, subscriber).Position.Anchor.LSN
	refusal, _ := errors.AsType[*protocol.Error](client.CheckPosition(t.Context(), erased))
	if refusal == nil || refusal.Code != protocol.CodeRewind || refusal.LSN >= missingLSN {
		t.Errorf("expected a rewind to before %s, actual %#v", missingLSN, refusal)
	}

	insertItems(t, top.Publisher, 20)
	waitForStatus(t, relay, "a floor above the missing commit", func(status *protocol.Status) bool { return status.Relay.FloorLSN > missingLSN })
	if err := client.CheckPosition(t.Context(), erased); err == nil || protocol.HasCode(err, protocol.CodeRewind) {
		t.Errorf("expected a refusal without a rewind, actual %v", err)
	}
}

func TestSubscriberFailoverLowersConfirmedLSN(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
	waitForConfirmation(t, top, subscriber)
	waitForQuery(t, standby, "true", "pg_last_wal_replay_lsn() >= '"+subscriber.MustQueryText(t, "SELECT pg_current_wal_flush_lsn()")+"'")
	requireNoError(t, standby.Server.Stop(t.Context()))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (-1)")
	lsn := markPosition(t, top)
	stopApplier(t, top, subscriber)
	subscriber.Server.Kill()
	promoteSubscriber(t, subscriber, standby)
	subscriber.MustExec(t, "INSERT INTO item VALUES (-1)")
	requireNoError(t, subscriber.Applier.Start())
	waitForQuery(t, top.Publisher, "true", "SELECT confirmed_lsn < '"+lsn.String()+"' FROM pgfanout.slots")
}

func TestLogIsRetainedFromCheckpointOfStandby(t *testing.T) {
	t.Parallel()
	options := newHistoryOptions()
	options.RelayKeys = newItemOptions().RelayKeys
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForCheckpoint(t, top, top.Relays[0])
	disconnectStandby(t, top, standby)
	for range 3 {
		insertItems(t, top.Publisher, 10)
		waitForCheckpoint(t, top, top.Relays[0])
		for _, subscriber := range top.Subscribers {
			waitForConfirmation(t, top, subscriber)
		}
	}
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	requireOnlyItemsLost(t, top)
}
