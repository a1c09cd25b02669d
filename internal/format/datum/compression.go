package datum

import (
	"fmt"
	"slices"

	"github.com/pierrec/lz4/v4"
)

// maxCompressionRatio bounds the output of both methods: one byte of an lz4 match length adds at
// most 255 bytes, and three bytes of pglz at most 273.
const maxCompressionRatio = 255

const pglzMoveSize = 16

// GetRawSize returns the size of the payload of a value in FormPlain or FormCompressed.
func GetRawSize(data []byte, form Form) int {
	if form == FormCompressed && len(data) >= 4 {
		return int(diskOrder.Uint32(data) & sizeMask)
	}
	return len(data)
}

// Decompress appends the payload of a value in FormCompressed to dst, which must not overlap data.
func Decompress(dst, data []byte) ([]byte, error) {
	if len(data) < 4 {
		return nil, fmt.Errorf("%w: compressed value of %d bytes", ErrMalformed, len(data))
	}
	word := diskOrder.Uint32(data)
	src := data[4:]
	method := word >> 30
	rawSize := int(word & sizeMask)
	if method > 1 || rawSize > len(src)*maxCompressionRatio {
		return nil, fmt.Errorf("%w: compression method %d, raw size %d, compressed size %d",
			ErrMalformed, method, rawSize, len(src))
	}
	start := len(dst)
	dst = slices.Grow(dst, rawSize)[:start+rawSize]
	if method == 0 {
		return dst, DecompressPGLZ(dst[start:], src)
	}
	return dst, DecompressLZ4(dst[start:], src)
}

// DecompressLZ4 fills dst from the lz4 block src, which must expand to exactly len(dst) bytes.
func DecompressLZ4(dst, src []byte) error {
	size, err := lz4.UncompressBlock(src, dst)
	if err != nil || size != len(dst) {
		return fmt.Errorf("%w: lz4 block of %d bytes does not expand to %d bytes", ErrMalformed, len(src), len(dst))
	}
	return nil
}

// DecompressPGLZ fills dst from the pglz stream src, which must expand to exactly len(dst) bytes.
//
// The stream is a sequence of groups: a control byte, then up to eight items, one for each bit from
// the lowest. A clear bit is a literal byte; a set bit is a match.
func DecompressPGLZ(dst, src []byte) error {
	written := 0
	for control := 1; len(src) > 0 && written < len(dst); control >>= 1 {
		switch {
		case control == 1: // only the sentinel bit remains
			control = (0x100 | int(src[0])) << 1
			src = src[1:]
		case control&1 == 0:
			dst[written] = src[0]
			src = src[1:]
			written++
		default:
			distance, length, size := parsePGLZMatch(src)
			if distance == 0 || distance > written || length > len(dst)-written {
				return fmt.Errorf("%w: pglz match of length %d and distance %d at offset %d",
					ErrMalformed, length, distance, written)
			}
			// Most matches are short. A move of fixed size needs no call, and later items overwrite its excess.
			if length <= pglzMoveSize && length <= distance && len(dst)-written >= pglzMoveSize {
				moved := [pglzMoveSize]byte(dst[written-distance:])
				*(*[pglzMoveSize]byte)(dst[written:]) = moved
				written += length
			} else {
				// A match may overlap its own output; each copy doubles the available period.
				for start, end := written-distance, written+length; written < end; {
					written += copy(dst[written:end], dst[start:written])
				}
			}
			src = src[size:]
		}
	}
	if len(src) > 0 || written < len(dst) {
		return fmt.Errorf("%w: pglz stream does not expand to %d bytes", ErrMalformed, len(dst))
	}
	return nil
}

// parsePGLZMatch parses a 12-bit distance and a 4-bit length, whose highest value is extended by a
// third byte. The distance is 0 if src is truncated.
func parsePGLZMatch(src []byte) (distance, length, size int) {
	size = 2
	if src[0]&0x0f == 0x0f {
		size = 3
	}
	if len(src) < size {
		return 0, 0, 0
	}
	length = 3 + int(src[0]&0x0f)
	if size == 3 {
		length += int(src[2])
	}
	return int(src[0]>>4)<<8 | int(src[1]), length, size
}
