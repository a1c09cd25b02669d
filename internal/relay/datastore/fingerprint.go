package datastore

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// FindFingerprint returns the fingerprint that ends at lsn, or zero if there is none.
func (m Metadata) FindFingerprint(lsn pg.LSN) wal.Fingerprint {
	for _, fingerprint := range m.Fingerprints {
		if fingerprint.EndLSN == lsn {
			return fingerprint
		}
	}
	return wal.Fingerprint{}
}

// GetWALStart returns the position from which the publisher must retain WAL, so that the relay can check
// a checkpoint against it and continue.
func (s *Store) GetWALStart(checkpointLSN pg.LSN) pg.LSN {
	return cmp.Or(s.GetMetadata().FindFingerprint(checkpointLSN).StartLSN, checkpointLSN)
}

// RecordFingerprint must receive the fingerprint of WAL before the log receives its entries.
func (s *Store) RecordFingerprint(fingerprint wal.Fingerprint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fingerprint.EndLSN > s.endFingerprint.EndLSN {
		s.endFingerprint = fingerprint
	}
}

// ListFingerprints returns those of the checkpoints, and one at or above the end of the log, in ascending order.
func (s *Store) ListFingerprints() []wal.Fingerprint { return s.listFingerprints() }

// listFingerprints returns the known and the additional fingerprints in ascending order.
func (s *Store) listFingerprints(additional ...wal.Fingerprint) []wal.Fingerprint {
	s.mutex.Lock()
	fingerprints := slices.Concat(s.metadata.Fingerprints, additional, []wal.Fingerprint{s.endFingerprint})
	s.mutex.Unlock()
	slices.SortFunc(fingerprints, func(a, b wal.Fingerprint) int { return cmp.Compare(a.EndLSN, b.EndLSN) })
	return slices.DeleteFunc(slices.Compact(fingerprints), func(fingerprint wal.Fingerprint) bool { return fingerprint.EndLSN == 0 })
}

// selectFingerprints returns next, those of the existing checkpoints, and the highest.
func (s *Store) selectFingerprints(next wal.Fingerprint) []wal.Fingerprint {
	checkpoints := append(s.GetCheckpoints(), pg.Position{LSN: next.EndLSN})
	known := s.listFingerprints(next)
	var required []wal.Fingerprint
	for index, fingerprint := range known {
		if index == len(known)-1 || slices.ContainsFunc(checkpoints, func(checkpoint pg.Position) bool { return checkpoint.LSN == fingerprint.EndLSN }) {
			required = append(required, fingerprint)
		}
	}
	return required
}

// discardFingerprints removes those above lsn from the store's memory and from metadata.
func (s *Store) discardFingerprints(metadata *Metadata, lsn pg.LSN) {
	metadata.Fingerprints = slices.DeleteFunc(s.listFingerprints(), func(fingerprint wal.Fingerprint) bool { return fingerprint.EndLSN > lsn })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endFingerprint.EndLSN > lsn {
		s.endFingerprint = wal.Fingerprint{}
	}
}
