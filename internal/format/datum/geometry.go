package datum

import (
	"slices"
	"strings"
)

const (
	coordinateSize = 8
	pointSize      = 2 * coordinateSize
	pointPattern   = "(#,#)"
)

// newGeometricType describes a type made of coordinates. Its text is pattern, with a coordinate in
// place of each #.
func newGeometricType(pattern string) *baseType {
	return newStructType(func(dst, data []byte) ([]byte, error) {
		return appendCoordinates(dst, pattern, data), nil
	}, slices.Repeat([]int{coordinateSize}, strings.Count(pattern, "#"))...)
}

func appendCoordinates(dst []byte, pattern string, data []byte) []byte {
	for _, character := range []byte(pattern) {
		if character == '#' {
			dst = appendFloat(dst, data[:coordinateSize])
			data = data[coordinateSize:]
		} else {
			dst = append(dst, character)
		}
	}
	return dst
}

// convertPath converts a PATH: point count, closed flag, padding and points.
func convertPath(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	pointCount := c.readStored(4)
	isClosed := c.readStored(4)
	c.readBytes(4)
	return c.finish(convertPoints(append(dst, byte(isClosed)), &c, pointCount), "path")
}

// convertPolygon converts a POLYGON: point count, bounding box and points.
func convertPolygon(dst, data []byte, _ int) ([]byte, error) {
	c := cursor{rest: data}
	pointCount := c.readStored(4)
	c.readBytes(2 * pointSize)
	return c.finish(convertPoints(dst, &c, pointCount), "polygon")
}

func convertPoints(dst []byte, c *cursor, pointCount int) []byte {
	return appendSwapped(sendOrder.AppendUint32(dst, uint32(pointCount)), c.readBytes(pointCount*pointSize), coordinateSize)
}

func appendPathText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	brackets := "[]"
	if isClosed := c.readSent(1) != 0; isClosed {
		brackets = "()"
	}
	return c.finish(appendPointsText(dst, &c, brackets), "path")
}

func appendPolygonText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	return c.finish(appendPointsText(dst, &c, "()"), "polygon")
}

func appendPointsText(dst []byte, c *cursor, brackets string) []byte {
	points := c.readBytes(c.readSent(4) * pointSize)
	dst = append(dst, brackets[0])
	for offset := 0; offset < len(points); offset += pointSize {
		dst = appendCoordinates(appendSeparator(dst, offset, ","), pointPattern, points[offset:])
	}
	return append(dst, brackets[1])
}
