package faults

import (
	"testing"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
)

func TestCampaignFindsNoViolation(t *testing.T) {
	pgserver.SkipIfShort(t)
	result, err := Run(t.Context(), Options{
		Seed: 1, FaultCount: 25, Duration: 20 * time.Second, RelayCount: 2, Rate: 300, ClientCount: 8,
		// Migrations would prolong the initial copies. The tests of package history run them.
		Features: []history.Feature{
			FeatureOptions, FeatureSettings, FeatureWaits, history.FeaturePartitionKeys, history.FeatureParallelWorkers, history.FeatureUnsupportedTypes,
		},
		OutputDirectory: t.TempDir(), Log: t.Output(),
	})
	t.Log(result)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.History.GetError(); err != nil {
		t.Fatal(err)
	}
	if result.CountFaults() == 0 || result.History.ChecksumCount == 0 || result.History.VerdictCount == 0 || result.History.ClaimCount == 0 {
		t.Error("expected faults, checksums, verdicts and claims to be counted")
	}
}
