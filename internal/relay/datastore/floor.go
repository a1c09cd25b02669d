package datastore

import (
	"io"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
)

const (
	// reserveFile occupies the space in which LimitFloor stores the metadata on a full disk.
	// CheckOwnership does not examine the directory of an earlier release, so the name must not be that of a user's file.
	reserveFile = "pgfanout.reserve"
	reserveSize = 64 << 10
)

// LimitFloor lowers a floor of the log to the last fingerprint that it can store. After a restart, FindFork discards the entries above that.
// It is safe for concurrent use.
func (s *Store) LimitFloor(floor pg.LSN) pg.LSN {
	if s.limitToStoredFingerprint(floor) < floor && s.options.FS.RemoveAll(s.getPath(reserveFile)) == nil {
		_ = s.updateMetadata(func(metadata *Metadata) { metadata.Fingerprints = s.listFingerprints() }) // the failed checkpoint reports the cause
	}
	return s.limitToStoredFingerprint(floor)
}

func (s *Store) limitToStoredFingerprint(lsn pg.LSN) pg.LSN {
	if stored := s.GetMetadata().Fingerprints; len(stored) > 0 {
		return min(lsn, stored[len(stored)-1].EndLSN)
	}
	return lsn
}

// createReserve leaves a failure to its next call.
func (s *Store) createReserve() {
	path := s.getPath(reserveFile)
	if exists, err := vfs.PathExists(s.options.FS, path); exists || err != nil {
		return
	}
	err := vfs.WriteFile(s.options.FS, path, func(writer io.Writer) error {
		_, err := writer.Write(make([]byte, reserveSize))
		return err
	})
	if err != nil {
		_ = s.options.FS.RemoveAll(path)
	}
}
