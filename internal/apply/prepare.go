package apply

import (
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/pg"
)

// maxPendingKeyCount bounds the keys that are kept for one prepared transaction until its verdict.
// Without its keys, everything after the verdict waits for it.
const maxPendingKeyCount = 256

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
	isFinished chan struct{} // closed after err is set
	err        error
}

// planPrepare starts the current entry as soon as the jobs that wrote its rows are done. The open
// job does not commit before it has succeeded.
func (s *session) planPrepare() error {
	batch := plan.NewBatch(1, false, len(s.staged))
	if err := planChanges(&s.preparePlanner, batch, s.staged); err != nil {
		return err
	}
	keys := append(s.preparePlanner.TakeKeys(make([]plan.Key, 0, len(s.staged)+1)), plan.GetGIDKey(s.header.GID))
	if !s.adopt() {
		isReady, err := s.scheduleDependency(keys, batch.NeedsHead())
		if err != nil {
			return err
		}
		started, lsn, gid := &prepare{isFinished: make(chan struct{})}, s.header.LSN, s.header.GID
		s.open.prepares = append(s.open.prepares, started)
		s.open.size += s.stagedSize
		s.tasks.Go(func() {
			started.err = s.runPrepare(isReady, batch, lsn, gid)
			close(started.isFinished)
		})
	}
	if len(keys) <= maxPendingKeyCount {
		s.pending[s.header.LSN] = keys
	}
	s.trackPrepared()
	return nil
}

// adopt reports whether an earlier session has prepared the current entry.
func (s *session) adopt() bool {
	_, isPrepared := s.untracked[s.header.LSN]
	delete(s.untracked, s.header.LSN)
	return isPrepared
}

func (s *session) trackPrepared() {
	prepared := store.Prepared{LSN: s.header.LSN, GID: s.header.GID, Time: s.header.Time}
	s.state.AddPrepared(prepared)
	s.open.prepared, s.isBatchOpen = append(s.open.prepared, prepared), true
}

// scheduleDependency returns a channel that is closed when a PREPARE with the given keys can run,
// or nil if it can run now.
func (s *session) scheduleDependency(keys []plan.Key, needsHead bool) (<-chan struct{}, error) {
	// Running ahead must not exhaust max_prepared_transactions.
	for s.queuedVerdictCount > 0 && len(s.state.Prepared)+len(s.untracked)+s.queuedVerdictCount >= s.maxPreparedCount {
		if err := s.waitForJobs(1); err != nil {
			return nil, err
		}
	}
	sequence := s.planner.GetDependency(keys).GetSequence()
	if needsHead {
		if sequence = s.open.sequence; !s.isBatchOpen {
			sequence--
		}
	}
	if sequence == s.open.sequence {
		if err := s.submit(nil); err != nil {
			return nil, err
		}
	}
	if len(s.jobs) == 0 || sequence < s.jobs[0].sequence {
		return nil, nil
	}
	return s.jobs[sequence-s.jobs[0].sequence].isRetired, nil
}

func (s *session) runPrepare(isReady <-chan struct{}, batch *plan.Batch, lsn pg.LSN, gid string) error {
	if isReady != nil {
		if err := s.wait(isReady); err != nil {
			return err
		}
	}
	writer, err := s.prepareWriters.acquire(s.ctx)
	if err != nil {
		return err
	}
	writer.Conn.Begin()
	if _, err = writeStatements(writer, batch.GetStatements(allPassed), allPassed); err == nil {
		s.store.ID.QueuePrepare(writer.Conn, lsn, gid)
		err = writer.Conn.Finish()
	}
	if err != nil {
		// An earlier PREPARE may still need a connection.
		s.prepareWriters.discard()
		return err
	}
	s.prepareWriters.release(writer)
	return nil
}
