package schedule

const (
	// minBatchSize and maxBatchSize bound the size at which a batch is submitted although more input is ready.
	minBatchSize = 192 << 10
	maxBatchSize = 1 << 20
	// operationsPerWorker is the average size of a batch for which a further worker is used.
	operationsPerWorker = 14
	// minOrderedWorkerCount lets one backend write while another flushes a verdict.
	minOrderedWorkerCount = 2
	// minChainWorkerCount also lets a chained PREPARE start before its dependency is complete.
	minChainWorkerCount = 3
	// minRoundLength is the number of small batches that are sent at once.
	minRoundLength = 8
	// maxSubmitInterval bounds the time between a batch and a next one that is not full.
	maxSubmitInterval = 20 * millisecond
	// maxPartialBatchCount is the number of incomplete batches at which a batch that is not full waits.
	maxPartialBatchCount = 3
)

// policy makes the choices that affect only speed.
type policy struct {
	limits Limits
	// verdictDistance is the size of the batches since the last verdict.
	verdictDistance, averageVerdictDistance int
	averageOperationCount                   float64
	averageDuration                         Microseconds // from submission to completion
	lastSubmitTime                          Microseconds
	lastSequence, lastChainSequence         int64
}

func newPolicy(limits Limits) policy {
	return policy{limits: limits, lastChainSequence: -2 * MaxBatchCount}
}

func (p *policy) recordSubmission(batch *queuedBatch) {
	p.lastSubmitTime = batch.submitTime
	p.lastSequence = batch.sequence
	p.averageOperationCount += (float64(countOperations(batch.Dependencies, ^CommitIndex(0))) - p.averageOperationCount) / 16
	p.verdictDistance += batch.Size
	if len(batch.Verdicts) > 0 {
		p.averageVerdictDistance += (min(p.verdictDistance, maxBatchSize) - p.averageVerdictDistance) / 16
		p.verdictDistance = 0
	}
}

func (p *policy) recordCompletion(batch *queuedBatch, now Microseconds) {
	p.averageDuration += (min(now-batch.submitTime, maxSubmitInterval/2) - p.averageDuration) / 4
}

func (p *policy) recordChain(sequence int64) { p.lastChainSequence = sequence }

func (p *policy) getOrderedWorkerCount() int {
	count := minOrderedWorkerCount + int(p.averageOperationCount)/operationsPerWorker
	if p.lastSequence-p.lastChainSequence < 2*MaxBatchCount {
		count = max(count, minChainWorkerCount)
	}
	return min(count, p.limits.MaxWorkerCount-p.limits.MaxWorkerCount/2)
}

func (p *policy) getAheadWorkerCount() int { return p.limits.MaxWorkerCount / 2 }

func (p *policy) getRoundLength() int { return max(minRoundLength, p.getOrderedWorkerCount()) }

func (p *policy) isPolling() bool { return p.limits.IsPollingAllowed }

// GetBatchSize returns the size of a full batch. Between frequent verdicts it is small: a batch that is much
// larger than those before it is still being written when its predecessor completes.
func (s *Scheduler) GetBatchSize() int {
	p := &s.policy
	return min(max(minBatchSize, p.averageVerdictDistance, p.verdictDistance/4), maxBatchSize)
}

// GetSubmitDelay returns how long a batch that is not full should collect further transactions. The interval
// between batches is twice their duration, so that a busy subscriber gets fewer and larger statements.
func (s *Scheduler) GetSubmitDelay(now Microseconds) Microseconds {
	delay := 2*s.policy.averageDuration - (now - s.policy.lastSubmitTime)
	if len(s.batches) >= maxPartialBatchCount {
		return max(delay, millisecond)
	}
	return delay
}
