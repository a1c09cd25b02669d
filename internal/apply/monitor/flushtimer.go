package monitor

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
)

const (
	// maxFastFlushTime is the duration of store.Flush from which groups of PREPAREs gain more than their wake-ups cost
	// (journal/decisions/transactions-in-doubt.md). Under load, that is a flush of about 500 µs.
	maxFastFlushTime = 900 * time.Microsecond
	// flushSampleCount covers about 3 s of a backlog.
	flushSampleCount = 16
)

// flushTimer estimates how long the subscriber needs for a flush, including the wait for a synchronous standby. It uses the
// least of the recent samples, because the others have also waited for a CPU or for another flush.
type flushTimer struct {
	flushTimes, roundTripTimes []time.Duration
}

func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(samples[max(0, len(samples)+1-flushSampleCount):], sample)
}

// addSample reports whether flushes are fast.
func (t *flushTimer) addSample(flushTime, roundTripTime time.Duration) (isFast bool) {
	t.flushTimes = appendSample(t.flushTimes, flushTime)
	t.roundTripTimes = appendSample(t.roundTripTimes, roundTripTime)
	return slices.Min(t.flushTimes)-slices.Min(t.roundTripTimes) < maxFastFlushTime
}

// flushCommits is store.Flush, which it times while batches are queued.
func (m *Monitor) flushCommits(ctx context.Context) error {
	start := time.Now()
	if err := store.Flush(ctx, m.conn); err != nil || m.Activity.AwaitCount.Load() < schedule.MaxBatchCount/4 {
		return err
	}
	flushEnd := time.Now()
	err := m.conn.Ping(ctx)
	m.Activity.HasFastFlush.Store(m.flushTimer.addSample(flushEnd.Sub(start), time.Since(flushEnd)))
	return err
}
