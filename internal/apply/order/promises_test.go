package order

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func (s *subscriberState) addPrepared(t *modelTransaction) error {
	lsn := t.prepare.LSN
	if s.prepared[lsn] != nil || s.markers[lsn] || s.isEnded[lsn] {
		return newViolation("P1", "transaction %d is prepared twice", lsn)
	}
	s.prepared[lsn] = t
	s.hasMissedDDL[lsn] = false
	s.lockTables(t, 0, 0)
	for _, write := range t.writes {
		s.rowLocks[write.row] = t
		if actual := s.versions[write.row]; actual != write.expectedVersion && !t.isAdopted {
			return newViolation("P2", "PREPARE %d replaces version %d of row %d, expected %d", lsn, actual, write.row, write.expectedVersion)
		}
	}
	return nil
}

func (s *subscriberState) commitBatch(t *modelTransaction) (err error) {
	endLSN := t.batch.Record.Position.LSN
	switch previous := s.records[t.batch.Sequence-1]; {
	case len(t.entryLSNs) == 0 && previous != nil && previous.Position.LSN == endLSN &&
		slices.ContainsFunc(t.batch.Record.Verdicts, func(verdict Verdict) bool { return verdict.Position.LSN == s.position }):
		endLSN = s.position // the record announces again the verdicts that have run
	case endLSN < s.position && len(t.entryLSNs) == 0 && !slices.ContainsFunc(s.log.listEntries(endLSN, s.position), s.hasEffect):
		err = s.checkRewind(endLSN)
	case endLSN < s.position || s.records[t.batch.Sequence] != nil:
		return newViolation("P1", "batch %d, which ends at %d, commits at position %d", t.batch.Sequence, endLSN, s.position)
	case t.isCopy:
		err = s.installCopy(endLSN)
	default:
		err = s.checkEntries(t.entryLSNs, endLSN)
	}
	s.records[t.batch.Sequence] = &t.batch.Record
	s.position = endLSN
	s.releaseLocks(t)
	s.publishWrites(t.writes)
	return err
}

func (s *subscriberState) hasEffect(e *streamEntry) bool {
	return e.Kind != entry.Heartbeat && !s.isSkipped[e.PrepareLSN]
}

// checkRewind requires that no transaction of the erased history stays prepared.
func (s *subscriberState) checkRewind(endLSN pg.LSN) error {
	if lsn := slices.Max(append(s.listPreparedLSNs(), 0)); lsn >= endLSN {
		return newViolation("P3", "transaction %d stays prepared after a rewind to %d", lsn, endLSN)
	}
	return nil
}

// checkEntries requires that a commit has the rows of exactly the entries that it passes.
func (s *subscriberState) checkEntries(actualLSNs []pg.LSN, endLSN pg.LSN) error {
	var expectedLSNs []pg.LSN
	var last *streamEntry
	for _, passed := range s.log.listEntries(s.position, endLSN) {
		switch lsn := passed.PrepareLSN; {
		case passed.Kind == entry.Commit && !s.isSkipped[passed.LSN]:
			expectedLSNs = append(expectedLSNs, passed.LSN)
			last = passed
		case !passed.IsVerdict() || s.isSkipped[lsn] || s.isEnded[lsn]:
		case passed.Kind == entry.RollbackPrepared && s.mayDiscard(s.log.getEntry(lsn)) && s.prepared[lsn] == nil && !s.markers[lsn]:
		case !s.isCoalescing || s.prepared[lsn] != nil || s.markers[lsn]:
			return newViolation("P2", "a commit passes verdict %d, which has not run", passed.LSN)
		case passed.Kind == entry.CommitPrepared:
			expectedLSNs = append(expectedLSNs, lsn)
			last = passed
		}
	}
	switch {
	case len(actualLSNs) < len(expectedLSNs):
		return newViolation("P2", "entries of a commit: expected %d, actual %d", expectedLSNs, actualLSNs)
	case !slices.Equal(actualLSNs, expectedLSNs):
		return newViolation("P1", "entries of a commit: expected %d, actual %d", expectedLSNs, actualLSNs)
	case last == nil:
		return nil
	}
	return s.checkInDoubt(last.LSN, last.ddlLocks != 0)
}

