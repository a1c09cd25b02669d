package changelog

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/schema"
)

// Options tunes a log. A zero size selects its default. No option affects what readers receive.
type Options struct {
	// SegmentSize is the size of a segment's entries at which the next segment starts.
	SegmentSize int64
	// BlockSize is the size of the messages that are compressed together. A larger message gets a
	// block of its own.
	BlockSize int
	// TailSize is the size of the written messages that stay in memory.
	TailSize int64
	// IsReadOnly opens the synced part of a log without modifying it, even while a relay writes it.
	IsReadOnly bool
}

const (
	defaultSegmentSize = 64 << 20
	defaultBlockSize   = 256 << 10
	defaultTailSize    = 8 << 20
)

// Log is a change log. All methods are safe for concurrent use, but messages must be appended in
// order. Locks are taken in the order syncMutex, appender.mutex, mutex.
type Log struct {
	// isSegmentFinished is true if the next block starts a segment, because the last one is full or damaged.
	isSegmentFinished atomic.Bool
	damagedSegment    atomic.Pointer[segment] // in which a reader last found a defect

	filesystem vfs.FS
	directory  string
	options    Options

	appender      appender
	writerStopped chan struct{}
	seeks         seekCache
	seekSlots     chan struct{} // has an element for each running seek in a file
	readerMemory
	prepareRegistry

	syncMutex     sync.Mutex // serializes changes of the manifest
	manifestErr   error      // guarded by syncMutex; one copy may be torn, so the other must stay
	snapshotCount int        // guarded by syncMutex

	mutex sync.Mutex // guards the fields below
	// synced.floorOffset == segments[0].offset < synced.syncedOffset <= writtenOffset. Changing
	// synced also requires syncMutex.
	synced        manifest
	segments      segmentList
	rowFiles      rowFileList
	writtenOffset int64
	tail          tail
	end           pg.Position
	state         *schema.State // at end
	heartbeat     []byte        // the entry that follows the tail, or nil
	err           error         // stops Append and Sync, but not readers
	isClosed      bool
	blocksChanged sync.Cond     // a block was sealed or written, or err was set
	appended      chan struct{} // closed at the next append; nil if nothing waits
}

// GetFloor returns the lowest position from which the log can be read.
func (l *Log) GetFloor() pg.LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[0].lsn
}

// GetEnd returns the position after the last complete entry, which may be a heartbeat.
func (l *Log) GetEnd() pg.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// GetSyncedEnd returns the position at which the log would end after a crash.
func (l *Log) GetSyncedEnd() pg.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.synced.end
}

// GetState returns the schema at GetEnd.
func (l *Log) GetState() *schema.State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// GetSize returns the total size of the segments, and of the row files of published tables.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getSizeFrom(l.segments[0])
}

// getSizeFrom returns the result of GetSize if first were the first segment. It requires mutex.
func (l *Log) getSizeFrom(first segment) int64 {
	return l.writtenOffset - first.offset + l.rowFiles.getRange(first.lsn, math.MaxUint64).getPublishedSize()
}

// WaitForLSN returns when the log's end is at or above lsn.
func (l *Log) WaitForLSN(ctx context.Context, lsn pg.LSN) error {
	for {
		l.mutex.Lock()
		endLSN := l.end.LSN
		isClosed := l.isClosed
		appended := l.getAppendSignal()
		l.mutex.Unlock()
		switch {
		case isClosed:
			return ErrClosed
		case endLSN >= lsn:
			return nil
		case l.options.IsReadOnly:
			return fmt.Errorf("LSN %s is above the synced end of the change log, %s", lsn, endLSN)
		}
		if err := waitForSignal(ctx, appended); err != nil {
			return err
		}
	}
}

// Close syncs the log and stops its readers with ErrClosed. It releases all resources even if it
// returns an error.
func (l *Log) Close() (err error) {
	if !l.options.IsReadOnly {
		err = l.Sync()
	}
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.manifestErr = ErrClosed
	l.mutex.Lock()
	l.isClosed = true
	l.err = ErrClosed
	l.blocksChanged.Broadcast()
	l.signalAppend()
	l.mutex.Unlock()
	<-l.writerStopped
	return err
}

// getAppendSignal returns a channel that the next append or Close closes. It requires mutex.
func (l *Log) getAppendSignal() <-chan struct{} {
	if l.appended == nil {
		l.appended = make(chan struct{})
	}
	return l.appended
}

// signalAppend wakes the waiting readers. It requires mutex.
func (l *Log) signalAppend() {
	if l.appended != nil {
		close(l.appended)
		l.appended = nil
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// StopWriting makes Append and Sync fail with cause, so that Close discards the entries that are not synced.
func (l *Log) StopWriting(cause error) { _ = l.recordFailure(cause) }

// recordFailure stops all writing, and returns the first error that did so.
func (l *Log) recordFailure(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = fmt.Errorf("write the change log: %w", err)
		l.blocksChanged.Broadcast()
	}
	return l.err
}

// getSegmentsFrom returns the segment that contains offset and all later ones.
func (l *Log) getSegmentsFrom(offset int64) (segmentList, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.segments.findOffset(offset)
	switch {
	case l.isClosed:
		return nil, ErrClosed
	case index < 0:
		return nil, fmt.Errorf("%w, which rose to %s", ErrBelowFloor, l.segments[0].lsn)
	}
	return l.segments[index:], nil
}

func (l *Log) getSegmentPath(s segment) string { return filepath.Join(l.directory, s.getName()) }
