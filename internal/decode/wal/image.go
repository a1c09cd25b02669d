package wal

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"pgfanout/internal/format/datum"
)

const (
	imageHasHole      = 0x01
	imageIsPGLZ       = 0x04
	imageIsLZ4        = 0x08
	imageIsZstd       = 0x10
	imageIsCompressed = imageIsPGLZ | imageIsLZ4 | imageIsZstd
)

var getZstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
})

// parseImageHeader parses XLogRecordBlockImageHeader. It returns the size of the header, or 0 if
// that is malformed.
func (b *Block) parseImageHeader(src []byte) (size int) {
	if len(src) < 7 {
		return 0
	}
	b.imageLength = binary.LittleEndian.Uint16(src)
	b.holeOffset = binary.LittleEndian.Uint16(src[2:])
	b.imageFlags = src[4]
	switch {
	case b.imageFlags&imageIsCompressed == 0:
		b.holeLength = PageSize - b.imageLength
		size = 5
	case b.imageFlags&imageHasHole != 0:
		b.holeLength = binary.LittleEndian.Uint16(src[5:])
		size = 7
	default:
		b.holeLength = 0
		size = 5
	}
	if b.imageLength == 0 || b.imageLength > PageSize || int(b.holeOffset)+int(b.holeLength) > PageSize {
		return 0
	}
	return size
}

// RestoreImage stores in page the image of a block that has one: the page after the record's change.
func (b *Block) RestoreImage(page *[PageSize]byte) error {
	contents := page[: PageSize-b.holeLength : PageSize-b.holeLength]
	if err := b.decompressImage(contents); err != nil {
		return fmt.Errorf("%w: image of block %d of %s: %w", ErrInvalid, b.Number, b.File, err)
	}
	holeEnd := b.holeOffset + b.holeLength
	copy(page[holeEnd:], contents[b.holeOffset:])
	clear(page[b.holeOffset:holeEnd])
	return nil
}

func (b *Block) decompressImage(dst []byte) error {
	switch b.imageFlags & imageIsCompressed {
	case 0:
		copy(dst, b.Image)
		return nil
	case imageIsPGLZ:
		return datum.DecompressPGLZ(dst, b.Image)
	case imageIsLZ4:
		return datum.DecompressLZ4(dst, b.Image)
	}
	decoder, err := getZstdDecoder()
	if err != nil {
		return err
	}
	contents, err := decoder.DecodeAll(b.Image, dst[:0])
	if err == nil && len(contents) != len(dst) {
		return fmt.Errorf("decompressed size mismatch: expected %d, actual %d", len(dst), len(contents))
	}
	return err
}
