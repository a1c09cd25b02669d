package relay_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

var failoverSeed = flag.Uint64("failover-seed", 1, "seed of TestRandomFailoverBesideLaggingRelay")

// The fault campaign writes every slice, so each of its subscribers has an erased transaction. Here only the first one does.
func TestRandomFailoverBesideLaggingRelay(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*failoverSeed, 0))
	options := newItemOptions("erased", "running", "started_before", "started_after")
	options.Schema += "; CREATE TABLE unpublished (payload text)"
	options.PublisherSQL += "; CREATE PUBLICATION extras FOR TABLE extra"
	options.Subscriptions[0].Publications = []string{"items", "extras"}
	options.RelayCount = 2
	top := topology.CreateForTest(t, options)
	standby := startStandby(t, top)
	setStandbyWait(t, top, "none")
	requireNoError(t, top.StartDaemons(t.Context()))
	erased, startedBefore, startedAfter := top.Subscribers[0], top.Subscribers[2], top.Subscribers[3]
	laggingIndex := random.IntN(2)
	lagging, current := top.Relays[laggingIndex], top.Relays[1-laggingIndex]
	writeUnpublished := func() {
		top.Publisher.MustExec(t, fmt.Sprintf("INSERT INTO unpublished SELECT repeat('x', 1000) FROM generate_series(1, %d)", 1000+random.IntN(3000)))
	}
	insertItems(t, top.Publisher, 1+random.IntN(3))
	top.RequireConverged(t)
	waitForCheckpoint(t, top, top.Relays...)

	// The lagging relay still reads the slots, and so learns positions that its log lacks.
	lagging.Kill()
	top.RequireConverged(t)
	requireNoError(t, lagging.Start())
	waitForCheckpoint(t, top, lagging)
	rejectNewestWALSender(t, top)
	writeUnpublished()
	disconnectStandby(t, top, standby)
	top.Publisher.MustExec(t, "INSERT INTO extra VALUES (1)")
	writeUnpublished()
	lsn := markPosition(t, top)
	for _, subscriber := range top.Subscribers {
		waitForQuery(t, top.Publisher, "true", fmt.Sprintf("SELECT confirmed_lsn >= '%s' FROM pgfanout.slots WHERE name = '%s'", lsn, subscriber.Name))
	}
	for _, subscriber := range []*topology.Subscriber{startedBefore, startedAfter} {
		waitForStoredPosition(t, top, lagging, subscriber, stopAtReportedPosition(t, top, subscriber))
	}
	erasedLSN := markPosition(t, top)
	current.Kill()
	top.Publisher.Server.Kill()

	requireNoError(t, startedBefore.Applier.Start())
	requireNoError(t, task.Sleep(t.Context(), 2*time.Second+time.Duration(random.IntN(2000))*time.Millisecond))
	promoteStandby(t, top, standby)
	waitForStatus(t, lagging, "timeline 2", func(status *protocol.Status) bool { return status.Relay.Timeline == 2 })
	requireNoError(t, startedAfter.Applier.Start())
	for markPosition(t, top) <= erasedLSN {
		insertItems(t, top.Publisher, 1)
	}
	if random.IntN(2) == 0 {
		requireNoError(t, current.Start())
	}
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t, top.Subscribers[1:]...)
	requireLost(t, top, erased, "erased")
}

// rejectNewestWALSender ends that connection and refuses new ones of its kind. SQL connections continue.
func rejectNewestWALSender(t *testing.T, top *topology.Topology) {
	t.Helper()
	path := top.Publisher.MustQueryText(t, "SELECT current_setting('hba_file')")
	rules, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, append([]byte("host replication all all reject\n"), rules...), 0o600)))
	reloadTime := top.Publisher.MustQueryText(t, "SELECT now()::text FROM pg_reload_conf()")
	waitForQuery(t, top.Publisher, "true", "pg_conf_load_time() >= '"+reloadTime+"'")
	top.Publisher.MustExec(t, "SELECT pg_terminate_backend(pid, 60000) FROM (SELECT pid FROM pg_stat_replication ORDER BY backend_start DESC LIMIT 1) newest")
}

// stopAtReportedPosition stops an applier whose stored position is exactly the last one that it has confirmed, and returns that.
func stopAtReportedPosition(t *testing.T, top *topology.Topology, subscriber *topology.Subscriber) (lsn pg.LSN) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		if !subscriber.Applier.IsRunning() {
			requireNoError(t, subscriber.Applier.Start())
		}
		requireNoError(t, top.WaitUntilApplied(ctx, subscriber))
		// A heartbeat is stored at once, and confirmed by a later report.
		requireNoError(t, task.Sleep(ctx, 500*time.Millisecond))
		requireNoError(t, subscriber.Applier.Stop(ctx))
		lsn = readPositionRequest(t, subscriber).Position.LSN
		status, err := top.GetStatus(ctx)
		if err == nil && status.GetSubscription(subscriber.Name).ConfirmedLSN != lsn {
			err = fmt.Errorf("confirmed LSN: expected %s, actual %s", lsn, status.GetSubscription(subscriber.Name).ConfirmedLSN)
		}
		return err
	})
	return lsn
}

// waitForStoredPosition returns when relay has read from the publisher's table that the stopped subscriber has confirmed lsn.
func waitForStoredPosition(t *testing.T, top *topology.Topology, relay *topology.Relay, subscriber *topology.Subscriber, lsn pg.LSN) {
	t.Helper()
	top.Publisher.MustExec(t, "INSERT INTO unpublished DEFAULT VALUES")
	waitForStatus(t, relay, "the confirmed position "+lsn.String(), func(status *protocol.Status) bool {
		return slices.ContainsFunc(status.Slots, func(slot protocol.SlotStatus) bool { return slot.Name == subscriber.Name && slot.ConfirmedLSN >= lsn })
	})
}
