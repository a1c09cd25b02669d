// Package erasedlog keeps the entries that a failover or a restore of the publisher has erased, so that `resync --rewind`
// can find the rows which a subscriber has received from them.
//
// Each erased log is a read-only change log in a directory named FORK-END-TIMELINE, all in hexadecimal. Its files are hard
// links to those of the relay's log before that was truncated. It has the entries from before FORK, up to which the publisher's
// history is known to be the same, to END. The two histories can diverge at any later entry.
package erasedlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
)

const (
	nameFormat = "%016X-%016X-%08X"
	// incompleteName is the directory of a log that is being saved or removed.
	incompleteName = "incomplete"
)

// ErrAbsent reports that no erased log has an anchor.
var ErrAbsent = errors.New("the relay does not have the subscriber's last transaction among the erased ones")

// Set is the erased logs of a relay. It is safe for concurrent use.
type Set struct {
	filesystem vfs.FS
	directory  string

	writeMutex sync.Mutex // serializes changes of the directory; taken before mutex
	mutex      sync.Mutex // guards the fields below
	ranges     []protocol.ErasedRange
	size       int64
}

// NewSet returns a set that is empty until Load.
func NewSet(filesystem vfs.FS, directory string) *Set {
	return &Set{filesystem: filesystem, directory: directory}
}

func (s *Set) getPath(erased protocol.ErasedRange) string {
	return filepath.Join(s.directory, fmt.Sprintf(nameFormat, uint64(erased.ForkLSN), uint64(erased.EndLSN), erased.Timeline))
}

// ListRanges describes the logs. The caller must not modify the result.
func (s *Set) ListRanges() []protocol.ErasedRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ranges
}

// GetSize returns the bytes of all logs, including those that they still share with the relay's log.
func (s *Set) GetSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.size
}

// Load reads the directory.
func (s *Set) Load() error { return s.changeDirectory(func() error { return nil }) }

// changeDirectory reads the directory before and after change.
func (s *Set) changeDirectory(change func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.readDirectory(); err != nil {
		return err
	}
	return errors.Join(change(), s.filesystem.RemoveAll(filepath.Join(s.directory, incompleteName)), s.readDirectory())
}

func (s *Set) readDirectory() error {
	names, err := s.filesystem.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var ranges []protocol.ErasedRange
	var size int64
	for _, name := range names {
		var erased protocol.ErasedRange
		if _, err := fmt.Sscanf(name, nameFormat, &erased.ForkLSN, &erased.EndLSN, &erased.Timeline); err != nil {
			continue
		}
		ranges = append(ranges, erased)
		if log, err := s.openLog(erased); err == nil { // FindLog reports the error
			size += log.GetSize()
			_ = log.Close()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ranges, s.size = ranges, size
	return nil
}

func (s *Set) openLog(erased protocol.ErasedRange) (*changelog.Log, error) {
	return changelog.Open(s.filesystem, s.getPath(erased), changelog.Options{IsReadOnly: true})
}

// LowerForks records that the publisher's history has changed after forkLSN. It must succeed before the relay's log follows that history.
func (s *Set) LowerForks(forkLSN pg.LSN) error {
	return s.changeDirectory(func() error {
		for _, erased := range s.ListRanges() {
			if erased.ForkLSN <= forkLSN {
				continue
			}
			lowered := erased
			lowered.ForkLSN = forkLSN
			if err := s.renameLog(s.getPath(erased), lowered); err != nil {
				return err
			}
		}
		return nil
	})
}

// renameLog replaces any log of the same range.
func (s *Set) renameLog(path string, erased protocol.ErasedRange) error {
	if err := s.filesystem.RemoveAll(s.getPath(erased)); err != nil {
		return err
	}
	return vfs.RenameDurably(s.filesystem, path, s.getPath(erased))
}

// Save adds the closed log in logDirectory from startLSN on, if that has forkLSN and later entries.
func (s *Set) Save(logDirectory string, startLSN, forkLSN pg.LSN) error {
	log, err := changelog.Open(s.filesystem, logDirectory, changelog.Options{IsReadOnly: true})
	if err != nil {
		return err
	}
	defer log.Close()
	snapshot := log.OpenSnapshotFrom(min(startLSN, forkLSN))
	defer snapshot.Close()
	if snapshot.Floor > forkLSN || snapshot.End.LSN <= forkLSN {
		return nil
	}
	return s.changeDirectory(func() error {
		path := filepath.Join(s.directory, incompleteName)
		if err := errors.Join(s.filesystem.RemoveAll(path), s.filesystem.MkdirAll(path), snapshot.LinkFiles(path)); err != nil {
			return err
		}
		return s.renameLog(path, protocol.ErasedRange{ForkLSN: forkLSN, EndLSN: snapshot.End.LSN, Timeline: snapshot.End.Timeline})
	})
}

// RemoveLogs removes each log that isObsolete selects. It does no I/O if there is none.
func (s *Set) RemoveLogs(isObsolete func(protocol.ErasedRange) bool) error {
	if !slices.ContainsFunc(s.ListRanges(), isObsolete) {
		return nil
	}
	return s.changeDirectory(func() error {
		path := filepath.Join(s.directory, incompleteName)
		for _, erased := range s.ListRanges() {
			if !isObsolete(erased) {
				continue
			}
			if err := errors.Join(s.filesystem.RemoveAll(path), vfs.RenameDurably(s.filesystem, s.getPath(erased), path)); err != nil {
				return err
			}
		}
		return nil
	})
}

// Log is an open erased log.
type Log struct {
	*changelog.Log
	forkLSN pg.LSN
}

// FindLog opens a log that has the transaction of anchor, and so the whole history before it. It returns ErrAbsent if there is none.
func (s *Set) FindLog(ctx context.Context, anchor pg.Anchor) (*Log, error) {
	result := ErrAbsent
	for _, erased := range s.ListRanges() {
		if anchor.Time == 0 || !erased.MayContain(anchor.LSN) {
			continue
		}
		log, err := s.openLog(erased)
		if err == nil {
			var isFound bool
			if isFound, err = hasAnchor(ctx, log, anchor); isFound {
				return &Log{Log: log, forkLSN: erased.ForkLSN}, nil
			}
			_ = log.Close()
		}
		result = errors.Join(result, err)
	}
	return nil, result
}
