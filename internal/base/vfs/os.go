package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the operating system's filesystem. It creates files and directories that only their owner
// can access.
var OS FS = osFS{}

type osFS struct{}

type osFile struct{ *os.File }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFS) Create(path string) (File, error) {
	return openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (osFS) Open(path string) (File, error)          { return openOSFile(path, os.O_RDONLY) }
func (osFS) OpenReadWrite(path string) (File, error) { return openOSFile(path, os.O_RDWR) }
func (osFS) Remove(path string) error                { return os.Remove(path) }
func (osFS) RemoveAll(path string) error             { return os.RemoveAll(path) }
func (osFS) Rename(oldPath, newPath string) error    { return os.Rename(oldPath, newPath) }
func (osFS) Link(oldPath, newPath string) error      { return os.Link(oldPath, newPath) }

func (o osFS) MkdirAll(directory string) error {
	directory = filepath.Clean(directory)
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := o.MkdirAll(filepath.Dir(directory)); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(filepath.Dir(directory))
}

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) GetSpace(directory string) (Space, error) {
	var volume unix.Statfs_t
	if err := unix.Statfs(directory, &volume); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	blockSize := uint64(volume.Bsize)
	return Space{Total: int64(volume.Blocks * blockSize), Available: int64(volume.Bavail * blockSize)}, nil
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
