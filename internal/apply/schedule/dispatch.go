package schedule

// cost is an estimated duration, or a time since the first batch. Its unit is the time of one operation.
type cost int64

const (
	// flushCost is the cost of a flush on a fast disk. On a slower one, batches only start earlier than they must.
	flushCost cost = 18
	// handoverCost is the cost of filling another backend's CPU caches, and wakeUpCost that of waking it if it does not poll.
	handoverCost cost = 3
	wakeUpCost   cost = 40
	// sizePerCost is the number of bytes of large rows that cost as much as one operation.
	sizePerCost = 400
	// maxParallelCount is the number of batches of equal size that are written beside the next to commit. More backends only
	// contend for the same pages.
	maxParallelCount = 6
	// roundLength is the number of batches that are sent at once.
	roundLength = 12
	// minOverlapShare is the reciprocal of the share of a transaction that must be able to run beside its
	// predecessor for it to get another worker.
	minOverlapShare = 4
)

// dispatchBatches sends the batches in rounds of at most one run for each worker. It keeps more than two rounds
// on the subscriber, so that a worker has its next run when it finishes one.
func (s *Scheduler) dispatchBatches() {
	length := roundLength * s.getCountFactor()
	for count := length; count == length && s.sentCount <= 2*length; {
		for count = 0; count < length && s.sentCount < len(s.batches) && s.assignBatch(s.batches[s.sentCount]); count++ {
			s.sentCount++
		}
		if count > 0 {
			s.actions.Runs = s.workers.appendRuns(s.actions.Runs)
		}
	}
}

// assignBatch reports false, and assigns nothing, while batch waits for a connection or for further PREPAREs.
func (s *Scheduler) assignBatch(batch *queuedBatch) bool {
	if s.shouldCollectPrepares(batch) {
		return false
	}
	w := s.chooseOrdered(batch)
	if w.state != WorkerOpen {
		// A backlog opens several connections at once.
		s.workers.requestConnections(s.workers.ordered, int(w.id)+min(2*int(w.id)+1, len(s.batches)-s.sentCount))
		return false
	}
	if !s.shouldPrepareEarly() && len(batch.prepares) >= s.limits.MinGroupSize && s.workers.requestConnections(s.workers.ahead, len(batch.prepares)) {
		return false
	}
	flushWorker := s.chooseFlushWorker(batch, w)
	s.assignPrepares(batch, flushWorker)
	steps := s.newStepBuilder(w, batch.isPolling).buildBatch(batch)
	if len(batch.Verdicts) == 0 {
		s.sentEndTime += batch.getWriteCost()/maxParallelCount + 1
	} else {
		if flushWorker != w {
			w.addTransaction(batch, steps, GetCommitIndex(batch.sequence), s.sentEndTime+1)
			steps = []Step{{Kind: AwaitCommit, Index: GetCommitIndex(batch.sequence), IsPolling: true}}
			w = flushWorker
		}
		steps = append(steps, Step{Kind: EndPrepared, Verdicts: batch.Verdicts})
		s.sentEndTime += flushCost * cost(len(batch.Verdicts))
	}
	w.addTransaction(batch, steps, GetVerdictIndex(batch.sequence), s.sentEndTime)
	return true
}

// chooseFlushWorker returns the worker for the verdicts of batch. A backend that does little but flush keeps its CPU
// and its caches, which shortens each flush. That outweighs a further handover only if the backend polls.
func (s *Scheduler) chooseFlushWorker(batch *queuedBatch, batchWorker *worker) *worker {
	if s.workers.flush == nil || !batch.isPolling || len(batch.Verdicts)+len(batch.prepares) == 0 {
		return batchWorker
	}
	return s.workers.chooseOpen(s.workers.flush, batchWorker)
}

// chooseOrdered returns the worker for the next batch, which should have written its rows when its predecessor
// completes. Small batches thus stay on one or two workers, and leave the others free for an early start of a large
// one. A batch also stays on the previous worker if little of it could run in parallel.
func (s *Scheduler) chooseOrdered(batch *queuedBatch) *worker {
	switch {
	case s.sentCount == 0:
		return &s.workers.ordered[0]
	case canOverlap(batch.Dependencies, s.batches[s.sentCount-1]):
		startTime := s.sentEndTime + handoverCost - batch.getWriteCost()
		if batch.hasUnsentPrepare() {
			startTime += 2 * flushCost // for its rows and its flush
		}
		if !batch.isPolling {
			startTime += wakeUpCost
		}
		return s.workers.chooseOrdered(startTime)
	default:
		return s.workers.chooseOrdered(s.sentEndTime)
	}
}

func (c *Changes) getWriteCost() cost {
	return cost(countOperations(c.Dependencies, ^CommitIndex(0)))
}

// getWriteCost counts a large row as several operations.
func (b *Batch) getWriteCost() cost { return max(b.Changes.getWriteCost(), cost(b.Size/sizePerCost)) }

// canOverlap reports whether a transaction has enough work to do before previous and its verdict are complete.
func canOverlap(dependencies []Dependency, previous *queuedBatch) bool {
	independentCount := countOperations(dependencies, GetCommitIndex(previous.sequence)-1)
	return len(previous.Verdicts) > 0 || minOverlapShare*independentCount > countOperations(dependencies, ^CommitIndex(0))
}

// countOperations returns the number of operations whose dependency is at most maxIndex.
func countOperations(dependencies []Dependency, maxIndex CommitIndex) (count int) {
	for _, dependency := range dependencies {
		if dependency.Index <= maxIndex {
			count += dependency.OperationCount
		}
	}
	return count
}