// mayDiscard reports whether a rolled-back transaction need not be prepared: it was contended, or it has stopped the
// subscription and a relay has then reported its rollback.
func (s *subscriberState) mayDiscard(prepare *streamEntry) bool {
	anchor := prepare.GetAnchor()
	stop := s.stoppedPrepares[anchor]
	return s.contendedRollbacks[anchor] || stop != nil && stop.isRollbackReported
}

// checkInDoubt requires that the transactions in doubt are prepared when the entry at lsn becomes visible.
func (s *subscriberState) checkInDoubt(lsn pg.LSN, isDDL bool) error {
	for _, pending := range s.log.listPending(lsn) {
		if s.prepared[pending.LSN] != nil || s.log.hasVerdict(pending.LSN) || s.isSkipped[pending.LSN] || pending.LSN == s.manuallyEndedLSN {
			continue
		}
		if !isDDL || s.hasMissedDDL[pending.LSN] {
			return newViolation("P3", "entry %d commits while transaction %d is in doubt and not prepared", lsn, pending.LSN)
		}
		s.hasMissedDDL[pending.LSN] = true
	}
	return nil
}

func (s *subscriberState) installCopy(endLSN pg.LSN) error {
	for _, passed := range s.log.listEntries(s.position, endLSN) {
		switch {
		case passed.IsVerdict() && s.prepared[passed.PrepareLSN] != nil:
			return newViolation("P3", "transaction %d stays prepared after a copy of its outcome", passed.PrepareLSN)
		case passed.Kind == entry.Commit:
			s.publishWrites(passed.writes)
		case passed.Kind == entry.CommitPrepared:
			s.publishWrites(s.log.getEntry(passed.PrepareLSN).writes)
		}
	}
	return nil
}

func (s *subscriberState) applyVerdict(prepareLSN pg.LSN, isCommit bool) error {
	t := s.prepared[prepareLSN]
	prepare := s.log.getEntry(prepareLSN)
	switch {
	case t == nil || prepare.verdictLSN != s.position || isCommit != (s.log.getEntry(s.position).Kind == entry.CommitPrepared):
		return newViolation("P3", "the verdict of %d runs at position %d, prepared: %t", prepareLSN, s.position, t != nil)
	case t.prepare.Time != prepare.Time || !slices.Equal(t.entryLSNs, []pg.LSN{prepareLSN}):
		return newViolation("P1", "transaction %d has the rows of another transaction", prepareLSN)
	case isCommit && t.hasLostRows:
		return newViolation("P1", "transaction %d commits without its rows", prepareLSN)
	case isCommit && !t.isAdopted && prepare.ddlLocks&^t.exclusiveLocks != 0:
		return newViolation("P2", "transaction %d commits a partition without a lock on its parent", prepareLSN)
	}
	err := s.checkInDoubt(s.position, prepare.ddlLocks != 0)
	s.removePrepared(prepareLSN)
	s.isEnded[prepareLSN] = true
	if isCommit {
		s.publishWrites(t.writes)
	}
	if !t.isAdopted {
		s.markers[prepareLSN] = isCommit
		s.position++
	}
	return err
}

func (s *subscriberState) publishWrites(writes []rowWrite) {
	for _, write := range writes {
		s.versions[write.row] = write.newVersion
	}
}

// checkPrepared requires that exactly the transactions which are pending at the position are prepared, apart from
// those that may be deferred and those from stopLSN on.
func (s *subscriberState) checkPrepared(stopLSN pg.LSN) error {
	pending := s.log.listPending(s.position)
	for lsn := range s.prepared {
		if !slices.Contains(pending, s.log.getEntry(lsn)) {
			return newViolation("P3", "transaction %d is prepared at position %d", lsn, s.position)
		}
	}
	return s.checkInDoubt(stopLSN, false)
}
