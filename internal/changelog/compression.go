package changelog

import (
	"fmt"

	"pgfanout/internal/base/largerow"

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

// compressMessages appends a block's payload, which is one zstd frame.
func compressMessages(dst, messages []byte) []byte { return encoder.EncodeAll(messages, dst) }

// decompressionSlack is spare capacity that lets the decoder copy in whole words.
const decompressionSlack = 64

// decompressMessages returns the size bytes of messages in payload, in buffer if that is large enough.
func decompressMessages(buffer, payload []byte, size int) ([]byte, error) {
	messages, err := decoder.DecodeAll(payload, largerow.GrowBuffer(buffer[:0], size+decompressionSlack))
	if err == nil && len(messages) != size {
		err = fmt.Errorf("the payload decodes to %d bytes, expected %d", len(messages), size)
	}
	return messages, err
}
