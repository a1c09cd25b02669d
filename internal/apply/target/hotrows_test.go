package target

import (
	"math/rand/v2"
	"testing"
)

func TestHotRowDetectorSeparatesHotRowFromManyOthers(t *testing.T) {
	var detector HotRowDetector
	random := rand.New(rand.NewPCG(1, 0))
	hotKey := random.Uint64()
	for round := range 200 {
		for range 1000 {
			coldKey := random.Uint64()
			for range 5 {
				if detector.recordChange(coldKey) {
					t.Fatalf("round %d: a row with 5 changes is hot", round)
				}
			}
		}
		if isHot := detector.recordChange(hotKey); !isHot && round > 2*minHotChangeCount {
			t.Fatalf("a row with %d changes is not hot", round)
		}
	}
}
