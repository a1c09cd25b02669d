package compat_test

import (
	"testing"

	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRandomColumnMigrations(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	statistics, err := compat.Run(t.Context(), compat.Options{HasColumns: true, Seed: 4, RoundCount: 4, CasesPerRound: 5, ParallelRoundCount: 2, Output: t.Output()})
	topology.RequireNoError(t, err)
	if statistics.RepairCount.Load() == 0 || statistics.FailedStatementCount.Load()*3 > statistics.StatementCount.Load() {
		t.Fatalf("expected repairs, and at most a third of the statements to fail: %s", statistics)
	}
}
