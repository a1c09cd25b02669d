package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/archive"
)

var errNotReady = errors.New("is not ready")

// healthState is the state of ingestion.
type healthState struct {
	state        protocol.RelayState
	err          error
	needsRebuild bool
	// awaitsArchive is protocol.RelayStatus.AwaitsArchive.
	awaitsArchive bool
}

// health holds the healthState for concurrent use.
type health struct {
	relayName    string
	corruption   atomic.Pointer[changelog.CorruptionError] // found by a reader and not yet repaired
	isDecoding   atomic.Bool                               // see protocol.Status
	archiveError atomic.Pointer[string]                    // see protocol.RelayStatus

	mutex   sync.Mutex // guards the fields below
	current healthState
	stall   error // see progressMonitor
}

// setState also receives the reason for which the data cannot continue, or nil.
func (h *health) setState(state protocol.RelayState, err, unusableErr error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.current = healthState{state: state, err: err, needsRebuild: unusableErr != nil, awaitsArchive: errors.Is(unusableErr, archive.ErrUnavailable)}
}

func (h *health) setStall(cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stall = cause
}

func (h *health) getStall() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.stall
}

func (h *health) getState() healthState {
	current := h.getIngestionState()
	if stall := h.getStall(); stall != nil && current.state == protocol.RelayStreaming {
		return healthState{state: protocol.RelayStalled, err: stall}
	}
	return current
}

// getIngestionState returns the arguments of the last setState.
func (h *health) getIngestionState() healthState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.current
}

func (h *health) newNotReadyError() error {
	current := h.getState()
	if current.err != nil {
		return fmt.Errorf("relay %s %w: it is %s: %w", h.relayName, errNotReady, current.state, current.err)
	}
	return fmt.Errorf("relay %s %w: it is %s", h.relayName, errNotReady, current.state)
}

// recordCorruption requests a repair if err reports a corrupt segment.
func (h *health) recordCorruption(err error) {
	if corruption, isCorrupt := errors.AsType[*changelog.CorruptionError](err); isCorrupt {
		h.corruption.Store(corruption)
	} else if isReadFailure(err) {
		h.corruption.CompareAndSwap(nil, &changelog.CorruptionError{Detail: err.Error()})
	}
}

// isReadFailure reports whether the disk could not read a file.
func isReadFailure(err error) bool {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && pathErr.Op == "read" && errors.Is(pathErr, syscall.EIO)
}

// bootstrapLogHandler also makes each warning the cause in the relay's state. It omits the attributes,
// because appliers receive that cause, and a GID may be outside their slices.
type bootstrapLogHandler struct {
	slog.Handler
	health *health
}

// Handle implements slog.Handler.
func (h bootstrapLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		h.health.setState(protocol.RelayBootstrapping, fmt.Errorf("%s; the relay's log has the details", record.Message), nil)
	}
	return h.Handler.Handle(ctx, record)
}
