package relay

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// stallTimeout is the time without progress after which a relay is stalled, even if nothing has returned an error.
const stallTimeout = 7 * time.Second

// progressMonitor detects ingestion that stands still while work is pending, and a physical slot that cannot advance.
type progressMonitor struct {
	*relay
	lastLSN     pg.LSN
	lastLogSize int64
	// idleCheckCount counts checks instead of measuring time, so a pause of the whole process is no stall.
	idleCheckCount   int
	slotFailureCount int // of consecutive checks
}

func (m *progressMonitor) checkProgress(context.Context) error {
	stall := m.findStall()
	m.health.setStall(stall)
	return stall
}

func (m *progressMonitor) findStall() error {
	log := m.store.GetLog()
	if log == nil || m.health.getIngestionState().state != protocol.RelayStreaming {
		m.idleCheckCount, m.slotFailureCount = 0, 0
		m.health.isDecoding.Store(false)
		return nil
	}
	slotErr := m.hosts.CheckSlot()
	if m.slotFailureCount++; slotErr == nil {
		m.slotFailureCount = 0
	}
	primary, err := m.hosts.GetPrimary()
	lsn, logSize := pg.LSN(m.decodedLSN.Load()), log.GetSize()
	m.idleCheckCount++
	if lsn != m.lastLSN || logSize > m.lastLogSize || err == nil && lsn >= primary.Status.FlushLSN && time.Since(primary.ObservedAt) < time.Second {
		m.idleCheckCount = 0
	}
	m.lastLSN, m.lastLogSize = lsn, logSize
	isDecoding := time.Duration(m.idleCheckCount)*pollInterval < stallTimeout
	m.health.isDecoding.Store(isDecoding)
	switch {
	case m.fileWriter.getDuration() > stallTimeout:
		return fmt.Errorf("a write to data_directory %s has not returned for %s", m.settings.DataDirectory, stallTimeout)
	case isDecoding && time.Duration(m.slotFailureCount)*pollInterval >= stallTimeout:
		return fmt.Errorf("its physical slot cannot advance, so max_slot_wal_keep_size will invalidate it: %w", slotErr)
	case isDecoding:
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("no WAL was decoded for %s at LSN %s, and the publisher was last seen at %s; check the relay's disk and its walsender",
			stallTimeout, lsn, primary.Status.FlushLSN)
	}
}

// backgroundWriter runs one function at a time, which a hung disk may block indefinitely.
type backgroundWriter struct {
	startedAt atomic.Pointer[time.Time] // nil unless the function runs
	result    chan error                // nil once the last result has been returned
}

// runWrite starts write unless an earlier one still runs, and waits briefly for a result. Calls must not overlap.
func (w *backgroundWriter) runWrite(write func() error) error {
	if w.result == nil {
		result := make(chan error, 1)
		w.result = result
		w.startedAt.Store(new(time.Now()))
		go func() {
			err := write()
			w.startedAt.Store(nil)
			result <- err
		}()
	}
	select {
	case err := <-w.result:
		w.result = nil
		return err
	case <-time.After(pollInterval):
		return nil
	}
}

// waitForWrite returns the result of the function that still runs, if there is one.
func (w *backgroundWriter) waitForWrite() error {
	if w.result == nil {
		return nil
	}
	return <-w.result
}

func (w *backgroundWriter) getDuration() time.Duration {
	if startedAt := w.startedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}
