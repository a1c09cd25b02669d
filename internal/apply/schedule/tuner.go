package schedule

import "math"

const (
	// minPairCount and maxPairCount bound the pairs of periods from which a trial can succeed.
	minPairCount = 3
	maxPairCount = 8
	// minScore is the number of standard errors by which a candidate must be cheaper.
	minScore = 2.5
	// minDeviation keeps a few similar samples from passing for an exact measurement.
	minDeviation = 0.06
	// minPauseLength and maxPauseLength bound the periods before the first trial and after a failed one. Most
	// neighbors are slower, so trials without a pause cost about 5%.
	minPauseLength = 10
	maxPauseLength = 64
	// minExponent bounds the exponents of a tuning from below.
	minExponent = -7
)

// tuning corrects the policy's estimates for what they cannot know, such as the subscriber's free cores.
type tuning struct {
	workerExponent int // the number of ordered workers is multiplied by 1.5 to this power
	sizeExponent   int // the size of a full batch is multiplied by 2 to this power
	isPolling      bool
}

const neighborCount = 5

// getNeighbor returns the tuning with one setting changed, or unchanged if that setting is at its bound.
func (t tuning) getNeighbor(index int, isPollingAllowed bool) tuning {
	switch index % neighborCount {
	case 0:
		t.isPolling = !t.isPolling && isPollingAllowed
	case 1:
		t.workerExponent = max(t.workerExponent-1, minExponent)
	case 2:
		t.workerExponent = min(t.workerExponent+1, 2)
	case 3:
		t.sizeExponent = max(t.sizeExponent-1, minExponent)
	case 4:
		t.sizeExponent = min(t.sizeExponent+1, 1)
	}
	return t
}

// tuner searches for the tuning with the least measured cost, by hill climbing. A trial alternates periods of the
// best tuning and of a neighbor, and compares adjacent periods, because a server's speed drifts by more than the
// differences that it seeks.
type tuner struct {
	isPollingAllowed bool
	best             tuning
	neighborIndex    int // of the current or next trial
	failureCount     int // of the trials since the last successful one
	pauseLength      int // remaining periods before the next trial
	wasCandidateLast bool

	bestCost  float64   // of the previous period if that had the best tuning, or 0
	logRatios []float64 // of the candidate's cost to bestCost, for each pair
}

func (t *tuner) getCandidate() tuning { return t.best.getNeighbor(t.neighborIndex, t.isPollingAllowed) }

// chooseTuning returns the tuning of the next period of a backlog.
func (t *tuner) chooseTuning() tuning {
	for t.getCandidate() == t.best {
		t.neighborIndex++
	}
	t.pauseLength = max(t.pauseLength-1, 0)
	t.wasCandidateLast = t.pauseLength == 0 && !t.wasCandidateLast
	if t.wasCandidateLast {
		return t.getCandidate()
	}
	return t.best
}

// recordCost takes the result of a period, which may have started during an earlier trial.
func (t *tuner) recordCost(used tuning, cost float64) {
	bestCost := t.bestCost
	t.bestCost = 0
	if used == t.best {
		t.bestCost = cost
	} else if used == t.getCandidate() && bestCost > 0 {
		t.logRatios = append(t.logRatios, math.Log(cost/bestCost))
		t.evaluateTrial()
	}
}

func (t *tuner) evaluateTrial() {
	count := float64(len(t.logRatios))
	var sum, squareSum float64
	for _, logRatio := range t.logRatios {
		sum += logRatio
		squareSum += logRatio * logRatio
	}
	variance := max((squareSum-sum*sum/count)/max(count-1, 1), minDeviation*minDeviation)
	switch {
	case count >= minPairCount && -sum > minScore*math.Sqrt(variance*count):
		t.best = t.getCandidate()
		t.failureCount = 0
		t.logRatios = nil
	case sum > 0 || count >= maxPairCount:
		t.neighborIndex++
		t.failureCount++
		t.pauseLength = min(minPauseLength+2*t.failureCount, maxPauseLength)
		t.logRatios = nil
	}
}
