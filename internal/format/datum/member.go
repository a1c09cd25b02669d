package datum

import (
	"bytes"

	"pgfanout/internal/format/schema"
)

// member converts a value inside another: an element, a field or a bound.
type member struct {
	storage schema.Storage
	convert Converter
}

func newMember(t *schema.Type, catalog Catalog) (member, error) {
	if catalog != nil {
		if convert := catalog.FindConverter(t.OID); convert != nil {
			return member{storage: t.Storage, convert: convert}, nil
		}
	}
	convert, err := NewConverter(t, catalog)
	return member{storage: t.Storage, convert: convert}, err
}

// convertNext converts the next value of reader, and appends it with a length prefix.
func (m member) convertNext(dst []byte, reader *TupleReader, maxSize int) ([]byte, error) {
	data, form, err := reader.Next(m.storage)
	if err == nil {
		err = checkSize(len(dst)+GetRawSize(data, form), maxSize)
	}
	if err != nil {
		return nil, err
	}
	if form == FormNull || form == FormAbsent {
		return sendOrder.AppendUint32(dst, nullLength), nil
	}
	if data, err = ExpandInline(data, form); err != nil {
		return nil, err
	}
	dst, start := reserveLength(dst)
	if dst, err = m.convert(dst, data, maxSize); err != nil {
		return nil, err
	}
	setLength(dst, start)
	return dst, checkSize(len(dst), maxSize)
}

// appendMemberText appends the text of a value inside another. It is quoted if it is empty or
// contains one of specialCharacters; see quoteTail for quoteEscape.
func appendMemberText(dst []byte, t *schema.Type, data []byte, specialCharacters string, quoteEscape byte) ([]byte, error) {
	start := len(dst)
	dst, err := AppendText(dst, t, data)
	if err != nil {
		return nil, err
	}
	if len(dst) == start || bytes.ContainsAny(dst[start:], specialCharacters) {
		dst = quoteTail(dst, start, '"', quoteEscape)
	}
	if t.GetBaseType().Kind == schema.KindBase {
		return dst, checkSize(len(dst), MaxBufferSize)
	}
	return dst, checkSize(len(dst), min(MaxBufferSize, start+max(minNestedTextLimit, maxNestedTextFactor*len(data))))
}

// Each level of nesting doubles the quotes of a text, so these limit that of a container inside another.
const (
	minNestedTextLimit  = 32 << 20
	maxNestedTextFactor = 64
)

func checkSize(size, maxSize int) error {
	if size > maxSize {
		return ErrTooLarge
	}
	return nil
}
