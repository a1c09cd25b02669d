package schedule

import (
	"slices"
)

// minGroupSize is the number of operations that justifies a wait and statements of their own. Fewer are
// postponed to the next Write.
const minGroupSize = 8

// stepBuilder builds the steps of the next transaction of one worker.
type stepBuilder struct {
	scheduler *Scheduler
	worker    *worker
	steps     []Step
	// knownIndex is complete if the next step runs.
	knownIndex CommitIndex
	// finalIndex is the latest index that the transaction awaits.
	finalIndex CommitIndex
	isPolling  bool // for the batch of finalIndex
}

func (s *Scheduler) newStepBuilder(w *worker) *stepBuilder {
	// Only a batch of the same run has certainly succeeded: the failure of an earlier run does not stop this one.
	knownSequence := max(s.completedSequence, w.unsentEffects.lastSequence)
	return &stepBuilder{scheduler: s, worker: w, steps: make([]Step, 0, 12), knownIndex: GetVerdictIndex(knownSequence)}
}

func (b *stepBuilder) addStep(step Step) { b.steps = append(b.steps, step) }

// buildBatch writes the rows that depend on the previous batch, typically the hot ones, while the subscriber
// flushes that batch's verdict. Only the commit lies between two verdicts.
func (b *stepBuilder) buildBatch(batch *queuedBatch) []Step {
	verdicts := batch.Verdicts
	// A backend wakes the waiters for its commit before it continues, which would delay the verdict.
	needsLock := len(verdicts) > 0 && batch.workerCount > minOrderedWorkerCount
	b.finalIndex = GetVerdictIndex(batch.sequence - 1)
	b.isPolling = batch.isPolling
	b.addStep(Step{Kind: Begin, TakesWakeLock: needsLock})
	// If the worker's previous run has failed, rows may be written too early. The batch cannot commit then.
	b.addWrites(batch.Dependencies, GetVerdictIndex(b.worker.lastSequence))
	// Once the previous batch has committed, all PREPAREs before it have succeeded.
	b.addAwait(GetCommitIndex(batch.sequence - 1))
	if unchecked := slices.DeleteFunc(slices.Clone(verdicts), batch.followsPrepareOf); len(unchecked) > 0 {
		b.addStep(Step{Kind: RequirePrepared, Verdicts: unchecked})
	}
	b.addAwait(b.finalIndex)
	// A chained PREPARE usually ends after the previous verdict, so its wait comes last.
	for _, prepare := range batch.prepares {
		if prepare.State == Sent {
			b.addStep(Step{Kind: AwaitPrepare, PrepareLSN: prepare.LSN, IsPolling: batch.isPolling})
		}
	}
	b.addStep(Step{Kind: Commit})
	if len(verdicts) > 0 {
		b.addStep(Step{Kind: EndPrepared, Verdicts: verdicts})
	}
	if needsLock {
		b.addStep(Step{Kind: Unlock})
	}
	return b.steps
}

// followsPrepareOf reports whether the batch's commit directly follows the verdict's PREPARE, or a wait for it.
func (b *queuedBatch) followsPrepareOf(verdict Verdict) bool {
	return slices.ContainsFunc(b.prepares, func(prepare *queuedPrepare) bool { return prepare.LSN == verdict.PrepareLSN && prepare.State == Sent })
}

func (b *stepBuilder) buildPrepare(prepare *queuedPrepare) []Step {
	b.finalIndex = prepare.dependency
	b.isPolling = prepare.isChained && b.scheduler.batches[b.scheduler.sentCount].isPolling
	b.addStep(Step{Kind: Begin, TakesWakeLock: prepare.isChained})
	b.addWrites(prepare.Dependencies, 0)
	b.addAwait(b.finalIndex)
	b.addStep(Step{Kind: PrepareTransaction})
	if prepare.isChained {
		b.addStep(Step{Kind: Unlock})
	}
	return b.steps
}

// addWrites writes all operations, in groups. It waits for each group's dependency, unless that is at most
// assumedIndex.
func (b *stepBuilder) addWrites(dependencies []Dependency, assumedIndex CommitIndex) {
	assumedIndex = max(assumedIndex, b.knownIndex)
	if len(dependencies) > 0 && dependencies[0].Index <= assumedIndex {
		b.addStep(Step{Kind: Write, Index: assumedIndex})
	}
	groupSize := 0
	for index, dependency := range dependencies {
		if dependency.Index <= assumedIndex {
			continue
		}
		groupSize += dependency.OperationCount
		// Nothing is postponed to finalIndex: from there to the commit, every row delays the whole stream.
		if groupSize >= minGroupSize || index == len(dependencies)-1 || dependencies[index+1].Index == b.finalIndex {
			b.addAwait(dependency.Index)
			b.addStep(Step{Kind: Write, Index: dependency.Index})
			groupSize = 0
		}
	}
}

// addAwait waits until index is complete. A transaction that is next in commit order wakes one batch early, so
// that it is polling when its wait ends.
func (b *stepBuilder) addAwait(index CommitIndex) {
	if index <= b.knownIndex {
		return
	}
	sequence := index.GetSequence()
	finalSequence := b.finalIndex.GetSequence()
	awaited := b.scheduler.batches[sequence-b.scheduler.completedSequence-1]
	verdicts := awaited.Verdicts
	isPolling := b.isPolling && (sequence == finalSequence || awaited.workerCount <= minOrderedWorkerCount)
	// AwaitVerdict alone would also end if the transaction were not yet prepared.
	if commitIndex := GetCommitIndex(sequence); commitIndex > b.knownIndex {
		b.addStep(Step{Kind: AwaitCommit, Index: commitIndex, WakeSequence: min(sequence, finalSequence-1), IsPolling: isPolling})
	}
	b.knownIndex = index
	if len(verdicts) == 0 {
		b.knownIndex = GetVerdictIndex(sequence)
	} else if index.IsVerdict() {
		b.addStep(Step{Kind: AwaitVerdict, Verdicts: verdicts, IsPolling: isPolling})
	}
}
