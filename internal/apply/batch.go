package apply

import (
	"context"
	"time"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// minBatchSize and maxBatchSize bound the size at which a batch is submitted even though more input
	// is ready.
	minBatchSize, maxBatchSize = 192 << 10, 1 << 20
	// minSubmitInterval and maxSubmitInterval bound the least time between a batch and a next one that is
	// not full. It is twice the duration of a job, so that a busy subscriber gets fewer and larger
	// statements. It never delays the first change after a pause.
	minSubmitInterval, maxSubmitInterval = 4 * time.Millisecond, 20 * time.Millisecond
	// maxPartialJobCount is the number of unfinished jobs at which a batch that is not full waits.
	maxPartialJobCount = 3
	// heartbeatSubmitInterval replaces the interval for a batch that only advances the position.
	heartbeatSubmitInterval = 100 * time.Millisecond
	// maxJobCount bounds the unfinished jobs, and so how far PREPAREs run ahead.
	maxJobCount = 64
	// maxQueuedSize bounds the total size of the unfinished jobs; a single job may exceed it.
	maxQueuedSize = 24 << 20
	// minRecordsPerCompaction exceeds maxJobCount, so that no job awaits a record that is deleted.
	minRecordsPerCompaction = 16 * maxJobCount
)

// batcher is the part of a session that merges entries into jobs.
type batcher struct {
	planner     plan.Planner
	open        *job // collects the entries after the last submitted job
	isBatchOpen bool // open has something to commit
	// needsCompleteRecord reports a change of state that only a complete record can express.
	needsCompleteRecord bool
	resumeLSN           pg.LSN // see progressUpdate
	lastSubmitTime      time.Time
	// verdictDistance is the size of the jobs since the last verdict.
	verdictDistance, averageVerdictDistance int

	jobs       []*job // submitted, in order; a prefix may be done
	queuedSize int
	// verdicts holds the verdict of each unfinished job, by sequence number modulo its length.
	verdicts  [2 * maxJobCount]*store.Verdict
	unstarted chan *job

	// current and previous describe the records since the last complete one and since the one before.
	current, previous cleanup
}

// cleanup is a range of records that a complete record has made obsolete.
type cleanup struct {
	firstSequence, endSequence int64
	prepareLSNs                []int64 // of the transactions that were committed in the range
}

func (s *session) startBatcher() {
	s.unstarted = make(chan *job, maxJobCount+1)
	s.current.firstSequence = s.state.Sequence
	s.passed.Store(uint64(plan.GetVerdictPoint(s.state.Sequence)))
	s.openJob(0)
	s.startTask(s.dispatchJobs)
}

func (s *session) openJob(capacity int) {
	sequence := s.state.Sequence + 1
	s.open = &job{sequence: sequence, startLSN: s.state.Position.LSN, batch: plan.NewBatch(sequence, false, capacity)}
	s.isBatchOpen = false
}

// planEntry adds the current entry, whose rows are staged.
func (s *session) planEntry() error {
	switch s.header.Kind {
	case entry.Commit:
		if err := planChanges(&s.planner, s.open.batch, s.staged); err != nil {
			// The batch holds a part of the transaction, so it must not be submitted.
			s.cancel(err)
			return err
		}
		s.open.size += s.stagedSize
		s.open.transactionCount++
	case entry.Prepare:
		if err := s.planPrepare(); err != nil {
			return err
		}
	case entry.CommitPrepared, entry.RollbackPrepared:
		if _, isTracked := s.state.Prepared[s.header.PrepareLSN]; isTracked {
			return s.planVerdict()
		}
	case entry.Heartbeat:
		s.setResumeLSN()
		if s.state.Generation == 0 {
			return nil
		}
	default:
		return newSequenceError("an entry of kind %q", s.header.Kind)
	}
	s.advancePosition()
	if s.open.size >= s.getBatchSize() || s.open.batch.IsFull() {
		return s.submitJob(nil)
	}
	return nil
}

// getBatchSize returns the size of a full batch. Between frequent verdicts it is small: a batch that
// is much larger than those before it is still being written when its turn to commit comes.
func (s *session) getBatchSize() int {
	return min(max(minBatchSize, s.averageVerdictDistance, s.verdictDistance/4), maxBatchSize)
}

func planChanges(planner *plan.Planner, batch *plan.Batch, changes []change) error {
	for index := range changes {
		if err := planner.Add(batch, changes[index].table, changes[index].Operation); err != nil {
			return err
		}
	}
	planner.FinishTransaction(batch)
	return nil
}

// setResumeLSN takes the oldest unresolved PREPARE from a Heartbeat or Copy entry.
func (s *session) setResumeLSN() {
	if s.resumeLSN = s.header.PrepareLSN; s.resumeLSN == 0 {
		s.resumeLSN = s.header.EndLSN
	}
}

// advancePosition moves the position past the current entry, unless that is an owed PREPARE. A copy
// at the position itself moves the anchor.
func (s *session) advancePosition() {
	if s.header.EndLSN > s.state.Position.LSN || s.header.Kind == entry.Copy {
		s.state.Position, s.open.time, s.isBatchOpen = getEndPosition(&s.info, s.state.Position, &s.header), s.header.Time, true
	}
}

