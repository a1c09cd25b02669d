// Package largerow bounds the memory that a process uses for large rows.
//
// Each stage needs a row twice at most, as its input and its output. Stages reserve that from one
// budget, so rows above half of it are processed one at a time. The holder of a reservation must not
// wait for another process. The garbage collector would let the heap double before it frees such
// buffers, so their allocation starts a collection.
package largerow

import (
	"context"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// MinSize is the size from which a row is large.
	MinSize = 4 << 20

	budgetSize = 64 << 20
	// collectionInterval is the size of the large allocations between two collections.
	collectionInterval = 32 << 20
	// minCountedSize is the size from which an allocation counts towards that interval.
	minCountedSize = 512 << 10
)

var (
	budget          = semaphore.NewWeighted(budgetSize)
	allocationMutex sync.Mutex // guards allocatedSize
	allocatedSize   int        // since the last collection
)

// Reservation is one goroutine's part of the budget. The zero value holds nothing.
type Reservation struct {
	size int64
}

// Acquire waits until the reservation covers a row of rowSize bytes. It does nothing below MinSize.
func (r *Reservation) Acquire(ctx context.Context, rowSize int) error {
	size := min(2*int64(rowSize), budgetSize)
	if rowSize < MinSize || size <= r.size {
		return nil
	}
	r.Release() // two holders that wait for more would deadlock
	if err := budget.Acquire(ctx, size); err != nil {
		return err
	}
	r.size = size
	return nil
}

// IsPaused reports whether the reservation has a part of the budget.
func (r *Reservation) IsPaused() bool { return r.size > 0 }

// Release returns the reservation to the budget. The caller must have dropped its references to the row.
func (r *Reservation) Release() {
	if r.IsPaused() {
		budget.Release(r.size)
		r.size = 0
	}
}

// PrepareAllocation frees the buffers of earlier large rows before an allocation of size bytes. Other
// callers wait meanwhile, because they can allocate faster than the collector frees.
func PrepareAllocation(size int) {
	if size < minCountedSize {
		return
	}
	allocationMutex.Lock()
	defer allocationMutex.Unlock()
	if allocatedSize += size; allocatedSize >= collectionInterval {
		allocatedSize = 0
		debug.FreeOSMemory()
	}
}

// GrowBuffer is slices.Grow for a buffer that may hold a large row.
func GrowBuffer(buffer []byte, count int) []byte {
	size := len(buffer) + count
	if size <= cap(buffer) || size < MinSize {
		return slices.Grow(buffer, count)
	}
	const spareSize = 64 << 10 // for the small values that follow
	PrepareAllocation(size)
	return slices.Grow(buffer, count+spareSize)
}
