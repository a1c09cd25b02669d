package publication

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"pgfanout/internal/format/entry"
)

func TestLimitedFilterHasTheSameOutput(t *testing.T) {
	const tableCount, maxRouteCount = 4 * minTableCount, 8
	random := rand.New(rand.NewPCG(1, 2))
	s := newScript()
	for oid := 1; oid <= tableCount; oid++ {
		runCommands(s, fmt.Sprintf("table t%d %[1]d id* value /namespace=%d", oid, oid%2))
	}
	runCommands(s, "publication odd /namespace=1; start odd")
	state := must(entry.ApplySchema(nil, entry.AppendSchema(nil, s.state.ToChange())))
	unlimited, limited := NewFilter([]string{"odd"}, state, nil), NewFilter([]string{"odd"}, state, nil)
	limited.GetMaxRouteCount = func() int { return maxRouteCount }
	log := runCommands(s, "begin commit")
	expectedCount := 0
	for range 8 * tableCount {
		oid := 1 + random.IntN(tableCount)
		expectedCount += oid % 2
		log = append(log, runCommands(s, fmt.Sprintf("insert t%d 1,2", oid))...)
	}
	expected := printer{}.describeMessages(must(unlimited.Process(nil, log)))
	runtime.GC()
	if actual := (printer{}).describeMessages(processInPieces(limited, log)); !slices.Equal(actual, expected) || len(actual) != 1+expectedCount {
		t.Errorf("expected a Begin message and %d rows as in %q, actual %q", expectedCount, expected, actual)
	}
	if count := max(len(limited.routes), len(limited.slice.byOID)); count > maxRouteCount+1 || len(limited.tables) > minTableCount {
		t.Errorf("expected at most %d routes and %d descriptors, actual %d and %d", maxRouteCount+1, minTableCount, count, len(limited.tables))
	}
}
