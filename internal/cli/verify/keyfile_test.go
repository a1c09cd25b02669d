package verify

import (
	"errors"
	"io"
	"testing"
)

// A damaged key would name a row that is equal on both servers, and so hide a difference.
func TestKeyFileDetectsDamage(t *testing.T) {
	file, err := newKeyFile()
	if err != nil {
		t.Fatal(err)
	}
	defer file.close()
	if err = errors.Join(file.add("(1)"), file.add("(20)"), file.rewind()); err != nil {
		t.Fatal(err)
	}
	contents, err := io.ReadAll(file.reader)
	if err != nil || len(contents) == 0 {
		t.Fatalf("read the file: %d bytes, %v", len(contents), err)
	}
	for bitIndex := range 8 * len(contents) {
		contents[bitIndex/8] ^= 1 << (bitIndex % 8)
		if _, err = file.file.WriteAt(contents, 0); err != nil {
			t.Fatal(err)
		}
		contents[bitIndex/8] ^= 1 << (bitIndex % 8)
		if file.forEachKey(func(string) error { return nil }) == nil {
			t.Fatalf("flip bit %d: expected an error, actual none", bitIndex)
		}
	}
}
