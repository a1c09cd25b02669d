package datum

import "strconv"

// newDenseVectorType describes vector or halfvec: the dimension count, two zero bytes, and numbers
// of wordSize bytes.
func newDenseVectorType(wordSize int) *baseType {
	return &baseType{
		convert: func(dst, data []byte, _ int) ([]byte, error) {
			c := cursor{rest: data}
			dimensionCount := c.readStored(2)
			if c.readStored(2) != 0 {
				c.fail()
			}
			dst = append(sendOrder.AppendUint16(dst, uint16(dimensionCount)), 0, 0)
			return c.finish(appendSwapped(dst, c.readBytes(dimensionCount*wordSize), wordSize), "vector")
		},
		appendText: func(dst, data []byte) ([]byte, error) {
			c := cursor{rest: data}
			dimensionCount := c.readSent(2)
			c.readBytes(2)
			dst = appendFloatList(append(dst, '['), c.readBytes(dimensionCount*wordSize), wordSize, ",")
			return c.finish(append(dst, ']'), "vector")
		},
	}
}

// convertSparseVector converts a sparsevec, whose fields all have 4 bytes: the dimension count, the
// number of nonzero elements, zero, their indexes from 0, and their values.
func convertSparseVector(dst, data []byte, _ int) ([]byte, error) {
	if len(data) < 12 || len(data) != 12+8*int(diskOrder.Uint32(data[4:])) || diskOrder.Uint32(data[8:]) != 0 {
		return nil, newMalformedError("sparsevec", data)
	}
	return appendSwapped(dst, data, 4), nil
}

func appendSparseVectorText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	dimensionCount := c.readSent(4)
	elementCount := c.readSent(4)
	c.readBytes(4)
	indexes := c.readBytes(4 * elementCount)
	values := c.readBytes(4 * elementCount)
	dst = append(dst, '{')
	for offset := 0; offset < len(values); offset += 4 {
		dst = strconv.AppendUint(appendSeparator(dst, offset, ","), decodeUnsigned(indexes[offset:offset+4])+1, 10)
		dst = appendFloat(append(dst, ':'), values[offset:offset+4])
	}
	return c.finish(strconv.AppendInt(append(dst, "}/"...), int64(dimensionCount), 10), "sparsevec")
}
