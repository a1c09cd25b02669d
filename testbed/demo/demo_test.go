package demo

import (
	"strings"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestDemoEndsWithEqualSubscribers(t *testing.T) {
	pgserver.AcquirePermit(t)
	var output strings.Builder
	topology.RequireNoError(t, Run(t.Context(), Options{Duration: 3 * time.Second, Rate: 200, Output: &output, IsTerminal: true}))
	if expected := "All 14 subscribers equal their slices."; !strings.Contains(output.String(), expected) {
		t.Errorf("expected %q in:\n%s", expected, output.String())
	}
}
