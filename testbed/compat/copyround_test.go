package compat_test

import (
	"testing"

	"pgfanout/testbed/compat"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRandomCopies(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	statistics, err := compat.Run(t.Context(), compat.Options{Seed: 1, RoundCount: 1, CasesPerRound: 3, HasCopies: true, Output: t.Output()})
	topology.RequireNoError(t, err)
	if statistics.CopyCount.Load() <= statistics.CaseCount.Load() || statistics.PreinstalledCount.Load() == 0 || statistics.SwapCount.Load() == 0 || statistics.StandbyCount.Load() == 0 {
		t.Fatalf("expected copies besides the first of each case, some beside the stream, a swap, and a snapshot of a standby: %s", statistics)
	}
}
