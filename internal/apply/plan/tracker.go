package plan

// write is the latest change of a key.
type write struct {
	point      Point
	index      int32  // of the step, while point is the current batch
	uniqueHash uint64 // of the row's other unique values, or 0 if unknown
}

// minGenerationSize is the number of keys below which a generation is not replaced.
const minGenerationSize = 4096

// tracker maps keys to their latest writes. It has two generations, and discards the older one
// whole once all its points have passed.
type tracker struct {
	current, previous           map[Key]write
	currentPoint, previousPoint Point // the latest point in each
	barrier                     Point // every key counts as written at this point
}

func (t *tracker) get(key Key) (write, bool) {
	last, isTracked := t.current[key]
	if !isTracked {
		last, isTracked = t.previous[key]
	}
	return last, isTracked
}

func (t *tracker) set(key Key, last write) {
	if t.current == nil {
		t.current = map[Key]write{}
	}
	t.current[key] = last
	t.currentPoint = last.point
}

func (t *tracker) forget(passed Point) {
	if t.previousPoint <= passed && len(t.current) >= minGenerationSize {
		discarded := t.previous
		clear(discarded)
		t.previous = t.current
		t.previousPoint = t.currentPoint
		t.current = discarded
	}
}

func (t *tracker) takeKeys(dst []Key) []Key {
	for key := range t.current {
		dst = append(dst, key)
	}
	clear(t.current)
	if len(dst) > minGenerationSize {
		t.current = nil
	}
	return dst
}
