package faults

import (
	"errors"
	"regexp"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestCampaignFailsOverToLaggingStandby(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	result, err := Run(t.Context(), Options{
		Seed: 1, FaultCount: 1, RelayCount: 2, Rate: 300, ClientCount: 8, HasStandby: true, Only: regexp.MustCompile("fail-over-to-lagging-standby"),
		OutputDirectory: topology.CreateOutputDirectory(t), Log: t.Output(),
	})
	t.Log(result)
	topology.RequireNoError(t, errors.Join(err, result.History.GetError()))
}
