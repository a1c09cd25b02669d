package schedule

import "slices"

const (
	// prepareLead is the number of batches by which a PREPARE starts before it is needed.
	prepareLead = 40
	// maxChainDistance is the number of batches within which a dependency chains a PREPARE. A wait for the results
	// of the dependency and of the PREPARE would stall the commits.
	maxChainDistance = 16
	// minSentCount is the number of sent batches below which any incomplete dependency chains a PREPARE.
	minSentCount = 8
	// minOverlapShare is the reciprocal of the share of a transaction that must be able to run beside its
	// predecessor for it to get another worker.
	minOverlapShare = 4
)

// dispatchPrepares starts all PREPAREs whose dependencies are complete, if one of them is needed soon. Every
// flush of a PREPARE delays that of a verdict, so they should be few and shared.
func (s *Scheduler) dispatchPrepares() {
	workerCount := s.policy.getAheadWorkerCount()
	isReady := func(prepare *queuedPrepare) bool { return prepare.dependency <= s.GetCompletedIndex() }
	index := slices.IndexFunc(s.waitingPrepares, isReady)
	if index < 0 || s.waitingPrepares[index].sequence > s.completedSequence+prepareLead {
		return
	}
	for w := s.workers.chooseAhead(workerCount); w != nil && index < len(s.waitingPrepares); index++ {
		if prepare := s.waitingPrepares[index]; isReady(prepare) {
			s.assignPrepare(w, prepare)
			w = s.workers.chooseAhead(workerCount)
		}
	}
	s.removeSentPrepares(index)
	s.actions.Runs = s.workers.appendRuns(s.actions.Runs)
}

// removeSentPrepares removes the PREPAREs below endIndex that no longer wait, without moving the later ones.
func (s *Scheduler) removeSentPrepares(endIndex int) {
	kept := slices.DeleteFunc(s.waitingPrepares[:endIndex], func(prepare *queuedPrepare) bool { return prepare.State != Waiting })
	s.waitingPrepares = s.waitingPrepares[endIndex-len(kept):]
	copy(s.waitingPrepares, kept)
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

// canSendNextBatch reports whether each PREPARE before the next batch has succeeded, is chained or can be.
func (s *Scheduler) canSendNextBatch() bool {
	return s.sentCount < len(s.batches) && !slices.ContainsFunc(s.batches[s.sentCount].prepares, func(prepare *queuedPrepare) bool {
		isUrgent := prepare.sequence-prepare.dependency.GetSequence() <= maxChainDistance || s.sentCount < minSentCount
		canChain := isUrgent && prepare.dependency > s.GetCompletedIndex()
		return prepare.State == Sent && !prepare.isChained || prepare.State == Waiting && !canChain
	})
}

func (s *Scheduler) assignBatch(batch *queuedBatch) {
	s.chainPrepares(batch)
	w := s.chooseOrdered(batch)
	w.unsent = append(w.unsent, Transaction{Payload: batch.Payload, Steps: s.newStepBuilder(w).buildBatch(batch)})
	w.unsentEffects.lastSequence = batch.sequence
	w.lastSequence = batch.sequence
}

// chainPrepares sends the waiting PREPAREs that batch needs. They wait for their dependencies on the subscriber,
// where the batch waits for them. Half of the workers remain for the PREPAREs that run ahead.
func (s *Scheduler) chainPrepares(batch *queuedBatch) {
	workerCount := (s.policy.getAheadWorkerCount() + 1) / 2
	index := 0
	for ; index < len(s.waitingPrepares) && s.waitingPrepares[index].sequence == batch.sequence; index++ {
		s.waitingPrepares[index].isChained = true
		s.assignPrepare(&s.workers.ahead[index%workerCount], s.waitingPrepares[index])
	}
	s.removeSentPrepares(index)
}

func (s *Scheduler) assignPrepare(w *worker, prepare *queuedPrepare) {
	w.unsent = append(w.unsent, Transaction{Payload: prepare.Payload, Steps: s.newStepBuilder(w).buildPrepare(prepare)})
	w.unsentEffects.prepared = append(w.unsentEffects.prepared, prepare)
	w.unsentEffects.hasChainedPrepare = prepare.isChained
	prepare.State = Sent
}

// chooseOrdered returns the worker for the next batch. It stays on the previous worker if little could run in
// parallel: a handover costs a wake-up, and a waiting backend's snapshot delays pruning.
func (s *Scheduler) chooseOrdered(batch *queuedBatch) *worker {
	switch {
	case s.sentCount == 0:
		s.workers.lastOrderedIndex = 0
	case canOverlap(batch.Dependencies, s.batches[s.sentCount-1]):
		s.workers.rotateOrdered(batch.workerCount)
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
