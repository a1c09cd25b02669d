// Package rowfile encodes the files that hold rows of one transaction outside the change log's segments.
// The decoder writes one while the transaction is open, and the log links it when the transaction ends.
// The versions of the log and of the decoder's checkpoint cover the format.
//
// A file is a sequence of blocks. Integers are little-endian.
//
//	+----------------+-----------------+----------+------------+---------+
//	| header sum u32 | payload sum u32 | size u32 | stored u32 | payload |
//	+----------------+-----------------+----------+------------+---------+
//
// Both sums are CRC-32C, and the header's includes the block's index. The payload has stored bytes, which decode
// to size bytes of whole row messages. It is a result of compression.CompressFast, or before release 0.5.0 a zstd frame.
package rowfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/compression"
)

const headerSize = 16

// AppendBlock appends the block with the given index.
func AppendBlock(dst, messages []byte, index int) []byte {
	start := len(dst)
	dst = compression.CompressFast(append(dst, make([]byte, headerSize)...), messages)
	block := dst[start:]
	binary.LittleEndian.PutUint32(block[4:], codec.ComputeChecksum(block[headerSize:]))
	binary.LittleEndian.PutUint32(block[8:], uint32(len(messages)))
	binary.LittleEndian.PutUint32(block[12:], uint32(len(block)-headerSize))
	binary.LittleEndian.PutUint32(block, codec.UpdateChecksum(uint32(index), block[4:headerSize]))
	return dst
}

// DecodeBlock returns the messages of a result of ReadBlock, in buffer if that is large enough.
func DecodeBlock(buffer, block []byte) ([]byte, error) {
	messages, err := compression.Decompress(buffer, block[headerSize:], int(binary.LittleEndian.Uint32(block[8:])))
	return messages, wrapDefect(err)
}

// Position is the start of a block. The zero value is that of the first.
type Position struct {
	Index  int
	Offset int64
}

// ReadBlock returns the checked block with the given index, in buffer if that is large enough, and moves
// to it. An error that reports a defect of the file matches codec.ErrMalformed.
func (p *Position) ReadBlock(buffer []byte, file io.ReaderAt, index int) ([]byte, error) {
	if index < p.Index {
		*p = Position{}
	}
	block := slices.Grow(buffer[:0], headerSize)[:headerSize]
	for {
		if err := readFully(file, block, p.Offset); err != nil {
			return nil, err
		}
		if err := codec.CompareChecksums(binary.LittleEndian.Uint32(block), codec.UpdateChecksum(uint32(p.Index), block[4:])); err != nil {
			return nil, wrapDefect(err)
		}
		size := headerSize + int(binary.LittleEndian.Uint32(block[12:]))
		if p.Index == index {
			block = slices.Grow(block, size)[:size]
			if err := readFully(file, block, p.Offset); err != nil {
				return nil, err
			}
			return block, wrapDefect(codec.CompareChecksums(binary.LittleEndian.Uint32(block[4:]), codec.ComputeChecksum(block[headerSize:])))
		}
		p.Index++
		p.Offset += int64(size)
	}
}

func readFully(file io.ReaderAt, dst []byte, offset int64) error {
	_, err := file.ReadAt(dst, offset)
	if errors.Is(err, io.EOF) {
		return wrapDefect(fmt.Errorf("the file ends before offset %d", offset+int64(len(dst))))
	}
	return err
}

func wrapDefect(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", codec.ErrMalformed, err)
}
