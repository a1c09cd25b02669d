package plan

import (
	"slices"
	"testing"
)

func TestStoredKeys(t *testing.T) {
	t.Parallel()
	for _, expected := range [][]Key{{}, {1, 1<<64 - 1}} {
		if actual := DecodeKeys(EncodeKeys(expected)); actual == nil || !slices.Equal(actual, expected) {
			t.Errorf("keys: expected %v, actual %#v", expected, actual)
		}
	}
	for _, encoded := range [][]byte{nil, {keyVersionNumber + 1}, {keyVersionNumber, 0}} {
		if actual := DecodeKeys(encoded); actual != nil {
			t.Errorf("keys of %x: expected nil, actual %#v", encoded, actual)
		}
	}
	if actual, expected := hashKey([]byte("a")), Key(0xd24ec4f1a98c6e5b); actual != expected {
		t.Errorf("hashKey of version %d: expected %#x, actual %#x", keyVersionNumber, expected, actual)
	}
}
