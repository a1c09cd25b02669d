package schedule

import "slices"

// WorkerState is the state of a worker's connection. Worker 0 is always WorkerOpen, and can run every transaction.
type WorkerState uint8

const (
	workerClosed WorkerState = iota
	workerConnecting
	// WorkerOpen means that the worker accepts runs.
	WorkerOpen
	// WorkerRefused means that the connection failed, so the other workers get the transactions.
	WorkerRefused
)

type worker struct {
	id     WorkerID
	state  WorkerState
	unsent []Transaction // the run that is being assembled
	// unsentIndex is the last index that this run completes, or 0. sentIndexes has those of the runs that await CompleteRun.
	unsentIndex CommitIndex
	sentIndexes []CommitIndex
	lastIndex   CommitIndex // of the last commit or verdict in any run
	freeTime    cost        // the estimated completion of lastIndex
}

// addTransaction appends steps that complete lastIndex to the run.
func (w *worker) addTransaction(batch *queuedBatch, steps []Step, lastIndex CommitIndex, freeTime cost) {
	w.unsent = append(w.unsent, Transaction{Payload: batch.Payload, Steps: steps})
	w.unsentIndex = lastIndex
	w.lastIndex = lastIndex
	w.freeTime = freeTime
}

// workerPool divides the workers into ordered ones, which run the batches, one for the verdicts of a backlog, and
// those that run PREPAREs ahead. It uses as few as it can: a backend that runs rarely has cold caches.
type workerPool struct {
	all, ordered, ahead []worker
	flush               *worker    // nil in a small pool
	runCount            int        // of all sentIndexes
	connects            []WorkerID // for the next Actions
}

// getOrderedCount returns how many of count workers are not for PREPAREs. Each further one for those enlarges their groups.
func getOrderedCount(count int) int {
	const sufficientCount = 11
	return min(count-count/2, max(sufficientCount, count/3))
}

func newWorkerPool(count int) workerPool {
	pool := workerPool{all: make([]worker, count)}
	for index := range pool.all {
		pool.all[index].id = WorkerID(index)
	}
	pool.all[0].state = WorkerOpen
	if count >= 4 {
		pool.flush = &pool.all[getOrderedCount(count)-1]
	}
	pool.limitWorkers(count)
	return pool
}

func (p *workerPool) limitWorkers(count int) {
	p.ordered = p.all[:getOrderedCount(count)]
	if p.flush != nil {
		p.ordered = p.ordered[:min(len(p.ordered), int(p.flush.id))]
	}
	p.ahead = p.all[getOrderedCount(len(p.all)):][:count-getOrderedCount(count)]
}

// LimitWorkers lowers Limits.MaxWorkerCount to count, but not below 2, for the transactions that are not yet in a run.
func (s *Scheduler) LimitWorkers(count int) {
	s.workers.limitWorkers(min(max(count, 2), s.limits.MaxWorkerCount))
}

// SetWorkerState records the result of an element of Actions.Connects. WorkerOpen may follow WorkerRefused.
func (s *Scheduler) SetWorkerState(id WorkerID, state WorkerState) { s.workers.all[id].state = state }

// requestConnections connects the first count workers of group. It reports whether one of them is still connecting.
func (p *workerPool) requestConnections(group []worker, count int) (isConnecting bool) {
	for index := range min(count, len(group)) {
		w := &group[index]
		if w.state == workerClosed {
			w.state = workerConnecting
			p.connects = append(p.connects, w.id)
		}
		isConnecting = isConnecting || w.state == workerConnecting
	}
	return isConnecting
}

// chooseOpen connects preferred, and returns fallback until that has succeeded.
func (p *workerPool) chooseOpen(preferred, fallback *worker) *worker {
	p.requestConnections(p.all[preferred.id:], 1)
	if preferred.state != WorkerOpen {
		return fallback
	}
	return preferred
}

func (p *workerPool) listOpenAhead() (workers []*worker) {
	for index := range p.ahead {
		if p.ahead[index].state == WorkerOpen {
			workers = append(workers, &p.ahead[index])
		}
	}
	return workers
}

// chooseOrdered returns the last worker to become free by startTime, or else the first after it. The worker may
// have no connection yet.
func (p *workerPool) chooseOrdered(startTime cost) *worker {
	chosen := &p.ordered[0]
	for index := range p.ordered {
		candidate := &p.ordered[index]
		isBetter := candidate.freeTime > chosen.freeTime && candidate.freeTime <= startTime
		if chosen.freeTime > startTime {
			isBetter = candidate.freeTime < chosen.freeTime
		}
		if isBetter && candidate.state != WorkerRefused {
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
		w.sentIndexes = append(w.sentIndexes, w.unsentIndex)
		w.unsent = nil
		w.unsentIndex = 0
		p.runCount++
	}
	return dst
}

func (p *workerPool) takeOldestRun(id WorkerID) CommitIndex {
	w := &p.all[id]
	index := w.sentIndexes[0]
	w.sentIndexes = slices.Delete(w.sentIndexes, 0, 1)
	p.runCount--
	return index
}
