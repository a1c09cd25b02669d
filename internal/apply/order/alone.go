package order

import (
	"context"
	"errors"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/format/entry"
)

// applySerially applies the current entry after all earlier ones are complete.
func (s *Sequencer) applySerially() error {
	if err := s.drainBatches(); err != nil {
		return err
	}
	// The planner does not see the entry's keys.
	s.session.Batcher.PlanVerdict("", schedule.GetVerdictIndex(s.sequence))
	if err := s.writeEntry(); err != nil {
		s.isAborted = true
		if conflict, isConflict := errors.AsType[*LockConflict](err); isConflict {
			return s.resolveConflict(conflict)
		}
		if required, isRequired := errors.AsType[*VerdictRequired](err); isRequired {
			return s.deferUntilVerdict(required)
		}
		return err
	}
	if s.header == s.memory.ddl {
		return NewRestart("the DDL at LSN %s has been applied ahead of prepared transactions", s.header.LSN)
	}
	return nil
}

func (s *Sequencer) writeEntry() error {
	header := &s.header
	isAhead := header.Kind == entry.Prepare && s.table.getTransaction(header.LSN).isAhead()
	current := Entry{
		Header: s.describeHeader(), HasTransaction: !s.isSkipped() && !header.IsVerdict() && !isAhead,
		IsSkipped: s.isSkipped(), IsRowByRow: s.isReplayed(), IsInDoubt: header.Kind == entry.Prepare && !s.isDue(header.LSN),
	}
	if current.IsInDoubt && current.HasTransaction {
		hasEarlyLocks, err := s.selectEarlyLocks()
		if err != nil {
			return err
		}
		current.IsInDoubt = !hasEarlyLocks
	}
	switch err := s.session.Writer.WriteChanges(current); {
	case err != nil:
		return err
	case header.IsVerdict():
		return s.finishVerdict()
	case current.IsSkipped:
		if header.Kind == entry.Prepare {
			s.recordSkip(s.table.getTransaction(header.LSN))
		}
		s.removeTransaction(header.PrepareLSN)
		s.advancePosition(header)
		return s.drainBatches()
	case header.Kind == entry.Prepare:
		return s.finishPrepare(current)
	case header.Kind == entry.Copy:
		s.recordCopy()
	}
	s.addEntry(header)
	batch := s.finishRecord()
	if err := s.session.Writer.CommitChanges(batch); err != nil {
		return err
	}
	s.session.Batcher.AddCommittedBatch(batch)
	return nil
}

func (s *Sequencer) finishPrepare(current Entry) error {
	if current.HasTransaction {
		if err := s.session.Writer.PrepareChanges(); err != nil {
			return err
		}
		if !current.IsInDoubt {
			s.lockedLSN = s.header.LSN
		}
	}
	s.addEntry(&s.header)
	return nil
}

func (s *Sequencer) finishVerdict() (err error) {
	if s.isSkipped() {
		err = s.skipVerdict()
	}
	if err == nil && s.header.Kind == entry.CommitPrepared {
		err = s.requireLockedParents()
	}
	if err == nil {
		err = s.planEntry()
	}
	if err != nil {
		return err
	}
	return s.drainBatches()
}

// skipVerdict stops tracking the transaction if an operator has ended it. One that is still prepared, as when
// the entry was stopped for its schema change, gets its verdict.
func (s *Sequencer) skipVerdict() error {
	t := s.table.getTransaction(s.header.PrepareLSN)
	if t.recorded != tracked {
		return nil
	}
	return s.options.RunWithTimeout(func(ctx context.Context) error {
		own, err := s.options.Store.ListOwnTransactions(ctx)
		if _, isPrepared := own[t.LSN]; err == nil && !isPrepared {
			s.removeTransaction(t.LSN)
			s.table.setActual(t, absent)
		}
		return err
	})
}
