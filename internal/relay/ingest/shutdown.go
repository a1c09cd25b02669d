package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

// A major upgrade needs all WAL up to the shutdown checkpoint, but a primary that is shutting down no longer tells the gate what its
// standbys have. While an upgrade is prepared, the end of the stream at a clean shutdown therefore releases the remaining WAL.

// maxWithheldSize limits the WAL that is kept in memory until then, beside one segment, which the shutdown pads if the primary archives.
const maxWithheldSize = 256 << 20

// shutdownWaiter wraps the gate and the receiver for the parser's goroutine.
type shutdownWaiter struct {
	Options
	source *receiver
	// stopped is canceled with publisher.ErrServerStopped at a prepared shutdown, and otherwise when ingestion ends.
	stopped context.Context
	// withheld has copies of the next chunks, which free the receiver's buffers so that it reaches the end of the stream.
	withheld []chunk
}

// receiveChunk returns false after the last chunk.
func (w *shutdownWaiter) receiveChunk() (received chunk, isOpen bool) {
	if len(w.withheld) == 0 {
		received, isOpen = <-w.source.chunks
		return received, isOpen
	}
	received, w.withheld[0] = w.withheld[0], chunk{}
	w.withheld = w.withheld[1:]
	return received, true
}

// waitForRelease is gate.Session.WaitForRelease.
func (w *shutdownWaiter) waitForRelease(start pg.LSN, size int) (int, error) {
	for {
		releasedSize, err := w.Gate.WaitForRelease(w.stopped, start, size)
		if err == nil || !w.Store.IsUpgradePrepared() {
			return releasedSize, err
		}
		if err := w.bufferShutdown(start); err != nil {
			return 0, err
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

// bufferShutdown receives the WAL after start for as long as the primary is shutting down. Its error ends the stream,
// for which the shutdown would wait without end.
func (w *shutdownWaiter) bufferShutdown(start pg.LSN) error {
	maxSize := maxWithheldSize + w.Primary.Status.SegmentSize
	for w.stopped.Err() == nil && errors.Is(w.Hosts.CheckPrimary(w.Primary), hosts.ErrShuttingDown) {
		select {
		case received, isOpen := <-w.source.chunks:
			if !isOpen {
				return nil
			}
			w.withheld = append(w.withheld, chunk{timeline: received.timeline, start: received.start, data: bytes.Clone(received.data), isCopy: true})
			w.source.buffers.release(received.data)
			if int64(received.start-start) > maxSize {
				return fmt.Errorf("%w, and its standbys have not confirmed more than %d bytes of WAL from %s", hosts.ErrShuttingDown, maxSize, start)
			}
		case <-time.After(heartbeatInterval):
		}
	}
	return nil
}
