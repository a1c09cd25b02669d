package order

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
)

// RunAnnouncedVerdicts runs the verdicts that the last record announces. It returns the resulting state and the
// transactions that remain prepared. The store must be fenced. The record recoveredSequence is known to be
// complete and durable, so nothing is written while it is the last one.
func RunAnnouncedVerdicts(ctx context.Context, store Store, recoveredSequence int64) (*State, map[pg.LSN]OwnTransaction, error) {
	state, verdicts, err := store.LoadState(ctx)
	if err != nil {
		return nil, nil, err
	}
	own, err := store.ListOwnTransactions(ctx)
	if err != nil {
		return nil, nil, err
	}
	var committedLSNs, unprovenLSNs []pg.LSN
	if len(verdicts) > 0 {
		if committedLSNs, err = store.ListCommitted(ctx); err != nil {
			return nil, nil, err
		}
		if unprovenLSNs, err = store.ListUnproven(ctx); err != nil {
			return nil, nil, err
		}
	}
	for _, verdict := range verdicts {
		if pending, isPrepared := own[verdict.PrepareLSN]; isPrepared {
			// A transaction with a marker has committed, so this is a duplicate of it.
			verdict.IsCommit = verdict.IsCommit && !slices.Contains(committedLSNs, verdict.PrepareLSN)
			if verdict.IsCommit && slices.Contains(unprovenLSNs, verdict.PrepareLSN) {
				break // The verdict arrives again.
			}
			if err = store.EndPrepared(ctx, pending.GID, verdict.IsCommit); err != nil {
				return nil, nil, err
			}
			delete(own, verdict.PrepareLSN)
		} else if slices.Contains(committedLSNs, verdict.PrepareLSN) != verdict.IsCommit {
			break // An operator has chosen the other outcome. The verdict arrives again, and is a conflict.
		}
		state.ApplyVerdicts(verdict)
	}
	if state.Generation != 0 && state.Sequence != recoveredSequence {
		err = store.ReplaceState(ctx, state)
	}
	return state, own, err
}

// Recover returns the Sequencer of a new session. The earlier sessions must be fenced.
func Recover(ctx context.Context, options Options) (*Sequencer, error) {
	memory := options.Memory
	// A change that precedes their verdicts may wait behind that DDL, or be stopped until it has run.
	releasedLSNs, err := options.Store.ListBlockingDDL(ctx)
	if err == nil && len(releasedLSNs) > 0 {
		err = releaseBeforeVerdicts(ctx, options, releasedLSNs)
	}
	if err != nil {
		return nil, err
	}
	state, own, err := RunAnnouncedVerdicts(ctx, options.Store, memory.recoveredSequence)
	if err != nil {
		return nil, err
	}
	s := &Sequencer{options: options, memory: memory, recordBuilder: newRecordBuilder(state, options.CompactionInterval)}
	if err = s.loadActualStates(ctx, own); err != nil {
		return nil, err
	}
	if memory.hasStopped && s.settings.HoldForRequestedCopies() {
		s.table.needsCompleteRecord = true
	}
	s.pruneMemory()
	releasedLSNs = append(releasedLSNs, memory.blockingLSNs...)
	releasedLSNs = append(releasedLSNs, options.LostAdoptedLSNs...)
	if memory.hasStopped || state.Generation == 0 || len(releasedLSNs) > 0 {
		releasedLSNs = append(releasedLSNs, s.table.listLSNs((*transaction).isAhead)...)
	}
	isInterrupted := func(t *transaction) bool {
		_, exists := own[t.LSN]
		// One that is recorded as unprepared may be a lost one that a restart has restored; see CrashState.
		mayBeRestored := t.isAhead() && t.recorded != unrecorded
		return t.actual == adopted && t.recorded != unrecorded || mayBeRestored || options.MayHaveLostPrepares && t.actual == prepared && !exists
	}
	if err = s.rollBackPrepares(append(releasedLSNs, s.table.listLSNs(isInterrupted)...), released); err != nil {
		return nil, err
	}
	memory.hasStopped = false
	memory.blockingLSNs = nil
	memory.recoveredSequence = s.sequence
	s.aheadLSNs = s.table.listLSNs((*transaction).isAhead)
	for _, t := range s.table.byLSN {
		t.isRequested = t.isDeferred() || t.recorded == released && !s.isWithheld(t)
		if t.recorded == preempted && !memory.isContended[t.LSN] {
			memory.markContended(t.LSN)
		}
	}
	return s, nil
}

// releaseBeforeVerdicts rolls back those of lsns that are not adopted. It does not access the markers, since the
// DDL can be waiting for their table, as a VACUUM FULL of the database does.
func releaseBeforeVerdicts(ctx context.Context, options Options, lsns []pg.LSN) error {
	state, verdicts, err := options.Store.LoadState(ctx)
	if err != nil {
		return err
	}
	own, err := options.Store.ListOwnTransactions(ctx)
	if err != nil {
		return err
	}
	// A verdict that has yet to run must follow the new PREPAREs, so it is left to the stream.
	if index := slices.IndexFunc(verdicts, func(verdict Verdict) bool { _, isPrepared := own[verdict.PrepareLSN]; return isPrepared }); index >= 0 {
		verdicts = verdicts[:index]
	}
	s := &Sequencer{options: options, recordBuilder: newRecordBuilder(state, options.CompactionInterval), announcedVerdicts: verdicts}
	s.table.addOwnTransactions(own)
	return s.RollBackPreparesToResend(lsns)
}

