package plan

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// minSortedCount is the number of operations from which several are likely to share a page.
const minSortedCount = 32

// sortByKey orders independent operations by a prefix of the first key column. A backend then visits each page
// once, instead of taking it from another backend's CPU cache for every row.
func sortByKey(table *target.Table, operations []target.Operation) {
	keys := make([]uint64, len(operations))
	var differingBits uint64
	for index := range operations {
		keys[index] = getValuePrefix(operations[index].GetIdentity(), table.Key[0])
		differingBits |= keys[index] ^ keys[0]
	}
	if slices.IsSorted(keys) {
		return
	}
	// Each key loses the bits that all share, and gets its index in the lowest ones.
	indexMask := uint64(1)<<bits.Len(uint(len(keys))) - 1
	for index := range keys {
		keys[index] = keys[index]<<bits.LeadingZeros64(differingBits)&^indexMask | uint64(index)
	}
	slices.Sort(keys)
	unsorted := slices.Clone(operations)
	for index, key := range keys {
		operations[index] = unsorted[key&indexMask]
	}
}

// getValuePrefix returns the first 8 bytes of a column's send format, which is big-endian. Planner.Add has validated tuple.
func getValuePrefix(tuple entry.Tuple, column int) uint64 {
	var value entry.Value
	for range column + 1 {
		value, tuple, _ = tuple.CutValue()
	}
	var prefix [8]byte
	if !value.IsNull() && !value.IsUnchanged() {
		copy(prefix[:], value.GetData())
	}
	return binary.BigEndian.Uint64(prefix[:])
}
