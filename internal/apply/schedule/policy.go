package schedule

const (
	// minBatchSize and maxBatchSize bound the estimate of the size at which a batch is submitted although more
	// input is ready.
	minBatchSize = 192 << 10
	maxBatchSize = 3 << 20
	// maxPolledDistance is the size of the batches between two verdicts above which a wake-up is negligible.
	maxPolledDistance = 512 << 10
	// maxSubmitInterval bounds the time between a batch and a next one that is not full.
	maxSubmitInterval = 20 * millisecond
	// minDelayedDuration is the duration of a batch below which the next one is not delayed.
	minDelayedDuration = 4 * millisecond
	// maxPartialBatchCount is the number of incomplete batches at which a batch that is not full waits.
	maxPartialBatchCount = 3
)

// policy estimates the size and interval of batches from the recent ones. Its choices affect only speed.
type policy struct {
	isPollingAllowed bool
	grownSize        int // of a full batch, since the last verdict
	// verdictDistance is the size of the batches since the last verdict.
	verdictDistance, averageVerdictDistance int
	averageDuration                         Microseconds // from submission to completion
	lastSubmitTime                          Microseconds
}

// recordSubmission sets batch.isPolling.
func (p *policy) recordSubmission(batch *queuedBatch, queueLength int) {
	p.lastSubmitTime = batch.submitTime
	p.verdictDistance += batch.Size
	if batch.hasScatteredUpdates() {
		p.grownSize -= p.grownSize / 8
	} else {
		p.grownSize = min(p.grownSize+batch.Size/4, maxBatchSize)
	}
	if len(batch.Verdicts) > 0 {
		p.averageVerdictDistance += (min(p.verdictDistance, maxBatchSize) - p.averageVerdictDistance) / 16
		p.verdictDistance = 0
		p.grownSize = 0
	}
	// Polling saves one wake-up, which matters only in a queue of batches that verdicts keep small.
	batch.isPolling = p.isPollingAllowed && queueLength > roundLength && max(p.verdictDistance, p.averageVerdictDistance) < maxPolledDistance
}

// hasScatteredUpdates reports that batches should be small. Larger ones would merge nothing, and their uncommitted
// versions would fill the pages, so that few updates are HOT (journal/decisions/cost-of-rows.md).
func (b *queuedBatch) hasScatteredUpdates() bool {
	const maxDependentShare = 16
	count := countOperations(b.Dependencies, ^CommitIndex(0))
	dependentCount := count - countOperations(b.Dependencies, GetCommitIndex(b.sequence-1)-1)
	return 2*b.InsertCount <= count && maxDependentShare*dependentCount <= count
}

func (p *policy) recordCompletion(batch *queuedBatch, now Microseconds) {
	p.averageDuration += (min(now-batch.submitTime, maxSubmitInterval/2) - p.averageDuration) / 8
}

// GetBatchSize returns the size of a full batch. Between frequent verdicts it is small: a batch that is much
// larger than those before it is still being written when its predecessor completes.
func (s *Scheduler) GetBatchSize() int {
	return min(max(minBatchSize, s.policy.averageVerdictDistance, s.policy.grownSize), maxBatchSize)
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
