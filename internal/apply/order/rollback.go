package order

import (
	"context"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// rollBackPrepares is the only way in which a transaction ends without its verdict. Those that are pending are
// first durably recorded in state next, so that they are sent again. No batch may be incomplete if there is one.
func (s *Sequencer) rollBackPrepares(lsns []pg.LSN, next recordedState) error {
	pendingCount := 0
	for _, lsn := range lsns {
		if t := s.table.getTransaction(lsn); t.recorded == tracked || t.actual == adopted && t.recorded == unrecorded {
			s.table.setRecorded(t, next)
			pendingCount++
		}
	}
	if pendingCount > 0 || s.session == nil && s.table.needsCompleteRecord {
		if err := s.StoreState(); err != nil {
			return err
		}
	}
	if pendingCount > 0 {
		s.options.OnRollback(pendingCount)
	}
	isSelected := map[pg.LSN]bool{}
	for _, lsn := range lsns {
		switch t := s.table.getTransaction(lsn); t.actual {
		case prepared:
			isSelected[lsn] = true
			s.table.setActual(t, absent)
		case adopted:
			if err := s.endAdopted(t, false, false); err != nil {
				return err
			}
		}
	}
	if len(isSelected) == 0 {
		return nil
	}
	return s.options.RunWithTimeout(func(ctx context.Context) error {
		gids, err := s.options.Store.RollBackPrepared(ctx, func(lsn pg.LSN) bool { return isSelected[lsn] })
		if err != nil || len(gids) == len(isSelected) {
			return err
		}
		return s.loadManualCommits(ctx, lsns)
	})
}

// endAdopted accepts with isSkipped that an operator has chosen the other outcome.
func (s *Sequencer) endAdopted(t *transaction, isCommit, isSkipped bool) error {
	err := s.options.RunWithTimeout(func(ctx context.Context) error {
		err := s.options.Store.EndAdopted(ctx, *t.adoption, isCommit)
		if isSkipped && failure.HasCode(err, failure.CodeConflict) {
			return s.options.Store.DeleteAdopted(ctx, t.LSN)
		}
		return err
	})
	if err == nil {
		s.table.setActual(t, absent)
		s.options.OnAdoptedEnd(t.LSN)
	}
	return err
}

// StoreState commits the changes of the state at once, with the position before the current entry. No batch may
// be incomplete.
func (s *Sequencer) StoreState() error {
	s.table.needsCompleteRecord = true
	batch := s.finishRecord()
	batch.Record.Verdicts = s.announcedVerdicts
	err := s.options.RunWithTimeout(func(ctx context.Context) error {
		return s.options.Store.InsertRecord(ctx, batch.Sequence, &batch.Record)
	})
	if err != nil {
		s.isAborted = true
	} else if s.session != nil {
		s.session.Batcher.AddCommittedBatch(batch)
	}
	return err
}

// RollBackPreparesToResend rolls back the given transactions, and those that are prepared ahead. Each is prepared again,
// unless a Copy entry commits its outcome. No other entry may follow in the session.
func (s *Sequencer) RollBackPreparesToResend(lsns []pg.LSN) error {
	return s.rollBackPrepares(slices.Concat(lsns, s.table.listLSNs((*transaction).isAhead)), released)
}

// RollBackPreparesForCopy rolls back the transactions that the current Copy entry resolves or changes, or all if
// an earlier attempt has waited for one. It returns the ascending LSNs of those to prepare after the copy.
func (s *Sequencer) RollBackPreparesForCopy(unresolved []entry.UnresolvedPrepare) ([]pg.LSN, error) {
	isKept := map[pg.LSN]bool{}
	s.resentAfterCopy = nil
	s.preparedAtCopy = nil
	s.skippedAtCopy = nil
	s.copiedTables = s.settings.CopyTables
	for _, prepare := range unresolved {
		switch t := s.table.getTransaction(prepare.LSN); {
		case s.isOmittedByCopy(t):
			s.skippedAtCopy = append(s.skippedAtCopy, prepare)
		case t.isPending() && prepare.Effect != entry.PrepareChanged && !s.memory.wasCopyBlocked:
			isKept[t.LSN] = true
		case t.isPending(), prepare.Effect != entry.PrepareUnaffected, t.isDeferred() && !t.isRequested:
			s.resentAfterCopy = append(s.resentAfterCopy, t.LSN)
		}
	}
	if err := s.RollBackPreparesToResend(s.table.listLSNs(func(t *transaction) bool { return t.isPending() && !isKept[t.LSN] })); err != nil {
		return nil, err
	}
	return s.resentAfterCopy, s.refuseManualCommits()
}

// AddEarlyPrepare reports that the EntryWriter has prepared a transaction that RollBackPreparesForCopy has returned. The record
// of the Copy entry tracks it, because Recover rolls back a released one, after the copy has made later commits visible.
func (s *Sequencer) AddEarlyPrepare(header *entry.Header) {
	s.preparedAtCopy = append(s.preparedAtCopy, *header)
}

// WasCopyBlocked reports whether an attempt at the pending copies has waited for a prepared transaction.
func (s *Sequencer) WasCopyBlocked() bool { return s.memory.wasCopyBlocked }

// recordCopy leaves unprepared only the transactions whose outcome the current Copy entry lacks.
func (s *Sequencer) recordCopy() {
	s.repeatPassedCopies()
	var skippedTransactions []*transaction
	for _, prepare := range s.skippedAtCopy {
		skippedTransactions = append(skippedTransactions, s.table.getTransaction(prepare.LSN))
	}
	for _, lsn := range s.table.listLSNs(func(t *transaction) bool { return t.recorded != tracked }) {
		s.removeTransaction(lsn)
	}
	for _, lsn := range s.resentAfterCopy {
		s.table.setRecorded(s.table.getTransaction(lsn), released)
	}
	for index := range s.preparedAtCopy {
		s.trackPrepare(&s.preparedAtCopy[index])
	}
	for index, t := range skippedTransactions {
		if s.recordSkip(t); s.skippedAtCopy[index].Effect != entry.PrepareUnaffected {
			s.addCopiedTables(t)
		}
	}
	s.table.needsCompleteRecord = true
}
