package schedule

import "slices"

// A worker holds at most maxAheadRunCount runs of maxAheadRunLength PREPAREs that run ahead. Otherwise the first
// one to finish a run would get all that wait, and they would share no flush.
const (
	maxAheadRunCount  = 2
	maxAheadRunLength = 4
)

// runEffects is what the scheduler remembers of a run.
type runEffects struct {
	lastSequence      int64 // of its batches, or 0
	prepared          []*queuedPrepare
	hasChainedPrepare bool
}

type worker struct {
	id       WorkerID
	sentRuns []runEffects // in order, awaiting CompleteRun
	// unsent and unsentEffects describe the run that is being assembled.
	unsent        []Transaction
	unsentEffects runEffects
	lastSequence  int64 // of the last batch in any run
}

func (w *worker) getQueueLength() int { return len(w.sentRuns) + len(w.unsent) }

// canRunAhead reports whether a further PREPARE would start soon.
func (w *worker) canRunAhead() bool {
	return len(w.sentRuns) < maxAheadRunCount && len(w.unsent) < maxAheadRunLength &&
		!slices.ContainsFunc(w.sentRuns, func(run runEffects) bool { return run.hasChainedPrepare })
}

// workerPool divides the workers into ordered ones, which run the batches in rotation,
// and those that run PREPAREs ahead. Both groups use their first workers first: a backend that runs rarely has
// cold caches.
type workerPool struct {
	all, ordered, ahead []worker
	lastOrderedIndex    int
	runCount            int // of all sentRuns
}

func newWorkerPool(count int) workerPool {
	all := make([]worker, count)
	for index := range all {
		all[index].id = WorkerID(index)
	}
	orderedCount := count - count/2
	return workerPool{all: all, ordered: all[:orderedCount], ahead: all[orderedCount:]}
}

// rotateOrdered moves to the next of the first count ordered workers.
func (p *workerPool) rotateOrdered(count int) {
	p.lastOrderedIndex++
	if p.lastOrderedIndex >= min(count, len(p.ordered)) {
		p.lastOrderedIndex = 0
	}
}

// chooseAhead returns the first worker with the shortest queue among the first count, or nil if all are busy.
func (p *workerPool) chooseAhead(count int) (chosen *worker) {
	for index := range min(count, len(p.ahead)) {
		candidate := &p.ahead[index]
		if candidate.canRunAhead() && (chosen == nil || candidate.getQueueLength() < chosen.getQueueLength()) {
			chosen = candidate
		}
	}
	return chosen
}

// appendRuns ends the run of every worker that has one.
func (p *workerPool) appendRuns(dst []Run) []Run {
	for index := range p.all {
		w := &p.all[index]
		if len(w.unsent) == 0 {
			continue
		}
		dst = append(dst, Run{Worker: w.id, Transactions: w.unsent})
		w.sentRuns = append(w.sentRuns, w.unsentEffects)
		w.unsent = nil
		w.unsentEffects = runEffects{}
		p.runCount++
	}
	return dst
}

func (p *workerPool) takeOldestRun(id WorkerID) runEffects {
	w := &p.all[id]
	run := w.sentRuns[0]
	w.sentRuns = slices.Delete(w.sentRuns, 0, 1)
	p.runCount--
	return run
}