func (p *preparedTable) addOwnTransactions(own map[pg.LSN]OwnTransaction) {
	for lsn, pending := range own {
		t := p.getTransaction(lsn)
		t.GID = pending.GID
		t.identity = pending.Identity
		p.setActual(t, prepared)
	}
}

func (s *Sequencer) loadActualStates(ctx context.Context, own map[pg.LSN]OwnTransaction) error {
	if err := s.loadManualCommits(ctx, nil); err != nil {
		return err
	}
	s.table.addOwnTransactions(own)
	adoptions, err := s.options.Store.ListAdopted(ctx)
	if err != nil {
		return err
	}
	for lsn, adoption := range adoptions {
		t := s.table.getTransaction(lsn)
		t.adoption = &adoption
		s.table.setActual(t, adopted)
	}
	unprovenLSNs, err := s.options.Store.ListUnproven(ctx)
	for _, lsn := range unprovenLSNs {
		s.table.getTransaction(lsn).isUnproven = true
	}
	return err
}

// replaceUnproven ends the session before the commit of an unproven transaction. The next one prepares it again, and
// also each other one whose verdict the relay has, which would otherwise need a restart of its own.
func (s *Sequencer) replaceUnproven(due *transaction) error {
	resolvedLSNs := slices.Sorted(slices.Values(s.session.ResolvedLSNs))
	s.memory.blockingLSNs = s.table.listLSNs(func(t *transaction) bool {
		_, isResolved := slices.BinarySearch(resolvedLSNs, t.LSN)
		return t == due || t.isUnproven && isResolved
	})
	return s.requestDuePrepare()
}

func (s *Sequencer) listUnproven() []pg.LSN {
	return s.table.listLSNs(func(t *transaction) bool { return t.isUnproven })
}

// ListAdopted returns the adopted transactions that await their verdicts, by prepare LSN.
func (s *Sequencer) ListAdopted() map[pg.LSN]Adopted {
	adoptions := map[pg.LSN]Adopted{}
	for lsn, t := range s.table.byLSN {
		if t.actual == adopted {
			adoptions[lsn] = *t.adoption
		}
	}
	return adoptions
}

// Request is what the relay must know about the prepared transactions. Each list has prepare LSNs.
type Request struct {
	// ResentLSNs has the entries with which the stream begins, and AwaitedLSNs the others whose verdicts it needs.
	ResentLSNs, AwaitedLSNs []pg.LSN
	// SkippedLSNs has the entries that a Copy entry must not commit.
	SkippedLSNs []pg.LSN
	// ContendedLSNs has the entries from which Session.ResolvedLSNs is selected.
	ContendedLSNs []pg.LSN
	// MarksAllResolved requests entry.Header.IsResolved even if the verdict follows closely.
	MarksAllResolved bool
}

// GetRequest must precede Start.
func (s *Sequencer) GetRequest() Request {
	isHeld := s.settings.IsPaused()
	request := Request{
		ResentLSNs:    s.table.listLSNs(func(t *transaction) bool { return t.isRequested }),
		AwaitedLSNs:   s.table.listLSNs(func(t *transaction) bool { return t.isPending() || s.isWithheld(t) || t.recorded == skipped && !isHeld }),
		SkippedLSNs:   s.table.listLSNs(func(t *transaction) bool { return t.actual == externallyCommitted || t.recorded == skipped }),
		ContendedLSNs: slices.Sorted(maps.Keys(s.memory.isContended)), MarksAllResolved: s.options.IsCoalescing || s.memory.hasSeenContention(),
	}
	request.ContendedLSNs = append(request.ContendedLSNs, s.listUnproven()...)
	if lsn := s.options.Skip.LSN; lsn != 0 && s.isOmittedByCopy(s.table.getTransaction(lsn)) {
		request.SkippedLSNs = append(request.SkippedLSNs, lsn)
	}
	if s.mayStopAtPrepare() && !s.memory.isContended[s.options.StopLSN] {
		request.ContendedLSNs = append(request.ContendedLSNs, s.options.StopLSN)
	}
	return request
}

// RewindPosition moves the position back over heartbeats of a history that a failover has erased, and returns
// a Restart. It must precede Start.
func (s *Sequencer) RewindPosition(lsn pg.LSN) error {
	anchor := s.position.GetAnchor()
	if lsn < anchor.LSN || lsn >= s.position.LSN {
		return fmt.Errorf("the relay requested a rewind to %s, expected at least %s and less than %s", lsn, anchor.LSN, s.position.LSN)
	}
	// The transactions that were prepared ahead are of the erased history too.
	if err := s.rollBackPrepares(s.aheadLSNs, released); err != nil {
		return err
	}
	s.position.Timeline = anchor.Timeline
	s.position.LSN = lsn
	if err := s.StoreState(); err != nil {
		return err
	}
	return NewRestart("the position has moved back to LSN %s after a failover", lsn)
}
