package statefile

import (
	"errors"
	"slices"
	"testing"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
)

func TestEveryDamagedByteIsDetected(t *testing.T) {
	filesystem := vfstest.NewMemory()
	expected := []int{1, 2, 3}
	var actual []int
	if err := errors.Join(Load(filesystem, "state", &actual), Save(filesystem, "state", expected), Load(filesystem, "state", &actual)); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
	}
	data, err := vfs.ReadFile(filesystem, "state")
	if err != nil {
		t.Fatal(err)
	}
	for index := range data {
		damaged := slices.Clone(data)
		damaged[index] ^= 0x80
		if err := vfs.ReplaceFile(filesystem, "state", damaged); err != nil {
			t.Fatal(err)
		}
		if err := Load(filesystem, "state", &actual); !errors.Is(err, ErrCorrupt) {
			t.Errorf("byte %d: expected ErrCorrupt, actual %v", index, err)
		}
	}
}
