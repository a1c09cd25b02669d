package netio

import (
	"bytes"
	"slices"
	"testing"
)

func TestWriteWithProgress(t *testing.T) {
	data := bytes.Repeat([]byte("abcde"), progressChunkSize/2)
	var written bytes.Buffer
	var actual []int
	err := WriteWithProgress(&written, data, func() { actual = append(actual, written.Len()) })
	expected := []int{progressChunkSize, 2 * progressChunkSize}
	if err != nil || !bytes.Equal(written.Bytes(), data) || !slices.Equal(actual, expected) {
		t.Errorf("expected %d bytes with progress at %v, actual %d with progress at %v, error %v", len(data), expected, written.Len(), actual, err)
	}
}
