package changelog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/schema"
)

// Create replaces the contents of directory with an empty log whose floor and end are start, where
// the schema is state.
func Create(filesystem vfs.FS, directory string, start pg.Position, state *schema.State, options Options) (*Log, error) {
	first := segment{lsn: start.LSN}
	block := definitions{state: state}.encodeSegmentStart(first)
	initial := manifest{syncedOffset: int64(len(block)), end: start}
	err := Destroy(filesystem, directory)
	if err == nil {
		err = filesystem.MkdirAll(directory)
	}
	if err == nil {
		err = vfs.ReplaceFile(filesystem, filepath.Join(directory, first.getName()), block)
	}
	if err == nil {
		err = vfs.ReplaceFile(filesystem, filepath.Join(directory, manifestName), initial.encodeFile())
	}
	if err != nil {
		return nil, fmt.Errorf("create the change log: %w", err)
	}
	return Open(filesystem, directory, options)
}

// Destroy removes a closed log with its directory. If it is interrupted, Open finds either the
// whole log or none.
func Destroy(filesystem vfs.FS, directory string) error {
	err := filesystem.Remove(filepath.Join(directory, manifestName))
	if err == nil {
		err = filesystem.SyncDirectory(directory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return filesystem.RemoveAll(directory)
}

// Open opens a log as of its last Sync. It reads the manifest, the names of the segments and the
// block headers of the last one, and needs no free space. It returns ErrNoLog or a CorruptionError.
func Open(filesystem vfs.FS, directory string, options Options) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	options.BlockSize = cmp.Or(options.BlockSize, defaultBlockSize)
	options.TailSize = cmp.Or(options.TailSize, defaultTailSize)
	synced, copyIndex, err := readManifest(filesystem, directory)
	if err != nil {
		return nil, err
	}
	l := &Log{
		filesystem: filesystem, directory: directory, options: options, writerStopped: make(chan struct{}),
		synced: synced, writtenOffset: synced.syncedOffset, seekSlots: make(chan struct{}, maxSeekCount),
	}
	l.blocksChanged.L = &l.mutex
	l.appender = appender{log: l, blockSize: options.BlockSize}
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	obsolete, err := l.selectSegments(names)
	if err == nil {
		err = l.loadRowFiles(names)
	}
	if err == nil && !options.IsReadOnly {
		err = l.recoverManifest(copyIndex, names)
	}
	if err != nil {
		return nil, err
	}
	writer, err := l.scanLastSegment()
	if err != nil {
		return nil, err
	}
	l.startTail(writer.lastLSN, writer.definitions)
	if options.IsReadOnly {
		l.err = errReadOnly
		l.manifestErr = errReadOnly
		close(l.writerStopped)
		return l, nil
	}
	if err := l.discardUnsynced(writer, obsolete); err != nil {
		return nil, fmt.Errorf("recover the change log: %w", err)
	}
	writer.checkSegmentSize()
	go writer.writeBlocks()
	return l, nil
}

// selectSegments sets l.segments, and returns the segments outside the manifest's extent.
func (l *Log) selectSegments(names []string) (obsolete segmentList, err error) {
	for _, name := range names {
		switch current, isSegment := parseSegmentName(name); {
		case !isSegment:
		case current.offset < l.synced.floorOffset || current.offset >= l.synced.syncedOffset || current.lsn > l.synced.end.LSN:
			obsolete = append(obsolete, current)
		default:
			l.segments = append(l.segments, current)
		}
	}
	if len(l.segments) == 0 || l.segments[0].offset != l.synced.floorOffset {
		path := filepath.Join(l.directory, fmt.Sprintf("%016X-*.segment", l.synced.floorOffset))
		return nil, &CorruptionError{Path: path, Detail: "the file is missing"}
	}
	return obsolete, nil
}

// scanLastSegment checks the last segment up to the synced offset, and returns a writer without a
// file that continues there.
func (l *Log) scanLastSegment() (*segmentWriter, error) {
	last := l.segments[len(l.segments)-1]
	blocks := cursor{log: l, offset: last.offset}
	defer blocks.release()
	if err := blocks.readHeader(); err != nil {
		return nil, err
	}
	entriesOffset := last.offset + blockHeaderSize + int64(blocks.header.storedSize)
	tracker, blockCount, err := blocks.skipToLSN(math.MaxUint64, l.synced.syncedOffset)
	if err != nil {
		return nil, err
	}
	size, err := blocks.file.GetSize()
	if err != nil {
		return nil, err
	}
	if blocks.offset != l.synced.syncedOffset || last.offset+size < blocks.offset || tracker.state == nil {
		return nil, blocks.newCorruptionError(fmt.Errorf(
			"the file has %d bytes, and the manifest expects whole blocks up to offset %d", size, l.synced.syncedOffset-last.offset))
	}
	return &segmentWriter{
		log: l, segment: last, offset: blocks.offset, entriesOffset: entriesOffset, blockCount: blockCount,
		lastLSN: blocks.header.lastLSN, definitions: tracker.definitions, definitionCount: blocks.header.flags.getNextDefinitionCount(),
	}, nil
}

func (l *Log) startTail(lastLSN pg.LSN, current definitions) {
	a := &l.appender
	a.end = l.synced.end
	a.endState = current.state
	a.lastLSN = lastLSN
	a.tracker = newDefinitionTracker(current)
	if len(l.synced.heartbeat) > 0 {
		a.heartbeat = l.synced.heartbeat
	}
	a.block = &tailBlock{startLSN: a.lastLSN, definitions: a.tracker.definitions}
	l.tail = tail{blocks: []*tailBlock{a.block}, offset: l.synced.syncedOffset}
	a.publishAppended()
}

// recoverManifest makes the given copy of the manifest durable in both copies, and completes the
// truncation that it may have committed.
func (l *Log) recoverManifest(copyIndex int, names []string) error {
	// The valid copy may be only in the page cache, and after a failed fsync only a new write makes it durable.
	if err := writeManifest(l.filesystem, l.directory, &l.synced, copyIndex, 1-copyIndex); err != nil {
		return err
	}
	return l.installReplacement(names)
}

// discardUnsynced removes everything outside the manifest's extent, and opens the writer's file.
func (l *Log) discardUnsynced(writer *segmentWriter, obsolete segmentList) error {
	if err := errors.Join(l.removeSegments(obsolete), l.removeRowFiles(l.synced.end.LSN)); err != nil {
		return err
	}
	// A removed segment must not return after a crash, when its offset may be below the synced one.
	if err := l.filesystem.SyncDirectory(l.directory); err != nil {
		return err
	}
	file, err := l.filesystem.OpenReadWrite(l.getSegmentPath(writer.segment))
	if err != nil {
		return err
	}
	if err := file.Truncate(writer.offset - writer.segment.offset); err != nil {
		return errors.Join(err, file.Close())
	}
	writer.file = file
	return nil
}
