package order

import (
	"context"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// This file handles the transactions that do not end by their verdict on the subscriber:
//
//   - A skipped PREPARE is recorded until its verdict, so that no copy prepares or commits it.
//   - A manual commit stops the subscription at the PREPARE, at the verdict, or before a copy that can pass both.
//   - A PREPARE that has stopped the subscription is discarded once the change log has its rollback.

// EntryID identifies an entry. After a failover of the publisher, another one can have its LSN.
type EntryID struct {
	LSN  pg.LSN
	Time pg.Timestamp // 0 if unknown
}

func (id EntryID) matchesHeader(header *entry.Header) bool {
	return header.LSN == id.LSN && (id.Time == 0 || header.Time == id.Time)
}

// SkippedPrepare is a Prepare entry that an operator has skipped, and whose verdict follows the position.
type SkippedPrepare struct {
	LSN pg.LSN
	// CopiedTables has the copies that lack its rows because it was in doubt, each with only its Table. Its commit repeats them.
	CopiedTables []entry.PendingCopy
}

func (b *recordBuilder) recordSkip(t *transaction) {
	b.table.setRecorded(t, skipped)
	b.hasChanges = true
}

// isOmittedByCopy reports whether a Copy entry must neither commit the transaction nor request its PREPARE.
func (s *Sequencer) isOmittedByCopy(t *transaction) bool {
	return t.recorded == skipped || t.LSN == s.options.Skip.LSN && !t.isPending()
}

// addCopiedTables records that the pending copies lack the rows of a skipped transaction.
func (s *Sequencer) addCopiedTables(t *transaction) {
	for _, pending := range s.copiedTables {
		t.addCopiedTable(entry.PendingCopy{Table: pending.Table})
	}
}

func (t *transaction) addCopiedTable(copied entry.PendingCopy) {
	if !slices.Contains(t.copiedTables, copied) {
		t.copiedTables = append(slices.Clip(t.copiedTables), copied)
	}
}

// FollowRenames adds to each SkippedPrepare the new names that a SchemaChange message gives its tables. It keeps the former
// ones, because the change can be rolled back.
func (s *Sequencer) FollowRenames(message entry.Message) error {
	for _, lsn := range s.table.listLSNs(func(t *transaction) bool { return len(t.copiedTables) > 0 }) {
		changes, err := entry.ParseSchemaChange(message)
		if err != nil {
			return err
		}
		t := s.table.getTransaction(lsn)
		for _, change := range changes {
			if change.Before != nil && change.After != nil && slices.Contains(t.copiedTables, entry.PendingCopy{Table: change.Before.Table.Name}) {
				t.addCopiedTable(entry.PendingCopy{Table: change.After.Table.Name})
				s.table.needsCompleteRecord = true
			}
		}
	}
	return nil
}

// repeatPassedCopies is repeatCopies for the skipped transactions whose verdicts, of either kind, the current Copy entry passes.
func (s *Sequencer) repeatPassedCopies() {
	isPassed := func(t *transaction) bool {
		return t.recorded == skipped && !slices.ContainsFunc(s.skippedAtCopy, func(prepare entry.UnresolvedPrepare) bool { return prepare.LSN == t.LSN })
	}
	for _, lsn := range s.table.listLSNs(isPassed) {
		for _, copied := range s.table.getTransaction(lsn).copiedTables {
			if !slices.ContainsFunc(s.copiedTables, func(pending entry.PendingCopy) bool { return pending.Table == copied.Table }) {
				s.AddPendingCopy(entry.PendingCopy{Table: copied.Table, Mode: entry.CopyModePause, LSN: s.header.LSN})
			}
		}
	}
}

// repeatCopies holds the stream before the current verdict of a skipped transaction, if a copy lacks its rows.
func (s *Sequencer) repeatCopies(t *transaction) error {
	if s.header.Kind != entry.CommitPrepared || len(t.copiedTables) == 0 {
		return nil
	}
	if err := s.drainBatches(); err != nil {
		return err
	}
	for _, copied := range t.copiedTables {
		s.AddPendingCopy(entry.PendingCopy{Table: copied.Table, Mode: entry.CopyModePause, LSN: s.header.LSN})
	}
	if err := s.StoreState(); err != nil {
		return err
	}
	return NewRestart("the verdict at LSN %s requires a copy", s.header.LSN)
}

// loadManualCommits finds those of lsns, or of all transactions if that is nil, that an operator has committed.
func (s *Sequencer) loadManualCommits(ctx context.Context, lsns []pg.LSN) error {
	committedLSNs, err := s.options.Store.ListCommitted(ctx)
	for _, lsn := range committedLSNs {
		if lsns == nil || slices.Contains(lsns, lsn) {
			s.table.setActual(s.table.getTransaction(lsn), externallyCommitted)
		}
	}
	return err
}

// refuseManualCommits stops a held stream at each transaction that an operator has committed and not skipped. The
// Copy entry would pass its verdict without a comparison of the outcomes.
func (s *Sequencer) refuseManualCommits() error {
	if !s.settings.IsPaused() || s.settings.Generation == 0 {
		return nil
	}
	var refusal error
	for _, lsn := range s.table.listLSNs(func(t *transaction) bool { return t.actual == externallyCommitted && t.recorded != skipped }) {
		if t := s.table.getTransaction(lsn); lsn == s.options.Skip.LSN {
			s.recordSkip(t)
			if err := s.StoreState(); err != nil {
				return err
			}
		} else if refusal == nil {
			refusal = &EntryError{Header: entry.Header{Kind: entry.Prepare, LSN: lsn, GID: t.GID, Time: t.Time}, Cause: ErrExternallyCommitted}
		}
	}
	return refusal
}

// mayStopAtPrepare reports whether the stream can have a Prepare entry at the last stop.
func (s *Sequencer) mayStopAtPrepare() bool {
	lsn := s.options.StopLSN
	return s.settings.IsTwoPhase && lsn != 0 && (lsn >= s.position.LSN || s.table.getTransaction(lsn).isRequested)
}

// isStopRolledBack reports whether the current Prepare entry is that of the last stop, and the change log has its rollback.
func (s *Sequencer) isStopRolledBack() bool {
	lsn := s.header.LSN
	return lsn == s.options.StopLSN && s.table.getTransaction(lsn).actual == absent &&
		slices.Contains(s.session.ResolvedLSNs, lsn) && s.session.IsRolledBack(EntryID{LSN: lsn, Time: s.header.Time})
}

// IsNewStop reports whether lsn differs from the stop with which the session began.
func (s *Sequencer) IsNewStop(lsn pg.LSN) bool { return lsn != s.options.StopLSN }
