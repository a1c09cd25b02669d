package changelog

import (
	"bytes"
	"errors"
	"fmt"
)

// Sync makes all complete entries durable. Append continues meanwhile.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	next := l.synced
	block := l.sealCompleteEntries(&next)

	l.mutex.Lock()
	for l.err == nil && block != nil && l.tail.unwrittenSequence <= block.sequence {
		l.blocksChanged.Wait()
	}
	segments := l.segments
	err := l.err
	l.mutex.Unlock()
	if err != nil || (block == nil && bytes.Equal(next.heartbeat, l.synced.heartbeat)) {
		return err
	}

	if block != nil {
		next.syncedOffset = block.entryEndOffset
		err = l.syncSegments(segments.getBelow(next.syncedOffset)[segments.findOffset(l.synced.syncedOffset-1):])
	}
	if err == nil {
		err = l.syncRowFiles(next.end.LSN)
	}
	if err == nil {
		err = l.commitManifest(&next)
	}
	if err != nil {
		// A failed fsync may have discarded its data, so a retry would prove nothing.
		return l.recordFailure(err)
	}
	return nil
}

// sealCompleteEntries stores the log's end in next. It returns the sealed block that holds the
// last End message, or nil if that is synced.
func (l *Log) sealCompleteEntries(next *manifest) *tailBlock {
	a := &l.appender
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.complete.end > 0 {
		a.sealBlock()
	}
	block := a.entryEndBlock
	next.end = a.end
	next.heartbeat = a.heartbeat
	a.entryEndBlock = nil
	return block
}

// syncSegments syncs segments, of which all but the first are new since the last Sync.
func (l *Log) syncSegments(segments segmentList) error {
	for _, current := range segments {
		if err := l.syncFile(l.getSegmentPath(current)); err != nil {
			return err
		}
	}
	if len(segments) > 1 {
		return l.filesystem.SyncDirectory(l.directory)
	}
	return nil
}

func (l *Log) syncFile(path string) error {
	file, err := l.filesystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// commitManifest makes next the durable extent of the log. It requires syncMutex.
func (l *Log) commitManifest(next *manifest) error {
	if l.manifestErr != nil {
		return l.manifestErr
	}
	if err := writeManifest(l.filesystem, l.directory, next, 0, 1); err != nil {
		l.manifestErr = fmt.Errorf("update the manifest: %w", err)
		return l.manifestErr
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.synced = *next
	l.segments = l.segments[l.segments.findOffset(next.floorOffset):]
	return nil
}
