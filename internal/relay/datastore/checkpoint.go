package datastore

import (
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/transfer"
)

// GetCheckpoint returns the position of the latest checkpoint, which is zero if the decoder is not open.
func (s *Store) GetCheckpoint() pg.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint
}

// GetCheckpoints returns the ascending positions of the fallbacks and the latest checkpoint, or
// nothing if the decoder is not open.
func (s *Store) GetCheckpoints() []pg.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.decoder == nil {
		return nil
	}
	return slices.Compact(append(slices.Clone(s.fallbacks), s.checkpoint))
}

// FindCheckpointLSN returns the position of the last checkpoint at or below maxLSN, or 0.
func (s *Store) FindCheckpointLSN(maxLSN pg.LSN) (lsn pg.LSN) {
	for _, checkpoint := range s.GetCheckpoints() {
		if checkpoint.LSN <= maxLSN {
			lsn = checkpoint.LSN
		}
	}
	return lsn
}

// CommitCheckpoint syncs the log and makes checkpoint the latest. standbyLSNs holds the replay
// position of each other host, or 0 if it is unknown; earlier checkpoints are kept for those behind.
func (s *Store) CommitCheckpoint(checkpoint *decode.Checkpoint, fingerprint wal.Fingerprint, standbyLSNs []pg.LSN) error {
	if err := s.GetLog().Sync(); err != nil {
		return err
	}
	if err := s.saveFingerprints(fingerprint); err != nil {
		return err
	}
	previous := s.GetCheckpoint()
	required := selectFallbacks(append(s.GetCheckpoints(), checkpoint.Position), standbyLSNs)
	if slices.Contains(required, previous) {
		if err := s.saveFallback(previous); err != nil {
			return err
		}
	}
	if err := checkpoint.Commit(); err != nil {
		return err
	}
	s.setOpen(s.GetLog(), s.GetDecoder(), checkpoint.Position)
	return s.removeFallbacks(func(fallback pg.Position) bool { return !slices.Contains(required, fallback) })
}

// OpenCheckpoint returns the log and the files of the latest checkpoint. It is a transfer.OpenFunc.
func (s *Store) OpenCheckpoint(context.Context) (*changelog.Log, []transfer.File, error) {
	s.mutex.Lock()
	log := s.log
	decoder := s.decoder
	s.mutex.Unlock()
	if decoder == nil {
		return nil, nil, errors.New("the relay has no checkpoint")
	}
	_, checkpointFiles, err := decoder.OpenCheckpointFiles()
	files := make([]transfer.File, len(checkpointFiles))
	for index, file := range checkpointFiles {
		files[index] = transfer.File{Name: file.Name, Size: file.Size, Reader: file.File}
	}
	return log, files, err
}
