package schedule

import "slices"

const (
	// prepareLead is the number of batches by which a PREPARE starts before it is needed.
	prepareLead = 32
	// maxChainDistance is the number of sent batches below which a PREPARE no longer waits for the result of its
	// dependency. That wait, and the one for its own result, would stall the commits for two round trips.
	maxChainDistance = 8
	// minOverlapShare is the reciprocal of the share of a transaction that must be able to run beside its
	// predecessor for it to get another worker.
	minOverlapShare = 4
)

// dispatchPrepares starts all PREPAREs whose dependencies are complete, if one of them is needed soon. Every
// flush of a PREPARE delays that of a verdict, so they should be few and shared.
func (s *Scheduler) dispatchPrepares() {
	isReady := func(prepare *queuedPrepare) bool { return prepare.dependency <= s.GetCompletedIndex() }
	firstIndex := slices.IndexFunc(s.waitingPrepares, isReady)
	if firstIndex < 0 || s.waitingPrepares[firstIndex].sequence > s.completedSequence+prepareLead {
		return
	}
	workerCount := s.policy.getAheadWorkerCount()
	if s.workers.chooseAhead(workerCount) == nil {
		return
	}
	for _, prepare := range s.waitingPrepares[firstIndex:] {
		if isReady(prepare) {
			s.assignPrepare(s.workers.chooseAhead(workerCount), prepare, false)
		}
	}
	s.waitingPrepares = slices.DeleteFunc(s.waitingPrepares, isReady)
	s.actions.Runs = s.workers.appendRuns(s.actions.Runs)
}

// dispatchBatches sends the batches in rounds of at most one run for each worker. It keeps more than two rounds
// on the subscriber, so that a worker has its next run when it finishes one.
func (s *Scheduler) dispatchBatches() {
	for s.canSendNextBatch() {
		roundLength := max(minRoundLength, s.batches[s.sentCount].workerCount)
		if s.sentCount > 2*roundLength {
			return
		}
		for count := 0; count < roundLength && s.canSendNextBatch(); count++ {
			s.assignBatch(s.batches[s.sentCount])
			s.sentCount++
		}
		s.actions.Runs = s.workers.appendRuns(s.actions.Runs)
	}
}

// canSendNextBatch reports whether each PREPARE before the next batch has succeeded or can be chained.
func (s *Scheduler) canSendNextBatch() bool {
	return s.sentCount < len(s.batches) && !slices.ContainsFunc(s.batches[s.sentCount].prepares, func(prepare *queuedPrepare) bool {
		canChain := s.sentCount <= maxChainDistance && prepare.dependency > s.GetCompletedIndex()
		return prepare.State == Sent || prepare.State == Waiting && !canChain
	})
}

// assignBatch also chains the batch's waiting PREPAREs: they run on the ordered workers, and the batch waits
// for them on the subscriber.
func (s *Scheduler) assignBatch(batch *queuedBatch) {
	var chained []*queuedPrepare
	for len(s.waitingPrepares) > 0 && s.waitingPrepares[0].sequence == batch.sequence {
		prepare := s.waitingPrepares[0]
		s.waitingPrepares[0] = nil
		s.waitingPrepares = s.waitingPrepares[1:]
		s.policy.lastChainSequence = batch.sequence
		s.assignPrepare(s.chooseOrdered(prepare.Dependencies, len(chained) > 0), prepare, true)
		chained = append(chained, prepare)
	}
	w := s.chooseOrdered(batch.Dependencies, len(chained) > 0)
	w.unsent = append(w.unsent, Transaction{Payload: batch.Payload, Steps: s.newStepBuilder(w).buildBatch(batch, chained)})
	w.unsentEffects.lastSequence = batch.sequence
	w.lastSequence = batch.sequence
	for _, verdict := range batch.Verdicts {
		s.prepared.setState(s.prepared.byLSN[verdict.PrepareLSN], Ending)
	}
}

func (s *Scheduler) assignPrepare(w *worker, prepare *queuedPrepare, isChained bool) {
	w.unsent = append(w.unsent, Transaction{Payload: prepare.Payload, Steps: s.newStepBuilder(w).buildPrepare(prepare, isChained)})
	w.unsentEffects.prepared = append(w.unsentEffects.prepared, prepare.PreparedTransaction)
	s.prepared.setState(prepare.PreparedTransaction, Sent)
}

// chooseOrdered returns the worker for the next transaction in stream order. It stays on the previous worker if
// little could run in parallel: a handover costs a wake-up, and a waiting backend's snapshot delays pruning.
func (s *Scheduler) chooseOrdered(dependencies []Dependency, followsPrepare bool) *worker {
	switch {
	case s.sentCount == 0:
		s.workers.lastOrderedIndex = 0
	case followsPrepare || canOverlap(dependencies, s.batches[s.sentCount-1]):
		s.workers.rotateOrdered(s.batches[s.sentCount].workerCount)
	}
	return &s.workers.ordered[s.workers.lastOrderedIndex]
}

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
