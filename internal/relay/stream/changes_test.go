package stream

import (
	"strconv"
	"testing"

	"pgfanout/internal/format/entry"
)

func TestKeySetYieldsEachKeyOnceWithinItsSize(t *testing.T) {
	const keyCount, maxSize = 1000, 100 * keyOverhead
	counts := map[string]int{}
	changed := newKeySet(maxSize)
	for hasInterval := true; hasInterval; hasInterval = changed.startNextInterval() {
		for index := range 2 * keyCount {
			changed.addKey(entry.Tuple(strconv.Itoa(index % keyCount)))
			if changed.size > maxSize {
				t.Fatalf("size: expected at most %d, actual %d", maxSize, changed.size)
			}
		}
		for key := range changed.keys {
			counts[key]++
		}
	}
	for index := range keyCount {
		if count := counts[strconv.Itoa(index)]; count != 1 {
			t.Fatalf("key %d: expected in 1 interval, actual %d", index, count)
		}
	}
}
