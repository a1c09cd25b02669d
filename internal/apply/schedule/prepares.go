package schedule

import "slices"

const (
	// prepareLead is the number of batches by which a group of PREPAREs precedes the first batch that needs it.
	prepareLead = 6
	// maxPrepareLead bounds the number of batches by which a PREPARE runs ahead, and so delays pruning.
	maxPrepareLead = 32
	// defaultMinGroupSize is the number of PREPAREs below which a group's wake-ups cost more than the flushes that it saves.
	defaultMinGroupSize = 8
	// firstFollowerIndex is an index in workerPool.ahead. The first worker is for large PREPAREs outside a group. The
	// next two lead alternately, so that a group is locked before its followers wait.
	firstFollowerIndex = 3
	// minEarlyWorkerCount is the least number of workers among which assignEarlyPrepares rotates.
	minEarlyWorkerCount = 2
)

// assignPrepares assigns the PREPAREs that batch needs.
//
// The subscriber executes one flush at a time, so that of a PREPARE delays a verdict. Later PREPAREs therefore
// join a needed one in a group. Each writes its rows early, and then waits for that leader, which releases them
// during the flush of a verdict. They share the next flush.
//
// A small PREPARE that joins no group runs on flushWorker, where it needs no wake-up.
func (s *Scheduler) assignPrepares(batch *queuedBatch, flushWorker *worker) {
	isEarly := s.shouldPrepareEarly()
	if isEarly {
		s.assignEarlyPrepares(batch)
	}
	for _, prepare := range batch.prepares {
		s.waitingPrepares[0] = nil
		s.waitingPrepares = s.waitingPrepares[1:]
		if prepare.worker != nil || !isEarly && s.assignGroup(prepare) {
			continue
		}
		w := flushWorker
		if prepare.getWriteCost() > wakeUpCost {
			w = s.workers.chooseOpen(&s.workers.ahead[0], w)
		}
		s.sentEndTime += 2 * flushCost
		s.assignPrepare(w, prepare, batch.isPolling)
	}
}

func (s *Scheduler) shouldPrepareEarly() bool { return s.hasFastFlush && len(s.batches) > roundLength }

// assignEarlyPrepares replaces the groups of a backlog if flushes are fast. The PREPAREs of the next prepareLead batches wait only for their
// dependencies, on a few workers. That costs more flushes, but those backends keep their caches, and no verdict queues behind a whole group
// for TwoPhaseStateLock and ProcArrayLock. A PREPARE that depends on its previous batch is left to the flush worker.
func (s *Scheduler) assignEarlyPrepares(batch *queuedBatch) {
	for _, prepare := range s.waitingPrepares {
		if prepare.sequence > batch.sequence+prepareLead {
			return
		}
		if prepare.worker != nil || prepare.dependency.GetSequence() >= min(batch.sequence, prepare.sequence-1) {
			continue
		}
		workerCount := s.getEarlyWorkerCount(prepare)
		s.workers.requestConnections(s.workers.ahead, workerCount)
		workers := s.workers.listOpenAhead()
		if len(workers) == 0 {
			return
		}
		s.earlyCount++
		s.assignPrepare(workers[s.earlyCount%min(workerCount, len(workers))], prepare, false)
	}
}

// getEarlyWorkerCount adds workers for a large PREPARE, and if the verdicts follow each other faster than one worker prepares.
func (s *Scheduler) getEarlyWorkerCount(prepare *queuedPrepare) int {
	count := minEarlyWorkerCount + int(2*prepare.getWriteCost()/flushCost)
	if cost(s.policy.averageVerdictDistance/sizePerCost) < 2*flushCost {
		count += minEarlyWorkerCount
	}
	return count
}

// shouldCollectPrepares reports whether batch should remain unsent until more PREPAREs can join its own. The
// subscriber must have other work meanwhile.
func (s *Scheduler) shouldCollectPrepares(batch *queuedBatch) bool {
	return s.sentCount > prepareLead && len(s.batches)-s.sentCount < roundLength && len(s.waitingPrepares) < s.limits.MinGroupSize &&
		batch.hasUnsentPrepare()
}

func (b *queuedBatch) hasUnsentPrepare() bool {
	return slices.ContainsFunc(b.prepares, func(prepare *queuedPrepare) bool { return prepare.worker == nil })
}

// getMinGroupSize lets any two PREPAREs share a flush unless the subscriber is behind. Otherwise its lag would
// have to grow until a full group has queued.
func (s *Scheduler) getMinGroupSize() int {
	if len(s.batches) <= 3*roundLength {
		return min(2, s.limits.MinGroupSize)
	}
	return s.limits.MinGroupSize
}

// assignGroup reports false, and assigns nothing, if too few PREPAREs can join leader.
func (s *Scheduler) assignGroup(leader *queuedPrepare) bool {
	groupIndex := max(leader.dependency, GetCommitIndex(max(leader.sequence-prepareLead, 0)), s.GetCompletedIndex())
	group := []*queuedPrepare{leader}
	for _, prepare := range s.waitingPrepares[:min(len(s.waitingPrepares), 2*MaxBatchCount)] {
		if prepare.sequence > leader.sequence+maxPrepareLead || len(group) == max(s.limits.MinGroupSize, len(s.workers.ahead)) {
			break
		}
		if prepare.worker == nil && prepare.dependency <= groupIndex {
			group = append(group, prepare)
		}
	}
	if len(group) < s.getMinGroupSize() {
		return false
	}
	s.workers.requestConnections(s.workers.ahead, firstFollowerIndex+len(group)-1)
	workers := s.workers.listOpenAhead()
	if len(workers) <= firstFollowerIndex {
		return false
	}
	s.groupCount++
	workers = slices.Replace(workers, 0, firstFollowerIndex, workers[1+s.groupCount%2])
	for index, prepare := range group[:min(len(group), len(workers))] {
		prepare.leader = leader
		prepare.groupIndex = groupIndex
		s.assignPrepare(workers[index], prepare, false)
	}
	return true
}

func (s *Scheduler) assignPrepare(w *worker, prepare *queuedPrepare, isPolling bool) {
	w.unsent = append(w.unsent, Transaction{Payload: prepare.Payload, Steps: s.newStepBuilder(w, isPolling).buildPrepare(prepare)})
	prepare.worker = w
}
