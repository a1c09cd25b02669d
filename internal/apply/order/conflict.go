package order

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// An entry that waits for a prepared transaction would wait forever, since the verdict is later in the stream.
// The wait ends the session, and the next one does one of the following. Each keeps P3.
//
//   - If the transaction was prepared before the entry, out of order, it is rolled back.
//   - If the entry commits DDL, the transaction is released and withheld: the session applies only that entry. The
//     session after it begins by preparing the transaction again.
//   - If the transaction would not take the lock a second time, it is released and prepared again.
//   - Otherwise the transaction is contended, and so is the entry if it is a PREPARE. Every later change can
//     have the same conflict. The subscription stops until the relay has a verdict, and then defers that transaction.

// maxSelectiveAttemptCount is the number of attempts at DDL after which all prepared transactions are released,
// instead of those that have blocked it so far.
const maxSelectiveAttemptCount = 3

// Memory is what a session passes to the next one of its process. Its loss costs only repeated attempts.
type Memory struct {
	recoveredSequence int64 // see RunAnnouncedVerdicts
	// hasStopped and blockingLSNs are instructions for the next Recover.
	hasStopped   bool
	blockingLSNs []pg.LSN

	// ddl is the only entry that may commit while released transactions are withheld, unless its Kind is 0.
	ddl             entry.Header
	ddlAttemptCount int
	// dueVerdict is a verdict at the position whose transaction must be prepared first, unless its Kind is 0.
	dueVerdict  entry.Header
	isContended map[pg.LSN]bool // by prepare LSN
	// lockTableLSNs has the contended transactions that have only filled the lock table, and so can be deferred in memory.
	lockTableLSNs  []pg.LSN
	wasCopyBlocked bool

	earlyLockedLSNs    []pg.LSN // see earlylock.go
	hasEarlyLockFailed bool
}

// hasSeenContention reports that any two transactions may conflict, so each is prepared as late as possible.
func (m *Memory) hasSeenContention() bool { return m.isContended != nil }

// pruneMemory removes what the recovered state has outdated.
func (s *Sequencer) pruneMemory() {
	m := s.memory
	if m.ddl.EndLSN <= s.position.LSN || s.settings.IsPaused() {
		m.ddl = entry.Header{}
	}
	if m.dueVerdict.EndLSN <= s.position.LSN || s.settings.IsPaused() {
		m.dueVerdict = entry.Header{}
	}
	m.wasCopyBlocked = m.wasCopyBlocked && s.settings.NeedsCopy()
	maps.DeleteFunc(m.isContended, func(lsn pg.LSN, _ bool) bool { return lsn < s.position.LSN && s.table.byLSN[lsn] == nil })
	m.lockTableLSNs = slices.DeleteFunc(m.lockTableLSNs, func(lsn pg.LSN) bool { return !m.isContended[lsn] })
}

func (s *Sequencer) isWithholding() bool { return s.memory.ddl.Kind != 0 }

func (s *Sequencer) isWithheld(t *transaction) bool {
	return t.recorded == released && s.isWithholding() && !s.isDue(t.LSN)
}

func (s *Sequencer) isDue(prepareLSN pg.LSN) bool {
	return prepareLSN == s.memory.dueVerdict.PrepareLSN
}

// requireExpectedEntry returns a Restart if the session was arranged for DDL or a due verdict, but the current entry,
// which is new, comes first. A crash has then moved the position back, or a failover has erased the expected entry.
func (s *Sequencer) requireExpectedEntry() error {
	if m := s.memory; s.precedesEntry(&m.ddl) || s.precedesEntry(&m.dueVerdict) {
		m.discardExpectedEntries()
		return NewRestart("the entry at LSN %s precedes the expected entry", s.header.LSN)
	}
	return nil
}

// discardExpectedEntries discards both, because ddl can be the due verdict.
func (m *Memory) discardExpectedEntries() {
	m.ddl = entry.Header{}
	m.dueVerdict = entry.Header{}
}

func (s *Sequencer) precedesEntry(expected *entry.Header) bool {
	return expected.EndLSN > s.position.LSN && s.header != *expected && (s.header.Kind != entry.Heartbeat || s.header.EndLSN > expected.LSN)
}

// resolveConflict returns a Restart if the next session can avoid the current entry's conflict, or else its cause.
func (s *Sequencer) resolveConflict(conflict *LockConflict) error {
	m := s.memory
	switch {
	case slices.ContainsFunc(conflict.BlockingLSNs, func(lsn pg.LSN) bool { return s.table.getTransaction(lsn).isAhead() }):
		m.blockingLSNs = s.table.listLSNs((*transaction).isAhead)
	case s.header.Kind == entry.Copy && !m.wasCopyBlocked:
		m.wasCopyBlocked = true
	case s.header.Kind == entry.Commit && conflict.HasDDL:
		s.withholdPrepares(s.header, conflict.BlockingLSNs)
	case s.header.Kind == entry.Prepare && conflict.HasDDL && s.isDue(s.header.LSN):
		s.withholdPrepares(m.dueVerdict, conflict.BlockingLSNs)
	case conflict.IsAvoidable:
		m.blockingLSNs = conflict.BlockingLSNs
	case s.involvesEarlyLocks(conflict):
		s.releaseEarlyLocks()
	case s.header.Kind == entry.Copy || !s.addContended(conflict.BlockingLSNs):
		return conflict.Cause
	}
	return NewRestart("the entry at LSN %s waits for locks of the prepared transactions at LSNs %v", s.header.LSN, conflict.BlockingLSNs)
}

