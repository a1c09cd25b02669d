package apply

import (
	"sync"
	"time"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// job is one subscriber transaction, and the verdict after it, if any. Its connection runs
//
//	BEGIN; insert the record and take the job's lock
//	write the rows that depend on no unfinished job
//	for each dependency: wait for it on the server; write its rows
//	wait for the previous job and its verdict on the server
//	COMMIT; COMMIT PREPARED
//
// No round trip lies between two commits. The rows that depend on the previous batch, typically the
// hot ones, are written while the server flushes that batch's verdict.
type job struct {
	sequence int64
	startLSN pg.LSN // the position before the job
	batch    *plan.Batch
	size     int
	prepared []store.Prepared // the PREPAREs that the job's position passes
	// Of those, the applier awaits prepares before it sends the job, and the server chainedPrepares.
	prepares, chainedPrepares []*prepare
	record                    *store.Record
	gid                       string // of the verdict
	cleanup                   cleanup
	// exactHeader is the verdict's entry if that is replayed exactly, so that its failure is a conflict.
	exactHeader *entry.Header
	progressUpdate

	submitTime time.Time
	isRetired  chan struct{} // closed when the job has succeeded
}

func (j *job) describeFailure(err error) error {
	endLSN := j.record.Position.LSN
	if j.record.Verdict != nil {
		endLSN = j.record.Verdict.Position.LSN
	}
	switch {
	case !isRejection(err), j.size == 0 && j.record.Verdict == nil:
		return err
	case j.exactHeader != nil:
		return newStopError(j.exactHeader, "", err)
	default:
		return &replayError{startLSN: j.startLSN, endLSN: endLSN, cause: err}
	}
}

func (j *job) queue(s *session, l *lane) (err error) {
	conn, verdict, head := l.writer.Conn, j.record.Verdict, plan.GetVerdictPoint(j.sequence-1)
	conn.Begin()
	s.store.ID.QueueRecord(conn, j.sequence, j.record)
	if verdict != nil {
		s.store.ID.QueueStartJob(conn, j.sequence)
		conn.ParseUnnamed(store.GetVerdictSQL(j.gid, verdict.IsCommit))
	}
	// If the lane's last job fails, rows may be written too early. That is harmless, because this job
	// cannot commit then: every job checks its predecessor.
	passed := max(s.getPassed(), l.passed)
	if passed == head {
		s.queueAwait(conn, l.getCertainPoint(s), head, head)
	}
	if passed, err = s.queueBatch(l.writer, j.batch, passed, head); err != nil {
		return err
	}
	j.batch = nil
	// Once the previous job has committed, all PREPAREs before this job have succeeded.
	passed = s.queueAwait(conn, passed, plan.GetCommitPoint(j.sequence-1), head)
	for _, p := range j.chainedPrepares {
		s.store.ID.QueueAwaitPrepare(conn, p.header.LSN, s.pollTime)
	}
	if verdict != nil {
		s.store.ID.QueueRequirePrepared(conn, verdict.PrepareLSN)
	}
	s.queueAwait(conn, passed, head, head)
	conn.Queue("COMMIT")
	if verdict != nil {
		conn.QueueUnnamed()
		s.store.ID.QueueFinishJob(conn, j.sequence)
	}
	l.passed, l.isPassedCertain = plan.GetVerdictPoint(j.sequence), true
	return nil
}

// queueBatch queues a batch's statements, each after a wait for its dependency or for limit, whichever
// is earlier. It returns the point that has passed afterwards, given that passed has passed.
func (s *session) queueBatch(writer *target.Writer, batch *plan.Batch, passed, limit plan.Point) (plan.Point, error) {
	for _, statement := range batch.GetStatements([]plan.Point{passed}) {
		passed = s.queueAwait(writer.Conn, passed, min(statement.After, limit), limit)
		if err := statement.Queue(writer); err != nil {
			return 0, err
		}
	}
	return passed, nil
}

// unretiredJobs holds the submitted jobs whose success is not yet known, in order.
type unretiredJobs struct {
	mutex sync.Mutex
	jobs  []*job
}

func (u *unretiredJobs) add(j *job) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.jobs = append(u.jobs, j)
}

// finish also retires all earlier jobs: this one has committed after them.
func (j *job) finish(s *session) {
	u := &s.unretired
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for len(u.jobs) > 0 && u.jobs[0].sequence <= j.sequence {
		s.activity.awaitCount.Add(-1)
		s.addJobDuration(time.Since(u.jobs[0].submitTime))
		s.retireJob(u.jobs[0])
		close(u.jobs[0].isRetired)
		u.jobs[0], u.jobs = nil, u.jobs[1:]
	}
	s.startPrepares(nil)
}

// retireJob publishes the effects of a job that has succeeded.
func (s *session) retireJob(j *job) {
	s.progress.applyRecord(j.sequence, j.record, j.progressUpdate)
	s.passed.Store(uint64(plan.GetVerdictPoint(j.sequence)))
	if j.cleanup.endSequence != 0 {
		send(s.ctx, s.cleanups, j.cleanup)
	}
}
