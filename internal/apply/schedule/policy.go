package schedule

import "math"

const (
	// minBatchSize and maxBatchSize bound the estimate of the size at which a batch is submitted although more
	// input is ready.
	minBatchSize = 192 << 10
	maxBatchSize = 1 << 20
	// operationsPerWorker is the average size of a batch for which a further worker is used.
	operationsPerWorker = 18
	// minOrderedWorkerCount lets one backend write while another flushes a verdict.
	minOrderedWorkerCount = 2
	// maxEstimatedWorkerCount is the number of ordered workers that only a measurement can exceed.
	maxEstimatedWorkerCount = 10
	// minRoundLength is the number of small batches that are sent at once.
	minRoundLength = 12
	// maxSubmitInterval bounds the time between a batch and a next one that is not full.
	maxSubmitInterval = 20 * millisecond
	// minDelayedDuration is the duration of a batch below which the next one is not delayed.
	minDelayedDuration = millisecond
	// maxPartialBatchCount is the number of incomplete batches at which a batch that is not full waits.
	maxPartialBatchCount = 3
	// verdictSize is the size of the rows that take about as long as a verdict. It only reduces the noise of a cost.
	verdictSize = 48 << 10
	// maxPeriodLength and maxPeriodSize end a period, in batches and in bytes. The second applies only after a
	// few batches for each worker.
	maxPeriodLength = 96
	maxPeriodSize   = 8 << 20
)

// period is consecutive batches with the same tuning.
type period struct {
	tuning
	batchCount, size int // submitted
	// hasBacklog reports that the subscriber has limited the rate throughout, so that time measures cost.
	hasBacklog bool

	completedCount     int
	startTime, endTime Microseconds // of the measurement, which omits the first batches
	measuredSize       int
}

// batchSettings is how a batch and its chained PREPAREs are run.
type batchSettings struct {
	workerCount int // of the ordered workers in rotation
	isPolling   bool
}

// policy makes the choices that affect only speed. It estimates them from the shape of the recent batches, and
// its tuner corrects them by measurement.
type policy struct {
	maxWorkerCount int
	tuner          tuner
	// submitted is the period of the next batch, and completed that of the last complete one.
	submitted, completed *period

	// verdictDistance is the size of the batches since the last verdict.
	verdictDistance, averageVerdictDistance int
	averageOperationCount                   float64
	averageDuration                         Microseconds // from submission to completion
	lastSubmitTime                          Microseconds
}

func newPolicy(limits Limits) policy {
	first := &period{tuning: tuning{isPolling: limits.IsPollingAllowed}}
	return policy{
		maxWorkerCount: limits.MaxWorkerCount, tuner: tuner{isPollingAllowed: limits.IsPollingAllowed, best: first.tuning, pauseLength: minPauseLength},
		submitted: first, completed: first,
	}
}

// recordSubmission gives the batch its period and settings.
func (p *policy) recordSubmission(batch *queuedBatch, queueLength int, hasBacklog bool) {
	p.lastSubmitTime = batch.submitTime
	p.averageOperationCount += (float64(countOperations(batch.Dependencies, ^CommitIndex(0))) - p.averageOperationCount) / 16
	p.verdictDistance += batch.Size
	if len(batch.Verdicts) > 0 {
		p.averageVerdictDistance += (min(p.verdictDistance, maxBatchSize) - p.averageVerdictDistance) / 16
		p.verdictDistance = 0
	}
	current := p.submitted
	batch.period = current
	// Polling saves one wake-up, which matters only in a queue of batches that verdicts keep small.
	needsPolling := queueLength > minRoundLength && max(p.verdictDistance, p.averageVerdictDistance) < maxBatchSize/2
	batch.batchSettings = batchSettings{workerCount: p.getOrderedWorkerCount(), isPolling: current.isPolling && needsPolling}
	current.batchCount++
	current.size += batch.Size
	current.hasBacklog = current.hasBacklog && hasBacklog
	if current.batchCount >= maxPeriodLength || current.size >= maxPeriodSize && current.batchCount >= 4*batch.workerCount {
		p.submitted = &period{tuning: p.tuner.best, hasBacklog: hasBacklog}
		if hasBacklog {
			p.submitted.tuning = p.tuner.chooseTuning()
		}
	}
}

func (p *policy) recordCompletion(batch *queuedBatch, now Microseconds) {
	p.averageDuration += (min(now-batch.submitTime, maxSubmitInterval/2) - p.averageDuration) / 8
	current := batch.period
	if previous := p.completed; previous != current && previous.hasBacklog && previous.measuredSize > 0 && previous.endTime > previous.startTime {
		p.tuner.recordCost(previous.tuning, float64(previous.endTime-previous.startTime)/float64(previous.measuredSize))
	}
	p.completed = current
	current.completedCount++
	// The first batches overlap those of the previous period, and one result can complete several.
	if current.completedCount <= batch.workerCount || now == current.startTime {
		current.startTime = now
		return
	}
	current.endTime = now
	current.measuredSize += batch.Size + verdictSize*len(batch.Verdicts)
}

func (p *policy) getOrderedWorkerCount() int {
	maxCount := p.maxWorkerCount - p.getAheadWorkerCount()
	estimate := minOrderedWorkerCount + int(p.averageOperationCount)/operationsPerWorker
	tuned := float64(min(estimate, maxEstimatedWorkerCount, maxCount)) * math.Pow(1.5, float64(p.submitted.workerExponent))
	return min(max(int(math.Round(tuned)), 1), maxCount)
}

func (p *policy) getAheadWorkerCount() int { return p.maxWorkerCount / 2 }

// LimitWorkers lowers Limits.MaxWorkerCount to count, but not below 2, for the transactions submitted from now on.
func (s *Scheduler) LimitWorkers(count int) {
	s.policy.maxWorkerCount = min(max(count, 2), s.limits.MaxWorkerCount)
}

// GetBatchSize returns the size of a full batch. Between frequent verdicts it is small: a batch that is much
// larger than those before it is still being written when its predecessor completes.
func (s *Scheduler) GetBatchSize() int {
	p := &s.policy
	estimate := min(max(minBatchSize, p.averageVerdictDistance, p.verdictDistance/4), maxBatchSize)
	return int(math.Ldexp(float64(estimate), p.submitted.sizeExponent))
}

// GetSubmitDelay returns how long a batch that is not full should collect further transactions. The interval
// between batches is twice their duration, so that a busy subscriber gets fewer and larger statements.
func (s *Scheduler) GetSubmitDelay(now Microseconds) Microseconds {
	delay := 2*s.policy.averageDuration - (now - s.policy.lastSubmitTime)
	switch {
	case len(s.batches) >= maxPartialBatchCount:
		return max(delay, millisecond)
	case s.policy.averageDuration < minDelayedDuration:
		return 0
	}
	return delay
}
