package datastore

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/transfer"
)

// FollowHistory makes history, which is the primary's, that of the store. If the log has entries that
// the history lacks, it removes them and returns the decoder to a checkpoint before the fork. The
// store must be open, and is open afterwards unless there is an error.
func (s *Store) FollowHistory(history publisher.History) error {
	previous := s.GetMetadata().History
	if slices.Equal(previous, history) {
		return nil
	}
	fork := findFork(previous, history)
	fork.SystemID = s.GetMetadata().SystemID
	if s.GetLog().GetEnd().LSN > fork.LSN || s.GetDecoder().GetPosition().LSN > fork.LSN {
		if err := s.discardAfter(fork); err != nil {
			return err
		}
	}
	return s.updateMetadata(func(metadata *Metadata) {
		metadata.History = history
		if metadata.Horizon.EndedLSN > fork.LSN {
			metadata.Horizon = Horizon{}
		}
	})
}

// findFork returns the last position that two histories share, or zero if there is none.
func findFork(a, b publisher.History) pg.Position {
	var fork pg.Position
	for _, branch := range a {
		endLSN := min(branch.EndLSN, b.GetEndLSN(branch.Timeline))
		if endLSN != 0 {
			fork = pg.Position{Timeline: branch.Timeline, LSN: endLSN}
		}
		if endLSN != 0 && branch.EndLSN != b.GetEndLSN(branch.Timeline) {
			break
		}
	}
	return fork
}

func (s *Store) discardAfter(fork pg.Position) error {
	isErased := func(checkpoint pg.Position) bool { return checkpoint.LSN > fork.LSN }
	latest, floor := s.GetCheckpoint(), s.GetLog().GetFloor()
	usable := slices.DeleteFunc(s.GetCheckpoints(), isErased)
	s.options.Logger.Warn("a failover erased WAL that the relay had decoded", "fork_lsn", fork.LSN, "log_end_lsn", s.GetLog().GetEnd().LSN)
	s.Close()
	if len(usable) == 0 || floor > fork.LSN {
		return fmt.Errorf("%w: a failover erased the WAL after %s, and the relay has no data from before", ErrUnusable, fork.LSN)
	}
	if err := s.removeFallbacks(isErased); err != nil {
		return err
	}
	if isErased(latest) {
		if err := s.removeDirectory(s.getPath(transfer.DecoderDirectory)); err != nil {
			return err
		}
		if err := s.restoreFallback(); err != nil {
			return err
		}
	}
	if err := changelog.TruncateAfter(s.options.FS, s.getPath(transfer.LogDirectory), fork); err != nil {
		return ClassifyError(err)
	}
	return s.Open()
}
