package datastore

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/transfer"
)

// upgradeDirectory has the decoder for an upgraded publisher, in a directory that is named by its bootstrap ID.
// That decoder replaces the earlier one once the metadata has its ID.
const upgradeDirectory = "upgraded_decoder"

// SavePreparation records that the next shutdown of incarnation precedes pg_upgrade. It is safe for concurrent use.
func (s *Store) SavePreparation(incarnation pg.Incarnation) error {
	if s.GetMetadata().PreparedIncarnation == incarnation {
		return nil
	}
	return s.updateMetadata(func(metadata *Metadata) { metadata.PreparedIncarnation = incarnation })
}

// IsUpgradePrepared reports whether SavePreparation has received the incarnation that the store follows.
func (s *Store) IsUpgradePrepared() bool {
	metadata := s.GetMetadata()
	return metadata.SystemID != 0 && metadata.PreparedIncarnation == metadata.Incarnation && metadata.Incarnation != pg.Incarnation{}
}

// GetShutdown returns the shutdown of a prepared upgrade if the durable data ends there, or else zero.
func (s *Store) GetShutdown() pg.Shutdown {
	isPrepared := s.IsUpgradePrepared()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isPrepared || s.decoder == nil || s.log.GetEnd().LSN != s.shutdown.LSN {
		return pg.Shutdown{}
	}
	shutdown := s.shutdown
	shutdown.Incarnation = s.metadata.PreparedIncarnation
	return shutdown
}

func (s *Store) setShutdown(shutdown pg.Shutdown) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shutdown = shutdown
}

// Upgrade continues the log, which ends at a shutdown, with the entries of prologue and the WAL of the cluster that bootstrap
// describes. It takes effect entirely or not at all, and the store must be opened again afterwards.
func (s *Store) Upgrade(primary hosts.Primary, bootstrapID int64, bootstrap *catalog.Bootstrap, prologue []byte) error {
	options := s.getDecoderOptions(s.GetLog())
	options.Directory = s.getUpgradePath(bootstrapID)
	if err := errors.Join(s.options.FS.RemoveAll(s.getPath(upgradeDirectory)), s.removeFallbacks(isAnyPosition)); err != nil {
		return err
	}
	if err := writeFirstCheckpoint(bootstrap, options, prologue); err != nil {
		return err
	}
	if err := errors.Join(s.options.FS.SyncDirectory(s.getPath(upgradeDirectory)), s.options.FS.SyncDirectory(s.options.Directory)); err != nil {
		return err
	}
	s.Close()
	return s.updateMetadata(func(metadata *Metadata) {
		metadata.BootstrapID = bootstrapID
		metadata.setPrimary(primary, false)
		metadata.OldestActive, metadata.EarlierOldestActive = OldestActiveBound{LSN: bootstrap.StartLSN, EndedLSN: bootstrap.ConsistentLSN}, nil
		s.discardFingerprints(metadata, 0)
		metadata.Fingerprints = []wal.Fingerprint{{StartLSN: bootstrap.StartLSN, EndLSN: bootstrap.StartLSN}}
	})
}

func (s *Store) getUpgradePath(bootstrapID int64) string {
	return s.getPath(upgradeDirectory, fmt.Sprint(bootstrapID))
}

// installUpgradedDecoder completes Upgrade.
func (s *Store) installUpgradedDecoder() error {
	path := s.getUpgradePath(s.GetMetadata().BootstrapID)
	if exists, err := vfs.PathExists(s.options.FS, path); !exists || err != nil {
		return err
	}
	if err := s.options.FS.RemoveAll(s.getPath(transfer.DecoderDirectory)); err != nil {
		return err
	}
	if err := vfs.RenameDurably(s.options.FS, path, s.getPath(transfer.DecoderDirectory)); err != nil {
		return err
	}
	return errors.Join(s.options.FS.RemoveAll(s.getPath(upgradeDirectory)), s.options.FS.SyncDirectory(s.options.Directory))
}

// writeFirstCheckpoint stores a decoder at the start of bootstrap.
func writeFirstCheckpoint(bootstrap *catalog.Bootstrap, options decode.Options, prologue []byte) error {
	decoder, err := decode.New(bootstrap, options)
	if err != nil {
		return err
	}
	decoder.SetPrologue(prologue)
	checkpoint, err := decoder.StartCheckpoint()
	if err == nil {
		err = checkpoint.Commit()
	}
	return errors.Join(err, decoder.Close())
}
