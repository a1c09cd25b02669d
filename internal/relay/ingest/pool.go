package ingest

import "context"

// pool lends a bounded number of items. It creates them on demand, so a relay that keeps up uses few.
// One goroutine acquires them, and any may release them.
type pool[T any] struct {
	free         chan T
	create       func() T
	createdCount int
}

func newPool[T any](maxCount int, create func() T) *pool[T] {
	return &pool[T]{free: make(chan T, maxCount), create: create}
}

func (p *pool[T]) acquire(ctx context.Context) (item T, err error) {
	if len(p.free) == 0 && p.createdCount < cap(p.free) {
		p.createdCount++
		return p.create(), nil
	}
	select {
	case item = <-p.free:
		return item, nil
	case <-ctx.Done():
		return item, ctx.Err()
	}
}

// countAcquired may be called only by the goroutine that acquires.
func (p *pool[T]) countAcquired() int { return p.createdCount - len(p.free) }

func (p *pool[T]) release(item T) { p.free <- item }
