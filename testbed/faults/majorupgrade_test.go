package faults

import (
	"errors"
	"regexp"
	"testing"

	"pgfanout/testbed/history"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestCampaignUpgradesPublisher(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	result, err := Run(t.Context(), Options{
		Seed: 15, RelayCount: 2, Rate: 100, ClientCount: 4, PublisherVersion: 15, UpgradesPublisher: true, HasStandby: true,
		Features: []history.Feature{history.FeatureToastMoves}, Only: regexp.MustCompile("kill-applier"),
		OutputDirectory: topology.CreateOutputDirectory(t), Log: t.Output(),
	})
	t.Log(result)
	topology.RequireNoError(t, errors.Join(err, result.History.GetError()))
	if result.FaultCounts["upgrade-publisher"] != 1 || result.History.VerdictCount == 0 {
		t.Error("expected one upgrade, and verdicts to be counted")
	}
}
