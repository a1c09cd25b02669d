package order

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// A PREPARE with DDL whose commit has already been received takes its locks early, that is, as if it were due.
// Otherwise each new partition would cost a session (requireLockedParents, journal/decisions/migrations-in-a-backlog.md).
// The publisher need not have held those locks, so the first conflict or stop that involves them releases the
// transaction, and the process takes no further ones.

// selectEarlyLocks reports whether the current Prepare entry takes early locks, and records that.
func (s *Sequencer) selectEarlyLocks() (bool, error) {
	m := s.memory
	next, err := s.peekMessage()
	if err != nil || m.hasEarlyLockFailed || next.GetKind() != entry.MessageSchemaChange || !s.isCommitReceived() {
		return false, err
	}
	m.earlyLockedLSNs = append(s.listEarlyLocked(), s.header.LSN)
	return true, nil
}

// isCommitReceived reports whether the Stream has buffered the CommitPrepared entry of the current PREPARE.
func (s *Sequencer) isCommitReceived() bool {
	stream := s.session.Stream
	var header entry.Header
	for _, rest := range append([][]byte{stream.PeekMessages()}, stream.PeekLaterBuffers()...) {
		for len(rest) > 0 {
			message, next, err := entry.CutMessage(rest)
			if err != nil {
				return false
			}
			if message.GetKind() == entry.MessageBegin && entry.ParseBegin(message, &header) == nil && header.IsVerdict() && header.PrepareLSN == s.header.LSN {
				return header.Kind == entry.CommitPrepared
			}
			rest = next
		}
	}
	return false
}

// listEarlyLocked returns the pending transactions that have taken early locks.
func (s *Sequencer) listEarlyLocked() []pg.LSN {
	return slices.DeleteFunc(slices.Clone(s.memory.earlyLockedLSNs), func(lsn pg.LSN) bool { return !s.table.getTransaction(lsn).isPending() })
}

// involvesEarlyLocks reports whether the current entry or one of its blockers has taken early locks.
func (s *Sequencer) involvesEarlyLocks(conflict *LockConflict) bool {
	return slices.ContainsFunc(s.memory.earlyLockedLSNs, func(lsn pg.LSN) bool {
		return lsn == s.header.LSN || slices.Contains(conflict.BlockingLSNs, lsn)
	})
}

// releaseEarlyLocks makes the next session prepare the transactions again, without their early locks.
func (s *Sequencer) releaseEarlyLocks() {
	m := s.memory
	m.blockingLSNs = append(m.blockingLSNs, s.listEarlyLocked()...)
	m.earlyLockedLSNs = nil
	m.hasEarlyLockFailed = true
}
