package wal

import (
	"math/rand/v2"
	"testing"
)

func TestChecksumEqualsPortableChecksum(t *testing.T) {
	data := make([]byte, 1200)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for start := range len(data) - recordHeaderSize + 1 {
		expected := computePortableChecksum(data[start:])
		actual := computeChecksum(data[start:])
		if expected != actual {
			t.Fatalf("length %d: expected 0x%08x, actual 0x%08x", len(data)-start, expected, actual)
		}
	}
}
