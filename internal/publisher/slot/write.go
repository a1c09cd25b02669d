package slot

import (
	"time"

	"pgfanout/internal/base/pg"
)

const (
	// An advance of less than minWriteDistance is written at most every minWriteInterval.
	minWriteDistance = 256 << 10
	minWriteInterval = time.Second
	// While one transaction stays open, the interval is its age divided by ageDivisor, so the number of
	// writes is logarithmic. The distance is the retention limit divided by limitDivisor.
	ageDivisor       = 4
	limitDivisor     = 64
	maxWriteDistance = 1 << 30
)

// WritePolicy decides which progress is stored. Each write produces WAL, which advances the slots again,
// and row versions, which an open or prepared transaction keeps from being pruned. Such a transaction also
// retains the log from its start, so progress would free nothing.
type WritePolicy struct {
	// ActivityLSN is the end of the last transaction that was not a relay's.
	ActivityLSN pg.LSN
	// IsDue permits a write of less than MinDistance.
	IsDue       bool
	MinDistance pg.LSN
}

// GetWriteLimits returns the interval and the distance of writes, for the age of the publisher's oldest
// transaction and the lower of max_slot_lag and max_log_size.
func GetWriteLimits(transactionAge time.Duration, retentionLimit int64) (time.Duration, pg.LSN) {
	if interval := transactionAge / ageDivisor; interval > minWriteInterval {
		return interval, pg.LSN(min(max(retentionLimit/limitDivisor, minWriteDistance), maxWriteDistance))
	}
	return minWriteInterval, minWriteDistance
}

// ShouldWrite reports whether next, a result of current.Advance, is stored.
func (p WritePolicy) ShouldWrite(current, next Slot) bool {
	isRequired := func(currentLSN, nextLSN pg.LSN) bool {
		return nextLSN >= currentLSN+p.MinDistance || (p.IsDue && currentLSN < min(nextLSN, p.ActivityLSN))
	}
	return current.State != next.State || isRequired(current.ConfirmedLSN, next.ConfirmedLSN) || isRequired(current.RestartLSN, next.RestartLSN)
}
