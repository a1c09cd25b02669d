package compat_test

import (
	"testing"

	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRandomHierarchies(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	statistics, err := compat.Run(t.Context(), compat.Options{HasHierarchies: true, Seed: 6, RoundCount: 2, CasesPerRound: 8, ParallelRoundCount: 2, Output: t.Output()})
	topology.RequireNoError(t, err)
	if statistics.CollisionCount.Load() == 0 || statistics.FailedStatementCount.Load()*2 > statistics.StatementCount.Load() {
		t.Fatalf("expected name collisions, and at most half of the statements to fail: %s", statistics)
	}
}
