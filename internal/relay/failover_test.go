package relay_test

import (
	"fmt"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// startStandby starts a standby of the publisher and lists both in publisher.dsn.
func startStandby(t testing.TB, top *topology.Topology) topology.Database {
	t.Helper()
	server, err := top.Publisher.Server.StartStandby(t.Context(), "standby", pgserver.Options{})
	requireNoError(t, err)
	server.CloseAfterTest(t)
	setPublisherDSN(t, top, getFailoverDSN(top, server))
	return topology.Database{Server: server, DatabaseName: top.Publisher.DatabaseName}
}

func getFailoverDSN(top *topology.Topology, standby *pgserver.Server) string {
	primary := top.Publisher.Server
	return fmt.Sprintf("%s host=%s,%s port=%d,%d", top.Publisher.GetDSN(), primary.Host, standby.Host, primary.Port, standby.Port)
}

func requireSynchronous(t testing.TB, top *topology.Topology) {
	t.Helper()
	alterSystem(t, top.Publisher, "synchronous_standby_names", "standby")
	waitForQuery(t, top.Publisher, "1", "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
}

// disconnectStandby stops the standby's WAL once it has replayed everything so far.
func disconnectStandby(t *testing.T, top *topology.Topology, standby topology.Database) {
	t.Helper()
	waitForQuery(t, standby, "true", "pg_last_wal_replay_lsn() >= '"+markPosition(t, top).String()+"'")
	alterSystem(t, standby, "primary_conninfo", "")
	waitForQuery(t, standby, "0", "SELECT count(*) FROM pg_stat_wal_receiver")
}

func promoteStandby(t *testing.T, top *topology.Topology, standby topology.Database) {
	t.Helper()
	requireNoError(t, standby.Server.Promote(t.Context()))
	top.Publisher = standby
}

func TestSynchronousFailoverErasesNothingApplied(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			options := newItemOptions("copy")
			options.RelayCount = 2
			options.PublisherOptions.Version = version
			top := topology.CreateForTest(t, options)
			standby := startStandby(t, top)
			subscriber := top.Subscribers[0]
			requireSynchronous(t, top)
			requireNoError(t, top.StartDaemons(t.Context()))
			waitForCheckpoint(t, top, top.Relays...)
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
			insertItems(t, top.Publisher, 5)
			top.RequireConverged(t)

			disconnectStandby(t, top, standby)
			top.Publisher.MustExec(t, "SET synchronous_commit = local; INSERT INTO item VALUES (-1, 'erased')")
			waitForQuery(t, top.Publisher, "2", "SELECT count(*) FROM pg_stat_replication WHERE write_lsn >= '"+top.Publisher.MustQueryText(t, "SELECT pg_current_wal_flush_lsn()")+"'")
			top.Publisher.Server.Kill()
			promoteStandby(t, top, standby)

			insertItems(t, top.Publisher, 1)
			top.RequireConverged(t)
			subscriber.RequirePreparedGIDs(t, "pending")
			top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
			top.RequireConverged(t)
			waitForCheckpoint(t, top, top.Relays...)
			requireFirstGeneration(t, top, subscriber)
		})
	}
}

// The relay's checkpoint is beyond the fork, and the former primary stays reachable.
func TestAsynchronousFailoverLosesOnlySubscribersAhead(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("behind", "ahead", "stopped_ahead"))
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireNoError(t, top.StartDaemons(t.Context()))
	behind := top.Subscribers[0]
	ahead := top.Subscribers[1]
	stoppedAhead := top.Subscribers[2]
	stopApplier(t, top, behind)
	// This stands for a PREPARE of the erased timeline that ran before its position: it holds the lock of a later LSN.
	behind.MustExec(t, `BEGIN; INSERT INTO pgfanout.markers VALUES (1, 1::int8 << 43);
		SELECT pg_advisory_xact_lock((1::int8 << 56) | (2::int8 << 53) | (1::int8 << 40)); PREPARE TRANSACTION 'erased'`)
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
	insertItems(t, top.Publisher, 5)
	disconnectStandby(t, top, standby)

	top.Publisher.MustExec(t, "COMMIT PREPARED 'pending'")
	top.Publisher.MustExec(t, "ALTER TABLE extra ADD erased int")
	for range 3 {
		insertItems(t, top.Publisher, 5)
		waitForCheckpoint(t, top, top.Relays[0])
	}
	stopApplier(t, top, stoppedAhead)
	top.RequireConverged(t, ahead)
	promoteStandby(t, top, standby)
	top.Publisher.MustExec(t, "CHECKPOINT")

	top.RequireState(t, stoppedAhead.Name, "lost")
	requireLost(t, top, ahead, "failover")
	insertItems(t, top.Publisher, 20)
	requireNoError(t, behind.Applier.Start())
	behind.RequirePreparedGIDs(t, "pending")
	top.Publisher.MustExec(t, "ROLLBACK PREPARED 'pending'")
	top.RequireConverged(t, behind)
	requireFirstGeneration(t, top, behind)
	resyncSubscriber(t, top, ahead)

	top.Relays[0].Kill()
	requireNoError(t, top.Relays[0].Start())
	waitForStatus(t, top.Relays[0], "timeline 2", func(status *protocol.Status) bool { return status.Relay.Timeline == 2 })
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t, behind, ahead)
}

// A relay that was down during the failover reads the rest of the former timeline from the new primary.
func TestStoppedRelayFollowsPromotion(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForCheckpoint(t, top, top.Relays[0])
	top.Relays[0].Kill()
	insertItems(t, top.Publisher, 5)
	recycleWAL(t, top)
	disconnectStandby(t, top, standby)
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	insertItems(t, top.Publisher, 5)
	recycleWAL(t, top)
	requireNoError(t, top.Relays[0].Start())
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

func TestBootstrapOnPromotedStandby(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("copy"))
	standby := startStandby(t, top)
	insertItems(t, top.Publisher, 20)
	disconnectStandby(t, top, standby)
	top.Publisher.Server.Kill()
	promoteStandby(t, top, standby)
	requireNoError(t, top.StartDaemons(t.Context()))
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
}

// A copy of the publisher's files stays on its timeline, and writes other WAL at the same positions.
func TestRestoredPublisherLosesSlots(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	server := top.Publisher.Server
	requireNoError(t, server.Stop(t.Context()))
	backupPath, err := server.Backup(t.Context(), "old")
	requireNoError(t, err)
	requireNoError(t, server.Start(t.Context()))
	insertItems(t, top.Publisher, 20)
	top.RequireConverged(t)
	requireNoError(t, server.Restore(t.Context(), backupPath))
	requireUnstoredLoss(t, top, top.Subscribers[0], "restore of the publisher")
	resyncSubscriber(t, top, top.Subscribers[0])
}
