package bench

import (
	"io"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestRunReportsBothContenders(t *testing.T) {
	pgserver.AcquirePermit(t)
	var output strings.Builder
	topology.RequireNoError(t, Run(t.Context(), Options{
		Scenarios: []string{"catchup-1"}, Contenders: []Contender{{Name: "pgfanout"}}, Scale: 0.002, RepeatCount: 1,
		Timeout: 10 * time.Minute, Output: &output, Progress: io.Discard,
	}))
	for _, expected := range []string{"SUMMARY verified=true", "catchup-1.pgfanout=", "catchup-1.built-in=", "catchup-1.roofline=", "decode.pgfanout="} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("expected %q in:\n%s", expected, output.String())
		}
	}
}

func TestInDoubtAndRelayScenariosVerifyTheirSubscribers(t *testing.T) {
	pgserver.AcquirePermit(t)
	var output strings.Builder
	topology.RequireNoError(t, Run(t.Context(), Options{
		Scenarios: []string{"in-doubt", "ingest-toast", "behind-prepare"}, Contenders: []Contender{{Name: "pgfanout"}}, SkipBuiltIn: true,
		Scale: 0.001, InDoubtCount: 50, RepeatCount: 1, CoreCount: runtime.NumCPU(), Timeout: 10 * time.Minute, Output: &output, Progress: io.Discard,
	}))
	for _, expected := range []string{"SUMMARY verified=true", "in-doubt-slowest.pgfanout=", "ingest-toast-multiple.pgfanout=", "behind-prepare.pgfanout="} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("expected %q in:\n%s", expected, output.String())
		}
	}
}

func TestListIntervalRates(t *testing.T) {
	samples := []progressSample{{0, 0}, {time.Second, 100}, {3 * time.Second, 900}, {5 * time.Second, 900}, {7 * time.Second, 1000}}
	if actual, expected := listIntervalRates(samples), []float64{200, 25}; !slices.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestParseContender(t *testing.T) {
	actual, err := ParseContender("bin/new,max_connections=8,GOGC=400", []string{"max_connections=2", "machine=first"})
	expected := Contender{
		Name: "new,max_connections:8,GOGC:400", Binary: "bin/new", Environment: []string{"GOGC=400"},
		SubscriptionKeys: topology.Keys{"max_connections": int64(8), "machine": "first"},
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
}

func TestFormatTarget(t *testing.T) {
	values := map[string][]float64{"pgfanout": {900, 300, 100}, builtInName: {100}}
	for expected, m := range map[string]measure{
		"3x: met":                                {targetRatio: 3},
		"4x: MISSED":                             {targetRatio: 4, rooflineRate: 1000},
		"4x, capped at 80% of the roofline: met": {targetRatio: 4, rooflineRate: 370},
		"2x: MISSED":                             {targetRatio: 2, isLowerBetter: true},
		"<= 299: MISSED":                         {limit: 299, isLowerBetter: true},
		">= 299: met":                            {limit: 299},
	} {
		if actual := (&row{measure: m, values: values}).formatTarget("pgfanout"); actual != expected {
			t.Errorf("%+v: expected %q, actual %q", m, expected, actual)
		}
	}
}
