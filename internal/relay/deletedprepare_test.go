package relay_test

import (
	"testing"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

func TestHeldCopyTracksKeysPastDeletedPrepare(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newForeignPrepareOptions("max_log_size"))
	for _, subscriber := range top.Subscribers {
		subscriber.MustExec(t, "ALTER TABLE other ADD remark text")
	}
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO other VALUES (1); PREPARE TRANSACTION 'old'")
	passRetentionLimits(t, top)
	top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item WHERE (id <> 1), other")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
	top.RequireConverged(t)
	requireFirstGeneration(t, top, top.Subscribers...)
}

// A subscriber that has prepared the transaction needs only its verdict, unless a copy rolls it back.
func TestOldPrepareLosesSlotOnlyIfItIsNeededAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"COMMIT", "ROLLBACK", "copy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newForeignPrepareOptions("max_log_size")
			options.Subscriptions = options.Subscriptions[:1]
			top := topology.StartForTest(t, options)
			top.Publisher.MustExec(t, "BEGIN; INSERT INTO item VALUES (0); PREPARE TRANSACTION 'old'")
			preparedLSN := markPosition(t, top)
			for range 7 {
				insertItems(t, top.Publisher, 10)
				for _, subscriber := range top.Subscribers {
					waitForConfirmation(t, top, subscriber)
				}
			}
			waitForStatus(t, top.Relays[0], "a deleted PREPARE", func(status *protocol.Status) bool { return status.Relay.FloorLSN > preparedLSN })
			for _, subscriber := range top.Subscribers {
				subscriber.Applier.Kill()
				requireNoError(t, subscriber.Applier.Start())
			}
			top.Subscribers[0].RequirePreparedGIDs(t, "old")
			if name == "copy" {
				top.Publisher.MustExec(t, "ALTER PUBLICATION items SET TABLE item WHERE (id <> 1)")
				requireLost(t, top, top.Subscribers[0], "needs the transaction that was prepared")
				top.Publisher.MustExec(t, "COMMIT PREPARED 'old'")
				resyncSubscriber(t, top, top.Subscribers[0])
				return
			}
			top.Publisher.MustExec(t, name+" PREPARED 'old'")
			top.RequireConverged(t)
			top.Subscribers[0].RequirePreparedGIDs(t)
			requireFirstGeneration(t, top, top.Subscribers...)
		})
	}
}
