package consumerbench

import (
	"strings"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRun(t *testing.T) {
	t.Parallel()
	pgserver.AcquirePermit(t)
	var output strings.Builder
	topology.RequireNoError(t, Run(t.Context(), Options{Rate: 500, Duration: time.Second, ConnectionCount: 2, Output: &output}))
	for _, expected := range []string{"checked by their rows", "backlog in text", "backlog in binary", "publisher CPU for 14 streams"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("expected %q, actual:\n%s", expected, output.String())
		}
	}
}
