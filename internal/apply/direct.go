package apply

import (
	"context"
	"errors"
	"slices"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// applyDirectly applies the current entry alone. It continues after the staged rows with next,
// unless that is nil.
func (s *session) applyDirectly(next entry.Message) error {
	if err := s.drainJobs(); err != nil {
		return err
	}
	s.planner.AddVerdict(nil, s.getPassed())
	w := &entryWriter{
		controlConnection: s.controlConnection, tables: s.tables, recorder: s, logger: s.logger, progress: s.progress, info: &s.info, header: &s.header,
		isExactMode: s.isExact(), queued: map[int]plan.Statement{}, locked: map[schema.TableName]*target.Table{},
		firstAddedNumbers: map[pg.OID]int16{},
	}
	s.lockWatcher.isFinal.Store(len(s.preparedAheadGIDs) == 0 || s.header.Kind == entry.Copy)
	defer s.lockWatcher.isFinal.Store(false)
	err := s.applyEntry(w, next)
	if err == nil {
		return nil
	}
	// The session's state may now describe a part of the entry, so no further job is submitted.
	s.isBatchOpen = false
	if s.ctx.Err() != nil || s.stream.hasFailed || !isRejection(err) {
		return err
	}
	_, isServerError := errors.AsType[*pipeline.StatementError](err)
	if isServerError && !w.isExactMode && s.header.Kind != entry.Copy {
		return &replayError{startLSN: s.header.LSN, endLSN: s.header.EndLSN, cause: err}
	}
	stop := newStopError(&s.header, w.describeStatement(err), err)
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		if statement, _ := w.findStatement(err); statement.IsRowByRow && statement.Operations[0].Kind == target.VerifyUnique {
			stop.state = protocol.StateConflict
			stop.text += "; a pending prepared transaction has written the same value of a deferrable unique constraint, or holds a lock"
		}
		stop.text += s.tables.describeLockHolders()
	}
	return stop
}

func (s *session) applyEntry(w *entryWriter, next entry.Message) (err error) {
	header := &s.header
	isSkipped := header.LSN == s.skipLSN && header.Kind != entry.Copy
	isVerdict := header.Kind == entry.CommitPrepared || header.Kind == entry.RollbackPrepared
	_, isPrepared := s.preparedAheadGIDs[header.LSN]
	if !isSkipped && !isVerdict && (!isPrepared || header.Kind != entry.Prepare) {
		if s.directConnection == nil {
			if s.directConnection, err = s.connector.openWriter(); err != nil {
				return err
			}
		}
		w.writer = s.directConnection
		w.writer.Conn.Begin()
		w.openPart()
		for _, staged := range s.staged {
			if err = w.addOperation(staged.table, staged.Operation); err != nil {
				return err
			}
		}
		w.partSize = s.stagedSize
	}
	for ; next == nil || next.GetKind() != entry.MessageEnd; next, err = s.stream.readMessage() {
		if err == nil && next != nil {
			err = w.applyMessage(next, isSkipped)
		}
		if err != nil {
			return err
		}
	}
	if isSkipped {
		s.logger.Warn("skipped a transaction on request", "lsn", header.LSN, "xid", header.XID)
		if _, isTracked := s.state.Prepared[header.PrepareLSN]; isVerdict && isTracked {
			return s.skipVerdict()
		}
	}
	return s.finishEntry(w, isSkipped, isVerdict)
}

func (s *session) finishEntry(w *entryWriter, isSkipped, isVerdict bool) error {
	header := &s.header
	switch {
	case isVerdict:
		if err := s.planEntry(); err != nil {
			return err
		}
		return s.drainJobs()
	case isSkipped:
		s.state.OwedPrepares = slices.DeleteFunc(slices.Clone(s.state.OwedPrepares), func(lsn pg.LSN) bool { return lsn == header.LSN })
		s.needsCompleteRecord, s.isBatchOpen = true, true
		s.advancePosition()
		return s.drainJobs()
	case header.Kind == entry.Prepare:
		if !s.adoptPrepared() {
			if err := w.finishWrites(s.queuePrepare); err != nil {
				return err
			}
		}
		s.trackPrepared()
		s.advancePosition()
		return nil
	case header.Kind == entry.Copy:
		if err := w.finishCopy(); err != nil {
			return err
		}
		s.setResumeLSN()
	default:
		s.open.transactionCount++
	}
	s.advancePosition()
	committed := s.closeJob(nil)
	err := w.finishWrites(func(conn *pipeline.Conn) {
		s.store.ID.QueueRecord(conn, committed.sequence, committed.record)
		conn.Queue("COMMIT")
	})
	if err == nil {
		s.retireJob(committed)
	}
	return err
}

func (s *session) queuePrepare(conn *pipeline.Conn) {
	s.store.ID.QueueMarker(conn, s.header.LSN, store.NewIdentity(s.header.Time))
	conn.ParseUnnamed(store.GetPrepareSQL(s.header.GID))
	conn.QueueUnnamed()
}

// skipVerdict stops tracking a transaction that was ended by hand. One that is still prepared, as
// when the entry was stopped for its schema change, gets its verdict.
func (s *session) skipVerdict() error {
	err := s.runWithTimeout(func(ctx context.Context) error {
		prepared, err := s.store.ListPrepared(ctx)
		if _, isPrepared := prepared[s.header.PrepareLSN]; err == nil && !isPrepared {
			delete(s.state.Prepared, s.header.PrepareLSN)
			s.needsCompleteRecord = true
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.finishEntry(nil, true, true)
}
