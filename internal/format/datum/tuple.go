package datum

import (
	"bytes"
	"fmt"

	"pgfanout/internal/format/schema"
)

const (
	tupleHeaderSize    = 23 // the offset of t_bits in HeapTupleHeaderData
	loggedHeaderSize   = 5  // xl_heap_header, which repeats the last bytes of the tuple header
	attributeCountMask = 0x7ff
)

// TupleReader walks the attributes of a heap tuple, or the elements of an array, in order. It does
// not allocate, and a copy of it is an independent cursor.
type TupleReader struct {
	data       []byte // begins at an offset that was 8-byte aligned in the server
	nullBitmap []byte // a set bit is a value that is not NULL; empty if no value is NULL
	count      int
	index      int
	offset     int // in data
}

// ResetLogged starts reading a tuple as WAL records hold it: t_infomask2, t_infomask, t_hoff, then
// the tuple from its null bitmap. A tuple from a page has this form from its byte 18.
func (r *TupleReader) ResetLogged(tuple []byte) error {
	if len(tuple) < loggedHeaderSize {
		return fmt.Errorf("%w: tuple of %d bytes", ErrMalformed, len(tuple))
	}
	count := int(diskOrder.Uint16(tuple) & attributeCountMask)
	bitmapEnd := loggedHeaderSize
	if tuple[2]&1 != 0 { // HEAP_HASNULL
		bitmapEnd += (count + 7) / 8
	}
	dataStart := int(tuple[4]) - tupleHeaderSize + loggedHeaderSize
	if dataStart < bitmapEnd || dataStart > len(tuple) {
		return fmt.Errorf("%w: t_hoff %d in a tuple of %d attributes and %d bytes", ErrMalformed, tuple[4], count, len(tuple))
	}
	r.data = tuple[dataStart:]
	r.nullBitmap = tuple[loggedHeaderSize:bitmapEnd]
	r.count = count
	r.index = 0
	r.offset = 0
	return nil
}

// GetAttributeCount returns the number of attributes that the tuple was written with.
func (r *TupleReader) GetAttributeCount() int { return r.count }

// Next returns the next attribute, whose layout is storage. The caller must call it for dropped
// attributes too. The result aliases the tuple.
func (r *TupleReader) Next(storage schema.Storage) ([]byte, Form, error) {
	index := r.index
	if index >= r.count {
		return nil, FormAbsent, nil
	}
	r.index++
	if uint(index>>3) < uint(len(r.nullBitmap)) && r.nullBitmap[index>>3]>>(index&7)&1 == 0 {
		return nil, FormNull, nil
	}
	start := alignOffset(r.offset, int(storage.Alignment))
	end := start + int(storage.Length)
	// A short varlena header is not aligned. Padding is zero, and so is distinct from it.
	if storage.Length == -1 && r.offset < len(r.data) && r.data[r.offset]&1 == 1 {
		start = r.offset + 1
		end = r.offset + int(r.data[r.offset]>>1)
	}
	if start <= end && end <= len(r.data) {
		r.offset = end
		return r.data[start:end], FormPlain, nil
	}
	return r.readVariableLength(storage)
}

// readVariableLength reads a varlena with any header or a C string, and reports a truncated tuple.
func (r *TupleReader) readVariableLength(storage schema.Storage) ([]byte, Form, error) {
	start := r.offset
	if start < len(r.data) && (storage.Length != -1 || r.data[start] == 0) {
		start = alignOffset(start, int(storage.Alignment))
	}
	rest := r.data[min(start, len(r.data)):]
	switch storage.Length {
	case -1:
		data, form, size, err := ParseVarlena(rest)
		r.offset = start + size
		return data, form, err
	case -2:
		if data, _, isTerminated := bytes.Cut(rest, []byte{0}); isTerminated {
			r.offset = start + len(data) + 1
			return data, FormPlain, nil
		}
	}
	return nil, 0, fmt.Errorf("%w: attribute %d of length %d at offset %d exceeds the tuple's %d bytes",
		ErrMalformed, r.index, storage.Length, start, len(r.data))
}

// alignOffset rounds offset up to a multiple of alignment, which is a power of two.
func alignOffset(offset, alignment int) int {
	mask := max(alignment, 1) - 1
	return (offset + mask) &^ mask
}
