package datum

import (
	"bytes"
	"fmt"
	"slices"

	"pgfanout/internal/format/schema"
)

const maxDimensionCount = 6

// ConvertArray is the Converter of an array whose elements have the given storage and converter.
func ConvertArray(dst, data []byte, storage schema.Storage, convertElement Converter, maxSize int) ([]byte, error) {
	return member{storage, convertElement}.convertArray(dst, data, maxSize)
}

// convertArray converts an ArrayType of m: dimension count, data offset (0 if there is no null
// bitmap), element type, all lengths, all lower bounds, the null bitmap, and the aligned elements.
func (m member) convertArray(dst, data []byte, maxSize int) ([]byte, error) {
	c := cursor{rest: data}
	dimensionCount := c.readStored(4)
	dataOffset := c.readStored(4)
	elementOID := c.readStored(4)
	lengths := c.readBytes(4 * dimensionCount)
	lowerBounds := c.readBytes(4 * dimensionCount)
	if c.hasFailed || dimensionCount > maxDimensionCount {
		return nil, newMalformedError("array", data)
	}
	dst = sendOrder.AppendUint32(sendOrder.AppendUint32(dst, uint32(dimensionCount)), uint32(min(dataOffset, 1)))
	dst = sendOrder.AppendUint32(dst, uint32(elementOID))
	reader := TupleReader{count: min(dimensionCount, 1)}
	for offset := 0; offset < len(lengths); offset += 4 {
		reader.count = min(reader.count*int(diskOrder.Uint32(lengths[offset:])), maxValueSize)
		dst = appendSwapped(appendSwapped(dst, lengths[offset:offset+4], 4), lowerBounds[offset:offset+4], 4)
	}
	if dataOffset != 0 {
		reader.nullBitmap = c.readBytes((reader.count + 7) / 8)
		c.readBytes(dataOffset - varlenaHeaderSize - (len(data) - len(c.rest)))
	}
	if c.hasFailed || reader.count > 8*len(data) {
		return nil, newMalformedError("array", data)
	}
	reader.data = c.rest
	for range reader.count {
		// Unlike an attribute, an element is aligned whatever its varlena header is.
		reader.offset = alignOffset(reader.offset, int(m.storage.Alignment))
		var err error
		if dst, err = m.convertNext(dst, &reader, maxSize); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// arrayShape is the header of an array in send format.
type arrayShape struct {
	dimensionCount       int
	elementCount         int
	lengths, lowerBounds [maxDimensionCount]int
}

// readArrayShape returns an empty shape if c fails.
func readArrayShape(c *cursor) arrayShape {
	shape := arrayShape{dimensionCount: c.readSent(4)}
	c.readBytes(8) // the flags and the element type
	shape.elementCount = min(shape.dimensionCount, 1)
	for index := range min(shape.dimensionCount, maxDimensionCount) {
		shape.lengths[index] = c.readSent(4)
		shape.lowerBounds[index] = int(int32(c.readSent(4)))
		shape.elementCount = min(shape.elementCount*shape.lengths[index], maxValueSize)
	}
	if shape.dimensionCount > maxDimensionCount || 4*shape.elementCount > len(c.rest) {
		c.fail()
	}
	if c.hasFailed || shape.elementCount == 0 {
		return arrayShape{}
	}
	return shape
}

// SplitArray returns the elements of an array in send format, in row-major order. They alias data,
// and exactly the NULL ones are nil.
func SplitArray(data []byte) ([][]byte, error) {
	c := cursor{rest: data}
	elements := make([][]byte, readArrayShape(&c).elementCount)
	for index := range elements {
		elements[index], _ = c.readPrefixed()
	}
	if !c.isComplete() {
		return nil, newMalformedError("array", data)
	}
	return elements, nil
}

func appendArrayText(dst []byte, element *schema.Type, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	shape := readArrayShape(&c)
	if shape.elementCount == 0 {
		return c.finish(append(dst, "{}"...), "array")
	}
	dst = shape.appendBounds(dst)
	specialCharacters := listArraySpecialCharacters(element)
	for index := range shape.elementCount {
		dst = append(appendSeparator(dst, index, specialCharacters[:1]), "{{{{{{"[:shape.countBoundaries(index)]...)
		if value, isNull := c.readPrefixed(); isNull {
			dst = append(dst, "NULL"...)
		} else {
			start := len(dst)
			var err error
			if dst, err = appendMemberText(dst, element, value, specialCharacters, '\\'); err != nil {
				return nil, err
			}
			if bytes.EqualFold(dst[start:], []byte("NULL")) {
				dst = quoteTail(dst, start, '"', '\\')
			}
		}
		dst = append(dst, "}}}}}}"[:shape.countBoundaries(index+1)]...)
	}
	return c.finish(dst, "array")
}

// countBoundaries returns the number of dimensions in which a subarray ends before elementIndex.
func (s *arrayShape) countBoundaries(elementIndex int) int {
	count := 0
	for dimension := s.dimensionCount - 1; dimension >= 0 && elementIndex%s.lengths[dimension] == 0; dimension-- {
		elementIndex /= s.lengths[dimension]
		count++
	}
	return count
}

// appendBounds appends the explicit bounds, which are needed unless every lower bound is 1.
func (s *arrayShape) appendBounds(dst []byte) []byte {
	lowerBounds := s.lowerBounds[:s.dimensionCount]
	if !slices.ContainsFunc(lowerBounds, func(lowerBound int) bool { return lowerBound != 1 }) {
		return dst
	}
	for index, lowerBound := range lowerBounds {
		dst = fmt.Appendf(dst, "[%d:%d]", lowerBound, lowerBound+s.lengths[index]-1)
	}
	return append(dst, '=')
}

// listArraySpecialCharacters returns the characters that make an element need quotes. The first is
// typdelim, which domains and arrays inherit.
func listArraySpecialCharacters(t *schema.Type) string {
	const others = `"\{}` + whitespace
	for t.Kind == schema.KindDomain || t.Kind == schema.KindArray {
		t = t.Element
	}
	switch {
	case t.OID == BoxOID:
		return ";" + others
	case findBaseType(t) == spatialType:
		return ":" + others
	default:
		return "," + others
	}
}

// newCatalogVectorType describes int2vector or oidvector: an array of one dimension without NULLs,
// whose text has spaces between the elements.
func newCatalogVectorType(elementSize int, convertElement Converter, appendElementText formatter) *baseType {
	element := member{schema.Storage{Length: int16(elementSize), Alignment: uint8(elementSize)}, convertElement}
	return &baseType{convert: element.convertArray, appendText: func(dst, data []byte) ([]byte, error) {
		values, err := SplitArray(data)
		for index := 0; index < len(values) && err == nil; index++ {
			if len(values[index]) != elementSize {
				return nil, newSizeError(elementSize, values[index])
			}
			dst, err = appendElementText(appendSeparator(dst, index, " "), values[index])
		}
		return dst, err
	}}
}
