// Package datastore owns a relay's data directory, and keeps its parts consistent with each other.
//
//	metadata          the publisher's identity, the bootstrap ID, the timeline history, WAL fingerprints and the oldest active LSN
//	pgfanout.reserve  space for the metadata on a full disk
//	log/              the change log, which is durable at least up to the checkpoint
//	decoder/          the latest checkpoint of the decoder, and its spill files
//	fallback/         copies of earlier checkpoints, from which the relay follows a standby that is behind
//	erased/           the entries that a failover has erased; see package erasedlog
//	upgraded_decoder/ the decoder for the publisher after pg_upgrade, until it replaces decoder/
//
// The metadata file has the format of package statefile.
package datastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"syscall"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/erasedlog"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/statefile"
	"pgfanout/internal/relay/transfer"
)

// ErrUnusable reports that the relay cannot continue from its own data, and must rebuild it.
var ErrUnusable = errors.New("the relay cannot continue from its data directory")

// ErrEmpty reports a data directory that has never held data. It matches ErrUnusable.
var ErrEmpty = fmt.Errorf("%w: it is empty", ErrUnusable)

// Options configures a Store. A zero size selects its default.
type Options struct {
	FS          vfs.FS
	Directory   string
	SegmentSize int64
	BufferSize  int64
	Logger      *slog.Logger
	HasPeer     bool // from which unreadable metadata can be replaced
	// RecordsAnnotations is that of decode.Options.
	RecordsAnnotations bool
}

// Store is a data directory. The getters, SaveOldestActiveLSN, CompleteAnnotations and OpenCheckpoint are safe for concurrent use;
// all other methods must be called one at a time.
type Store struct {
	ErasedLogs *erasedlog.Set

	options          Options
	fallbackFailures *task.FailureLog
	// hasErasedData is true if FollowPrimary has failed because the primary lacks decoded WAL.
	hasErasedData bool

	saveMutex sync.Mutex // serializes changes of metadata; taken before mutex

	mutex      sync.Mutex // guards the fields below
	metadata   Metadata
	log        *changelog.Log  // nil while closed
	decoder    *decode.Decoder // nil while closed, or if only the log is usable
	checkpoint pg.Position     // zero if decoder is nil
	shutdown   pg.Shutdown     // of checkpoint
	fallbacks  []pg.Position   // ascending
	// openedEndLSN is the end that annotatedLog had when it was opened.
	openedEndLSN pg.LSN
	annotatedLog *changelog.Log
	// endFingerprint is the highest argument of RecordFingerprint.
	endFingerprint wal.Fingerprint
}

// New reads the metadata and returns a closed store.
func New(options Options) (*Store, error) {
	s := &Store{options: options, fallbackFailures: task.NewFailureLog(options.Logger, "keep a fallback")}
	s.ErasedLogs = erasedlog.NewSet(options.FS, s.getPath(erasedDirectory))
	err := statefile.Load(options.FS, s.getPath(metadataFile), &s.metadata)
	if errors.Is(err, statefile.ErrCorrupt) || options.HasPeer && errors.Is(err, syscall.EIO) {
		options.Logger.Error("the relay's data must be rebuilt", "error", err)
		return s, nil
	}
	return s, err
}

func (s *Store) getPath(elements ...string) string {
	return filepath.Join(append([]string{s.options.Directory}, elements...)...)
}

func (s *Store) getLogOptions() changelog.Options {
	return changelog.Options{SegmentSize: s.options.SegmentSize}
}

func (s *Store) getDecoderOptions(log *changelog.Log) decode.Options {
	return decode.Options{
		FS: s.options.FS, Directory: s.getPath(transfer.DecoderDirectory), BufferSize: s.options.BufferSize, Output: log.Append, RowFiles: log,
		RecordsAnnotations: s.options.RecordsAnnotations,
	}
}

// GetLog returns the change log, or nil if it is not open.
func (s *Store) GetLog() *changelog.Log {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log
}

// GetDecoder returns the decoder that writes to the log, or nil if it is not open.
func (s *Store) GetDecoder() *decode.Decoder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.decoder
}

// Open opens the log and restores the decoder, discarding everything that is not durable. If only the
// decoder fails, the log stays open for readers.
func (s *Store) Open() error {
	s.Close()
	if err := transfer.FinishInstall(s.options.FS, s.options.Directory); err != nil {
		return err
	}
	if s.GetMetadata().BootstrapID == 0 {
		return ErrEmpty
	}
	if err := s.installUpgradedDecoder(); err != nil {
		return err
	}
	log, err := changelog.Open(s.options.FS, s.getPath(transfer.LogDirectory), s.getLogOptions())
	if err != nil {
		return ClassifyError(err)
	}
	s.setOpen(log, nil, pg.Position{})
	if err := s.startAnnotations(log); err != nil {
		return err
	}
	if err := errors.Join(s.loadFallbacks(), s.ErasedLogs.Load()); err != nil {
		return err
	}
	if err := s.restoreFallback(); err != nil {
		return err
	}
	decoder, err := decode.Restore(s.getDecoderOptions(log))
	if err != nil {
		return ClassifyError(err)
	}
	if err := decoder.WritePrologue(); err != nil {
		return errors.Join(err, decoder.Close())
	}
	checkpoint := decoder.GetPosition()
	end := log.GetEnd()
	if end.LSN < checkpoint.LSN || end.SystemID != checkpoint.SystemID {
		err := fmt.Errorf("%w: the change log ends at %s, which does not match the checkpoint at %s", ErrUnusable, end.LSN, checkpoint.LSN)
		return errors.Join(err, decoder.Close())
	}
	s.setShutdown(decoder.GetShutdown())
	s.setOpen(log, decoder, decoder.GetPosition())
	s.createReserve()
	return nil
}

