package history

import (
	"context"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/topology"
)

// RecordWait calls wait. If that succeeds, the subscriber must from then on have every commit that was
// acknowledged before the call.
func (r *Recorder) RecordWait(subscriberIndex int, wait func() error) error {
	claim := Claim{Period: Period{StartTime: r.getTime()}}
	if err := wait(); err != nil {
		return err
	}
	r.addClaim(subscriberIndex, claim)
	return nil
}

// RecordConfirmed notes that a status, requested at requestTime, showed a subscriber as streaming with
// confirmedLSN. It must from then on have every commit below that LSN.
func (r *Recorder) RecordConfirmed(subscriberIndex int, requestTime time.Time, confirmedLSN pg.LSN) {
	if confirmedLSN != 0 {
		r.addClaim(subscriberIndex, Claim{Period: Period{StartTime: requestTime.Sub(r.startTime)}, ConfirmedLSN: confirmedLSN})
	}
}

func (r *Recorder) addClaim(subscriberIndex int, claim Claim) {
	r.subscribers[subscriberIndex].update(func(record *SubscriberRecord) {
		claim.EndTime = r.getTime()
		record.Claims = append(record.Claims, claim)
	})
}

// RecordRewind calls rewind, which returns a subscriber to an earlier state. That cancels the claims so far.
func (r *Recorder) RecordRewind(subscriberIndex int, rewind func() error) error {
	startTime := r.getTime()
	err := rewind()
	r.subscribers[subscriberIndex].update(func(record *SubscriberRecord) {
		record.Rewinds = append(record.Rewinds, Period{StartTime: startTime, EndTime: r.getTime()})
	})
	return err
}

// RecordWidening notes a period in which PublicationColumns had OptionalTables.
func (r *Recorder) RecordWidening(widening Widening) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.widenings = append(r.widenings, widening)
}

// EndErasure must follow RecordErasure, once every reader has seen a later transaction.
func (r *Recorder) EndErasure() { r.isErasing.Store(false) }

// RecordErasure calls erase, which may make the publisher lose the commits that end during the call.
func (r *Recorder) RecordErasure(ctx context.Context, erase func() error) error {
	r.isErasing.Store(true)
	startTime := r.getTime()
	err := erase()
	r.mutex.Lock()
	r.erasures = append(r.erasures, Erasure{StartTime: startTime, NextID: len(r.transactions)})
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	// A transaction whose verdict was erased is prepared again, and its client does not know.
	return r.rollBackPrepared(ctx)
}

func (r *Recorder) rollBackPrepared(ctx context.Context) error {
	c := r.newClient()
	defer c.close()
	return topology.WaitUntil(ctx, c.rollBackPrepared)
}
