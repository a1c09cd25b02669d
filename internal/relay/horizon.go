package relay

import (
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/datastore"
)

const (
	sampleInterval = time.Second
	// maxSampleCount bounds the samples that wait for a long transaction to end.
	maxSampleCount = 4096
)

type timedSample struct {
	publisher.TransactionSample
	takenAt time.Time
}

// oldestActiveTracker finds LSNs below which every transaction has ended. A commit can be in the log yet
// invisible to snapshots for any length of time, so a copy reads the log from such an LSN.
type oldestActiveTracker struct {
	incarnation pg.Incarnation
	pending     []timedSample // in order; each has transactions that may still run
	sampledAt   time.Time
}

func (t *oldestActiveTracker) isSampleDue() bool { return time.Since(t.sampledAt) >= sampleInterval }

// getTransactionAge returns a lower bound of the age of the publisher's oldest transaction.
func (t *oldestActiveTracker) getTransactionAge() time.Duration {
	if len(t.pending) == 0 {
		return 0
	}
	return t.sampledAt.Sub(t.pending[0].takenAt)
}

// addSample returns the highest bound that sample proves, or zero if it proves none.
func (t *oldestActiveTracker) addSample(incarnation pg.Incarnation, sample publisher.TransactionSample) datastore.OldestActiveBound {
	t.sampledAt = time.Now()
	if incarnation != t.incarnation {
		t.incarnation = incarnation
		t.pending = nil
	}
	var bound datastore.OldestActiveBound
	for len(t.pending) > 0 && !sample.Xmin.Precedes(t.pending[0].NextXID) {
		bound = datastore.OldestActiveBound{LSN: t.pending[0].FlushLSN, EndedLSN: sample.FlushLSN}
		t.pending = t.pending[1:]
	}
	if len(t.pending) == maxSampleCount {
		t.pending = t.pending[:maxSampleCount-1]
	}
	t.pending = append(t.pending, timedSample{TransactionSample: sample, takenAt: t.sampledAt})
	return bound
}
