package datastore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/relay/statefile"
	"pgfanout/internal/relay/transfer"
)

// The state files that other packages keep in the data directory.
const (
	SlotsFile     = "slots"
	PrimariesFile = "subscriber_primaries"
)

// CheckOwnership returns an error if directory has no relay's data, but has files that a relay would delete or replace.
func CheckOwnership(filesystem vfs.FS, directory string) error {
	var metadata Metadata
	logNames, _ := filesystem.List(filepath.Join(directory, transfer.LogDirectory)) // the loop below returns the error
	if slices.ContainsFunc(logNames, changelog.IsSegmentName) || statefile.Load(filesystem, filepath.Join(directory, metadataFile), &metadata) == nil && metadata.BootstrapID != 0 {
		return nil
	}
	newForeignError := func(name string) error {
		return fmt.Errorf("data_directory %s has no relay's data, but has %q, which a relay would replace; set data_directory to an empty directory", directory, name)
	}
	for _, name := range append(transfer.ListDirectories(), fallbackDirectory, erasedDirectory, upgradeDirectory) {
		names, err := filesystem.List(filepath.Join(directory, name))
		if len(names) > 0 {
			return newForeignError(name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("examine data_directory: %w", err)
		}
	}
	for _, name := range []string{metadataFile, SlotsFile, PrimariesFile} {
		if err := statefile.Load(filesystem, filepath.Join(directory, name), new(any)); errors.Is(err, statefile.ErrCorrupt) {
			return newForeignError(name)
		}
	}
	return nil
}
