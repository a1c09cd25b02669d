package faults

import (
	"errors"
	"regexp"
	"slices"
	"testing"
	"time"

	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestCampaignFindsNoViolation(t *testing.T) {
	pgserver.AcquirePermit(t)
	result, err := Run(t.Context(), Options{
		Seed: 1, FaultCount: 25, Duration: 20 * time.Second, RelayCount: 2, Rate: 300, ClientCount: 8,
		// Migrations would prolong the initial copies. The tests of package history run them.
		Features: []history.Feature{
			FeatureOptions, FeatureSettings, FeatureWaits, history.FeaturePartitionKeys, history.FeatureParallelWorkers, history.FeatureUnsupportedTypes,
			history.FeatureToastMoves,
		},
		OutputDirectory: topology.CreateOutputDirectory(t), Log: t.Output(),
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

func TestFailedCampaignChecksFinalState(t *testing.T) {
	pgserver.AcquirePermit(t)
	injectedErr := errors.New("injected failure")
	original := faultInjections
	defer func() { faultInjections = original }()
	faultInjections = append(slices.Clone(original), injection{"failing-fault", 1, func(*actor) error { return injectedErr }})
	result, err := Run(t.Context(), Options{
		Seed: 1, FaultCount: 1, RelayCount: 1, Rate: 100, ClientCount: 2, Only: regexp.MustCompile("failing-fault"), OutputDirectory: topology.CreateOutputDirectory(t), Log: t.Output(),
	})
	if !errors.Is(err, injectedErr) || !result.IsFinalStateChecked || result.History.GetError() != nil {
		t.Fatalf("expected the injected failure and a checked final state without violations, actual %v and\n%s", err, result)
	}
}
