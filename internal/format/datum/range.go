package datum

import "pgfanout/internal/format/schema"

// The flags of a range.
const (
	rangeEmpty = 1 << iota
	rangeLowerInclusive
	rangeUpperInclusive
	rangeLowerInfinite
	rangeUpperInfinite
)

// rangeInfiniteFlags is indexed by bound: lower, then upper.
var rangeInfiniteFlags = [2]byte{rangeLowerInfinite, rangeUpperInfinite}

// convertRange converts a RangeType of m: its type OID, the finite bounds, and the flags.
func (m member) convertRange(dst, data []byte, maxSize int) ([]byte, error) {
	if len(data) < 5 {
		return nil, newMalformedError("range", data)
	}
	reader := TupleReader{data: data[4 : len(data)-1], count: 2}
	return m.convertBounds(dst, &reader, data[len(data)-1], maxSize)
}

func (m member) convertBounds(dst []byte, reader *TupleReader, flags byte, maxSize int) ([]byte, error) {
	dst = append(dst, flags)
	var err error
	for _, infinite := range rangeInfiniteFlags {
		if flags&(rangeEmpty|infinite) == 0 && err == nil {
			dst, err = m.convertNext(dst, reader, maxSize)
		}
	}
	return dst, err
}

// convertMultirange converts a MultirangeType of m: its type OID, the range count, an index with
// an entry for each range but the first, the flags of all ranges, and their bounds. The bounds of
// each range are aligned, so reading them in order needs no index.
func (m member) convertMultirange(dst, data []byte, maxSize int) ([]byte, error) {
	c := cursor{rest: data}
	c.readBytes(4)
	rangeCount := c.readStored(4)
	c.readBytes(4 * max(rangeCount-1, 0))
	allFlags := c.readBytes(rangeCount)
	if c.hasFailed {
		return nil, newMalformedError("multirange", data)
	}
	// The type OID ends at an 8-byte boundary of the varlena.
	reader := TupleReader{data: data[4:], count: 2 * rangeCount, offset: len(data) - 4 - len(c.rest)}
	dst = sendOrder.AppendUint32(dst, uint32(rangeCount))
	for _, flags := range allFlags {
		reader.offset = alignOffset(reader.offset, int(m.storage.Alignment))
		var start int
		var err error
		dst, start = reserveLength(dst)
		if dst, err = m.convertBounds(dst, &reader, flags, maxSize); err != nil {
			return nil, err
		}
		setLength(dst, start)
	}
	return dst, nil
}

func appendRangeText(dst []byte, subtype *schema.Type, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	flags := byte(c.readSent(1))
	if flags&rangeEmpty != 0 {
		return c.finish(append(dst, "empty"...), "range")
	}
	dst = append(dst, "(["[flags/rangeLowerInclusive&1])
	for index, infinite := range rangeInfiniteFlags {
		dst = appendSeparator(dst, index, ",")
		if flags&infinite != 0 {
			continue
		}
		var err error
		if dst, err = appendMemberText(dst, subtype, c.readBytes(c.readSent(4)), `,"\()[]`+whitespace, '"'); err != nil {
			return nil, err
		}
	}
	return c.finish(append(dst, ")]"[flags/rangeUpperInclusive&1]), "range")
}

func appendMultirangeText(dst []byte, rangeType *schema.Type, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	rangeCount := c.readSent(4)
	dst = append(dst, '{')
	for index := 0; index < rangeCount && !c.hasFailed; index++ {
		var err error
		if dst, err = AppendText(appendSeparator(dst, index, ","), rangeType, c.readBytes(c.readSent(4))); err != nil {
			return nil, err
		}
	}
	return c.finish(append(dst, '}'), "multirange")
}
