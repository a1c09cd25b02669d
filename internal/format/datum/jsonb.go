package datum

import (
	"errors"

	"pgfanout/internal/format/failure"
)

// The bits of a JsonbContainer's header and of a JEntry.
const (
	jsonbSizeMask  = 1<<28 - 1 // a header's child count, or an entry's length or end offset
	jsonbIsScalar  = 1 << 28   // an array of one element that stands for a top-level scalar
	jsonbIsObject  = 1 << 29
	jsonbHasOffset = 1 << 31
)

// The kinds of JEntry, in bits 28 to 30.
const (
	jsonbString = iota
	jsonbNumeric
	jsonbFalse
	jsonbTrue
	jsonbNull
	jsonbContainer
)

// The text of a number such as 1e131071 has all of its zeros. These limit the time that one value takes from the decoder,
// which all subscriptions share.
const (
	minExpansionLimit  = 4 << 10
	maxExpansionFactor = 100
)

// limitExpansion wraps the converter of a type that contains numbers and is sent as text.
func limitExpansion(convert Converter) Converter {
	return func(dst, data []byte, maxSize int) ([]byte, error) {
		limit := minExpansionLimit + maxExpansionFactor*len(data)
		converted, err := convert(dst, data, min(maxSize, len(dst)+limit))
		if errors.Is(err, ErrTooLarge) && len(dst)+limit < maxSize {
			return nil, errors.Join(err, failure.New(failure.CodeRowTooLarge,
				"a JSON value with large exponents has too long a text: the limit is %d bytes for its row, and %d for its %d stored bytes", maxSize, limit, len(data)))
		}
		return converted, err
	}
}

func convertJSONB(dst, data []byte, maxSize int) ([]byte, error) {
	return appendJSONBContainer(append(dst, textVersion), data, 0, maxSize)
}

// jsonbIterator walks the children of a container: all keys and then all values, or the elements.
type jsonbIterator struct {
	entries []byte // the remaining ones
	data    []byte // of all children
	offset  int
}

// readChild returns the kind and the bytes of the next child, or a kind of -1 if it is malformed.
func (it *jsonbIterator) readChild() (kind int, child []byte) {
	entry := diskOrder.Uint32(it.entries)
	it.entries = it.entries[4:]
	kind = int(entry >> 28 & 7)
	start := it.offset
	end := int(entry & jsonbSizeMask)
	if entry&jsonbHasOffset == 0 {
		end += start
	}
	if kind == jsonbNumeric || kind == jsonbContainer {
		start = alignOffset(start, 4)
	}
	if start > end || end > len(it.data) {
		return -1, nil
	}
	it.offset = end
	return kind, it.data[start:end]
}

func appendJSONBContainer(dst, container []byte, depth, maxSize int) ([]byte, error) {
	c := cursor{rest: container}
	header := c.readStored(4)
	count := header & jsonbSizeMask
	keyCount := 0
	opening, closing := byte('['), byte(']')
	if header&jsonbIsObject != 0 {
		keyCount, opening, closing = count, '{', '}'
	}
	hasBrackets := header&(jsonbIsObject|jsonbIsScalar) != jsonbIsScalar
	keys := jsonbIterator{entries: c.readBytes(4 * (keyCount + count))}
	if c.hasFailed || depth > maxValueDepth {
		return nil, newMalformedError("jsonb", container)
	}
	keys.data = c.rest
	values := keys
	for range keyCount {
		if kind, _ := values.readChild(); kind != jsonbString {
			return nil, newMalformedError("jsonb", container)
		}
	}
	if hasBrackets {
		dst = append(dst, opening)
	}
	for index := range count {
		if index > 0 {
			dst = append(dst, ',', ' ')
		}
		if keyCount > 0 {
			_, key := keys.readChild()
			dst = append(appendJSONString(dst, key), ": "...)
		}
		var err error
		if dst, err = appendJSONBChild(dst, &values, depth, maxSize); err != nil {
			return nil, err
		}
		if len(dst) > maxSize {
			return nil, ErrTooLarge
		}
	}
	if hasBrackets {
		dst = append(dst, closing)
	}
	return dst, nil
}

func appendJSONBChild(dst []byte, values *jsonbIterator, depth, maxSize int) ([]byte, error) {
	switch kind, child := values.readChild(); kind {
	case jsonbString:
		return appendJSONString(dst, child), nil
	case jsonbNumeric:
		return appendStoredNumericText(dst, child)
	case jsonbFalse:
		return append(dst, "false"...), nil
	case jsonbTrue:
		return append(dst, "true"...), nil
	case jsonbNull:
		return append(dst, "null"...), nil
	case jsonbContainer:
		return appendJSONBContainer(dst, child, depth+1, maxSize)
	default:
		return nil, newMalformedError("jsonb", values.data)
	}
}
