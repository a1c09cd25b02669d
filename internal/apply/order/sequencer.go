package order

import (
	"cmp"
	"context"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// LSNRange selects the entries that end after StartLSN, and at or below EndLSN.
type LSNRange struct{ StartLSN, EndLSN pg.LSN }

func (r LSNRange) containsEnd(endLSN pg.LSN) bool { return r.StartLSN < endLSN && endLSN <= r.EndLSN }

// CrashState describes the subscriber's crashes since the last Recover. The crash recovery of PostgreSQL 17 and 18 loses a
// prepared transaction whose XID is newer than the last complete checkpoint, if an incomplete one has written its state
// file. Any later start restores it, without the rows that a query has meanwhile marked as aborted.
//
// A transaction is unproven unless Store.ListUnproven has evidence that it was never lost. It is then rolled back and
// prepared again, as soon as a relay can send it.
type CrashState struct {
	MayHaveLostPrepares bool
	// IsPromoted reports that the server has started as a standby. Only its WAL shows the crashes of its primary, so a
	// failover leaves unproven transactions if the role cannot read that.
	// They stay prepared while in doubt, and are replaced before they commit.
	IsPromoted bool
	// LostAdoptedLSNs has the adopted transactions that may have been lost.
	LostAdoptedLSNs []pg.LSN
}

// Options is what a Sequencer needs before its stream is open.
type Options struct {
	Store Store
	// RunWithTimeout supplies the context for calls of Store.
	RunWithTimeout func(func(context.Context) error) error
	Memory         *Memory

	CrashState

	Skip EntryID // of the last stop, if an operator has skipped it
	// StopLSN is the entry of the last stop. It is tried alone, so that no later PREPARE runs ahead of it.
	StopLSN pg.LSN
	// Replayed has the entries that are applied alone and one row at a time.
	Replayed LSNRange
	// IsCoalescing implements coalesce_resolved_prepares: a deferred transaction commits as an ordinary one.
	// That saves both of its flushes, so a subscriber catches up as fast as without two-phase transactions. It is
	// off by default because it relaxes P3. Turn it on if `status` reports that verdict flushes limit a subscriber,
	// and nothing there needs to see every GID (journal/decisions/coalesced-prepares.md).
	IsCoalescing bool
	// CompactionInterval is the least number of records between two that make earlier ones obsolete. It must
	// exceed the number of incomplete batches.
	CompactionInterval int

	// OnRollback precedes the rollback of pending transactions, and OnAdoptedEnd follows the end of an adopted one.
	OnRollback   func(count int)
	OnAdoptedEnd func(prepareLSN pg.LSN)
}

// Session is what a Sequencer needs to apply a stream.
type Session struct {
	Stream   Stream
	Batcher  Batcher
	Writer   EntryWriter
	SystemID pg.SystemID
	// ResolvedLSNs has those of Request.ContendedLSNs whose verdicts the relay has.
	ResolvedLSNs []pg.LSN
	// ReleasedLSN is the position below which no Prepare entry is sent again. An unproven transaction there stays prepared until its verdict.
	ReleasedLSN pg.LSN
	// IsRolledBack reports whether the verdict of a Prepare entry is known to be a rollback.
	IsRolledBack func(EntryID) bool
	// MaxPreparedCount is the part of max_prepared_transactions that other transactions leave free.
	MaxPreparedCount int
}

// Sequencer makes the decisions of one session. It is not safe for concurrent use, but its Stream may call
// GetOpenBatch and SubmitBatch while it waits, and its EntryWriter the methods that change the state.
type Sequencer struct {
	options Options
	memory  *Memory
	session *Session // nil until Start
	recordBuilder

	header entry.Header // of the current entry
	// closed is the open batch once it has its record, and accepts only further verdicts.
	closed *Batch
	// isAborted means that the state describes a part of an entry, so no further record may be stored.
	isAborted bool

	announcedVerdicts []Verdict // see releaseBeforeVerdicts

	hasSeenNewEntry bool
	aheadLSNs       []pg.LSN // ascending; has the transactions that an earlier session prepared ahead
	resolvedLSNs    []pg.LSN // ascending; has the contended transactions that this session defers
	lockedLSN       pg.LSN   // of the last PREPARE that was applied alone and not in doubt
	resentAfterCopy []pg.LSN
	preparedAtCopy  []entry.Header // the members of resentAfterCopy that precede the commit of the Copy entry
	skippedAtCopy   []entry.UnresolvedPrepare
	copiedTables    []entry.PendingCopy // of the current Copy entry
	bufferedSize    int                 // of all bufferedEntry values
}

// GetPreparedCount returns the number of transactions that the subscription has prepared.
func (s *Sequencer) GetPreparedCount() int { return s.table.preparedCount }

// Start must precede Run.
func (s *Sequencer) Start(session Session) error {
	s.session = &session
	s.position.SystemID = session.SystemID
	if err := s.refuseManualCommits(); err != nil {
		return err
	}
	isReleased := func(lsn pg.LSN) bool { return lsn < session.ReleasedLSN }
	if lsns := slices.DeleteFunc(s.listUnproven(), isReleased); len(lsns) > 0 && !s.options.IsPromoted {
		s.memory.blockingLSNs = lsns
		return NewRestart("the transactions at LSNs %v must be prepared again", lsns)
	}
	return s.deferContended()
}

// Run applies entries until the first error. Everything before the entry that failed is applied first.
func (s *Sequencer) Run() (err error) {
	for err == nil {
		err = s.applyNextEntry()
	}
	if s.isAborted {
		return err
	}
	return cmp.Or(s.drainBatches(), err)
}

func (s *Sequencer) applyNextEntry() error {
	if err := s.readHeader(); err != nil {
		return err
	}
	if err := s.startEntry(); err != nil {
		return err
	}
	if s.header.Kind == entry.Prepare {
		if isDeferred, err := s.deferPrepare(); isDeferred || err != nil {
			return err
		}
	}
	if !s.needsOwnTransaction() {
		if isComplete, err := s.session.Batcher.BufferChanges(&s.header); err != nil {
			return err
		} else if isComplete {
			return s.planEntry()
		}
	}
	return s.applySerially()
}

func (s *Sequencer) readHeader() error {
	for {
		message, err := s.session.Stream.ReadMessage()
		if err != nil {
			return err
		}
		if message.GetKind() != entry.MessageBegin {
			return NewSequenceError("a message of kind %q outside an entry", message.GetKind())
		}
		if err = entry.ParseBegin(message, &s.header); err != nil || s.bufferedSize == 0 {
			return err
		}
		if isRestored, err := s.restoreDuePrepares(message); !isRestored {
			return err
		}
	}
}

func isTransaction(header *entry.Header) bool {
	return header.Kind != entry.Copy && header.Kind != entry.Heartbeat
}

func (s *Sequencer) isSkipped() bool {
	return s.options.Skip.matchesHeader(&s.header) && isTransaction(&s.header)
}

func (s *Sequencer) isReplayed() bool {
	return s.options.Replayed.containsEnd(s.header.EndLSN) && isTransaction(&s.header)
}

func (s *Sequencer) hasFailedBefore(header *entry.Header) bool {
	return s.options.Replayed.containsEnd(header.EndLSN) || header.LSN == s.options.StopLSN
}

// needsOwnTransaction reports whether the current entry is applied alone, whatever it contains.
func (s *Sequencer) needsOwnTransaction() bool {
	if !isTransaction(&s.header) {
		return s.header.Kind == entry.Copy
	}
	return s.hasFailedBefore(&s.header) || s.isSkipped() || s.isWithholding()
}

// startEntry checks the current entry's position, and does what must precede its changes.
func (s *Sequencer) startEntry() error {
	isNew, err := s.checkOrder()
	if isNew {
		err = s.startNewEntry()
	}
	switch {
	case err != nil:
		return err
	case s.header.Kind == entry.Prepare:
		return s.startPrepare(s.table.getTransaction(s.header.LSN))
	case s.header.IsVerdict():
		return s.startVerdict(s.table.getTransaction(s.header.PrepareLSN))
	}
	return nil
}

// checkOrder rejects an entry that the subscriber already has. isNew is false for an entry that may
// precede the position: a heartbeat or a PREPARE that is sent again.
func (s *Sequencer) checkOrder() (isNew bool, err error) {
	header := &s.header
	switch {
	case header.Kind == entry.Heartbeat && (s.settings.Generation == 0 || header.EndLSN <= s.position.LSN):
		return false, nil
	case s.settings.Generation == 0 && header.Kind != entry.Copy:
		return false, NewSequenceError("entry %s before the initial copy", header.LSN)
	case header.EndLSN > s.position.LSN, header.EndLSN == s.position.LSN && header.Kind == entry.Copy:
		return true, nil
	}
	if t := s.table.getTransaction(header.LSN); header.Kind == entry.Prepare && (t.recorded == released || t.isDeferred()) {
		return false, nil
	}
	return false, NewSequenceError("entry %s, which precedes the position %s", header.LSN, s.position.LSN)
}

// startNewEntry removes the transactions whose PREPAREs would have preceded the current entry.
func (s *Sequencer) startNewEntry() error {
	if err := s.requireExpectedEntry(); err != nil {
		return err
	}
	// The relay omits an entry of which nothing is in the present slice. A copy resolves them by itself.
	if !s.hasSeenNewEntry && s.header.Kind != entry.Copy && !s.settings.IsPaused() {
		s.hasSeenNewEntry = true
		for _, lsn := range s.table.listLSNs(func(t *transaction) bool { return t.isRequested }) {
			s.removeTransaction(lsn)
		}
	}
	if len(s.aheadLSNs) == 0 {
		return nil
	}
	count, _ := slices.BinarySearch(s.aheadLSNs, s.header.LSN)
	// A failover has erased the rest of the old timeline, and its LSNs now belong to other transactions.
	if s.header.Timeline != s.position.Timeline {
		count = len(s.aheadLSNs)
	}
	passedLSNs := s.aheadLSNs[:count]
	s.aheadLSNs = s.aheadLSNs[count:]
	return s.rollBackAhead(passedLSNs)
}

// rollBackAhead rolls back those of lsns that are still prepared ahead.
func (s *Sequencer) rollBackAhead(lsns []pg.LSN) error {
	if len(lsns) == 0 {
		return nil
	}
	return s.rollBackPrepares(slices.DeleteFunc(slices.Clone(lsns), func(lsn pg.LSN) bool { return !s.table.getTransaction(lsn).isAhead() }), released)
}

// startPrepare rolls back a transaction that is prepared at the entry's LSN, unless it is the entry's. After a
// restore of the publisher, another transaction can have the same LSN and GID.
func (s *Sequencer) startPrepare(t *transaction) error {
	t.isRequested = false
	switch {
	case t.actual == externallyCommitted && !s.isSkipped():
		return &EntryError{Header: s.header, Cause: ErrExternallyCommitted}
	case t.isAhead() && (t.GID != s.header.GID || t.identity != NewIdentity(s.header.Time) || s.isSkipped()):
		return s.rollBackAhead(s.aheadLSNs)
	}
	return nil
}

// startVerdict ends an adopted transaction, directly before the verdict entry advances the position.
func (s *Sequencer) startVerdict(t *transaction) error {
	switch {
	case t.recorded == released, t.isDeferred() && t.buffered == nil && !t.isCoalesced:
		// A second PREPARE could conflict with the entries that have committed since the first was rolled back.
		if s.header.Kind == entry.RollbackPrepared && t.recorded == preempted && t.actual != externallyCommitted {
			return nil
		}
		return s.requestDuePrepare()
	case t.recorded == skipped:
		return s.repeatCopies(t)
	case t.isUnproven && s.header.Kind == entry.CommitPrepared:
		return s.replaceUnproven(t)
	case t.actual != adopted:
		return nil
	case s.header.XID != t.adoption.PublisherXID:
		return NewSequenceError("a verdict for XID %d at %s, expected the adopted XID %d", s.header.XID, s.header.LSN, t.adoption.PublisherXID)
	}
	if err := s.drainBatches(); err != nil {
		return err
	}
	// The outcome is visible before its record commits, so a history that lacks the verdict must already be refused.
	s.position.Anchor = s.header.GetAnchor()
	if err := s.StoreState(); err != nil {
		return err
	}
	described := s.describeHeader()
	if err := s.endAdopted(t, s.header.Kind == entry.CommitPrepared, s.isSkipped()); err != nil {
		return &EntryError{Header: *described, Cause: err}
	}
	return nil
}

// describeHeader returns a copy of the current header with the GID of a verdict, which the relay omits.
func (s *Sequencer) describeHeader() *entry.Header {
	header := s.header
	if t := s.table.getTransaction(header.PrepareLSN); header.IsVerdict() && t.actual == adopted {
		header.GID = t.adoption.GID
	} else if header.IsVerdict() {
		header.GID = t.GID
	}
	return &header
}
