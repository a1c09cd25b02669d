package compression

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

// FuzzCompressFast also requires that a damaged payload causes no panic.
func FuzzCompressFast(f *testing.F) {
	random := make([]byte, 3*maxPieceSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	digits := hex.AppendEncode(nil, random)
	for index, messages := range [][]byte{nil, {1}, make([]byte, 1<<20), random, digits, append(digits[:maxPieceSize:maxPieceSize], random...)} {
		f.Add(messages, uint(index*3))
	}
	f.Fuzz(func(t *testing.T, messages []byte, offset uint) {
		fast := CompressFast([]byte{0}, messages)[1:]
		for _, payload := range [][]byte{fast, Compress(nil, messages)} {
			if actual, err := Decompress(make([]byte, 100), payload, len(messages)); err != nil || !bytes.Equal(actual, messages) {
				t.Fatalf("expected the %d compressed bytes, actual %d bytes and error %v", len(messages), len(actual), err)
			}
			if _, err := Decompress(nil, payload, len(messages)+1); err == nil {
				t.Fatal("expected an error for another size")
			}
		}
		if bytes.Equal(messages, digits) && len(fast) > len(digits)*6/10 {
			t.Errorf("hexadecimal digits: expected about half of %d bytes, actual %d", len(digits), len(fast))
		}
		offset %= uint(len(fast))
		if _, err := Decompress(nil, fast[:max(1, offset)], len(messages)); err == nil {
			t.Fatalf("expected an error for the first %d of %d bytes", offset, len(fast))
		}
		fast[offset]++
		_, _ = Decompress(nil, fast, len(messages))
	})
}
