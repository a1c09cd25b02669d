package schedule

import (
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
)

// countTransactions completes all runs in order, and returns the number of transactions of each worker.
func countTransactions(scheduler *Scheduler) []int {
	counts := make([]int, scheduler.limits.MaxWorkerCount)
	for runs := scheduler.TakeActions().Runs; len(runs) > 0; runs = append(runs[1:], scheduler.TakeActions().Runs...) {
		counts[runs[0].Worker] += len(runs[0].Transactions)
		scheduler.CompleteRun(runs[0].Worker, 0)
	}
	return counts
}

func TestManyPreparesAreSpreadOverWorkers(t *testing.T) {
	scheduler := New(Limits{MaxWorkerCount: 8}, 0)
	for lsn := range pg.LSN(800) {
		scheduler.SubmitPrepare(lsn, 0, Changes{})
	}
	expected := []int{0, 0, 0, 0, 200, 200, 200, 200}
	actual := countTransactions(scheduler)
	if !slices.Equal(actual, expected) {
		t.Fatalf("transactions by worker: expected %v, actual %v", expected, actual)
	}
}

func TestOnlyIndependentBatchesChangeWorkers(t *testing.T) {
	for isDependent, expected := range map[bool][]int{true: {20, 0, 0, 0}, false: {10, 10, 0, 0}} {
		scheduler := New(Limits{MaxWorkerCount: 4}, 0)
		for previousSequence := range int64(20) {
			dependency := Dependency{OperationCount: 100}
			if isDependent {
				dependency.Index = GetCommitIndex(previousSequence)
			}
			scheduler.SubmitBatch(Batch{Changes: Changes{Dependencies: []Dependency{dependency}}}, 0)
		}
		if actual := countTransactions(scheduler); !slices.Equal(actual, expected) {
			t.Errorf("transactions by worker with isDependent %t: expected %v, actual %v", isDependent, expected, actual)
		}
	}
}
