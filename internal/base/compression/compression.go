// Package compression compresses the blocks of the change log and of row files.
package compression

import (
	"fmt"

	"pgfanout/internal/base/largerow"

	"github.com/klauspost/compress/zstd"
)

// Concurrency is the number of blocks that are compressed at once.
const Concurrency = 8

// The constructors fail only for invalid options.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(Concurrency), zstd.WithWindowSize(1<<20))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

// Compress appends a block's payload, which is one zstd frame.
func Compress(dst, messages []byte) []byte { return encoder.EncodeAll(messages, dst) }

// GetMaxSize returns the greatest size that Compress appends for size bytes.
func GetMaxSize(size int) int { return encoder.MaxEncodedSize(size) }

// decompressionSlack is spare capacity that lets the decoder copy in whole words.
const decompressionSlack = 64

// Decompress returns the size bytes of messages in a payload of Compress or CompressFast, in buffer if that is large enough.
func Decompress(buffer, payload []byte, size int) ([]byte, error) {
	if len(payload) > 0 && payload[0] == fastTag {
		return decompressFast(buffer, payload[1:], size)
	}
	messages, err := decoder.DecodeAll(payload, largerow.GrowBuffer(buffer[:0], size+decompressionSlack))
	if err == nil && len(messages) != size {
		err = newSizeError(len(messages), size)
	}
	return messages, err
}

func newSizeError(actual, expected int) error {
	return fmt.Errorf("the payload decodes to %d bytes, expected %d", actual, expected)
}
