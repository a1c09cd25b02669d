package order

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"pgfanout/internal/apply/schedule"
)

var seedCount = flag.Uint64("seeds", 1500, "number of simulations")

func TestSimulationKeepsPromises(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		if err := runSimulation(seed, plantedBug{}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestSimulationReplacesRestoredTransactions(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 2 {
		s := newSimulation(rand.New(rand.NewPCG(seed, 1)), plantedBug{})
		s.losesRows = true
		if err := s.runSessions(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// In seed 16832, another process's DDL waits while a verdict is announced. In the others, a crash or a failover outdates a due verdict.
func TestSimulationOfRareCases(t *testing.T) {
	for _, seed := range []uint64{7919, 16832, 34434, 172581} {
		if err := runSimulation(seed, plantedBug{}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// changeSteps returns a bug that rewrites the steps of the PREPAREs or of the batches.
func changeSteps(isPrepare bool, change func([]schedule.Step) []schedule.Step) plantedBug {
	return plantedBug{changeRun: func(run *schedule.Run) {
		for index := range run.Transactions {
			transaction := &run.Transactions[index]
			if (transaction.Payload.(*modelTransaction).prepare != nil) == isPrepare {
				transaction.Steps = change(transaction.Steps)
			}
		}
	}}
}

func omitSteps(kinds ...schedule.StepKind) func([]schedule.Step) []schedule.Step {
	return func(steps []schedule.Step) []schedule.Step {
		return slices.DeleteFunc(steps, func(step schedule.Step) bool { return slices.Contains(kinds, step.Kind) })
	}
}

func awaitEarlierBatch(steps []schedule.Step) []schedule.Step {
	for index := range steps {
		if steps[index].Kind == schedule.AwaitCommit {
			steps[index].Index = schedule.GetCommitIndex(steps[index].Index.GetSequence() - 1)
		}
	}
	return steps
}

// trustPreviousRun omits the wait of a batch whose predecessor is in the same worker's previous run. The bug
// has an effect only if that run fails.
func trustPreviousRun() plantedBug {
	lastBatches := map[schedule.WorkerID]*modelTransaction{}
	return plantedBug{changeRun: func(run *schedule.Run) {
		for index := range run.Transactions {
			transaction := &run.Transactions[index]
			batch := transaction.Payload.(*modelTransaction)
			if last := lastBatches[run.Worker]; last != nil && batch.prepare == nil && last.batch != nil && last.batch.Sequence == batch.batch.Sequence-1 {
				transaction.Steps = omitSteps(schedule.AwaitCommit, schedule.AwaitVerdict)(transaction.Steps)
			}
			clear(lastBatches)
			lastBatches[run.Worker] = batch
		}
	}}
}

func TestSimulationFindsPlantedBugs(t *testing.T) {
	for name, planted := range map[string]struct {
		bug             plantedBug
		expectedPromise string
	}{
		"a batch awaits no commit":          {changeSteps(false, omitSteps(schedule.AwaitCommit)), "P2"},
		"a batch awaits no verdict":         {changeSteps(false, omitSteps(schedule.AwaitVerdict)), "P2"},
		"a batch awaits the wrong batch":    {changeSteps(false, awaitEarlierBatch), "P2"},
		"a batch awaits no PREPARE":         {changeSteps(false, omitSteps(schedule.AwaitPrepare)), "P3"},
		"a batch trusts the previous run":   {trustPreviousRun(), "P2"},
		"a group is never unlocked":         {changeSteps(true, omitSteps(schedule.UnlockGroup)), "deadlock"},
		"a batch omits its rows":            {changeSteps(false, omitSteps(schedule.Write)), "P1"},
		"a batch omits its verdict":         {changeSteps(false, omitSteps(schedule.EndPrepared)), "deadlock"},
		"a PREPARE awaits no commit":        {changeSteps(true, omitSteps(schedule.AwaitCommit)), "row order"},
		"a PREPARE awaits no verdict":       {changeSteps(true, omitSteps(schedule.AwaitVerdict)), "false conflict"},
		"a run is out of order":             {plantedBug{changeRun: func(run *schedule.Run) { slices.Reverse(run.Transactions) }}, "deadlock"},
		"PREPAREs exceed the limit by one":  {plantedBug{extraPreparedCount: 1}, "false conflict"},
		"a run omits its last transactions": {plantedBug{changeRun: func(run *schedule.Run) { run.Transactions = run.Transactions[:1] }}, "P1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount {
				if found, isViolation := errors.AsType[*violation](runSimulation(seed, planted.bug)); isViolation && found.promise == planted.expectedPromise {
					t.Logf("seed %d: %v", seed, found)
					return
				}
			}
			t.Errorf("expected a violation of kind %q, actual none in %d simulations", planted.expectedPromise, *seedCount)
		})
	}
}
