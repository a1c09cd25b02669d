package schedule

import "slices"

// minWriteSize is the number of operations that justifies a wait and statements of their own, for each
// batch that has yet to commit after their dependency. Fewer are postponed to the next Write.
const minWriteSize = 8

// stepBuilder builds the steps of the next transaction of one worker.
type stepBuilder struct {
	scheduler *Scheduler
	worker    *worker
	steps     []Step
	// knownIndex is complete if the next step runs.
	knownIndex CommitIndex
	// finalIndex is the latest index that the transaction awaits.
	finalIndex CommitIndex
	isPolling  bool // for finalIndex
}

func (s *Scheduler) newStepBuilder(w *worker, isPolling bool) *stepBuilder {
	// Only a batch of the same run has certainly succeeded: the failure of an earlier run does not stop this one.
	knownIndex := max(s.GetCompletedIndex(), w.unsentIndex)
	return &stepBuilder{scheduler: s, worker: w, steps: make([]Step, 0, 12), knownIndex: knownIndex, isPolling: isPolling}
}

func (b *stepBuilder) addStep(step Step) { b.steps = append(b.steps, step) }

// buildBatch writes the rows that depend on the previous batch, typically the hot ones, while the subscriber
// flushes that batch's verdict. Only the commit lies between two verdicts.
func (b *stepBuilder) buildBatch(batch *queuedBatch) []Step {
	previousIndex := GetCommitIndex(batch.sequence - 1)
	b.finalIndex = GetVerdictIndex(batch.sequence - 1)
	b.addStep(Step{Kind: Begin})
	// If the worker's previous run has failed, rows may be written too early. The batch cannot commit then.
	b.addWrites(batch.Dependencies, b.worker.lastIndex)
	// Once the previous batch has committed, all PREPAREs before it have succeeded.
	b.addAwait(previousIndex)
	if unchecked := slices.DeleteFunc(slices.Clone(batch.Verdicts), batch.followsPrepareOf); len(unchecked) > 0 {
		b.addStep(Step{Kind: RequirePrepared, Verdicts: unchecked})
	}
	// The waits are in the order in which they usually end. A PREPARE on this worker is in the same run.
	for _, isLate := range [...]bool{false, true} {
		for _, prepare := range batch.prepares {
			if prepare.worker != b.worker && (prepare.dependency >= previousIndex) == isLate {
				b.addStep(Step{Kind: AwaitPrepare, PrepareLSN: prepare.LSN, IsPolling: b.isPolling})
			}
		}
		b.addAwait(b.finalIndex)
	}
	b.addStep(Step{Kind: Commit})
	return b.steps
}

// followsPrepareOf reports whether the batch's commit directly follows the verdict's PREPARE, or a wait for it.
func (b *queuedBatch) followsPrepareOf(verdict Verdict) bool {
	return slices.ContainsFunc(b.prepares, func(prepare *queuedPrepare) bool { return prepare.LSN == verdict.PrepareLSN })
}

func (b *stepBuilder) buildPrepare(prepare *queuedPrepare) []Step {
	b.finalIndex = prepare.dependency
	if prepare.leader == prepare {
		b.addStep(Step{Kind: LockGroup, PrepareLSN: prepare.LSN})
	}
	b.addStep(Step{Kind: Begin})
	b.addWrites(prepare.Dependencies, 0)
	b.addAwait(b.finalIndex)
	if prepare.leader == prepare {
		b.addAwait(prepare.groupIndex)
		b.addStep(Step{Kind: UnlockGroup, PrepareLSN: prepare.LSN})
	} else if prepare.leader != nil {
		b.addStep(Step{Kind: AwaitGroup, PrepareLSN: prepare.leader.LSN})
	}
	b.addStep(Step{Kind: PrepareTransaction})
	return b.steps
}

// addWrites writes all operations. It waits for the dependency of each Write, unless that is at most assumedIndex.
func (b *stepBuilder) addWrites(dependencies []Dependency, assumedIndex CommitIndex) {
	assumedIndex = max(assumedIndex, b.knownIndex)
	if len(dependencies) > 0 && dependencies[0].Index <= assumedIndex {
		b.addStep(Step{Kind: Write, Index: assumedIndex})
	}
	writeSize := 0
	for index, dependency := range dependencies {
		if dependency.Index <= assumedIndex {
			continue
		}
		writeSize += dependency.OperationCount
		distance := int(b.finalIndex.GetSequence()-dependency.Index.GetSequence()) + 1
		// Nothing is postponed to finalIndex: from there to the commit, every row delays the whole stream.
		if writeSize >= minWriteSize*distance || index == len(dependencies)-1 || dependencies[index+1].Index == b.finalIndex {
			b.addAwait(dependency.Index)
			b.addStep(Step{Kind: Write, Index: dependency.Index})
			writeSize = 0
		}
	}
}

// addAwait waits until index is complete. It polls only for an event after which no flush hides a wake-up, and
// sleeps until the commit before that event.
func (b *stepBuilder) addAwait(index CommitIndex) {
	if index <= b.knownIndex {
		return
	}
	sequence := index.GetSequence()
	verdicts := b.scheduler.batches[sequence-b.scheduler.completedSequence-1].Verdicts
	// AwaitVerdict alone would also end if the transaction were not yet prepared.
	if commitIndex := GetCommitIndex(sequence); commitIndex > b.knownIndex {
		pollsCommit := b.isPolling && sequence == b.finalIndex.GetSequence() && len(verdicts) == 0
		if pollsCommit {
			b.addAwait(GetCommitIndex(sequence - 1))
		}
		b.addStep(Step{Kind: AwaitCommit, Index: commitIndex, IsPolling: pollsCommit})
	}
	b.knownIndex = index
	if len(verdicts) == 0 {
		b.knownIndex = GetVerdictIndex(sequence)
	} else if index.IsVerdict() {
		b.addStep(Step{Kind: AwaitVerdict, Verdicts: verdicts, IsPolling: b.isPolling})
	}
}
