package datastore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/hosts"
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

// getReplayLSN returns the last known replay position of a standby, or 0.
func (s *Store) getReplayLSN(standby hosts.Standby) pg.LSN {
	return cmp.Or(standby.ReplayLSN, s.GetMetadata().StandbyLSNs[standby.Host])
}

// FindCheckpointLSN returns the position of the last checkpoint that standby has replayed, or 0.
func (s *Store) FindCheckpointLSN(standby hosts.Standby) (lsn pg.LSN) {
	for _, checkpoint := range s.GetCheckpoints() {
		if checkpoint.LSN <= s.getReplayLSN(standby) {
			lsn = checkpoint.LSN
		}
	}
	return lsn
}

// CommitCheckpoint syncs the log and makes checkpoint the latest. Earlier checkpoints are kept for the standbys that are behind.
func (s *Store) CommitCheckpoint(checkpoint *decode.Checkpoint, fingerprint wal.Fingerprint, standbys []hosts.Standby) error {
	if err := s.GetLog().Sync(); err != nil {
		return err
	}
	standbyLSNs := map[string]pg.LSN{}
	for _, standby := range standbys {
		standbyLSNs[standby.Host] = s.getReplayLSN(standby)
	}
	fingerprints := s.selectFingerprints(fingerprint)
	if err := s.updateMetadata(func(metadata *Metadata) { metadata.Fingerprints, metadata.StandbyLSNs = fingerprints, standbyLSNs }); err != nil {
		return err
	}
	previous := s.GetCheckpoint()
	required := selectFallbacks(append(s.GetCheckpoints(), checkpoint.Position), slices.Collect(maps.Values(standbyLSNs)))
	if slices.Contains(required, previous) {
		// Without a fallback only a promotion of that standby loses the slots. Without checkpoints, max_slot_wal_keep_size does.
		s.fallbackFailures.Record(s.saveFallback(previous))
	}
	if err := checkpoint.Commit(); err != nil {
		// The log shares row files with the decoder, and only the first fsync of a file reports a failure.
		s.GetLog().StopWriting(err)
		return err
	}
	s.setShutdown(checkpoint.Shutdown)
	s.setOpen(s.GetLog(), s.GetDecoder(), checkpoint.Position)
	s.createReserve()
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
