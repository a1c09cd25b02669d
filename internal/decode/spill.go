package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/vfs"
)

const (
	spillFilePrefix  = "spill-"
	extentHeaderSize = 20
	maxExtentLength  = 1 << 20
)

// spillFile is an append-only file of extents that many buffers share, or a row file of one transaction.
type spillFile struct {
	file   vfs.File
	path   string
	number int64
	size   int64
	// liveSize counts the data bytes that belong to buffers: liveSize <= size.
	liveSize int64
	// isCheckpointed is true once a checkpoint refers to the file.
	isCheckpointed bool

	// The remaining fields describe a row file.
	blockCount int
	nextOffset chan int64 // receives the end of the last block once that is compressed; nil before the first
	// isSealed is true after Restore. The log may have linked the file, so it must keep the blocks that
	// follow the checkpoint.
	isSealed bool
	isLinked bool
	preview  *Preview // may be nil
}

// extent locates one piece of a buffer in a spill file.
type extent struct {
	offset         int64 // of the header
	previousOffset int64 // of the buffer's previous extent, if there is one
	length         int64 // of the data
	checksum       uint32
}

func getSpillFileName(number int64) string { return fmt.Sprintf("%s%d", spillFilePrefix, number) }

func createSpillFile(filesystem vfs.FS, directory string, number int64) (*spillFile, error) {
	path := filepath.Join(directory, getSpillFileName(number))
	file, err := filesystem.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create spill file: %w", err)
	}
	return &spillFile{file: file, path: path, number: number}, nil
}

// reopenFile opens a file that a checkpoint refers to, and removes what was appended after it.
func (f *spillFile) reopenFile(filesystem vfs.FS, directory string) (err error) {
	f.path = filepath.Join(directory, getSpillFileName(f.number))
	file, err := filesystem.OpenReadWrite(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, f.path)
	} else if err != nil {
		return err
	}
	f.file = file
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	if size < f.size {
		return fmt.Errorf("%w: %s has size %d: expected at least %d", ErrCorrupt, f.path, size, f.size)
	}
	if f.isSealed {
		return nil
	}
	return file.Truncate(f.size)
}

func computeHeaderChecksum(header []byte, offset int64) uint32 {
	return codec.UpdateChecksum(uint32(offset), header[4:extentHeaderSize])
}

// appendExtent writes encoded, which is room for a header followed by the data, and returns its offset.
func (f *spillFile) appendExtent(encoded []byte, previousOffset int64) (int64, error) {
	offset := f.size
	data := encoded[extentHeaderSize:]
	binary.LittleEndian.PutUint32(encoded[4:], codec.ComputeChecksum(data))
	binary.LittleEndian.PutUint32(encoded[8:], uint32(len(data)))
	binary.LittleEndian.PutUint64(encoded[12:], uint64(previousOffset))
	binary.LittleEndian.PutUint32(encoded, computeHeaderChecksum(encoded, offset))
	if err := f.writeAt(encoded, offset); err != nil {
		return offset, err
	}
	f.size += int64(len(encoded))
	f.liveSize += int64(len(data))
	return offset, nil
}

// writeAt may run on any goroutine.
func (f *spillFile) writeAt(encoded []byte, offset int64) error {
	if _, err := f.file.WriteAt(encoded, offset); err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	return nil
}

// listExtents returns, in order, the fewest extents that end with the one at lastOffset and hold at
// least minLength bytes, and their total length.
func (f *spillFile) listExtents(lastOffset, minLength int64) (extents []extent, length int64, err error) {
	header := make([]byte, extentHeaderSize)
	for offset := lastOffset; length < minLength; {
		if err := f.readAt(header, offset); err != nil {
			return nil, 0, err
		}
		next := extent{
			offset: offset, checksum: binary.LittleEndian.Uint32(header[4:]),
			length: int64(binary.LittleEndian.Uint32(header[8:])), previousOffset: int64(binary.LittleEndian.Uint64(header[12:])),
		}
		if err := f.compareChecksums(offset, binary.LittleEndian.Uint32(header), computeHeaderChecksum(header, offset)); err != nil {
			return nil, 0, err
		}
		if next.length == 0 || next.length > maxExtentLength {
			return nil, 0, fmt.Errorf("%w: %s: extent at offset %d has length %d", ErrCorrupt, f.path, offset, next.length)
		}
		extents = append(extents, next)
		length = length + next.length
		offset = next.previousOffset
	}
	slices.Reverse(extents)
	return extents, length, nil
}

// readExtent fills dst, whose length is that of the extent, with its checked data.
func (f *spillFile) readExtent(dst []byte, source extent) error {
	if err := f.readAt(dst, source.offset+extentHeaderSize); err != nil {
		return err
	}
	return f.compareChecksums(source.offset, source.checksum, codec.ComputeChecksum(dst))
}

func (f *spillFile) readAt(dst []byte, offset int64) error {
	length, err := f.file.ReadAt(dst, offset)
	switch {
	case length == len(dst):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, f.path, offset+int64(len(dst)))
	}
	return fmt.Errorf("read %s: %w", f.path, err)
}

func (f *spillFile) compareChecksums(offset int64, expected, actual uint32) error {
	if err := codec.CompareChecksums(expected, actual); err != nil {
		return fmt.Errorf("%w: %s at offset %d: %w", ErrCorrupt, f.path, offset, err)
	}
	return nil
}
