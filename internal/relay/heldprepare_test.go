package relay_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

func TestHeldCopyAddsOnlyTheTablesOfDeletedPrepare(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newForeignPrepareOptions("max_log_size"))
	top.Publisher.MustExec(t, "CREATE SCHEMA billing; CREATE TABLE shared.rate (id int PRIMARY KEY)")
	top.Publisher.MustExec(t, "BEGIN; CREATE TABLE billing.invoice AS SELECT 1 AS id; PREPARE TRANSACTION 'old'")
	passRetentionLimits(t, top)
	for _, subscriber := range top.Subscribers {
		stopApplier(t, top, subscriber)
	}
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item WHERE (id < 9), TABLES IN SCHEMA shared, billing")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
	top.Publisher.MustExec(t, "ALTER TABLE shared.rate RENAME TO price")
	for _, subscriber := range top.Subscribers {
		requireNoError(t, subscriber.Applier.Start())
	}
	top.RequireConverged(t)
	for _, subscriber := range top.Subscribers {
		waitForQuery(t, subscriber.Database, "true", "SELECT to_regclass('shared.rate') IS NULL")
	}
}

func TestCopyOfInsertOnlyTableStopsAtDeletedEntries(t *testing.T) {
	t.Parallel()
	startTopology := func(t *testing.T) (*topology.Topology, *topology.Subscriber) {
		t.Helper()
		options := newForeignPrepareOptions("max_log_size")
		options.PublisherSQL += "; ALTER PUBLICATION items SET (publish = 'insert')"
		options.Subscriptions = options.Subscriptions[1:]
		top := topology.StartForTest(t, options)
		return top, top.Subscribers[0]
	}
	t.Run("prepared transaction", func(t *testing.T) {
		t.Parallel()
		top, subscriber := startTopology(t)
		top.Publisher.MustExec(t, "BEGIN; CREATE TABLE shared.outbox AS SELECT 1 AS id; DELETE FROM shared.outbox; PREPARE TRANSACTION 'old'")
		passRetentionLimits(t, top)
		top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
		requireContains(t, top.RequireState(t, subscriber.Name, "blocked").Error, "--table shared.outbox")
		top.MustRunCommand(t, "resync", subscriber.Name, "--table", "shared.outbox")
		top.RequireConverged(t)
	})
	t.Run("omitted entries", func(t *testing.T) {
		t.Parallel()
		top, subscriber := startTopology(t)
		subscriber.MustExec(t, "BEGIN; LOCK other; PREPARE TRANSACTION 'lock'")
		top.Publisher.MustExec(t, "ALTER PUBLICATION items ADD TABLE other")
		pendingLSN := markPosition(t, top)
		for range 14 {
			insertItems(t, top.Publisher, 5)
			waitForConfirmation(t, top, subscriber)
		}
		waitForStatus(t, top.Relays[0], "a freed log", func(status *protocol.Status) bool { return status.Relay.FloorLSN > pendingLSN })
		subscriber.MustExec(t, "ROLLBACK PREPARED 'lock'")
		waitUntil(t, func(ctx context.Context) error {
			status, err := top.WaitForState(ctx, subscriber.Name, "blocked")
			if err == nil && !strings.Contains(status.Error, "--table public.other") {
				err = fmt.Errorf("expected the remedy resync --table, actual %q", status.Error)
			}
			return err
		})
		top.MustRunCommand(t, "resync", subscriber.Name, "--table", "public.other")
		top.RequireConverged(t)
	})
}
