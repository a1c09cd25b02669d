package ingest

import (
	"context"
	"errors"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

// A major upgrade needs all WAL up to the shutdown checkpoint, but a primary that is shutting down no longer tells the gate what its
// standbys have. While an upgrade is prepared, the end of the stream at a clean shutdown therefore releases the remaining WAL.

// shutdownWaiter wraps the gate.
type shutdownWaiter struct {
	Options
	source *receiver
	// stopped is canceled with publisher.ErrServerStopped at a prepared shutdown, and otherwise when ingestion ends.
	stopped context.Context
}

// waitForRelease is gate.Session.WaitForRelease.
func (w *shutdownWaiter) waitForRelease(start pg.LSN, size int) (int, error) {
	for {
		releasedSize, err := w.Gate.WaitForRelease(w.stopped, start, size)
		if err == nil || !w.Store.IsUpgradePrepared() {
			return releasedSize, err
		}
		if task.Sleep(w.stopped, heartbeatInterval) == nil {
			continue
		}
		if errors.Is(context.Cause(w.stopped), publisher.ErrServerStopped) {
			return size, nil
		}
		return 0, err
	}
}

// watchShutdown returns when the gate has filled all buffers during a shutdown, which would wait for this relay without end.
func (w *shutdownWaiter) watchShutdown(ctx context.Context) error {
	for task.Sleep(ctx, time.Second) == nil {
		if err := w.Hosts.CheckPrimary(w.Primary); errors.Is(err, hosts.ErrShuttingDown) && len(w.source.chunks) >= chunkCount-1 {
			return err
		}
	}
	return nil
}
