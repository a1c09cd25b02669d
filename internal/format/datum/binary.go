package datum

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// Stored values are little-endian, and the send format is big-endian.
var (
	diskOrder = binary.LittleEndian
	sendOrder = binary.BigEndian
)

// nullLength is the length prefix of a NULL inside a value in send format.
const nullLength = 0xffffffff

func newSizeError(expected int, data []byte) error {
	return fmt.Errorf("%w: expected %d bytes, actual %d", ErrMalformed, expected, len(data))
}

func convertBytes(dst, data []byte, _ int) ([]byte, error) { return append(dst, data...), nil }

func appendUnchanged(dst, data []byte) ([]byte, error) { return append(dst, data...), nil }

func convertWord2(dst, data []byte, _ int) ([]byte, error) {
	if len(data) != 2 {
		return nil, newSizeError(2, data)
	}
	return append(dst, data[1], data[0]), nil
}

func convertWord4(dst, data []byte, _ int) ([]byte, error) {
	if len(data) != 4 {
		return nil, newSizeError(4, data)
	}
	return sendOrder.AppendUint32(dst, diskOrder.Uint32(data)), nil
}

func convertWord8(dst, data []byte, _ int) ([]byte, error) {
	if len(data) != 8 {
		return nil, newSizeError(8, data)
	}
	return sendOrder.AppendUint64(dst, diskOrder.Uint64(data)), nil
}

// appendSwapped appends the whole words of data, each reversed. wordSize is 2, 4 or 8.
func appendSwapped(dst, data []byte, wordSize int) []byte {
	for ; len(data) >= wordSize; data = data[wordSize:] {
		switch wordSize {
		case 2:
			dst = append(dst, data[1], data[0])
		case 4:
			dst = sendOrder.AppendUint32(dst, diskOrder.Uint32(data))
		default:
			dst = sendOrder.AppendUint64(dst, diskOrder.Uint64(data))
		}
	}
	return dst
}

// decodeUnsigned decodes a big-endian integer of at most 8 bytes.
func decodeUnsigned(data []byte) uint64 {
	var value uint64
	for _, part := range data {
		value = value<<8 | uint64(part)
	}
	return value
}

// decodeSigned decodes a big-endian two's complement integer of 1 to 8 bytes.
func decodeSigned(data []byte) int64 {
	unusedBits := 64 - 8*len(data)
	return int64(decodeUnsigned(data)<<unusedBits) >> unusedBits
}

// reserveLength appends a length prefix, which setLength fills in once the value follows it.
func reserveLength(dst []byte) (result []byte, valueStart int) {
	return append(dst, 0, 0, 0, 0), len(dst) + 4
}

func setLength(dst []byte, valueStart int) {
	sendOrder.PutUint32(dst[valueStart-4:], uint32(len(dst)-valueStart))
}

// cursor reads a value from its start. A read past the end marks the cursor as failed and returns
// zeros, so that a parser needs to check only in loops and at its end.
type cursor struct {
	rest      []byte
	hasFailed bool
}

func (c *cursor) fail() {
	c.rest = nil
	c.hasFailed = true
}

// isComplete reports whether all input was read and no read failed.
func (c *cursor) isComplete() bool { return !c.hasFailed && len(c.rest) == 0 }

// readBytes returns nil if fewer than size bytes remain.
func (c *cursor) readBytes(size int) []byte {
	if size < 0 || size > len(c.rest) {
		c.fail()
		return nil
	}
	result := c.rest[:size]
	c.rest = c.rest[size:]
	return result
}

// readSent reads an unsigned big-endian integer of size bytes.
func (c *cursor) readSent(size int) int { return int(decodeUnsigned(c.readBytes(size))) }

// readStored reads an unsigned little-endian integer of size bytes.
func (c *cursor) readStored(size int) int {
	value := 0
	for index, part := range c.readBytes(size) {
		value |= int(part) << (8 * index)
	}
	return value
}

// readCString reads a NUL-terminated string and returns it without the terminator.
func (c *cursor) readCString() []byte {
	result := c.readBytes(bytes.IndexByte(c.rest, 0))
	c.readBytes(1)
	return result
}

// readPrefixed reads a length prefix and a value in send format. A failed read is NULL.
func (c *cursor) readPrefixed() (value []byte, isNull bool) {
	length := c.readSent(4)
	if length == nullLength {
		return nil, true
	}
	value = c.readBytes(length)
	return value, c.hasFailed
}

// finish returns dst if the cursor is complete, and otherwise an error that names typeName.
func (c *cursor) finish(dst []byte, typeName string) ([]byte, error) {
	if !c.isComplete() {
		return nil, fmt.Errorf("%w of type %s", ErrMalformed, typeName)
	}
	return dst, nil
}
