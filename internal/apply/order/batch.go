package order

import (
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/format/entry"
)

// maxVerdictCount bounds the consecutive verdicts that share a batch, and so need no commit between them.
const maxVerdictCount = 32

// OpenBatch is the most urgent thing that the open batch contains.
type OpenBatch uint8

// The contents of the open batch.
const (
	HasNothing OpenBatch = iota
	HasPosition
	HasTransactions
	HasVerdicts
)

// GetOpenBatch tells an idle Stream how soon it should call SubmitBatch.
func (s *Sequencer) GetOpenBatch() OpenBatch {
	switch {
	case s.isAborted || s.closed == nil && !s.hasChanges && !s.hasVerdicts:
		return HasNothing
	case s.closed != nil:
		return HasVerdicts
	case s.progress.TransactionCount > 0 || len(s.table.changes.Prepared) > 0:
		return HasTransactions
	}
	return HasPosition
}

// planEntry adds the current entry, whose changes are all buffered, to the open batch.
func (s *Sequencer) planEntry() (err error) {
	batcher := s.session.Batcher
	if s.header.IsVerdict() {
		if t := s.table.getTransaction(s.header.PrepareLSN); t.recorded == tracked {
			return s.planVerdict(t)
		}
	}
	if s.closed != nil || s.header.Kind == entry.Commit && batcher.NeedsOwnBatch() {
		if err = s.SubmitBatch(); err != nil {
			return err
		}
	}
	switch s.header.Kind {
	case entry.Commit:
		err = batcher.PlanCommit()
		s.isAborted = err != nil
	case entry.Prepare:
		err = s.planPrepare()
	case entry.CommitPrepared, entry.RollbackPrepared:
	case entry.Heartbeat:
		if s.settings.Generation == 0 {
			return nil
		}
	default:
		err = NewSequenceError("an entry of kind %q", s.header.Kind)
	}
	if err != nil {
		return err
	}
	s.addEntry(&s.header)
	if batcher.IsFull() {
		return s.SubmitBatch()
	}
	return nil
}

// planPrepare submits a PREPARE, unless an earlier session has run it.
func (s *Sequencer) planPrepare() error {
	// Only the entries that the open batch already has precede the PREPARE.
	maxIndex := schedule.GetVerdictIndex(s.sequence)
	if s.hasChanges {
		maxIndex = schedule.GetCommitIndex(s.sequence + 1)
	}
	changes, keys, err := s.session.Batcher.PlanPrepare(&s.header, maxIndex)
	if err != nil {
		return err
	}
	t := s.table.getTransaction(s.header.LSN)
	t.Keys = keys
	if t.isAhead() {
		return nil
	}
	if changes.Dependencies[len(changes.Dependencies)-1].Index.GetSequence() > s.sequence {
		if err = s.SubmitBatch(); err != nil {
			return err
		}
	}
	s.table.setActual(t, prepared)
	s.session.Batcher.SubmitPrepare(t.LSN, s.table.getDependency(s.header.GID, s.session.MaxPreparedCount), changes)
	return nil
}

func (s *Sequencer) planVerdict(t *transaction) error {
	if s.closed == nil {
		s.closed = s.finishRecord()
	}
	if s.isReplayed() {
		s.closed.ReplayedVerdict = s.describeHeader()
	}
	s.addVerdict(s.closed, &s.header, t)
	s.session.Batcher.PlanVerdict(t.Keys, schedule.GetVerdictIndex(s.closed.Sequence))
	if len(s.closed.VerdictGIDs) < maxVerdictCount {
		return nil
	}
	return s.SubmitBatch()
}

// submitVerdicts must precede every change of the position other than by the verdict of a tracked transaction.
func (s *Sequencer) submitVerdicts() error {
	if s.closed == nil {
		return nil
	}
	return s.SubmitBatch()
}

// SubmitBatch ends the open batch before the current entry.
func (s *Sequencer) SubmitBatch() error {
	batch := s.closed
	if batch == nil {
		batch = s.finishRecord()
	}
	s.closed = nil
	err := s.session.Batcher.SubmitBatch(batch)
	s.isAborted = err != nil
	return err
}

// drainBatches returns when all planned entries are applied.
func (s *Sequencer) drainBatches() error {
	for s.GetOpenBatch() != HasNothing {
		if err := s.SubmitBatch(); err != nil {
			return err
		}
	}
	return s.session.Batcher.WaitUntilDrained()
}
