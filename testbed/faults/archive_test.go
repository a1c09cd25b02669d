package faults

import (
	"errors"
	"regexp"
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestCampaignOutlastsRetainedWAL(t *testing.T) {
	pgserver.AcquirePermit(t)
	result, err := Run(t.Context(), Options{
		Seed: 1, FaultCount: 1, RelayCount: 2, Rate: 300, ClientCount: 8, Only: regexp.MustCompile("outlast-retained-wal"),
		OutputDirectory: topology.CreateOutputDirectory(t), Log: t.Output(),
	})
	t.Log(result)
	topology.RequireNoError(t, errors.Join(err, result.History.GetError()))
}
