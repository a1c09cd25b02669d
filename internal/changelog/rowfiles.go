package changelog

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sort"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/entry"
)

const rowFileNameFormat = "%016X-%d.rows"

// rowFile is a file of package rowfile in the log's directory.
type rowFile struct {
	entry.RowFile
	size       int64
	isReleased bool // see ReleaseUnpublishedRows
}

func getRowFileName(file entry.RowFile) string {
	return fmt.Sprintf(rowFileNameFormat, uint64(file.EndLSN), file.Number)
}

func parseRowFileName(name string) (file entry.RowFile, isRowFile bool) {
	_, err := fmt.Sscanf(name, rowFileNameFormat, (*uint64)(&file.EndLSN), &file.Number)
	return file, err == nil && getRowFileName(file) == name
}

func (l *Log) getRowFilePath(file entry.RowFile) string {
	return filepath.Join(l.directory, getRowFileName(file))
}

// rowFileList is sorted by EndLSN.
type rowFileList []rowFile

// getRange returns the files with after < EndLSN <= limit.
func (list rowFileList) getRange(after, limit pg.LSN) rowFileList {
	list = list[sort.Search(len(list), func(index int) bool { return list[index].EndLSN > after }):]
	return list[:sort.Search(len(list), func(index int) bool { return list[index].EndLSN > limit })]
}

// getPublishedSize omits the rows of unpublished tables, which must not cause the loss of a slot.
func (list rowFileList) getPublishedSize() (size int64) {
	for _, file := range list {
		if file.Number != entry.UnpublishedFileNumber {
			size += file.size
		}
	}
	return size
}

// LinkRowFile adds the first size bytes of the file at path to the log, before Append receives a
// RowBlock message that refers to it. It does nothing for an entry that Append drops. Afterwards the
// caller may remove the file, but must not write to it.
func (l *Log) LinkRowFile(file entry.RowFile, path string, size int64) error {
	if err := l.waitForWriter(); err != nil || file.EndLSN <= l.GetEnd().LSN {
		return err
	}
	if err := vfs.LinkPrefix(l.filesystem, path, l.getRowFilePath(file), size); err != nil {
		return l.recordFailure(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rowFiles = append(l.rowFiles, rowFile{RowFile: file, size: size})
	return nil
}

// ReleaseUnpublishedRows lets the next Sync remove the file entry.UnpublishedFileNumber of the Prepare entry
// that ends at endLSN. Readers then receive a Failure message for each table in place of its rows.
func (l *Log) ReleaseUnpublishedRows(endLSN pg.LSN) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	files := l.rowFiles.getRange(endLSN-1, endLSN)
	for index := range files {
		files[index].isReleased = files[index].Number == entry.UnpublishedFileNumber
	}
}

// loadRowFiles sets l.rowFiles from the sorted names in the directory.
func (l *Log) loadRowFiles(names []string) error {
	for _, name := range names {
		id, isRowFile := parseRowFileName(name)
		if !isRowFile {
			continue
		}
		file, err := l.filesystem.Open(l.getRowFilePath(id))
		if errors.Is(err, fs.ErrNotExist) && l.options.IsReadOnly {
			continue
		} else if err != nil {
			return err
		}
		size, err := file.GetSize()
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		l.rowFiles = append(l.rowFiles, rowFile{RowFile: id, size: size})
	}
	return nil
}

// syncRowFiles removes the released files, and makes the others of the entries up to endLSN durable. It requires syncMutex.
func (l *Log) syncRowFiles(endLSN pg.LSN) error {
	err := l.removeRowFiles(math.MaxUint64)
	l.mutex.Lock()
	files := slices.Clone(l.rowFiles.getRange(l.synced.end.LSN, endLSN))
	l.mutex.Unlock()
	if err != nil || len(files) == 0 {
		return err
	}
	for _, file := range files {
		if err := l.syncFile(l.getRowFilePath(file.RowFile)); err != nil {
			return err
		}
	}
	return l.filesystem.SyncDirectory(l.directory)
}

// removeRowFiles removes the files that are released, at or below the floor, or above endLSN. It requires syncMutex.
func (l *Log) removeRowFiles(endLSN pg.LSN) error {
	if l.snapshotCount > 0 {
		return nil
	}
	var paths []string
	l.mutex.Lock()
	l.rowFiles = slices.DeleteFunc(l.rowFiles, func(file rowFile) bool {
		isObsolete := file.isReleased || file.EndLSN <= l.segments[0].lsn || file.EndLSN > endLSN
		if isObsolete {
			paths = append(paths, l.getRowFilePath(file.RowFile))
		}
		return isObsolete
	})
	l.mutex.Unlock()
	if len(paths) == 0 {
		return nil
	}
	var err error
	for _, path := range paths {
		err = errors.Join(err, l.removeFile(path))
	}
	return errors.Join(err, l.filesystem.SyncDirectory(l.directory))
}
