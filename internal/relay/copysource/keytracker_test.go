package copysource

import "testing"

func TestBloomFilterAllocatesBitsOnlyForManyHashes(t *testing.T) {
	t.Parallel()
	const multiplier = 0x9e3779b97f4a7c15
	var filter bloomFilter
	for count := uint64(1); count <= 2*maxExactHashCount; count++ {
		filter.addHash(count * multiplier)
		if expected, actual := count > maxExactHashCount, filter.bits != nil; actual != expected {
			t.Fatalf("allocation of the bits after %d hashes: expected %t, actual %t", count, expected, actual)
		}
	}
	for count := uint64(1); count <= 3*maxExactHashCount; count++ {
		if expected, actual := count <= 2*maxExactHashCount, filter.mayContainHash(count*multiplier); actual != expected {
			t.Fatalf("mayContainHash of hash %d: expected %t, actual %t", count, expected, actual)
		}
	}
}
