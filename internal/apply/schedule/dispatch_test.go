package schedule

import (
	"maps"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
)

const (
	testWorkerCount = 32
	flushWorkerID   = 10
)

func newTestScheduler(state WorkerState) *Scheduler {
	scheduler := New(Limits{MaxWorkerCount: testWorkerCount, IsPollingAllowed: true}, 0)
	for id := WorkerID(1); id < testWorkerCount; id++ {
		scheduler.SetWorkerState(id, state)
	}
	return scheduler
}

// countSteps completes all runs in order, and returns the number of steps by kind and worker.
func countSteps(scheduler *Scheduler) map[StepKind]map[WorkerID]int {
	counts := map[StepKind]map[WorkerID]int{}
	for runs := scheduler.TakeActions().Runs; len(runs) > 0; runs = append(runs[1:], scheduler.TakeActions().Runs...) {
		for _, transaction := range runs[0].Transactions {
			for _, step := range transaction.Steps {
				if counts[step.Kind] == nil {
					counts[step.Kind] = map[WorkerID]int{}
				}
				counts[step.Kind][runs[0].Worker]++
			}
		}
		scheduler.CompleteRun(runs[0].Worker, 0)
	}
	return counts
}

// submitVerdicts submits small batches, each with a PREPARE and its verdict.
func submitVerdicts(scheduler *Scheduler, isChained bool) {
	for previousSequence := range int64(MaxBatchCount) {
		var dependency CommitIndex
		if isChained {
			dependency = GetVerdictIndex(previousSequence)
		}
		scheduler.SubmitPrepare(pg.LSN(previousSequence), dependency, Changes{})
		scheduler.SubmitBatch(Batch{Changes: Changes{Dependencies: []Dependency{{OperationCount: 5}}}, Verdicts: []Verdict{{PrepareLSN: pg.LSN(previousSequence)}}}, 0)
	}
}

func TestIndependentPreparesRunInGroups(t *testing.T) {
	scheduler := newTestScheduler(WorkerOpen)
	submitVerdicts(scheduler, false)
	counts := countSteps(scheduler)
	if len(counts[LockGroup]) != 2 || len(counts[AwaitGroup]) != testWorkerCount-flushWorkerID-1-firstFollowerIndex || counts[PrepareTransaction][flushWorkerID] >= defaultMinGroupSize {
		t.Fatalf("expected 2 leaders, all followers and less than a group of other PREPAREs, actual %v, %v and %v", counts[LockGroup], counts[AwaitGroup], counts[PrepareTransaction])
	}
}

func TestIndependentPreparesRunOnFewWorkersIfFlushesAreFast(t *testing.T) {
	scheduler := newTestScheduler(WorkerOpen)
	scheduler.SetFastFlush(true)
	submitVerdicts(scheduler, false)
	counts := countSteps(scheduler)
	delete(counts[PrepareTransaction], 0) // that of the first batch
	expected := []WorkerID{flushWorkerID + 1, flushWorkerID + 2, flushWorkerID + 3, flushWorkerID + 4}
	if actual := slices.Sorted(maps.Keys(counts[PrepareTransaction])); len(counts[LockGroup]) > 0 || !slices.Equal(actual, expected) {
		t.Fatalf("expected no group, and PREPAREs on the workers %v, actual %v and %v", expected, counts[LockGroup], counts[PrepareTransaction])
	}
}

func TestChainedBacklogUsesAtMostTwoWorkers(t *testing.T) {
	for _, isFast := range []bool{false, true} {
		requireChainedBacklogUsesTwoWorkers(t, isFast)
	}
}

func requireChainedBacklogUsesTwoWorkers(t *testing.T, hasFastFlush bool) {
	for state, expected := range map[WorkerState][]WorkerID{WorkerOpen: {0, flushWorkerID}, WorkerRefused: {0}} {
		scheduler := newTestScheduler(state)
		scheduler.SetFastFlush(hasFastFlush)
		submitVerdicts(scheduler, true)
		counts := countSteps(scheduler)
		for _, kind := range []StepKind{Begin, EndPrepared} {
			if actual := slices.Sorted(maps.Keys(counts[kind])); !slices.Equal(actual, expected) || !scheduler.IsDrained() {
				t.Errorf("workers in state %d with steps of kind %d: expected %v, actual %v, drained %t", state, kind, expected, actual, scheduler.IsDrained())
			}
		}
	}
}

func TestOnlyIndependentBatchesChangeWorkers(t *testing.T) {
	for isDependent, expected := range map[bool]int{true: 1, false: maxParallelCount + 1} {
		scheduler := newTestScheduler(WorkerOpen)
		for previousSequence := range int64(40) {
			dependency := Dependency{OperationCount: 1000}
			if isDependent {
				dependency.Index = GetCommitIndex(previousSequence)
			}
			scheduler.SubmitBatch(Batch{Changes: Changes{Dependencies: []Dependency{dependency}}}, 0)
		}
		if actual := countSteps(scheduler)[Commit]; len(actual) != expected {
			t.Errorf("commits by worker with isDependent %t: expected %d workers, actual %v", isDependent, expected, actual)
		}
	}
}
