package target

// preloadCount is the number of narrow tuples that fit the CPU's first-level cache.
const preloadCount = 64

// preloadTuples precedes the encoding of operations[index]. Another CPU has received the tuples, and they are scattered. Parsing
// waits for each cache miss in turn, whereas the misses of this loop overlap. The result keeps the compiler from removing the loads.
//
//go:noinline
func preloadTuples(operations []Operation, index int) (sum byte) { //nolint:unparam // see above
	const cacheLineSize, maxSize = 64, 512
	if index%preloadCount != 0 {
		return 0
	}
	for end := min(index+preloadCount, len(operations)); index < end; index++ {
		tuple := operations[index].GetIdentity()
		for offset := min(len(tuple), maxSize) - 1; offset > 0; offset -= cacheLineSize {
			sum += tuple[0] + tuple[offset]
		}
	}
	return sum
}
