package apply

import (
	"context"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

func (s *session) releasePrepares(owed []pg.LSN) error {
	for _, lsn := range owed {
		if prepared, isTracked := s.state.Prepared[lsn]; isTracked {
			s.preparedAheadGIDs[lsn] = prepared.GID
			s.state.OwedPrepares = append(slices.Clip(s.state.OwedPrepares), lsn)
			delete(s.state.Prepared, lsn)
			delete(s.pending, lsn)
		} else if s.adopted.isPending(lsn) {
			s.state.OwedPrepares = append(slices.Clip(s.state.OwedPrepares), lsn)
		}
	}
	if len(s.preparedAheadGIDs) == 0 && !slices.ContainsFunc(owed, s.adopted.isPending) {
		return nil
	}
	return s.runWithTimeout(func(ctx context.Context) error {
		if err := s.storeState(ctx); err != nil {
			return err
		}
		if err := s.adopted.rollBackResent(owed); err != nil {
			return err
		}
		return s.rollBackUntracked(ctx, s.header.EndLSN)
	})
}

func (s *session) storeState(ctx context.Context) error {
	s.needsCompleteRecord = true
	recorded := s.closeJob(nil)
	err := s.store.InsertRecord(ctx, recorded.sequence, recorded.record)
	if err == nil {
		s.retireJob(recorded)
	}
	return err
}

func (s *session) getSettings() store.Settings { return s.state.Settings }

func (s *session) setSettings(settings store.Settings) {
	s.state.Settings = settings
	s.needsCompleteRecord = true
}

func (s *session) addCopyTable(name schema.TableName) {
	s.state.AddCopyTable(name)
	s.needsCompleteRecord = true
}
