package schedule

import (
	"math"
	"math/rand/v2"
	"testing"
)

// The cost rises by a quarter with each step from the optimum, has 10% of noise, and drifts by a factor of two.
// Each result arrives one period late, as it does behind a queue of batches.
func TestTunerFollowsTheOptimum(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		search := tuner{isPollingAllowed: true, best: tuning{isPolling: true}}
		previous := search.best
		for _, optimum := range []tuning{{workerExponent: -4, sizeExponent: -3}, {workerExponent: 1, isPolling: true}} {
			const periodCount = 2000
			lateCostSum := 0.0
			for index := range periodCount {
				distance := math.Abs(float64(previous.workerExponent-optimum.workerExponent)) + math.Abs(float64(previous.sizeExponent-optimum.sizeExponent))
				if previous.isPolling != optimum.isPolling {
					distance++
				}
				cost := math.Pow(1.25, distance)
				if index >= periodCount/2 {
					lateCostSum += cost
				}
				next := search.chooseTuning()
				search.recordCost(previous, cost*math.Exp(0.1*random.NormFloat64())*(3+math.Sin(float64(index)/20)))
				previous = next
			}
			if actual := lateCostSum / (periodCount / 2); actual > 1.05 {
				t.Fatalf("seed %d, optimum %+v: expected at most 1.05 times its cost, actual %.2f with %+v", seed, optimum, actual, search.best)
			}
		}
	}
}
