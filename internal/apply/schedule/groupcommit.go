package schedule

import "slices"

// maxGroupWorkerCount bounds the tickets in the subscriber's commit queue, which has 64 entries.
const maxGroupWorkerCount = 48

// assignGroupedBatch gives the batch's commit and each of its verdicts a ticket and a worker of its own, because
// a backend is blocked from its commit record until it is visible.
func (s *Scheduler) assignGroupedBatch(batch *queuedBatch) (last *worker) {
	last = s.takeTicket()
	last.unsent = append(last.unsent, Transaction{Payload: batch.Payload, Steps: s.newStepBuilder(last).buildGroupedCommit(batch, s.lastTicket)})
	for index := range batch.Verdicts {
		last = s.takeTicket()
		last.unsent = append(last.unsent, Transaction{Payload: batch.Payload, IsVerdict: true, Steps: []Step{
			{Kind: EndPreparedInQueue, Ticket: s.lastTicket, VerdictIndex: index},
		}})
	}
	return last
}

// takeTicket advances lastTicket, and returns its worker.
func (s *Scheduler) takeTicket() *worker {
	s.lastTicket++
	s.workers.rotateOrdered(min(s.policy.maxWorkerCount-s.policy.getAheadWorkerCount(), maxGroupWorkerCount))
	return &s.workers.ordered[s.workers.lastOrderedIndex]
}

// buildGroupedCommit waits for the visibility of only those batches and verdicts on which a row depends.
func (b *stepBuilder) buildGroupedCommit(batch *queuedBatch, ticket int64) []Step {
	b.finalIndex = GetVerdictIndex(batch.sequence - 1)
	b.isPolling = batch.isPolling
	b.addStep(Step{Kind: LockTicket, Ticket: ticket})
	b.addStep(Step{Kind: Begin, TakesWakeLock: true})
	b.addWrites(batch.Dependencies, GetVerdictIndex(b.worker.lastSequence))
	// Once the predecessor has entered the queue, all PREPAREs before it have succeeded.
	b.addStep(Step{Kind: AwaitTicket, Ticket: ticket - 1})
	if unchecked := slices.DeleteFunc(slices.Clone(batch.Verdicts), batch.followsPrepareOf); len(unchecked) > 0 {
		b.addStep(Step{Kind: RequirePrepared, Verdicts: unchecked})
	}
	b.addPrepareAwaits(batch)
	b.addStep(Step{Kind: EnterQueue, Ticket: ticket})
	b.addStep(Step{Kind: Commit})
	b.addStep(Step{Kind: LeaveQueue, Ticket: ticket})
	b.addStep(Step{Kind: Unlock})
	return b.steps
}
