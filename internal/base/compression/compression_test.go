package compression

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestDecompressRestoresMessages(t *testing.T) {
	incompressible := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	for _, messages := range [][]byte{nil, []byte("m"), bytes.Repeat([]byte("row"), 1000), incompressible} {
		payload, hasPrefix := bytes.CutPrefix(Compress([]byte("prefix"), messages), []byte("prefix"))
		if maxSize := GetMaxSize(len(messages)); !hasPrefix || len(payload) > maxSize {
			t.Errorf("Compress: expected the prefix and at most %d bytes, actual %t and %d", maxSize, hasPrefix, len(payload))
		}
		if actual, err := Decompress([]byte("stale"), payload, len(messages)); err != nil || !bytes.Equal(actual, messages) {
			t.Errorf("Decompress: expected the original %d bytes, actual %d bytes and error %v", len(messages), len(actual), err)
		}
	}
}

func TestDecompressRejectsWrongSize(t *testing.T) {
	payload := Compress(nil, make([]byte, 1000))
	for _, size := range []int{0, 999, 1001} {
		if _, err := Decompress(nil, payload, size); err == nil {
			t.Errorf("size %d for a payload of 1000 bytes: expected an error", size)
		}
	}
}
