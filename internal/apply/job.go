package apply

import (
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/entry"
	"pgfanout/internal/pg"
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
	batch    *plan.Batch
	size     int
	prepared []store.Prepared // the PREPAREs that the job's position passes
	prepares []*prepare       // those of them that are in progress
	record   *store.Record
	gid      string // of the verdict
	cleanup  cleanup
	// exactHeader is the verdict's entry if that is replayed exactly, so that its failure is a conflict.
	exactHeader *entry.Header
	progressUpdate

	// isArmed is closed when the server holds all locks that later jobs wait for: those of this job,
	// of its prepared transactions, and of all earlier ones.
	isArmed, isPreviousArmed chan struct{}
	isFinished               chan struct{} // closed after err is set
	err                      error
	isRetired                chan struct{} // closed when this job and all earlier ones have succeeded
}

func (j *job) getEndLSN() pg.LSN {
	if j.record.Verdict != nil {
		return j.record.Verdict.Position.LSN
	}
	return j.record.Position.LSN
}

// startJobs gives connections to jobs in order, so that the oldest job always has one.
func (s *session) startJobs() error {
	for {
		select {
		case j := <-s.unstarted:
			writer, err := s.jobWriters.acquire(s.ctx)
			if err != nil {
				return err
			}
			s.tasks.Go(func() {
				if j.err = s.runJob(j, writer); j.err == nil {
					s.jobWriters.release(writer)
				}
				close(j.isFinished)
			})
		case <-s.ctx.Done():
			return nil
		}
	}
}

// retireJobs takes the results in order. Only the oldest failure counts: it causes the later ones.
func (s *session) retireJobs() error {
	for {
		select {
		case j := <-s.unretired:
			if err := s.wait(j.isFinished); err != nil {
				return nil
			}
			switch {
			case j.err == nil:
				s.awaitCount.Add(-1)
				s.retire(j)
				close(j.isRetired)
			case !isRejection(j.err):
				return j.err
			case j.exactHeader != nil:
				return newStopError(j.exactHeader, "", j.err)
			case j.size == 0 && len(j.prepares) == 0 && j.record.Verdict == nil:
				return j.err
			default:
				return &replayError{endLSN: j.getEndLSN(), cause: j.err}
			}
		case <-s.ctx.Done():
			return nil
		}
	}
}

// retire publishes the effects of a job that has succeeded.
func (s *session) retire(j *job) {
	s.answerCount.Add(1)
	s.passed.Store(uint64(plan.GetVerdictPoint(j.sequence)))
	s.progress.applyRecord(j.sequence, j.record, j.progressUpdate)
	if j.cleanup.endSequence != 0 {
		select {
		case s.cleanups <- j.cleanup:
		case <-s.ctx.Done():
		}
	}
}

func (s *session) runJob(j *job, writer *target.Writer) (err error) {
	conn, passed := writer.Conn, s.getPassed()
	conn.Begin()
	s.store.ID.QueueRecord(conn, j.sequence, j.record)
	conn.QueueMark()
	statements := j.batch.GetStatements(passed)
	j.batch = nil
	if statements, err = writeStatements(writer, statements, passed); err != nil {
		return err
	}
	// A job that waits for nothing takes a single round trip.
	isAlone := passed.GetSequence() == j.sequence-1 && len(j.prepares) == 0
	if !isAlone {
		if err = conn.Send(); err != nil {
			return err
		}
		if err = s.arm(j, writer); err != nil {
			return err
		}
	}
	if err = s.queueCommit(j, writer, statements); err != nil {
		return err
	}
	if err = conn.SendSync(); err != nil {
		return err
	}
	if isAlone {
		if err = s.arm(j, writer); err != nil {
			return err
		}
	}
	return conn.Await()
}

// writeStatements queues the statements that can run once passed has passed, and returns the rest.
func writeStatements(writer *target.Writer, statements []plan.Statement, passed plan.Point) ([]plan.Statement, error) {
	for ; len(statements) > 0 && statements[0].After <= passed; statements = statements[1:] {
		if err := writer.Write(statements[0].Table, statements[0].Operations, statements[0].IsExact); err != nil {
			return nil, err
		}
	}
	return statements, nil
}

func (s *session) arm(j *job, writer *target.Writer) error {
	if err := writer.Conn.Await(); err != nil {
		return err
	}
	for _, p := range j.prepares {
		if err := s.wait(p.isFinished); err != nil {
			return err
		}
		if p.err != nil {
			return p.err
		}
	}
	if j.isPreviousArmed != nil {
		if err := s.wait(j.isPreviousArmed); err != nil {
			return err
		}
	}
	close(j.isArmed)
	return nil
}

// queueCommit queues the statements that depend on earlier jobs, the commit and the verdict.
func (s *session) queueCommit(j *job, writer *target.Writer, statements []plan.Statement) (err error) {
	conn, verdict := writer.Conn, j.record.Verdict
	if verdict != nil {
		s.store.ID.QueueRequirePrepared(conn, verdict.PrepareLSN)
		conn.ParseUnnamed(store.GetVerdictSQL(j.gid, verdict.IsCommit))
	}
	passed := s.getPassed()
	for len(statements) > 0 {
		passed = s.queueAwait(writer, passed, statements[0].After)
		if statements, err = writeStatements(writer, statements, passed); err != nil {
			return err
		}
	}
	s.queueAwait(writer, passed, plan.GetVerdictPoint(j.sequence-1))
	conn.Queue("COMMIT")
	if verdict != nil {
		conn.QueueUnnamed()
	}
	return nil
}

// queueAwait queues a wait for point, given that passed has passed, and returns the point that has
// passed afterwards.
func (s *session) queueAwait(writer *target.Writer, passed, point plan.Point) plan.Point {
	if point <= passed {
		return passed
	}
	sequence := point.GetSequence()
	if plan.GetCommitPoint(sequence) > passed {
		s.store.ID.QueueAwaitCommit(writer.Conn, sequence)
	}
	verdict := s.verdicts[sequence%int64(len(s.verdicts))]
	if verdict == nil {
		return plan.GetVerdictPoint(sequence)
	}
	if point.IsVerdict() {
		s.store.ID.QueueAwaitVerdict(writer.Conn, verdict)
	}
	return point
}
