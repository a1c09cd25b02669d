package relay_test

import (
	"testing"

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
