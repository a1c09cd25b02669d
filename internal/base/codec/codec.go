// Package codec encodes the structured values of pgfanout's formats: unsigned varints and
// length-prefixed byte strings, and their checksums. Strings are bytes in any encoding.
package codec

import (
	"encoding/binary"
	"errors"

	"pgfanout/internal/base/pg"
)

// ErrMalformed reports input that is truncated or contains an impossible value.
var ErrMalformed = errors.New("malformed encoding")

// Integer is any integer type. Negative values round-trip and occupy ten bytes.
type Integer interface {
	~int | ~int16 | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// AppendInteger appends value as an unsigned varint.
func AppendInteger[T Integer](dst []byte, value T) []byte {
	return binary.AppendUvarint(dst, uint64(value))
}

// AppendBool appends value as one byte.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends the length of value, then value.
func AppendBytes[T ~string | ~[]byte](dst []byte, value T) []byte {
	return append(AppendInteger(dst, len(value)), value...)
}

// AppendList appends the length of items, then each item.
func AppendList[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = AppendInteger(dst, len(items))
	for _, item := range items {
		dst = appendItem(dst, item)
	}
	return dst
}

// Reader decodes what the Append functions wrote. After the first error every read returns a zero
// value, and Finish returns the error.
type Reader struct {
	src []byte
	err error
}

// NewReader returns a reader of src.
func NewReader(src []byte) *Reader { return &Reader{src: src} }

// Fail marks the input as malformed.
func (r *Reader) Fail() {
	r.src = nil
	r.err = ErrMalformed
}

// HasInput reports whether unread input remains.
func (r *Reader) HasInput() bool { return len(r.src) > 0 }

// GetInput returns the unread input.
func (r *Reader) GetInput() []byte { return r.src }

// Finish returns an error if a read failed or input remains.
func (r *Reader) Finish() error {
	if len(r.src) > 0 {
		r.Fail()
	}
	return r.err
}

// ReadInteger reads a value written by AppendInteger.
func ReadInteger[T Integer](r *Reader) T {
	value, size := binary.Uvarint(r.src)
	if size <= 0 || uint64(T(value)) != value {
		r.Fail()
		return 0
	}
	r.src = r.src[size:]
	return T(value)
}

// ReadBool reads a value written by AppendBool.
func (r *Reader) ReadBool() bool { return ReadInteger[uint8](r) != 0 }

// ReadCount reads a number of items, each of which occupies at least one byte of the input.
func (r *Reader) ReadCount() int {
	count := ReadInteger[uint64](r)
	if count > uint64(len(r.src)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a value written by AppendBytes. The result aliases the input.
func (r *Reader) ReadBytes() []byte {
	length := r.ReadCount()
	value := r.src[:length:length]
	r.src = r.src[length:]
	return value
}

// ReadString reads a value written by AppendBytes.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadList reads a list written by AppendList. An empty list is nil.
func ReadList[T any](r *Reader, readItem func(*Reader) T) []T {
	var items []T
	for count := r.ReadCount(); count > 0 && r.err == nil; count-- {
		items = append(items, readItem(r))
	}
	return items
}

// AppendPosition appends the fields of position in their order, except its anchor.
func AppendPosition(dst []byte, position pg.Position) []byte {
	return AppendInteger(AppendInteger(AppendInteger(dst, position.SystemID), position.Timeline), position.LSN)
}

// ReadPosition reads a value written by AppendPosition.
func (r *Reader) ReadPosition() pg.Position {
	return pg.Position{SystemID: ReadInteger[pg.SystemID](r), Timeline: ReadInteger[pg.TimelineID](r), LSN: ReadInteger[pg.LSN](r)}
}

// AppendAnchor appends the fields of anchor in their order.
func AppendAnchor(dst []byte, anchor pg.Anchor) []byte {
	return AppendInteger(AppendInteger(AppendInteger(AppendInteger(dst, anchor.Timeline), anchor.LSN), anchor.XID), anchor.Time)
}

// ReadAnchor reads a value written by AppendAnchor.
func (r *Reader) ReadAnchor() pg.Anchor {
	return pg.Anchor{Timeline: ReadInteger[pg.TimelineID](r), LSN: ReadInteger[pg.LSN](r), XID: ReadInteger[pg.XID](r), Time: ReadInteger[pg.Timestamp](r)}
}
