package decode

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/rowfile"
)

// VerifySpillFiles compares the checksums in the spill files and row files of a checkpoint that is not open. It returns ErrCorrupt for a difference.
func VerifySpillFiles(filesystem vfs.FS, directory string) error {
	names, err := filesystem.List(directory)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, spillFilePrefix) {
			err = verifySpillFile(filesystem, filepath.Join(directory, name))
		}
	}
	return err
}

// verifySpillFile accepts a sequence of extents or of row blocks, because both kinds of file have the same names.
func verifySpillFile(filesystem vfs.FS, path string) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	f := &spillFile{file: file, path: path}
	if f.size, err = file.GetSize(); err != nil {
		return err
	}
	extentErr := f.verifyExtents()
	if !errors.Is(extentErr, ErrCorrupt) {
		return extentErr
	}
	var block []byte
	var position rowfile.Position
	for index := 0; position.Offset+int64(len(block)) < f.size; index++ {
		if block, err = position.ReadBlock(block, file, index); err != nil {
			return fmt.Errorf("%w; as a row file: %w", extentErr, err)
		}
	}
	return nil
}

func (f *spillFile) verifyExtents() error {
	data := make([]byte, maxExtentLength)
	for offset := int64(0); offset < f.size; {
		extents, length, err := f.listExtents(offset, 1)
		if err == nil {
			err = f.readExtent(data[:length], extents[0])
		}
		if err != nil {
			return err
		}
		offset += extentHeaderSize + length
	}
	return nil
}
