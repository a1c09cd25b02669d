package rowfile

import (
	"bytes"
	"errors"
	"testing"

	"pgfanout/internal/base/codec"
)

func readMessages(position *Position, file []byte, index int) (string, error) {
	block, err := position.ReadBlock(nil, bytes.NewReader(file), index)
	if err != nil {
		return "", err
	}
	messages, err := DecodeBlock(nil, block)
	return string(messages), err
}

func TestBlocksAreReadInAnyOrder(t *testing.T) {
	expected := []string{"first", "second", "", "fourth"}
	var file []byte
	for index, messages := range expected {
		file = AppendBlock(file, []byte(messages), index)
	}
	var position Position
	for _, index := range []int{0, 3, 3, 1, 2, 0} {
		if actual, err := readMessages(&position, file, index); err != nil || actual != expected[index] {
			t.Errorf("block %d: expected %q, actual %q and error %v", index, expected[index], actual, err)
		}
	}
}

func TestCorruptionIsReported(t *testing.T) {
	file := AppendBlock(nil, []byte("messages"), 0)
	corruptFiles := [][]byte{AppendBlock(nil, []byte("messages"), 1)}
	for offset := range file {
		flipped := bytes.Clone(file)
		flipped[offset] ^= 1
		corruptFiles = append(corruptFiles, flipped, file[:offset])
	}
	for _, corrupt := range corruptFiles {
		if _, err := readMessages(&Position{}, corrupt, 0); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("file %x: expected codec.ErrMalformed, actual %v", corrupt, err)
		}
	}
}
