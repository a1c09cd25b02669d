package scale

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/config"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// The scenarios check contents and states themselves. Small buffers and segments make the relay spill
// and delete at these sizes.
func TestScenariosAtSmallSizes(t *testing.T) {
	for _, test := range []struct {
		name string
		size config.ByteSize
		// figure has a positive last value only if the scenario has exercised its subject.
		figure string
	}{
		{"open", 8 << 20, "size of those files, peak"},
		{"large", 24 << 20, "size of those files, peak"},
		{"prepared", 0, "commits since PREPARE"},
		{"backlog", 16 << 20, "change log before and after the loss"},
		{"beside", 12 << 20, "longest wait of a small commit, built-in"},
		{"subscriptions", 0, "subscribers that equal their slices"},
		{"slice", 0, "start behind the backlog"},
		{"clients", 4 << 20, "rows received"},
		{"copy", 32 << 20, "interrupted copy"},
		{"copy-added", 2 << 20, "resync --table, longest lag of another table"},
		{"copy-widened", 2 << 20, "widened filter, longest lag of another table"},
		{"copy-regions", 2 << 20, "filter without 10% of the rows, longest lag of another table"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			pgserver.AcquirePermit(t)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			report, err := Run(ctx, test.name, Options{
				Size: test.size, RowSize: 512, OpenCount: 50, SubscriberCount: 1, ClientCount: 40, AppliersPerMachine: 30, TableCount: 40, ReceivesTables: true, Workload: "freight", Rate: 200, PreparedDuration: time.Second, CommitCount: 500,
				LagDuration: 200 * time.Millisecond, IdleDuration: 200 * time.Millisecond, RestartCount: 1, Progress: t.Output(),
				RelayKeys: topology.Keys{"buffer_size": "256KiB", "segment_size": "256KiB"},
			})
			topology.RequireNoError(t, err)
			topology.RequireNoError(t, report.WriteTable(t.Output()))
			if values := report.GetFigure(test.figure).Values; values[len(values)-1] <= 0 {
				t.Errorf("figure %q: expected a positive value, actual %v", test.figure, values)
			}
		})
	}
}

func TestReportNamesFiguresAboveTheirLimits(t *testing.T) {
	report := &Report{}
	report.addValue("unlimited", "s", 9, 0)
	report.addValue("restart", "s", 1, 3)
	report.addValue("restart", "s", 3, 3)
	topology.RequireNoError(t, report.CheckLimits())
	report.addIncrease("restart", 1)
	report.addValue("lag", "ms", math.NaN(), 100)
	if err := report.CheckLimits(); err == nil || !strings.HasSuffix(err.Error(), ": restart: increase; lag") {
		t.Errorf("expected an error that names the increase and the lag, actual %v", err)
	}
}
