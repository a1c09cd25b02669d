package relay_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

// startWithSubscriberStandby starts a topology whose only subscriber has an asynchronous standby with the copy.
func startWithSubscriberStandby(t *testing.T) (*topology.Topology, *topology.Subscriber, topology.Database) {
	t.Helper()
	options := newItemOptions("copy")
	options.RelayKeys = nil
	top := topology.CreateForTest(t, options)
	subscriber := top.Subscribers[0]
	standbys, dsn := startStandbys(t, subscriber.Database, 1)
	subscriber.Keys = topology.Keys{"dsn": dsn}
	requireNoError(t, top.WriteConfig())
	requireNoError(t, top.StartDaemons(t.Context()))
	waitForConfirmation(t, top, subscriber)
	lsn := subscriber.MustQueryText(t, "SELECT pg_current_wal_flush_lsn()")
	waitForQuery(t, standbys[0], "true", "pg_last_wal_replay_lsn() >= '"+lsn+"'")
	return top, subscriber, standbys[0]
}

func promoteSubscriber(t *testing.T, subscriber *topology.Subscriber, standby topology.Database) {
	t.Helper()
	if !standby.Server.IsRunning() {
		requireNoError(t, standby.Server.Start(t.Context()))
	}
	requireNoError(t, standby.Server.Promote(t.Context()))
	subscriber.Database = standby
}

// The former primary is listed first, and keeps accepting writes.
func TestApplierLeavesFormerPrimaryOfSubscriber(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	former := subscriber.Database
	promoteSubscriber(t, subscriber, standby)
	insertItems(t, top.Publisher, 1)
	waitForQuery(t, standby, "1000", "SELECT count(*) FROM item")

	standby.Server.Kill()
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (-1)")
	waitForRefusal := func() {
		waitUntil(t, func(context.Context) error {
			if !strings.Contains(subscriber.Applier.ReadLog(), "is a former primary") {
				return fmt.Errorf("the applier has not refused port %d", former.Server.Port)
			}
			return nil
		})
	}
	waitForRefusal()
	requireRefusal := func(command, expected string) {
		if result, err := top.RunCommand(t.Context(), strings.Fields(command)...); err != nil || result.ExitCode != 1 || !strings.Contains(result.Stderr, expected) {
			t.Fatalf("%s: expected exit code 1 and %q, actual %+v, error %v", command, expected, result, err)
		}
	}
	for _, command := range []string{"drop", "resync", "resync --table item", "promote --force", "repair", "verify", "verify --schema", "skip --lsn 0/8", "adopt --lsn 0/8"} {
		requireRefusal(command+" "+subscriber.Name, "is a former primary")
	}
	subscriber.Applier.Kill()
	top.Relays[0].Kill()
	requireRefusal("uninstall", "may have been promoted")
	subscriber.Applier = top.AddCommand("restarted", "apply", subscriber.Name)
	requireNoError(t, errors.Join(subscriber.Applier.Start(), top.Relays[0].Start()))
	waitForRefusal()
	waitForQuery(t, former, "0", "SELECT count(*) FROM item WHERE id = -1")
	requireNoError(t, standby.Server.Start(t.Context()))
	top.RequireConverged(t)
	requireContains(t, top.MustRunCommand(t, "verify", subscriber.Name), "equal, 1001 rows")

	subscriber.Applier.Kill()
	standby.Server.Kill()
	subscriber.Database = former
	_, subscriber.Keys["dsn"] = startStandbys(t, former, 1)
	requireNoError(t, top.WriteConfig())
	resyncSubscriber(t, top, subscriber)
}

func TestApplierFollowsRestoreOfPromotedSubscriber(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	backupPath, err := subscriber.Server.Backup(t.Context(), "earlier")
	requireNoError(t, err)
	subscriber.Server.Kill()
	promoteSubscriber(t, subscriber, standby)
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	requireNoError(t, standby.Server.Restore(t.Context(), backupPath))
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (-1)")
	waitForQuery(t, standby, "1001", "SELECT count(*) FROM item")
}

// The standby lacks the start of the first applier.
func TestLaterApplierWinsAfterSubscriberFailover(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	requireNoError(t, standby.Server.Stop(t.Context()))
	subscriber.Applier.Kill()
	requireNoError(t, subscriber.Applier.Start())
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
	subscriber.Applier.Pause()
	subscriber.Server.Kill()
	promoteSubscriber(t, subscriber, standby)
	requireNoError(t, top.AddCommand("second", "apply", subscriber.Name).Start())
	top.RequireConverged(t)

	subscriber.Applier.Resume()
	if exitCode, err := subscriber.Applier.Wait(t.Context()); exitCode != 4 {
		t.Fatalf("exit code of the first applier: expected 4, actual %d, error %v", exitCode, err)
	}
	insertItems(t, top.Publisher, 1)
	top.RequireConverged(t)
}

func TestSubscriberFailoverThatErasesResyncLosesSlot(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	requireNoError(t, standby.Server.Stop(t.Context()))
	resyncSubscriber(t, top, subscriber)
	subscriber.Server.Kill()
	promoteSubscriber(t, subscriber, standby)
	requireLost(t, top, subscriber, "generation")
	resyncSubscriber(t, top, subscriber)
}

func TestWaitAwaitsSynchronousStandbyOfSubscriber(t *testing.T) {
	t.Parallel()
	top, subscriber, standby := startWithSubscriberStandby(t)
	alterSystem(t, subscriber.Database, "synchronous_commit", "local")
	alterSystem(t, subscriber.Database, "synchronous_standby_names", "*")
	waitForQuery(t, subscriber.Database, "1", "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'")
	requireNoError(t, standby.Server.Stop(t.Context()))
	insertItems(t, top.Publisher, 1)
	if result, err := top.RunCommand(t.Context(), "wait", "--timeout", "2s"); err != nil || result.ExitCode == 0 {
		t.Fatalf("wait without the standby: expected a timeout, actual %+v, error %v", result, err)
	}
	requireNoError(t, standby.Server.Start(t.Context()))
	top.MustRunCommand(t, "wait")
	subscriber.Applier.Kill()
	subscriber.Server.Kill()
	promoteSubscriber(t, subscriber, standby)
	waitForQuery(t, standby, "1000", "SELECT count(*) FROM item")
}
