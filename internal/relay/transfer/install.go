package transfer

import (
	"fmt"
	"path/filepath"

	"pgfanout/internal/base/vfs"
)

// FinishInstall completes a Fetch that was interrupted after its commit point, and discards one that
// was interrupted before. A relay calls it at every start, before it opens its log or checkpoint.
func FinishInstall(filesystem vfs.FS, dataDirectory string) error {
	staged := filepath.Join(dataDirectory, stagedDirectory)
	err := filesystem.RemoveAll(filepath.Join(dataDirectory, incomingDirectory))
	for _, name := range dataDirectories {
		if err == nil {
			err = replaceDirectory(filesystem, filepath.Join(staged, name), filepath.Join(dataDirectory, name))
		}
	}
	if err == nil {
		err = filesystem.RemoveAll(staged)
	}
	if err != nil {
		return fmt.Errorf("install the copy from a peer: %w", err)
	}
	return nil
}

// replaceDirectory moves source, if it exists, over destination.
func replaceDirectory(filesystem vfs.FS, source, destination string) error {
	exists, err := vfs.PathExists(filesystem, source)
	if err != nil || !exists {
		return err
	}
	// The commit point must be durable before the old data is removed.
	if err := filesystem.SyncDirectory(filepath.Dir(destination)); err != nil {
		return err
	}
	if err := filesystem.RemoveAll(destination); err != nil {
		return err
	}
	return vfs.RenameDurably(filesystem, source, destination)
}
