package largerow

import (
	"math/bits"
	"sync"
)

// bufferPools holds the buffers of capacity 1<<index. If hundreds of streams allocated one for each row below
// MinSize, PrepareAllocation would collect continuously.
var bufferPools = make([]sync.Pool, bits.Len(MinSize))

// AcquireBuffer returns an empty buffer with room for size bytes, or nil from MinSize on.
func AcquireBuffer(size int) []byte {
	if size >= MinSize {
		return nil
	}
	index := bits.Len(uint(size))
	if buffer, isPooled := bufferPools[index].Get().(*[]byte); isPooled {
		return *buffer
	}
	PrepareAllocation(1 << index)
	return make([]byte, 0, 1<<index)
}

// ReleaseBuffer allows the reuse of a result of AcquireBuffer.
func ReleaseBuffer(buffer []byte) {
	if buffer != nil {
		bufferPools[bits.Len(uint(cap(buffer)))-1].Put(new(buffer))
	}
}
