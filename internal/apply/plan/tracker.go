package plan

import "pgfanout/internal/apply/schedule"

// write is the latest change of a key.
type write struct {
	commitIndex schedule.CommitIndex
	index       int32  // of the step, while commit index is the current batch
	uniqueHash  uint64 // of the row's other unique values, or 0 if unknown
}

// minGenerationSize is the number of keys below which a generation is not replaced.
const minGenerationSize = 4096

// tracker maps keys to their latest writes. It has two generations, and discards the older one
// whole once all its commit indexes are complete.
type tracker struct {
	current, previous           map[Key]write
	currentIndex, previousIndex schedule.CommitIndex // the latest commit index in each
	barrier                     schedule.CommitIndex // every key counts as written at this commit index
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
	t.currentIndex = last.commitIndex
}

func (t *tracker) forget(completedIndex schedule.CommitIndex) {
	if t.previousIndex <= completedIndex && len(t.current) >= minGenerationSize {
		discarded := t.previous
		clear(discarded)
		t.previous = t.current
		t.previousIndex = t.currentIndex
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
