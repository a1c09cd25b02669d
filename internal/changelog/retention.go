package changelog

import (
	"errors"
	"io/fs"
	"math"
	"sort"

	"pgfanout/internal/base/pg"
)

// getSyncedSegments returns the segments that hold synced blocks. There is at least one.
func (l *Log) getSyncedSegments() segmentList {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments.getBelow(l.synced.syncedOffset)
}

// GetFloorForSize returns the lowest LSN for which DeleteBefore reduces the log to maxSize bytes,
// or else as far as possible.
func (l *Log) GetFloorForSize(maxSize int64) pg.LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segments := l.segments.getBelow(l.synced.syncedOffset)
	return segments[sort.Search(len(segments)-1, func(index int) bool { return l.getSizeFrom(segments[index]) <= maxSize })].lsn
}

// GetFloorAt returns the floor that the log would have after DeleteBefore(lsn).
func (l *Log) GetFloorAt(lsn pg.LSN) pg.LSN {
	segments := l.getSyncedSegments()
	return segments[max(0, segments.findLSN(lsn))].lsn
}

// IsFloorLimitedBySync reports whether DeleteBefore(lsn) would delete more segments if the whole log were synced.
func (l *Log) IsFloorLimitedBySync(lsn pg.LSN) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments.findLSN(lsn) >= len(l.segments.getBelow(l.synced.syncedOffset))
}

// GetFloorAboveDamage returns the floor at which the log lacks the last defect that a reader has found, or 0 if there is no such floor.
func (l *Log) GetFloorAboveDamage() pg.LSN {
	segments := l.getSyncedSegments()
	if damaged := l.damagedSegment.Load(); damaged != nil {
		if next := segments.findOffset(damaged.offset) + 1; next < len(segments) {
			return segments[next].lsn
		}
	}
	return 0
}

// GetRetainedSize returns the size that the log would have after DeleteBefore(lsn).
func (l *Log) GetRetainedSize(lsn pg.LSN) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getSizeFrom(l.segments[max(0, l.segments.findLSN(lsn))])
}

// EndObsoleteSegment starts a segment with the latest heartbeat if the last one is full or damaged, and has no entry above lsn.
// DeleteBefore keeps the last segment, although the next entry may need the space of its row files.
func (l *Log) EndObsoleteSegment(lsn pg.LSN) {
	a := &l.appender
	if !l.isSegmentFinished.Load() || !a.mutex.TryLock() {
		return
	}
	defer a.mutex.Unlock()
	if a.mode == modeBetweenEntries && a.lastLSN <= lsn && len(a.messages) == 0 {
		a.storeHeartbeat()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		a.publishAppended()
	}
}

// DeleteBefore durably raises the floor as far towards lsn as whole segments allow, and deletes
// those segments with their row files. It keeps the last synced segment, and does nothing while a Snapshot is open. A
// reader that still needs a deleted segment fails with ErrBelowFloor.
func (l *Log) DeleteBefore(lsn pg.LSN) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	segments := l.getSyncedSegments()
	floorIndex := segments.findLSN(lsn)
	if floorIndex <= 0 || l.snapshotCount > 0 {
		return nil
	}
	next := l.synced
	next.floorOffset = segments[floorIndex].offset
	if err := l.commitManifest(&next); err != nil {
		return err
	}
	return errors.Join(l.removeSegments(segments[:floorIndex]), l.removeRowFiles(math.MaxUint64))
}

func (l *Log) removeSegments(segments segmentList) (err error) {
	for _, obsolete := range segments {
		err = errors.Join(err, l.removeFile(l.getSegmentPath(obsolete)))
	}
	return err
}

// removeFile accepts a missing file.
func (l *Log) removeFile(path string) error {
	if err := l.filesystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
