package compat_test

import (
	"testing"

	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// TestRandomCases runs one round for each publisher version, all with older or newer subscribers.
func TestRandomCases(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	statistics, err := compat.Run(t.Context(), compat.Options{Seed: 4, RoundCount: 4, CasesPerRound: 12, ParallelRoundCount: 2, Output: t.Output()})
	topology.RequireNoError(t, err)
	if statistics.ChangeCount.Load() == 0 || statistics.FailedStatementCount.Load()*4 > statistics.StatementCount.Load() {
		t.Fatalf("expected changes, and at most a quarter of the statements to fail: %s", statistics)
	}
}
