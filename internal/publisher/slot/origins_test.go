package slot

import (
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
)

func TestOriginHistory(t *testing.T) {
	t.Parallel()
	var history OriginHistory
	for _, step := range []struct {
		startLSN, endLSN, restartLSN pg.LSN
		omitsOrigins                 bool
		expected                     OriginHistory
	}{
		{10, 15, 0, false, OriginHistory{{10, false, 0}}},
		{20, 25, 0, false, OriginHistory{{10, false, 0}}},
		{30, 35, 0, true, OriginHistory{{10, false, 0}, {30, true, 35}}},
		{25, 45, 0, true, OriginHistory{{10, false, 0}, {25, true, 35}}},
		{50, 55, 0, false, OriginHistory{{10, false, 0}, {25, true, 35}, {50, false, 35}}},
		{60, 65, 25, true, OriginHistory{{25, true, 35}, {50, false, 35}, {60, true, 65}}},
	} {
		previous := slices.Clone(history)
		actual := history.AddStream(step.startLSN, step.endLSN, step.restartLSN, step.omitsOrigins)
		if !slices.Equal(actual, step.expected) || !slices.Equal(history, previous) {
			t.Fatalf("AddStream at LSN %d: expected %v, actual %v; receiver: expected %v, actual %v", step.startLSN, step.expected, actual, previous, history)
		}
		history = actual
	}
}
