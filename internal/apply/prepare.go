package apply

import (
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// maxPendingKeyCount bounds the keys that are kept for one prepared transaction until its verdict.
// Without its keys, everything after the verdict waits for it.
const maxPendingKeyCount = 256

// maxChainDistance is the number of jobs within which a dependency chains a PREPARE: it takes a lane
// among the jobs, and both its wait for the dependency and its job's wait for it are on the server.
// Waiting in the applier would stall the commits for two round trips.
const maxChainDistance = 8

// preparer is the part of a session that runs PREPAREs ahead of the commits before them.
type preparer struct {
	preparePlanner plan.Planner
	// pending holds the keys of the tracked transactions, as far as they are known.
	pending            map[pg.LSN][]plan.Key
	maxPreparedCount   int // the subscriber's max_prepared_transactions
	queuedVerdictCount int // of the verdicts in unfinished jobs
}

// prepare is a PREPARE in progress.
type prepare struct {
	batch  *plan.Batch
	header entry.Header
	// The PREPARE runs after the point dependency, and before the job with sequence commits.
	dependency plan.Point
	sequence   int64
	isChained  bool          // see maxChainDistance
	isFinished chan struct{} // closed when it has succeeded
}

func (p *prepare) queue(s *session, l *lane) error {
	conn, id, lsn := l.writer.Conn, s.store.ID, p.header.LSN
	conn.Begin()
	if p.isChained {
		id.QueueStartPreparing(conn, lsn)
	}
	id.QueueMarker(conn, lsn, store.NewIdentity(p.header.Time))
	conn.ParseUnnamed(store.GetPrepareSQL(p.header.GID))
	passed, err := s.queueBatch(l.writer, p.batch, l.getCertainPoint(s), p.dependency)
	p.batch = nil
	s.queueAwait(conn, passed, p.dependency, p.dependency)
	conn.QueueUnnamed()
	if p.isChained {
		id.QueueFinishPreparing(conn, lsn)
	}
	return err
}

func (p *prepare) describeFailure(err error) error {
	if isRejection(err) {
		return &replayError{startLSN: p.header.LSN, endLSN: p.header.EndLSN, cause: err}
	}
	return err
}

func (p *prepare) finish(*session) { close(p.isFinished) }

// planPrepare starts the current entry as soon as the jobs that wrote its rows are done. The open
// job does not commit before it has succeeded.
func (s *session) planPrepare() error {
	batch := plan.NewBatch(s.open.sequence+1, false, len(s.staged))
	if err := planChanges(&s.preparePlanner, batch, s.staged); err != nil {
		return err
	}
	keys := append(s.preparePlanner.TakeKeys(make([]plan.Key, 0, len(s.staged)+1)), plan.GetGIDKey(s.header.GID))
	if !s.adoptPrepared() {
		dependency, err := s.scheduleDependency(keys, batch)
		if err != nil {
			return err
		}
		started := &prepare{batch: batch, header: s.header, dependency: dependency, sequence: s.open.sequence, isFinished: make(chan struct{})}
		s.open.size += s.stagedSize
		if dependency > s.getPassed() && s.open.sequence-dependency.GetSequence() <= maxChainDistance {
			started.isChained, s.open.chainedPrepares = true, append(s.open.chainedPrepares, started)
		} else {
			s.open.prepares = append(s.open.prepares, started)
			s.startPrepares(started)
		}
	}
	if len(keys) <= maxPendingKeyCount {
		s.pending[s.header.LSN] = keys
	}
	s.trackPrepared()
	return nil
}

// adoptPrepared reports whether an earlier session has prepared the current entry.
func (s *session) adoptPrepared() bool {
	_, isPrepared := s.preparedAheadGIDs[s.header.LSN]
	delete(s.preparedAheadGIDs, s.header.LSN)
	return isPrepared
}

func (s *session) trackPrepared() {
	prepared := store.Prepared{LSN: s.header.LSN, GID: s.header.GID, Time: s.header.Time}
	s.state.AddPrepared(prepared)
	s.open.prepared, s.isBatchOpen = append(s.open.prepared, prepared), true
}

// scheduleDependency returns the point after which a PREPARE with the given keys can run. If that is
// the commit of the open job, it submits the job.
func (s *session) scheduleDependency(keys []plan.Key, batch *plan.Batch) (plan.Point, error) {
	// Running ahead must not exhaust max_prepared_transactions.
	for s.queuedVerdictCount > 0 && len(s.state.Prepared)+len(s.preparedAheadGIDs)+s.queuedVerdictCount >= s.maxPreparedCount {
		if err := s.waitForJobs(1); err != nil {
			return 0, err
		}
	}
	dependency, needsHead := max(s.planner.GetDependency(keys), batch.GetDependency()), batch.NeedsHead()
	if needsHead && s.isBatchOpen {
		dependency = plan.GetCommitPoint(s.open.sequence)
	} else if needsHead {
		dependency = plan.GetVerdictPoint(s.open.sequence - 1)
	}
	if dependency.GetSequence() == s.open.sequence {
		return dependency, s.submitJob(nil)
	}
	return dependency, nil
}
