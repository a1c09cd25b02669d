package compat_test

import (
	"testing"

	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRandomDDLBesidePreparedTransactions(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	statistics, err := compat.Run(t.Context(), compat.Options{HasPending: true, Seed: 6, RoundCount: 2, CasesPerRound: 3, ParallelRoundCount: 2, Output: t.Output()})
	topology.RequireNoError(t, err)
	if statistics.RollbackCount.Load() == 0 {
		t.Fatalf("expected DDL that needs the locks of prepared transactions: %s", statistics)
	}
}

func TestRandomPublicationChangesAndPreparedTransactions(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	_, err := compat.Run(t.Context(), compat.Options{HasPublicationChanges: true, Seed: 1, RoundCount: 2, CasesPerRound: 4, ParallelRoundCount: 2, Output: t.Output()})
	topology.RequireNoError(t, err)
}
