package changelog

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// compressorCount is the number of blocks that are compressed at once.
const compressorCount = 4

// The constructors fail only for invalid options.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(1<<20))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

// compressMessages appends the payload that represents whole messages.
func compressMessages(dst, messages []byte) []byte { return encoder.EncodeAll(messages, dst) }

type decompressor struct{ messages []byte }

func (d *decompressor) getSize() int { return cap(d.messages) }

// decompressMessages returns the size bytes of messages in payload.
func (d *decompressor) decompressMessages(payload []byte, size int) (_ []byte, err error) {
	d.messages, err = decoder.DecodeAll(payload, slices.Grow(d.messages[:0], size+64))
	if err == nil && len(d.messages) != size {
		err = fmt.Errorf("the payload decodes to %d bytes, expected %d", len(d.messages), size)
	}
	return d.messages, err
}
