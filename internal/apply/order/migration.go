package order

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// VerdictRequired reports a Prepare entry that needs a remedy which a rollback would not undo, such as an operator's DDL.
type VerdictRequired struct {
	// Cause stops the subscription if the transaction has committed, and InDoubtCause until its verdict is known.
	Cause, InDoubtCause error
}

func (e *VerdictRequired) Error() string { return e.InDoubtCause.Error() }

// deferUntilVerdict treats the current Prepare entry as contended, so that it is applied again at its verdict. After a
// rollback it is not.
func (s *Sequencer) deferUntilVerdict(required *VerdictRequired) error {
	lsn := s.header.LSN
	switch {
	case !s.isDue(lsn):
		if !s.memory.markContended(lsn) {
			return required.InDoubtCause
		}
	case s.IsCommitDue(lsn):
		return required.Cause
	default:
		s.memory.discardExpectedEntries()
		s.memory.markContended(lsn)
		s.table.setRecorded(s.table.getTransaction(lsn), preempted)
		if err := s.StoreState(); err != nil {
			return err
		}
	}
	return NewRestart("the PREPARE at LSN %s is deferred until its verdict", lsn)
}

// IsCommitDue reports whether the commit of a prepared transaction is the next entry.
func (s *Sequencer) IsCommitDue(prepareLSN pg.LSN) bool {
	return s.isDue(prepareLSN) && s.memory.dueVerdict.Kind == entry.CommitPrepared
}