// ClassifyError makes an error that reports missing or damaged data match ErrUnusable.
func ClassifyError(err error) error {
	for _, cause := range []error{changelog.ErrNoLog, changelog.ErrCorrupt, decode.ErrNoCheckpoint, decode.ErrCorrupt, catalog.ErrMissingTuple} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w: %w", ErrUnusable, err)
		}
	}
	return err
}

func (s *Store) setOpen(log *changelog.Log, decoder *decode.Decoder, checkpoint pg.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = log
	s.decoder = decoder
	s.checkpoint = checkpoint
}

// Close closes the decoder and the log, whose readers then fail. It does nothing on a closed store.
func (s *Store) Close() {
	log := s.GetLog()
	decoder := s.GetDecoder()
	s.setOpen(nil, nil, pg.Position{})
	var err error
	if decoder != nil {
		err = decoder.Close()
	}
	if log != nil {
		err = errors.Join(err, log.Close())
	}
	if err != nil {
		s.options.Logger.Warn("the end of the change log is not durable and will be decoded again", "error", err)
	}
}

// Clear removes all data, and then stores the origin of the data that will replace it.
func (s *Store) Clear(primary hosts.Primary, bootstrapID int64) error {
	s.Close()
	filesystem := s.options.FS
	if err := transfer.FinishInstall(filesystem, s.options.Directory); err != nil {
		return err
	}
	// The fork of an erased log is valid only for the history and the bootstrap that discardAfter has seen.
	if !s.hasErasedData || s.GetMetadata().BootstrapID != bootstrapID {
		if err := errors.Join(s.ErasedLogs.Load(), s.ErasedLogs.RemoveLogs(func(protocol.ErasedRange) bool { return true })); err != nil {
			return err
		}
	}
	if err := changelog.Destroy(filesystem, s.getPath(transfer.LogDirectory)); err != nil {
		return err
	}
	if err := errors.Join(s.removeFallbacks(isAnyPosition), filesystem.RemoveAll(s.getPath(transfer.DecoderDirectory))); err != nil {
		return err
	}
	if err := filesystem.SyncDirectory(s.options.Directory); err != nil {
		return err
	}
	return s.updateMetadata(func(metadata *Metadata) {
		hasErased := s.hasErasedData || metadata.BootstrapID != bootstrapID && metadata.Incarnation != primary.Status.GetIncarnation()
		s.hasErasedData = false
		metadata.SystemID = primary.Status.SystemID
		metadata.Database = primary.Status.Database
		metadata.BootstrapID = bootstrapID
		metadata.rewindOldestActive(0)
		metadata.setPrimary(primary, hasErased)
		s.discardFingerprints(metadata, 0)
	})
}

// Create fills a cleared store from a bootstrap, and leaves it closed.
func (s *Store) Create(bootstrap *catalog.Bootstrap) error {
	start := pg.Position{SystemID: bootstrap.SystemID, Timeline: bootstrap.Timeline, LSN: bootstrap.StartLSN}
	origin := wal.Fingerprint{StartLSN: start.LSN, EndLSN: start.LSN}
	if err := s.updateMetadata(func(metadata *Metadata) { metadata.Fingerprints = []wal.Fingerprint{origin} }); err != nil {
		return err
	}
	log, err := changelog.Create(s.options.FS, s.getPath(transfer.LogDirectory), start, bootstrap.Mirror.GetState(), s.getLogOptions())
	if err != nil {
		return err
	}
	if s.options.RecordsAnnotations {
		err = log.SetAnnotatedLSN(start.LSN)
	}
	if err == nil {
		err = writeFirstCheckpoint(bootstrap, s.getDecoderOptions(log), nil)
	}
	return errors.Join(err, log.Close())
}

// Fetch replaces the log and the checkpoint with those of a peer of the same bootstrap, and leaves the
// store closed. The request's FS, DataDirectory, SystemID and OnFingerprints are set here.
func (s *Store) Fetch(ctx context.Context, request transfer.Request) error {
	s.Close()
	request.FS = s.options.FS
	request.DataDirectory = s.options.Directory
	request.SystemID = s.GetMetadata().SystemID
	var fingerprints []wal.Fingerprint
	request.OnFingerprints = func(received []wal.Fingerprint) { fingerprints = received }
	if err := transfer.Fetch(ctx, request); err != nil {
		return err
	}
	return errors.Join(s.removeFallbacks(isAnyPosition), s.updateMetadata(func(metadata *Metadata) {
		s.discardFingerprints(metadata, 0)
		metadata.Fingerprints = fingerprints
	}))
}
