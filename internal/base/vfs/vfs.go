// Package vfs is the filesystem interface of the change log, the decoder and the peer copy. OS is
// the real filesystem. Package vfstest has one for fault injection.
//
// Durability follows POSIX: a file's contents are durable after File.Sync, and the creation, removal
// or renaming of a directory entry is durable after SyncDirectory. An open file stays readable
// after it is removed or replaced. Errors match fs.ErrNotExist and syscall.ENOSPC with errors.Is.
package vfs

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
)

// FS is a filesystem. Its methods are safe for concurrent use.
type FS interface {
	// Create creates or truncates a file, and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// OpenReadWrite opens an existing file for reading and writing, at offset 0.
	OpenReadWrite(path string) (File, error)
	// Remove removes a file or an empty directory.
	Remove(path string) error
	// RemoveAll removes a file or a directory tree. A missing path is not an error.
	RemoveAll(path string) error
	// Rename atomically moves a file or directory. It replaces a file at newPath.
	Rename(oldPath, newPath string) error
	// Link gives a file the additional name newPath, which must not exist.
	Link(oldPath, newPath string) error
	// MkdirAll durably creates a directory and its missing ancestors.
	MkdirAll(directory string) error
	// List returns the sorted names in a directory.
	List(directory string) ([]string, error)
	// SyncDirectory makes the entries of a directory durable.
	SyncDirectory(directory string) error
	// GetSpace returns the size of the volume that contains directory.
	GetSpace(directory string) (Space, error)
}

// File is an open file. ReadAt, WriteAt and Sync are safe for concurrent use.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Sync() error
	Truncate(size int64) error
	GetSize() (int64, error)
}

// Space is the size of a volume in bytes.
type Space struct {
	Total, Available int64
}

// TemporarySuffix ends the name of the file that an interrupted ReplaceFile leaves behind.
const TemporarySuffix = ".tmp"

// ReadFile returns the contents of a file.
func ReadFile(filesystem FS, path string) ([]byte, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// WriteFile creates a file, calls write and syncs the file. It does not sync the directory.
func WriteFile(filesystem FS, path string, write func(io.Writer) error) error {
	file, err := filesystem.Create(path)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// ReplaceFile atomically and durably sets the contents of a file to the concatenation of parts.
func ReplaceFile(filesystem FS, path string, parts ...[]byte) error {
	const bufferSize = 64 << 10
	err := WriteFile(filesystem, path+TemporarySuffix, func(writer io.Writer) error {
		buffered := bufio.NewWriterSize(writer, bufferSize)
		for _, part := range parts {
			_, _ = buffered.Write(part) // Flush returns the error
		}
		return buffered.Flush()
	})
	if err != nil {
		return err
	}
	return RenameDurably(filesystem, path+TemporarySuffix, path)
}

// RenameDurably renames a file or directory and syncs the directories that change.
func RenameDurably(filesystem FS, oldPath, newPath string) error {
	if err := filesystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	if err := filesystem.SyncDirectory(filepath.Dir(newPath)); err != nil || filepath.Dir(oldPath) == filepath.Dir(newPath) {
		return err
	}
	return filesystem.SyncDirectory(filepath.Dir(oldPath))
}

// LinkPrefix truncates a file to size bytes and links it at newPath. On a filesystem without hard links it
// writes a copy.
func LinkPrefix(filesystem FS, oldPath, newPath string, size int64) error {
	file, err := filesystem.OpenReadWrite(oldPath)
	if err != nil {
		return err
	}
	if err = file.Truncate(size); err == nil {
		err = filesystem.Link(oldPath, newPath)
	}
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EXDEV) {
		err = WriteFile(filesystem, newPath, func(writer io.Writer) error {
			_, err := io.CopyN(writer, file, size)
			return err
		})
	}
	return errors.Join(err, file.Close())
}

// PathExists reports whether a file or directory exists.
func PathExists(filesystem FS, path string) (bool, error) {
	file, err := filesystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, file.Close()
}
