package datastore

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/transfer"
)

// noFork is the fork of data that the primary's WAL contains entirely.
const noFork pg.LSN = math.MaxUint64

const erasedDirectory = "erased"

// ErrRemovedWAL reports that the data cannot continue while the publisher lacks a segment.
var ErrRemovedWAL = errors.New("the publisher has removed WAL that it needs, or descends from a later base backup")

// NewRemovedWALError returns an ErrRemovedWAL for the publisher's report of a missing WAL segment.
func NewRemovedWALError(cause error) error {
	return fmt.Errorf("%w; check max_slot_wal_keep_size, and ignore_slots under Patroni: %w", ErrRemovedWAL, cause)
}

// FindFork returns the position up to which the data is known to be part of the WAL of primary.
// Timeline histories only bound it: a restored server keeps its history, and two standbys that are
// promoted at one position have equal ones. isMatch compares a fingerprint with the WAL. The log must be open.
//
// The caller must have found the data's bootstrap on primary, which proves the empty fingerprint at its start.
func (s *Store) FindFork(primary hosts.Primary, isMatch func(wal.Fingerprint) (bool, error)) (pg.LSN, error) {
	log := s.GetLog()
	maxLSN := s.GetMetadata().History.FindFork(primary.History)
	hasDiverged := min(maxLSN, log.GetEnd().LSN) > primary.Status.FlushLSN
	for _, fingerprint := range slices.Backward(s.listFingerprints()) {
		if fingerprint.EndLSN > maxLSN {
			continue
		}
		isShared, err := true, error(nil)
		if !fingerprint.IsEmpty() {
			isShared, err = isMatch(fingerprint)
		}
		if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedFile) {
			if s.IsFollowing(primary) {
				break // the WAL of the earlier fingerprints is removed too
			}
			return 0, NewRemovedWALError(err)
		}
		switch {
		case err != nil:
			return 0, err
		case !isShared:
			hasDiverged = true
		case hasDiverged || fingerprint.EndLSN < log.GetEnd().LSN:
			return fingerprint.EndLSN, nil // the rest is decoded again
		default:
			return maxLSN, nil
		}
	}
	// Release 0.1.0 stored neither fingerprints nor the incarnation.
	if hasDiverged || !s.IsFollowing(primary) && s.GetMetadata().Incarnation != (pg.Incarnation{}) {
		return 0, nil
	}
	return maxLSN, nil
}

// FollowPrimary makes primary the source of the data. It removes the entries after forkLSN, and returns
// the decoder to a checkpoint before them. The store must be open, and is open afterwards unless there is
// an error. If LSNs change their meaning, the log is opened again, which ends its readers.
func (s *Store) FollowPrimary(primary hosts.Primary, forkLSN pg.LSN) error {
	previous := s.GetMetadata()
	// Beyond the log's end, no fingerprint shows whether another incarnation has the same WAL.
	sharedLSN := forkLSN
	if previous.Incarnation != primary.Status.GetIncarnation() {
		sharedLSN = min(sharedLSN, s.GetLog().GetEnd().LSN)
	}
	if forkLSN == noFork && previous.Host == primary.Host.String() {
		// A restart of the primary changes nothing that must be durable, so it is followed on a full disk too.
		s.saveMutex.Lock()
		defer s.saveMutex.Unlock()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.metadata.setPrimary(primary, false)
		s.metadata.rewindOldestActive(sharedLSN)
		return nil
	}
	decoder := s.GetDecoder()
	if decoder == nil {
		return errors.New("the decoder is not open")
	}
	hasErased := max(s.GetLog().GetEnd().LSN, decoder.GetPosition().LSN) > forkLSN
	var err error
	switch {
	case hasErased:
		err = s.discardAfter(pg.Position{SystemID: previous.SystemID, Timeline: primary.History.FindTimeline(forkLSN - 1), LSN: forkLSN})
	case previous.Incarnation.Timeline == primary.Status.Timeline && previous.Incarnation != primary.Status.GetIncarnation():
		err = s.Open() // a copy may be waiting for an LSN of the previous primary
	}
	if err != nil {
		return err
	}
	return s.updateMetadata(func(metadata *Metadata) {
		metadata.setPrimary(primary, hasErased)
		s.discardFingerprints(metadata, forkLSN)
		metadata.rewindOldestActive(sharedLSN)
	})
}

func (s *Store) discardAfter(fork pg.Position) error {
	isErased := func(checkpoint pg.Position) bool { return checkpoint.LSN > fork.LSN }
	latest := s.GetCheckpoint()
	floor := s.GetLog().GetFloor()
	usable := slices.DeleteFunc(s.GetCheckpoints(), isErased)
	s.options.Logger.Warn("a failover or a restore erased WAL that the relay had decoded", "fork_lsn", fork.LSN, "log_end_lsn", s.GetLog().GetEnd().LSN)
	s.Close()
	if err := s.ErasedLogs.LowerForks(fork.LSN); err != nil {
		return err
	}
	// The oldest active LSN precedes the Prepare entry of each erased verdict.
	if err := s.ErasedLogs.Save(s.getPath(transfer.LogDirectory), s.GetOldestActiveAt(fork.LSN), fork.LSN); err != nil {
		s.options.Logger.Warn("cannot keep the erased transactions, so this relay cannot serve `resync --rewind`", "error", err)
	}
	if len(usable) == 0 || floor > fork.LSN {
		s.hasErasedData = true
		return fmt.Errorf("%w: a failover or a restore of the publisher erased WAL that the relay had decoded, and it has no data from before", ErrUnusable)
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
