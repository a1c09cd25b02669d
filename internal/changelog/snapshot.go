package changelog

import (
	"context"
	"errors"
	"io"
	"path/filepath"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
)

// Snapshot is the synced part of a log as files. Copied into a directory, they form a log that Open
// accepts. No segment is deleted until Close.
type Snapshot struct {
	Floor pg.LSN
	End   pg.Position
	Files []SnapshotFile

	log      *Log
	manifest []byte
}

// SnapshotFile is a file of a Snapshot.
type SnapshotFile struct {
	Name string
	Size int64
}

// OpenSnapshot returns the log as of the last Sync.
func (l *Log) OpenSnapshot() *Snapshot { return l.OpenSnapshotFrom(0) }

// OpenSnapshotFrom is OpenSnapshot without the segments that DeleteBefore(lsn) would delete.
func (l *Log) OpenSnapshotFrom(lsn pg.LSN) *Snapshot {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.snapshotCount++
	segments := l.getSyncedSegments()
	segments = segments[max(0, segments.findLSN(lsn)):]
	extent := l.synced
	extent.floorOffset = segments[0].offset
	snapshot := &Snapshot{Floor: segments[0].lsn, End: l.synced.end, log: l, manifest: extent.encodeFile()}
	for index, current := range segments {
		endOffset := l.synced.syncedOffset
		if index+1 < len(segments) {
			endOffset = segments[index+1].offset
		}
		snapshot.Files = append(snapshot.Files, SnapshotFile{Name: current.getName(), Size: endOffset - current.offset})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.rowFiles.getRange(snapshot.Floor, snapshot.End.LSN) {
		snapshot.Files = append(snapshot.Files, SnapshotFile{Name: getRowFileName(file.RowFile), Size: file.size})
	}
	snapshot.Files = append(snapshot.Files, SnapshotFile{Name: manifestName, Size: int64(len(snapshot.manifest))})
	return snapshot
}

// CopyFile writes one of s.Files to writer. It checks every block first, so it returns a
// CorruptionError instead of spreading a defect.
func (s *Snapshot) CopyFile(writer io.Writer, file SnapshotFile) error {
	if id, isRowFile := parseRowFileName(file.Name); isRowFile {
		return s.log.copyRowFile(writer, id, file.Size)
	}
	start, isSegment := parseSegmentName(file.Name)
	if !isSegment {
		_, err := writer.Write(s.manifest)
		return err
	}
	return s.log.copyBlocks(writer, start.offset, start.offset+file.Size)
}

// LinkFiles durably links s.Files into an existing directory. The log must be read-only.
func (s *Snapshot) LinkFiles(directory string) error {
	filesystem := s.log.filesystem
	for _, file := range s.Files {
		var err error
		if path := filepath.Join(directory, file.Name); file.Name == manifestName {
			err = vfs.ReplaceFile(filesystem, path, s.manifest)
		} else {
			err = vfs.LinkPrefix(filesystem, filepath.Join(s.log.directory, file.Name), path, file.Size)
		}
		if err != nil {
			return err
		}
	}
	return filesystem.SyncDirectory(directory)
}

// copyBlocks checks the blocks from startOffset to endOffset and writes them unchanged.
func (l *Log) copyBlocks(writer io.Writer, startOffset, endOffset int64) error {
	blocks := cursor{log: l, offset: startOffset}
	defer blocks.release()
	for ; blocks.offset < endOffset; blocks.skipBlock() {
		if err := blocks.readHeader(); err != nil {
			return err
		}
		if err := blocks.readPayload(); err != nil {
			return err
		}
		_, headerErr := writer.Write(blocks.headerBytes[:])
		_, payloadErr := writer.Write(blocks.payload)
		if err := errors.Join(headerErr, payloadErr); err != nil {
			return err
		}
	}
	return nil
}

// Close allows segments to be deleted again. Call it once.
func (s *Snapshot) Close() {
	s.log.syncMutex.Lock()
	defer s.log.syncMutex.Unlock()
	s.log.snapshotCount--
}

// Verify checks the checksums of all synced blocks.
func (l *Log) Verify(ctx context.Context) error {
	snapshot := l.OpenSnapshot()
	defer snapshot.Close()
	for _, file := range snapshot.Files {
		if err := errors.Join(ctx.Err(), snapshot.CopyFile(io.Discard, file)); err != nil {
			return err
		}
	}
	return nil
}
