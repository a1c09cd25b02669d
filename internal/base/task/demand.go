package task

import (
	"sync"
	"sync/atomic"
	"time"
)

// Demand tells one goroutine that others want its periodic work without a delay, until a deadline. The zero value has no demand.
type Demand struct {
	deadline atomic.Pointer[time.Time]
	once     sync.Once
	signal   chan struct{}
}

// Announce sets the deadline, and wakes the goroutine.
func (d *Demand) Announce(deadline time.Time) {
	d.deadline.Store(&deadline)
	select {
	case d.getSignal() <- struct{}{}:
	default:
	}
}

// IsActive reports whether the deadline is in the future.
func (d *Demand) IsActive() bool {
	deadline := d.deadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

// GetSignal returns the channel that receives a value after Announce.
func (d *Demand) GetSignal() <-chan struct{} { return d.getSignal() }

func (d *Demand) getSignal() chan struct{} {
	d.once.Do(func() { d.signal = make(chan struct{}, 1) })
	return d.signal
}
