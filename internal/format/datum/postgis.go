package datum

import "fmt"

// The flags in the header of PostGIS's GSERIALIZED.
const (
	spatialHasZ       = 0x01
	spatialHasM       = 0x02
	spatialHasBox     = 0x04
	spatialIsGeodetic = 0x08
	// spatialHasExtension is two flags: version 2, and 8 more bytes of flags.
	spatialHasExtension = 0x40 | 0x10
)

// The flags in the type word of extended well-known binary (EWKB), which is the send format.
const (
	ewkbHasZ    = 0x80000000
	ewkbHasM    = 0x40000000
	ewkbHasSRID = 0x20000000
)

// The stored kinds of shape that are not collections.
const (
	shapePoint          = 1
	shapeLine           = 2
	shapePolygon        = 3
	shapeCircularString = 8
	shapeTriangle       = 14
)

// ewkbKinds is indexed by the stored kind.
var ewkbKinds = [...]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 17, 16}

// spatialType describes geometry and geography.
var spatialType = &baseType{convert: convertSpatial, appendText: appendSpatialText}

// shapeWriter converts the shapes of one value to little-endian EWKB.
type shapeWriter struct {
	cursor
	dst            []byte
	dimensionFlags uint32
	dimensionCount int
}

// convertSpatial converts a GSERIALIZED: a 21-bit SRID in 3 bytes, the flags, optional further flags,
// an optional bounding box, and the shape.
func convertSpatial(dst, data []byte, _ int) ([]byte, error) {
	w := shapeWriter{cursor: cursor{rest: data}, dst: dst, dimensionCount: 2}
	srid := uint32(w.readSent(3)) & (1<<21 - 1)
	flags := w.readSent(1)
	if flags&spatialHasZ != 0 {
		w.dimensionFlags |= ewkbHasZ
		w.dimensionCount++
	}
	if flags&spatialHasM != 0 {
		w.dimensionFlags |= ewkbHasM
		w.dimensionCount++
	}
	if flags&spatialHasExtension == spatialHasExtension {
		w.readBytes(8)
	}
	switch {
	case flags&spatialHasBox == 0:
	case flags&spatialIsGeodetic != 0:
		w.readBytes(2 * 4 * 3)
	default:
		w.readBytes(2 * 4 * w.dimensionCount)
	}
	w.writeShape(srid, 0)
	return w.finish(w.dst, "geometry")
}

// writeShape converts a kind, a count, and that many points, rings or shapes. An SRID of 0 is omitted.
func (w *shapeWriter) writeShape(srid uint32, depth int) {
	kind := w.readStored(4)
	count := w.readStored(4)
	if kind == 0 || kind >= len(ewkbKinds) || depth > maxValueDepth {
		w.fail()
		return
	}
	w.writeHeader(ewkbKinds[kind], srid)
	switch {
	case kind == shapePoint && count == 0:
		const quietNaN = 0x7FF8 << 48
		for range w.dimensionCount {
			w.dst = diskOrder.AppendUint64(w.dst, quietNaN)
		}
	case kind == shapePoint:
		w.writePoints(1)
	case kind == shapeLine || kind == shapeCircularString:
		w.writePointList(count)
	case kind == shapeTriangle && count > 0:
		w.writeCount(1)
		w.writePointList(count)
	case kind == shapePolygon:
		w.writeRings(count)
	default:
		w.writeCount(count)
		for ; count > 0 && !w.hasFailed; count-- {
			w.writeShape(0, depth+1)
		}
	}
}

func (w *shapeWriter) writeHeader(kind, srid uint32) {
	const littleEndian = 1
	w.dst = append(w.dst, littleEndian)
	if srid == 0 {
		w.dst = diskOrder.AppendUint32(w.dst, kind|w.dimensionFlags)
		return
	}
	w.dst = diskOrder.AppendUint32(w.dst, kind|w.dimensionFlags|ewkbHasSRID)
	w.dst = diskOrder.AppendUint32(w.dst, srid)
}

// writeRings converts the point counts of all rings, which are padded to 8 bytes, and their points.
func (w *shapeWriter) writeRings(ringCount int) {
	pointCounts := cursor{rest: w.readBytes(4 * ringCount)}
	w.readBytes(ringCount % 2 * 4)
	w.writeCount(ringCount)
	for len(pointCounts.rest) > 0 {
		w.writePointList(pointCounts.readStored(4))
	}
}

func (w *shapeWriter) writePointList(count int) {
	w.writeCount(count)
	w.writePoints(count)
}

func (w *shapeWriter) writeCount(count int) { w.dst = diskOrder.AppendUint32(w.dst, uint32(count)) }

func (w *shapeWriter) writePoints(count int) {
	w.dst = append(w.dst, w.readBytes(8*w.dimensionCount*count)...)
}

func appendSpatialText(dst, data []byte) ([]byte, error) { return fmt.Appendf(dst, "%X", data), nil }
