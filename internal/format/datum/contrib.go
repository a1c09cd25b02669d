package datum

// The bits of an HStore's header and of an HEntry.
const (
	hstoreCountMask    = 1<<28 - 1
	hstoreIsNewVersion = 1 << 31
	hstoreOffsetMask   = 1<<30 - 1
	hstoreIsNull       = 1 << 30
)

// cubeIsPoint is set in a cube's header if it has one corner. The other bits count dimensions.
const cubeIsPoint = 1 << 31

// convertHstore converts an HStore: a header, the end offset of each key and each value, and their
// bytes. The format of PostgreSQL 8.4, which lacks hstoreIsNewVersion, is rejected.
func convertHstore(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	header := c.readStored(4)
	pairCount := header & hstoreCountMask
	if pairCount > 0 && header&hstoreIsNewVersion == 0 {
		c.fail()
	}
	entries := cursor{rest: c.readBytes(8 * pairCount)}
	dst = sendOrder.AppendUint32(dst, uint32(pairCount))
	for start := 0; len(entries.rest) > 0; {
		entry := entries.readStored(4)
		text := c.readBytes(entry&hstoreOffsetMask - start)
		start += len(text)
		if entry&hstoreIsNull != 0 {
			dst = sendOrder.AppendUint32(dst, nullLength)
		} else {
			dst = append(sendOrder.AppendUint32(dst, uint32(len(text))), text...)
		}
	}
	c.readBytes(len(c.rest)) // the server may leave unused space
	return c.finish(dst, "hstore")
}

func appendHstoreText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	for index, pairCount := 0, c.readSent(4); index < pairCount && !c.hasFailed; index++ {
		dst = append(appendQuoted(appendSeparator(dst, index, ", "), c.readBytes(c.readSent(4)), '"', '\\'), "=>"...)
		if value, isNull := c.readPrefixed(); isNull {
			dst = append(dst, "NULL"...)
		} else {
			dst = appendQuoted(dst, value, '"', '\\')
		}
	}
	return c.finish(dst, "hstore")
}

// convertLtree converts an ltree: the label count, then each label's length and bytes, 8-byte aligned.
func convertLtree(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	labelCount := c.readStored(2)
	c.readBytes(2)
	dst = append(dst, textVersion)
	for index := 0; index < labelCount && !c.hasFailed; index++ {
		length := c.readStored(2)
		dst = append(appendSeparator(dst, index, "."), c.readBytes(length)...)
		c.readBytes(alignOffset(2+length, 8) - 2 - length)
	}
	return c.finish(dst, "ltree")
}

// convertCube converts an NDBOX: a header, then the coordinates of one or two corners.
func convertCube(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	header := c.readStored(4)
	size := (header &^ cubeIsPoint) * coordinateSize
	if header&cubeIsPoint == 0 {
		size *= 2
	}
	dst = appendSwapped(sendOrder.AppendUint32(dst, uint32(header)), c.readBytes(size), coordinateSize)
	return c.finish(dst, "cube")
}

func appendCubeText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	header := c.readSent(4)
	cornerSize := (header &^ cubeIsPoint) * coordinateSize
	dst = appendFloatList(append(dst, '('), c.readBytes(cornerSize), coordinateSize, ", ")
	if header&cubeIsPoint == 0 {
		dst = appendFloatList(append(dst, "),("...), c.readBytes(cornerSize), coordinateSize, ", ")
	}
	return c.finish(append(dst, ')'), "cube")
}
