package compression

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"pgfanout/internal/base/largerow"
)

// A fast payload is an S2 block whose pieces are Huffman-coded. Integers are little-endian.
//
//	payload: | fastTag u8 | piece ... |
//	piece:   | size u32 | stored u32 | stored bytes |
//
// The stored bytes are a table and four streams of package huff0, or the piece itself if stored equals size.
const (
	fastTag         = 1 // no zstd frame starts with it
	pieceHeaderSize = 8
	maxPieceSize    = 128 << 10
)

// fastScratch has the buffers of one call.
type fastScratch struct {
	huffman huff0.Scratch
	block   []byte // in the format of S2
}

var fastScratchPool = sync.Pool{New: func() any { return &fastScratch{} }}

// CompressFast is Compress with a quarter to two thirds of the CPU time, for a payload that is 1.15 to 1.85 times as large
// (journal/decisions/parallel-conversion.md).
func CompressFast(dst, messages []byte) []byte {
	scratch := fastScratchPool.Get().(*fastScratch)
	defer fastScratchPool.Put(scratch)
	scratch.block = s2.Encode(scratch.block[:cap(scratch.block)], messages)
	dst = append(dst, fastTag)
	for piece := range slices.Chunk(scratch.block, maxPieceSize) {
		scratch.huffman.Reuse = huff0.ReusePolicyNone
		stored, _, err := huff0.Compress4X(piece, &scratch.huffman)
		if err != nil || len(stored) >= len(piece) { // the piece is incompressible, or one repeated byte
			stored = piece
		}
		dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, uint32(len(piece))), uint32(len(stored)))
		dst = append(dst, stored...)
	}
	return dst
}

var errTruncatedPiece = errors.New("the payload ends inside a piece")

// decompressFast is Decompress for the pieces of a fast payload.
func decompressFast(buffer, pieces []byte, size int) ([]byte, error) {
	scratch := fastScratchPool.Get().(*fastScratch)
	defer fastScratchPool.Put(scratch)
	scratch.block = scratch.block[:0]
	for len(pieces) > 0 {
		if len(pieces) < pieceHeaderSize || int(binary.LittleEndian.Uint32(pieces[4:])) > len(pieces)-pieceHeaderSize {
			return nil, errTruncatedPiece
		}
		pieceSize, end := int(binary.LittleEndian.Uint32(pieces)), pieceHeaderSize+int(binary.LittleEndian.Uint32(pieces[4:]))
		if maxSize := min(maxPieceSize, s2.MaxEncodedLen(size)-len(scratch.block)); pieceSize > maxSize {
			return nil, fmt.Errorf("a piece has %d bytes, expected at most %d", pieceSize, maxSize)
		}
		if err := scratch.appendPiece(pieces[pieceHeaderSize:end], pieceSize); err != nil {
			return nil, err
		}
		pieces = pieces[end:]
	}
	if actualSize, err := s2.DecodedLen(scratch.block); err != nil || actualSize != size {
		return nil, errors.Join(err, newSizeError(actualSize, size))
	}
	return s2.Decode(largerow.GrowBuffer(buffer[:0], size), scratch.block)
}

func (s *fastScratch) appendPiece(stored []byte, size int) error {
	if len(stored) == size {
		s.block = append(s.block, stored...)
		return nil
	}
	_, streams, err := huff0.ReadTable(stored, &s.huffman)
	if err != nil {
		return err
	}
	start := len(s.block)
	s.block = slices.Grow(s.block, size)[:start+size]
	_, err = s.huffman.Decoder().Decompress4X(s.block[start:start:start+size], streams) // fails unless it fills the capacity
	return err
}
