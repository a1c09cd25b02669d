package changelog

import (
	"errors"
	"io/fs"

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
	return segments[min(len(segments.getBelow(l.writtenOffset-maxSize)), len(segments)-1)].lsn
}

// DeleteBefore durably raises the floor as far towards lsn as whole segments allow, and deletes
// those segments. It keeps the last synced segment, and does nothing while a Snapshot is open. A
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
	return l.removeSegments(segments[:floorIndex])
}

func (l *Log) removeSegments(segments segmentList) (err error) {
	for _, obsolete := range segments {
		if removeErr := l.filesystem.Remove(l.getSegmentPath(obsolete)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
