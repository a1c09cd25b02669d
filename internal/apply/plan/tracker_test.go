package plan

import (
	"math/rand/v2"
	"testing"

	"pgfanout/internal/apply/schedule"
)

func TestTrackerKeepsIncompleteWritesInBoundedMemory(t *testing.T) {
	const incompleteCount, batchLength = 20, 1000
	random := rand.New(rand.NewPCG(1, 2))
	var keys tracker
	latest := map[Key]write{}
	for commitIndex := schedule.CommitIndex(incompleteCount); commitIndex < 300; commitIndex++ {
		completedIndex := commitIndex - incompleteCount
		keys.pruneCompleted(completedIndex)
		for index := range int32(batchLength) {
			key := Key(random.Uint64N(200_000) * 0x9e3779b97f4a7c15)
			expected := latest[key]
			if actual, isTracked := keys.get(key); actual != expected && (isTracked || expected.commitIndex > completedIndex) {
				t.Fatalf("write of key %d: expected %v, actual %v", key, expected, actual)
			}
			latest[key] = write{commitIndex: commitIndex, index: index}
			keys.set(key, latest[key])
		}
		if limit := 3 * incompleteCount * batchLength; len(keys.slots) > limit {
			t.Fatalf("slots: expected at most %d, actual %d", limit, len(keys.slots))
		}
	}
}
