package hint

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTrackerSeparatesHotRowFromManyOthers(t *testing.T) {
	t.Parallel()
	var tracker Tracker
	random := rand.New(rand.NewPCG(1, 0))
	hotKeys := []KeyHash{KeyHash(random.Uint64())}
	for round := range 200 {
		for range 1000 {
			if tracker.RecordChanges(slices.Repeat([]KeyHash{KeyHash(random.Uint64())}, 5)) {
				t.Fatalf("round %d: a row with 5 changes is hot", round)
			}
		}
		if isHot := tracker.RecordChanges(hotKeys); !isHot && round > 2*minHotChangeCount {
			t.Fatalf("a row with %d changes is not hot", round)
		}
	}
}

func TestTrackerHintsHotRowsAndQueuesOthers(t *testing.T) {
	t.Parallel()
	var tracker Tracker
	tracker.NeedsBits.Store(true)
	const hotKey, coldKey, missingKey, collidingKey KeyHash = 1<<40 + 1, 1<<40 + 2, 1<<40 + 3, 2<<40 + 1
	keys := []KeyHash{hotKey, coldKey, missingKey, collidingKey}
	tracker.RecordChanges(append(slices.Repeat([]KeyHash{hotKey}, 2*minHotChangeCount), keys...))
	tracker.RecordTIDs(7, keys, []byte{0, 0, 0, 1, 0, 1, 0, 0, 0, 2, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 4, 0, 4})
	if actual, expected := tracker.AppendTIDs(nil, keys), []TID{{0, 0, 0, 1, 0, 1}, {}, {}, {}}; !slices.Equal(actual, expected) {
		t.Errorf("hints: expected %v, actual %v", expected, actual)
	}
	if actual, expected := tracker.takeQueued()[7], []TID{{0, 0, 0, 2, 0, 2}, {0, 0, 0, 4, 0, 4}}; !slices.Equal(actual, expected) {
		t.Errorf("queued TIDs: expected %v, actual %v", expected, actual)
	}
	for range maxQueuedCount + 1 {
		tracker.RecordTIDs(7, []KeyHash{coldKey}, []byte{0, 0, 0, 2, 0, 2})
	}
	if actual := len(tracker.takeQueued()[7]); actual != maxQueuedCount {
		t.Errorf("queued TIDs without SetBits: expected %d, actual %d", maxQueuedCount, actual)
	}
}
