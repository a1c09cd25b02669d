package copysource

import (
	"fmt"
	"slices"
	"testing"
)

func TestKeySetYieldsEachKeyOnceWithinItsSize(t *testing.T) {
	const keyCount, maxSize, chunkLength = 1000, 100 * keyOverhead, 64
	changed := newKeySet(t.TempDir(), maxSize)
	defer changed.close()
	var expected, actual []string
	for index := range keyCount {
		expected = append(expected, fmt.Sprintf("%04d", index))
	}
	for index := range 3 * keyCount {
		if err := changed.addKey([]byte(expected[index*7%keyCount])); err != nil || changed.size > maxSize {
			t.Fatalf("size: expected at most %d, actual %d, error %v", maxSize, changed.size, err)
		}
	}
	err := changed.visitChunks(chunkLength, func(keys []string) error {
		if len(keys) > chunkLength {
			t.Errorf("chunk length: expected at most %d, actual %d", chunkLength, len(keys))
		}
		actual = append(actual, keys...)
		return nil
	})
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("expected %d distinct sorted keys, actual %v, error %v", keyCount, actual, err)
	}
}

func TestKeySetDetectsDamage(t *testing.T) {
	keys := newKeySet(t.TempDir(), 3*keyOverhead)
	defer keys.close()
	for _, key := range []string{"alpha", "beta", "gamma"} {
		if err := keys.addKey([]byte(key)); err != nil {
			t.Fatal(err)
		}
	}
	stored := make([]byte, keys.runOffsets[1])
	if _, err := keys.file.ReadAt(stored, 0); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := keys.file.WriteAt(damaged, 0); err != nil {
			t.Fatal(err)
		}
		if err := keys.visitChunks(1, func([]string) error { return nil }); err == nil {
			t.Errorf("bit %d: expected an error", bit)
		}
	}
}
