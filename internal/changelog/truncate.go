package changelog

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
)

const replacementSuffix = ".replacement"

// TruncateAfter atomically removes the entries above end.LSN from a closed log, whose end becomes
// end. A log that does not end above end.LSN is unchanged. It returns ErrBelowFloor if end.LSN is
// below the floor.
func TruncateAfter(filesystem vfs.FS, directory string, end pg.Position) error {
	err := recoverLog(filesystem, directory)
	if err == nil {
		err = commitTruncation(filesystem, directory, end)
	}
	if err == nil {
		err = recoverLog(filesystem, directory)
	}
	if err != nil {
		return fmt.Errorf("truncate the change log after LSN %s: %w", end.LSN, err)
	}
	return nil
}

func recoverLog(filesystem vfs.FS, directory string) error {
	l, err := Open(filesystem, directory, Options{})
	if err != nil {
		return err
	}
	return l.Close()
}

// commitTruncation writes a replacement for the segment in which the first entry above end begins,
// and then the manifest.
func commitTruncation(filesystem vfs.FS, directory string, end pg.Position) error {
	l, err := Open(filesystem, directory, Options{IsReadOnly: true})
	if err != nil {
		return err
	}
	defer l.Close()
	if l.synced.end.LSN <= end.LSN {
		return nil
	}
	index := l.segments.findLSN(end.LSN)
	if index < 0 {
		return fmt.Errorf("%w, %s", ErrBelowFloor, l.segments[0].lsn)
	}
	last := l.segments[index]
	blocks := cursor{log: l, offset: last.offset}
	defer blocks.release()
	if _, _, err := blocks.skipToLSN(end.LSN, l.synced.syncedOffset); err != nil {
		return err
	}
	lastBlock, err := encodeBlockPrefix(&blocks, end.LSN)
	if err != nil {
		return err
	}
	next := manifest{floorOffset: l.synced.floorOffset, syncedOffset: blocks.offset + int64(len(lastBlock)), end: end}
	if l.synced.annotatedLSN <= end.LSN {
		next.annotatedLSN = l.synced.annotatedLSN
	}
	err = vfs.WriteFile(filesystem, filepath.Join(directory, next.getReplacementName()), func(writer io.Writer) error {
		if err := l.copyBlocks(writer, last.offset, blocks.offset); err != nil {
			return err
		}
		_, err := writer.Write(lastBlock)
		return err
	})
	if err == nil {
		err = filesystem.SyncDirectory(directory)
	}
	if err != nil {
		return err
	}
	return writeManifest(filesystem, directory, &next, 0, 1)
}

// encodeBlockPrefix returns a block with the messages that precede the first entry above after in
// the block at which skipToLSN stopped, or nil if there are none.
func encodeBlockPrefix(blocks *cursor, after pg.LSN) ([]byte, error) {
	if blocks.header.lastLSN <= after {
		return nil, nil
	}
	messages, err := blocks.readMessages()
	if err != nil {
		return nil, err
	}
	rest, err := skipMessages(messages, after, func(entry.Message) error { return nil })
	if err != nil || len(rest) == len(messages) {
		return nil, err
	}
	block := encodeBlock(messages[:len(messages)-len(rest)], blocks.header.flags, after)
	setBlockOffset(block, blocks.offset)
	return block, nil
}

func (m *manifest) getReplacementName() string {
	return segment{offset: m.syncedOffset, lsn: m.end.LSN}.getBaseName() + replacementSuffix
}

// installReplacement completes a committed truncation, and discards one that is not committed.
func (l *Log) installReplacement(names []string) (err error) {
	for _, name := range names {
		if path := filepath.Join(l.directory, name); name == l.synced.getReplacementName() {
			err = l.filesystem.Rename(path, l.getSegmentPath(l.segments[len(l.segments)-1]))
		} else if strings.HasSuffix(name, replacementSuffix) {
			err = l.filesystem.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
