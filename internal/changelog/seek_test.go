package changelog

import (
	"testing"

	"pgfanout/internal/base/pg"
)

func TestSeekCacheReturnsLastPointAtOrBelowLSN(t *testing.T) {
	var cache seekCache
	for _, point := range []seekPoint{{offset: 50, lsn: 5}, {offset: 300, lsn: 30}, {offset: 200, lsn: 20}} {
		cache.addPoint(point)
	}
	for after, expected := range map[pg.LSN]int64{19: 100, 20: 200, 29: 200, 30: 300} {
		if actual := cache.findPoint(segment{offset: 100, lsn: 10}, after).offset; actual != expected {
			t.Errorf("offset for LSN %d: expected %d, actual %d", after, expected, actual)
		}
	}
}
