package plan

import (
	"math/bits"
	"slices"

	"pgfanout/internal/apply/schedule"
)

// write is the latest change of a key.
type write struct {
	commitIndex schedule.CommitIndex
	index       int32  // of the step, while commit index is the current batch
	uniqueHash  uint64 // of the row's other unique values, or 0 if unknown
}

const (
	minSlotCount = 16
	// minForgottenCount is the number of keys below which a tracker forgets none.
	minForgottenCount = 8192
)

// slot is free if its commitIndex is 0.
type slot struct {
	key Key
	write
}

// tracker maps keys to their latest writes. It is a hash table with linear probing, so a key costs one cache miss;
// built-in maps took 45% of the planning goroutine. It drops the complete writes when it is rebuilt.
type tracker struct {
	slots                       []slot
	keyCount                    int
	latestIndex, completedIndex schedule.CommitIndex
	barrier                     schedule.CommitIndex // every key counts as written at this commit index
}

// findSlot returns the slot of key, or the free one that it would get.
func (t *tracker) findSlot(key Key) *slot {
	for index, _ := bits.Mul64(uint64(key), uint64(len(t.slots))); ; index++ {
		if index == uint64(len(t.slots)) {
			index = 0
		}
		if found := &t.slots[index]; found.key == key || found.commitIndex == 0 {
			return found
		}
	}
}

func (t *tracker) get(key Key) (write, bool) {
	if t.keyCount == 0 {
		return write{}, false
	}
	last := t.findSlot(key).write
	return last, last.commitIndex != 0
}

func (t *tracker) set(key Key, last write) {
	if 3*t.keyCount >= 2*len(t.slots) {
		t.rebuildSlots()
	}
	found := t.findSlot(key)
	if found.commitIndex == 0 {
		t.keyCount++
	}
	*found = slot{key: key, write: last}
	t.latestIndex = last.commitIndex
}

// rebuildSlots leaves at most a third of the slots in use.
func (t *tracker) rebuildSlots() {
	var droppedIndex schedule.CommitIndex
	if t.keyCount >= minForgottenCount {
		droppedIndex = t.completedIndex
	}
	kept := t.slots[:0]
	for _, old := range t.slots {
		if old.commitIndex > droppedIndex {
			kept = append(kept, old)
		}
	}
	if count := max(minSlotCount, 3*len(kept)); count <= len(t.slots) && len(t.slots) <= 2*count {
		kept = slices.Clone(kept)
	} else {
		t.slots = make([]slot, count)
	}
	// A new page that is read before it is written faults twice, and the second fault interrupts the other threads.
	clear(t.slots)
	t.keyCount = len(kept)
	for _, old := range kept {
		*t.findSlot(old.key) = old
	}
}

// pruneCompleted does not affect the writes after the call.
func (t *tracker) pruneCompleted(completedIndex schedule.CommitIndex) {
	t.completedIndex = min(completedIndex, t.latestIndex)
}

func (t *tracker) takeKeys(dst []Key, earlier *tracker) []Key {
	for _, taken := range t.slots {
		if taken.commitIndex == 0 {
			continue
		}
		dst = append(dst, taken.key)
		if last, isWritten := earlier.get(taken.key); isWritten && last.uniqueHash != taken.uniqueHash {
			earlier.findSlot(taken.key).uniqueHash = 0
		}
	}
	if len(t.slots) > minSlotCount {
		t.slots = nil
	}
	clear(t.slots)
	t.keyCount = 0
	return dst
}
