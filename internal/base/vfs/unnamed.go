package vfs

import (
	"errors"
	"os"
)

// CreateUnnamedFile creates a file in directory that disappears when it is closed. It has a name with prefix only during the call.
func CreateUnnamedFile(directory, prefix string) (*os.File, error) {
	file, err := os.CreateTemp(directory, prefix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
