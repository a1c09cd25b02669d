package monitor

import (
	"context"
	"errors"
	"time"

	"pgfanout/internal/apply/status"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/protocol"
)

// A commit outside the slice reaches a subscriber only as a heartbeat, which the relay and the applier both delay. A caller of
// pgfanout.wait_for_lsn therefore sends a notification every 500 ms, and both omit their delays for protocol.WaiterDuration.
const listenSQL = "LISTEN pgfanout_waiter"

// serveWaiters returns after idle.Detector.Sleep, or with the error of the connection.
func (f *metadataPoller) serveWaiters(duration time.Duration) error {
	ctx, cancel := context.WithCancel(f.Ctx)
	defer cancel()
	go func() {
		defer isolation.ContainPanic(ctx)
		_ = f.relay.Status.Idle.Sleep(ctx, duration)
		cancel()
	}()
	for ctx.Err() == nil {
		if _, err := f.Conn.WaitForNotification(ctx); err != nil && ctx.Err() != nil && (errors.Is(err, context.Canceled) || f.Ctx.Err() != nil) {
			break
		} else if err != nil {
			return err
		}
		f.announceWaiter()
	}
	return nil
}

func (f *metadataPoller) announceWaiter() {
	if time.Since(f.waiterTime) < protocol.WaiterDuration/4 {
		return
	}
	f.waiterTime = time.Now()
	f.relay.Status.Idle.RecordActivity()
	f.Activity.Waiters.Announce(f.waiterTime.Add(protocol.WaiterDuration))
	ctx, cancel := context.WithTimeout(f.Ctx, status.ReportTimeout)
	defer cancel()
	_ = f.relay.GetClient().AnnounceWaiter(ctx, f.Subscription.Name) // the stream detects a failure of the relay
}
