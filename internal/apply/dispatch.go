package apply

import (
	"slices"
	"sync"
)

const (
	// operationsPerLane is the average size of a job for which a further lane is used.
	operationsPerLane = 14
	// minLaneCount lets one backend write while another flushes a verdict.
	minLaneCount = 2
	// minChainLaneCount also lets a chained PREPARE start before its turn.
	minChainLaneCount = 3
	// maxRunSize is the size of the jobs at which a run ends, so that large jobs report one by one.
	maxRunSize = 64 << 10
	// maxRunLength is the number of jobs at which a run ends.
	maxRunLength = 8
	// prepareLead is the number of jobs by which a PREPARE starts before it is needed.
	prepareLead = 24
)

// dispatcher gives successive jobs to lanes in rotation. It uses only as many lanes as keep the
// commits busy: a backend that runs rarely has cold caches, and has to be woken for each step.
type dispatcher struct {
	*session
	lanes     []*lane
	runs      [][]transaction // not yet passed to the lanes
	size      int             // of the jobs in runs
	laneIndex int             // of the last job
	// averageCount is a moving average of the number of operations in a job.
	averageCount float64
	// lastChainSequence is the sequence number of the last job with a chained PREPARE.
	lastChainSequence int64
}

func (s *session) dispatchJobs() error {
	d := &dispatcher{session: s, laneIndex: -1, lastChainSequence: -maxJobCount}
	return consume(s.ctx, s.unstarted, d.dispatchJob)
}

func (d *dispatcher) dispatchJob(j *job) error {
	// No position passes a PREPARE that the subscriber has not acknowledged.
	for _, p := range j.prepares {
		select {
		case <-p.isFinished:
		default:
			d.sendRuns()
			if err := d.waitUntilClosed(p.isFinished); err != nil {
				return err
			}
		}
	}
	d.averageCount += (float64(j.batch.GetOperationCount()) - d.averageCount) / 16
	if d.getPassed().GetSequence() == j.sequence-1 {
		d.laneIndex = -1
	}
	if len(j.chainedPrepares) > 0 {
		d.lastChainSequence = j.sequence
	}
	for _, p := range j.chainedPrepares {
		d.addToNextLane(p, j.sequence)
	}
	index := d.addToNextLane(j, j.sequence)
	if d.size += j.size; d.size >= maxRunSize || len(d.runs[index]) >= maxRunLength || len(d.unstarted) == 0 {
		d.sendRuns()
	}
	return nil
}

func (d *dispatcher) addToNextLane(next transaction, sequence int64) int {
	laneCount := minLaneCount + int(d.averageCount)/operationsPerLane
	if sequence-d.lastChainSequence < maxJobCount {
		laneCount = max(laneCount, minChainLaneCount)
	}
	if d.laneIndex++; d.laneIndex >= min(laneCount, d.maxJobLaneCount) {
		d.laneIndex = 0
	}
	if d.laneIndex == len(d.lanes) {
		d.lanes, d.runs = append(d.lanes, d.startLane()), append(d.runs, nil)
	}
	d.runs[d.laneIndex] = append(d.runs[d.laneIndex], next)
	return d.laneIndex
}

func (d *dispatcher) sendRuns() {
	for index, run := range d.runs {
		if len(run) > 0 {
			d.lanes[index].add(d.ctx, run)
			d.runs[index] = nil
		}
	}
	d.size = 0
}

// prepareLanes runs PREPAREs in groups, on as many connections as are busy. Every flush of a PREPARE
// delays a verdict's, so they should be few and shared.
type prepareLanes struct {
	mutex   sync.Mutex
	lanes   []*lane
	waiting []*prepare // in stream order
}

// startPrepares adds a PREPARE to the waiting ones, unless it is nil. If one of them is needed soon,
// it starts all whose dependencies have passed.
func (s *session) startPrepares(added *prepare) {
	pool := &s.prepareLanes
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if added != nil {
		pool.waiting = append(pool.waiting, added)
	}
	passed := s.getPassed()
	for _, p := range pool.waiting {
		if p.sequence > passed.GetSequence()+prepareLead {
			return
		}
		if p.dependency <= passed {
			break
		}
	}
	pool.waiting = slices.DeleteFunc(pool.waiting, func(p *prepare) bool {
		if p.dependency <= passed {
			s.choosePrepareLane().add(s.ctx, []transaction{p})
		}
		return p.dependency <= passed
	})
}

func (s *session) choosePrepareLane() (chosen *lane) {
	pool := &s.prepareLanes
	for _, candidate := range pool.lanes {
		if chosen == nil || candidate.runCount.Load() < chosen.runCount.Load() {
			chosen = candidate
		}
	}
	if chosen == nil || chosen.runCount.Load() > 0 && len(pool.lanes) < s.maxPrepareLaneCount {
		chosen = s.startLane()
		pool.lanes = append(pool.lanes, chosen)
	}
	return chosen
}
