package target

import (
	"hash/maphash"
	"sync/atomic"

	"pgfanout/internal/format/entry"
)

const (
	hotRowSlotCount = 1 << 16
	// minHotChangeCount is the number of versions from which an index scan can cost more than a hint.
	minHotChangeCount = 24
	// changeCountMask selects the counter of a slot. Its other bits are those of a key's hash.
	changeCountMask = 0xff
)

var hotRowSeed = maphash.MakeSeed()

// HotRowDetector finds the rows that change often, in constant memory. Each slot counts the changes of one key, less
// those of the other keys with that slot, one of which replaces it at zero. It is safe for concurrent use, and a
// count that is lost costs only time.
type HotRowDetector struct {
	slots [hotRowSlotCount]atomic.Uint32
}

// recordChange reports whether the row with keyHash is hot.
func (d *HotRowDetector) recordChange(keyHash uint64) (isHot bool) {
	slot := &d.slots[keyHash%hotRowSlotCount]
	fingerprint := uint32(keyHash>>32) &^ changeCountMask
	value := slot.Load()
	switch count := value & changeCountMask; {
	case value-count == fingerprint:
		slot.Store(fingerprint | min(count+1, changeCountMask))
		return count >= minHotChangeCount
	case count > 1:
		slot.Store(value - 1)
	default:
		slot.Store(fingerprint | 1)
	}
	return false
}

// recordOperations reports whether one of operations finds a hot row. It overwrites values, which has an element for each column.
func (d *HotRowDetector) recordOperations(t *Table, operations []Operation, values []entry.Value) (hasHotRow bool) {
	for index := range operations {
		tuple := operations[index].Old
		if len(tuple) == 0 {
			tuple = operations[index].New
		}
		if tuple.Split(values) != nil {
			continue // the statement's parameters report it
		}
		keyHash := uint64(t.OID)
		for _, column := range t.Key {
			keyHash = keyHash*31 + maphash.Bytes(hotRowSeed, values[column])
		}
		hasHotRow = d.recordChange(keyHash) || hasHotRow
	}
	return hasHotRow
}
