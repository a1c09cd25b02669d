package relay_test

import (
	"testing"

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

func TestCopyStopsAtDeletedPrepare(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ actions, laterSQL string }{
		"insert-only table": {"insert", "DELETE FROM shared.outbox"},
		"dropped table":     {"insert, update, delete, truncate", "DROP TABLE shared.outbox"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newForeignPrepareOptions("max_log_size")
			options.PublisherSQL += "; ALTER PUBLICATION items SET (publish = '" + test.actions + "')"
			options.Subscriptions = options.Subscriptions[1:]
			top := topology.StartForTest(t, options)
			subscriber := top.Subscribers[0]
			top.Publisher.MustExec(t, "BEGIN; CREATE TABLE shared.outbox AS SELECT 1 AS id; PREPARE TRANSACTION 'old'")
			passRetentionLimits(t, top)
			stopApplier(t, top, subscriber)
			top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
			top.Publisher.MustExec(t, test.laterSQL)
			requireNoError(t, subscriber.Applier.Start())
			requireContains(t, top.RequireState(t, subscriber.Name, "blocked").Error, "--table shared.outbox")
			top.MustRunCommand(t, "resync", subscriber.Name, "--table", "shared.outbox")
			top.RequireConverged(t)
		})
	}
}
