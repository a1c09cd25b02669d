package changelog

import (
	"sync"

	"pgfanout/internal/base/pg"
)

// seekPoint is a block from which all entries above lsn can be read, and the definitions there.
type seekPoint struct {
	offset int64
	lsn    pg.LSN
	definitions
	definitionCount definitionCount
}

// seekCache holds the results of the last seeks. A seek that continues from one need not parse the segment's
// schema again, which matters to a stream that reads one Prepare entry for each verdict.
type seekCache struct {
	mutex     sync.Mutex
	points    [4]seekPoint // few, because each can retain a whole schema
	nextIndex int
}

// findPoint returns the last known point of a segment from which the entries above after can be read.
func (c *seekCache) findPoint(start segment, after pg.LSN) seekPoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	best := seekPoint{offset: start.offset}
	for _, point := range c.points {
		if point.offset > best.offset && point.lsn <= after {
			best = point
		}
	}
	return best
}

func (c *seekCache) addPoint(point seekPoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.points[c.nextIndex] = point
	c.nextIndex = (c.nextIndex + 1) % len(c.points)
}
