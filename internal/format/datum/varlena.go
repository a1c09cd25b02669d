package datum

import (
	"fmt"

	"pgfanout/internal/base/pg"
)

// Form tells how an attribute is stored, and so what the bytes returned with it are.
type Form uint8

// The forms of an attribute.
const (
	FormPlain      Form = iota // the payload, without any varlena header: pass it to a Converter
	FormNull                   // no bytes
	FormAbsent                 // no bytes: the tuple was written before the attribute was added
	FormCompressed             // the raw-size word and the compressed payload: pass them to Decompress
	FormExternal               // a TOAST pointer: pass it to ParseToastPointer
)

const (
	varlenaHeaderSize = 4
	toastPointerSize  = 16
	onDiskTag         = 18        // VARTAG_ONDISK
	sizeMask          = 1<<30 - 1 // the size in a word whose top two bits are the compression method
)

// ParseVarlena parses the varlena at the start of src. The result data aliases src, and size counts
// the bytes of src that the value occupies, including its header.
func ParseVarlena(src []byte) (data []byte, form Form, size int, err error) {
	var headerSize int
	switch {
	case len(src) >= 2 && src[0] == 1 && src[1] == onDiskTag:
		headerSize = 2
		size = 2 + toastPointerSize
		form = FormExternal
	case len(src) >= 1 && src[0]&1 == 1:
		headerSize = 1
		size = int(src[0] >> 1)
	case len(src) >= varlenaHeaderSize:
		headerSize = varlenaHeaderSize
		size = int(diskOrder.Uint32(src) >> 2)
		if src[0]&2 != 0 {
			form = FormCompressed
		}
	}
	if size == 0 || size < headerSize || size > len(src) {
		return nil, 0, 0, fmt.Errorf("%w: varlena of size %d in %d bytes", ErrMalformed, size, len(src))
	}
	return src[headerSize:size], form, size, nil
}

// ExpandInline returns the payload of a value in FormPlain or FormCompressed. It allocates for the
// latter, and returns an error for any other form.
func ExpandInline(data []byte, form Form) ([]byte, error) {
	if form == FormCompressed {
		return Decompress(nil, data)
	}
	if form != FormPlain {
		return nil, fmt.Errorf("%w: expected an inline value, actual form %d", ErrMalformed, form)
	}
	return data, nil
}

// ToastPointer mirrors varatt_external.
type ToastPointer struct {
	RawSize     int // of the payload, decompressed and without a header
	StoredSize  int // the sum of the chunk sizes
	ValueOID    pg.OID
	RelationOID pg.OID // of the TOAST relation
}

// ParseToastPointer parses the bytes of a value in FormExternal.
func ParseToastPointer(data []byte) (ToastPointer, error) {
	if len(data) != toastPointerSize {
		return ToastPointer{}, fmt.Errorf("%w: TOAST pointer of %d bytes", ErrMalformed, len(data))
	}
	pointer := ToastPointer{
		RawSize:     int(diskOrder.Uint32(data)) - varlenaHeaderSize,
		StoredSize:  int(diskOrder.Uint32(data[4:]) & sizeMask),
		ValueOID:    pg.OID(diskOrder.Uint32(data[8:])),
		RelationOID: pg.OID(diskOrder.Uint32(data[12:])),
	}
	if pointer.RawSize > sizeMask || pointer.StoredSize > pointer.RawSize {
		return ToastPointer{}, fmt.Errorf("%w: TOAST pointer with raw size %d and stored size %d",
			ErrMalformed, pointer.RawSize, pointer.StoredSize)
	}
	return pointer, nil
}

// IsCompressed reports whether the concatenated chunks are in FormCompressed instead of FormPlain.
func (p ToastPointer) IsCompressed() bool { return p.StoredSize < p.RawSize }