func (s *session) planVerdict() error {
	header := s.header
	point := plan.GetVerdictPoint(s.open.sequence)
	s.planner.AddVerdict(s.pending[header.PrepareLSN], point)
	delete(s.pending, header.PrepareLSN)
	s.open.gid, s.open.time = s.state.Prepared[header.PrepareLSN].GID, header.Time
	if header.Kind == entry.CommitPrepared {
		s.open.transactionCount++
	}
	if s.isExact() {
		s.open.exactHeader = &header
	}
	return s.submitJob(&store.Verdict{PrepareLSN: header.PrepareLSN, IsCommit: header.Kind == entry.CommitPrepared, Position: getEndPosition(&s.info, s.state.Position, &s.header)})
}

// getSubmitDelay returns how long the open batch should collect further entries.
func (s *session) getSubmitDelay() time.Duration {
	interval := max(minSubmitInterval, 2*time.Duration(s.averageJobDuration.Load()))
	if s.open.size == 0 && len(s.open.prepared) == 0 {
		interval = heartbeatSubmitInterval
	}
	delay := interval - time.Since(s.lastSubmitTime)
	if delay <= 0 && s.state.Sequence-s.getPassed().GetSequence() >= maxPartialJobCount {
		return time.Millisecond
	}
	return delay
}

// addJobDuration updates averageJobDuration, which therefore stays below half of maxSubmitInterval.
func (s *session) addJobDuration(duration time.Duration) {
	s.averageJobDuration.Add((int64(min(duration, maxSubmitInterval/2)) - s.averageJobDuration.Load()) / 4)
}

// closeJob gives the open job its record, and opens the next.
func (s *session) closeJob(verdict *store.Verdict) *job {
	closed := s.open
	s.state.Sequence = closed.sequence
	closed.resumeLSN = s.resumeLSN
	closed.record = &store.Record{Position: s.state.Position, Prepared: closed.prepared}
	isCompactionDue := closed.sequence-s.current.firstSequence >= int64(max(minRecordsPerCompaction, len(s.state.Prepared)))
	if isCompactionDue || s.needsCompleteRecord {
		closed.record, s.needsCompleteRecord = s.state.ToRecord(), false
	}
	if isCompactionDue {
		closed.cleanup, s.previous = s.previous, s.current
		s.previous.endSequence, s.current = closed.sequence, cleanup{firstSequence: closed.sequence}
	}
	if closed.record.Verdict = verdict; verdict != nil {
		s.state.ApplyVerdict(verdict)
		if verdict.IsCommit {
			s.current.prepareLSNs = append(s.current.prepareLSNs, int64(verdict.PrepareLSN))
		}
	}
	s.openJob(closed.batch.GetOperationCount() * 9 / 8)
	return closed
}

// submitJob starts the open job, followed by verdict unless that is nil.
func (s *session) submitJob(verdict *store.Verdict) error {
	submitted := s.closeJob(verdict)
	submitted.submitTime, submitted.isRetired = time.Now(), make(chan struct{})
	s.verdicts[submitted.sequence%int64(len(s.verdicts))] = verdict
	s.jobs, s.queuedSize, s.lastSubmitTime = append(s.jobs, submitted), s.queuedSize+submitted.size, submitted.submitTime
	if s.verdictDistance += submitted.size; verdict != nil {
		s.averageVerdictDistance += (min(s.verdictDistance, maxBatchSize) - s.averageVerdictDistance) / 16
		s.verdictDistance = 0
		s.queuedVerdictCount++
	}
	s.activity.awaitCount.Add(1)
	s.unretired.add(submitted)
	s.unstarted <- submitted

	s.removeRetiredJobs()
	if len(s.jobs) >= maxJobCount {
		if err := s.waitForJobs(maxJobCount / 8); err != nil {
			return err
		}
	}
	for s.queuedSize > maxQueuedSize {
		if err := s.waitForJobs(1); err != nil {
			return err
		}
	}
	return nil
}

// waitForJobs waits until the oldest count jobs are done.
func (s *session) waitForJobs(count int) error {
	if err := s.waitUntilClosed(s.jobs[count-1].isRetired); err != nil {
		return err
	}
	s.removeRetiredJobs()
	return nil
}

func (s *session) removeRetiredJobs() {
	passed := s.getPassed()
	for len(s.jobs) > 0 && s.jobs[0].sequence <= passed.GetSequence() {
		s.queuedSize -= s.jobs[0].size
		if s.jobs[0].record.Verdict != nil {
			s.queuedVerdictCount--
		}
		s.jobs[0], s.jobs = nil, s.jobs[1:]
	}
	s.planner.Forget(passed)
}

func (s *session) getPassed() plan.Point { return plan.Point(s.passed.Load()) }

// drainJobs returns when all entries before the current one are applied.
func (s *session) drainJobs() error {
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	if s.isBatchOpen {
		if err := s.submitJob(nil); err != nil {
			return err
		}
	}
	if len(s.jobs) == 0 {
		return nil
	}
	return s.waitForJobs(len(s.jobs))
}
