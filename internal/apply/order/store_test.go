package order

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
)

// modelStore implements Store. The session can end before or after each change.
type modelStore struct{ *simulation }

func (s modelStore) changeDurably(record walRecord) error {
	return s.runAction(func() error { return s.subscriber.flushRecord(record) })
}

func (s modelStore) LoadState(context.Context) (*State, []Verdict, error) {
	reader := NewStateReader()
	for _, sequence := range slices.Sorted(maps.Keys(s.subscriber.records)) {
		reader.AddRecord(sequence, s.subscriber.records[sequence])
	}
	if reader.State.Generation == 0 {
		return nil, nil, newViolation("P1", "the subscriber has no complete record")
	}
	return &reader.State, reader.Verdicts, nil
}

func (s modelStore) ReplaceState(_ context.Context, state *State) error {
	state.Sequence++
	replacement := &modelTransaction{batch: &Batch{Sequence: state.Sequence, Record: *state.ToRecord()}}
	unresolvedLSNs := state.ListUnresolved()
	return s.changeDurably(func(s *subscriberState) error {
		clear(s.records)
		maps.DeleteFunc(s.markers, func(lsn pg.LSN, _ bool) bool { return lsn < s.position && !slices.Contains(unresolvedLSNs, lsn) })
		return s.commitBatch(replacement)
	})
}

func (s modelStore) InsertRecord(_ context.Context, sequence int64, record *Record) error {
	inserted := &modelTransaction{batch: &Batch{Sequence: sequence, Record: *record}}
	return s.changeDurably(func(s *subscriberState) error { return s.commitBatch(inserted) })
}

func (s *subscriberState) deleteObsolete(obsolete Cleanup) error {
	maps.DeleteFunc(s.records, func(sequence int64, _ *Record) bool {
		return obsolete.FirstSequence <= sequence && sequence < obsolete.EndSequence
	})
	for _, lsn := range obsolete.PrepareLSNs {
		delete(s.markers, pg.LSN(lsn))
	}
	return nil
}

func (s modelStore) ListOwnTransactions(context.Context) (map[pg.LSN]OwnTransaction, error) {
	own := map[pg.LSN]OwnTransaction{}
	for lsn, t := range s.subscriber.prepared {
		if !t.isAdopted {
			own[lsn] = OwnTransaction{GID: t.prepare.GID, Identity: NewIdentity(t.prepare.Time)}
		}
	}
	return own, nil
}

func (s modelStore) ListCommitted(context.Context) ([]pg.LSN, error) {
	for _, lsn := range s.ddlBlockerLSNs {
		if t := s.subscriber.prepared[lsn]; t != nil && !t.isAdopted {
			return nil, newViolation("deadlock", "the markers are read behind DDL that waits for transaction %d", lsn)
		}
	}
	markers := s.subscriber.markers
	return slices.DeleteFunc(slices.Sorted(maps.Keys(markers)), func(lsn pg.LSN) bool { return !markers[lsn] }), nil
}

func (s modelStore) ListBlockingDDL(context.Context) ([]pg.LSN, error) {
	s.ddlBlockerLSNs = nil
	if s.takeFault(10) {
		s.ddlBlockerLSNs = slices.DeleteFunc(s.subscriber.listPreparedLSNs(), func(pg.LSN) bool { return s.random.IntN(2) == 0 })
	}
	return slices.Clone(s.ddlBlockerLSNs), nil
}

func (s modelStore) ListUnproven(context.Context) ([]pg.LSN, error) {
	return slices.DeleteFunc(s.subscriber.listPreparedLSNs(), func(lsn pg.LSN) bool { return !s.subscriber.prepared[lsn].hasLostRows }), nil
}

func (s modelStore) HasUnlockedParent(_ context.Context, lsn pg.LSN) (bool, error) {
	t := s.subscriber.prepared[lsn]
	return t != nil && s.log.getEntry(lsn).ddlLocks&^t.exclusiveLocks != 0, nil
}

func (s modelStore) EndPrepared(_ context.Context, gid string, isCommit bool) error {
	for lsn, t := range s.subscriber.prepared {
		if t.prepare.GID == gid {
			return s.changeDurably(func(s *subscriberState) error { return s.applyVerdict(lsn, isCommit) })
		}
	}
	return newViolation("P3", "GID %q is not prepared", gid)
}

func newRollback(lsn pg.LSN) walRecord {
	return func(s *subscriberState) error {
		s.removePrepared(lsn)
		return nil
	}
}

func (s modelStore) RollBackPrepared(ctx context.Context, isSelected func(pg.LSN) bool) (gids []string, err error) {
	for _, lsn := range s.subscriber.listPreparedLSNs() {
		if t := s.subscriber.prepared[lsn]; err == nil && isSelected(lsn) && !t.isAdopted {
			gids = append(gids, t.prepare.GID)
			err = s.rollBackEarly(ctx, lsn)
		}
	}
	return gids, err
}

func (s modelStore) rollBackEarly(ctx context.Context, lsn pg.LSN) error {
	state, _, err := s.LoadState(ctx)
	if err != nil {
		return err
	}
	anchor := s.log.getEntry(lsn).GetAnchor()
	return s.changeDurably(func(s *subscriberState) error {
		if state.Deferred[lsn] && slices.Contains(state.Preempted, lsn) {
			s.contendedRollbacks[anchor] = true
		}
		return newRollback(lsn)(s)
	})
}

func (s modelStore) ListAdopted(context.Context) (map[pg.LSN]Adopted, error) {
	return maps.Clone(s.subscriber.adoptions), nil
}

func (s modelStore) EndAdopted(ctx context.Context, adoption Adopted, isCommit bool) (err error) {
	state, _, _ := s.LoadState(ctx)
	switch {
	case s.subscriber.prepared[adoption.LSN] == nil:
	case slices.Contains(state.ListUnprepared(), adoption.LSN) && !isCommit:
		err = s.rollBackEarly(ctx, adoption.LSN)
	default:
		err = s.EndPrepared(ctx, adoption.GID, isCommit)
	}
	if err != nil {
		return err
	}
	return s.DeleteAdopted(ctx, adoption.LSN)
}

func (s modelStore) DeleteAdopted(_ context.Context, lsn pg.LSN) error {
	return s.changeDurably(func(s *subscriberState) error {
		delete(s.adoptions, lsn)
		return nil
	})
}
