package largerow

import "testing"

func TestReusedBufferIsEmptyAndLargeEnough(t *testing.T) {
	for _, size := range []int{0, 1023, 1024, 2047, 1025, 2048, 1, MinSize - 1} {
		buffer := AcquireBuffer(size)
		if len(buffer) != 0 || cap(buffer) < size {
			t.Errorf("size %d: actual length %d and capacity %d", size, len(buffer), cap(buffer))
		}
		ReleaseBuffer(buffer)
	}
	if buffer := AcquireBuffer(MinSize); buffer != nil {
		t.Errorf("size MinSize: expected nil, actual capacity %d", cap(buffer))
	}
}