func (s *Sequencer) withholdPrepares(ddl entry.Header, blockingLSNs []pg.LSN) {
	m := s.memory
	if m.ddl != ddl {
		m.ddl = ddl
		m.ddlAttemptCount = 0
	}
	m.blockingLSNs = blockingLSNs
	if m.ddlAttemptCount++; m.ddlAttemptCount >= maxSelectiveAttemptCount {
		m.blockingLSNs = s.table.listLSNs((*transaction).isPending)
	}
}

// addContended reports whether the next session may be able to defer a transaction that this one did not.
func (s *Sequencer) addContended(blockingLSNs []pg.LSN) (hasChanged bool) {
	m := s.memory
	lsns := slices.DeleteFunc(slices.Clone(blockingLSNs), func(lsn pg.LSN) bool { return lsn == s.header.PrepareLSN })
	// A deferred transaction is in doubt again, and has to be prepared before the due one.
	if slices.ContainsFunc(lsns, s.isDue) {
		m.discardExpectedEntries()
		hasChanged = true
	}
	if s.header.Kind == entry.Prepare {
		lsns = append(lsns, s.header.LSN)
	}
	return m.markContended(lsns...) || hasChanged
}

func (m *Memory) markContended(lsns ...pg.LSN) (hasChanged bool) {
	if m.isContended == nil {
		m.isContended = map[pg.LSN]bool{}
	}
	for _, lsn := range lsns {
		hasChanged = hasChanged || !m.isContended[lsn]
		m.isContended[lsn] = true
		if index := slices.Index(m.lockTableLSNs, lsn); index >= 0 {
			m.lockTableLSNs = slices.Delete(m.lockTableLSNs, index, index+1)
			hasChanged = true
		}
	}
	return hasChanged
}

// MarkAllContended makes later sessions release the locks of each pending transaction once the relay has its verdict.
func (s *Sequencer) MarkAllContended() {
	m := s.memory
	for _, lsn := range s.table.listLSNs((*transaction).isPending) {
		if !m.isContended[lsn] && m.markContended(lsn) {
			m.lockTableLSNs = append(m.lockTableLSNs, lsn)
		}
	}
}

// deferContended rolls back the contended transactions whose verdicts the relay has.
func (s *Sequencer) deferContended() error {
	s.resolvedLSNs = slices.DeleteFunc(slices.Sorted(slices.Values(s.session.ResolvedLSNs)), s.isDue)
	s.resolvedLSNs = slices.DeleteFunc(s.resolvedLSNs, func(lsn pg.LSN) bool { return !s.memory.isContended[lsn] })
	return s.rollBackPrepares(s.resolvedLSNs, preempted)
}

// requestDuePrepare returns a Restart once the current verdict is at the position.
func (s *Sequencer) requestDuePrepare() error {
	if err := s.drainBatches(); err != nil {
		return err
	}
	s.memory.dueVerdict = s.header
	return NewRestart("the transaction at LSN %s must be prepared before its verdict", s.header.PrepareLSN)
}

// requireLockedParents returns a Restart if the transaction of the current CommitPrepared entry must be prepared
// again, with the locks that it did not take while it was in doubt.
func (s *Sequencer) requireLockedParents() error {
	lsn := s.header.PrepareLSN
	if s.table.getTransaction(lsn).recorded != tracked || s.lockedLSN == lsn {
		return nil
	}
	return s.options.RunWithTimeout(func(ctx context.Context) error {
		if isUnlocked, err := s.options.Store.HasUnlockedParent(ctx, lsn); !isUnlocked {
			return err
		}
		s.memory.dueVerdict = s.header
		s.memory.blockingLSNs = []pg.LSN{lsn}
		return NewRestart("the transaction at LSN %s must be prepared again with the locks of its parent rows", lsn)
	})
}

// ShouldRetryStop reports whether the next session may avoid the stop that has ended this one: by a copy that an
// operator has requested, or without early locks and the transactions that were prepared ahead.
// It is also true if a PREPARE other than the due one has stopped while others are withheld, which come first.
func (s *Sequencer) ShouldRetryStop() bool {
	settings := s.settings
	s.memory.hasStopped = settings.HoldForRequestedCopies() || len(s.table.listLSNs((*transaction).isAhead)) > 0
	if len(s.listEarlyLocked()) > 0 {
		s.releaseEarlyLocks()
		return true
	}
	if s.isWithholding() && s.header.Kind == entry.Prepare && !s.isDue(s.header.LSN) {
		s.memory.ddl = entry.Header{}
		return true
	}
	return s.memory.hasStopped
}
