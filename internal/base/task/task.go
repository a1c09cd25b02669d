// Package task polls for a condition, or repeats a background operation and logs its failures without flooding the log.
package task

import (
	"context"
	"log/slog"
	"time"
)

// minLogInterval is the time for which an error is not logged again.
const minLogInterval = 30 * time.Second

// Sleep waits until duration has passed or ctx is done, and returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Poll calls isDone at least once, and again after each interval until it returns true, timeout has passed
// or ctx is done. The timeout interrupts no call.
func Poll(ctx context.Context, interval, timeout time.Duration, isDone func() bool) {
	deadline := time.Now().Add(timeout)
	for {
		if isDone() || time.Now().After(deadline) || Sleep(ctx, interval) != nil {
			return
		}
	}
}

// Repeat calls operation until ctx is done, and waits for interval after each call.
func Repeat(ctx context.Context, interval time.Duration, logger *slog.Logger, description string, operation func(context.Context) error) {
	failures := NewFailureLog(logger, description)
	for {
		err := operation(ctx)
		if ctx.Err() != nil {
			return
		}
		failures.Record(err)
		if Sleep(ctx, interval) != nil {
			return
		}
	}
}

// maxDistinctErrors limits the errors that a FailureLog logs in one minLogInterval.
const maxDistinctErrors = 5

// FailureLog logs the distinct failures of one operation. It is not safe for concurrent use.
type FailureLog struct {
	logger      *slog.Logger
	description string
	logged      map[string]bool
	startedAt   time.Time
}

// NewFailureLog returns a log whose messages start with "cannot" and description.
func NewFailureLog(logger *slog.Logger, description string) *FailureLog {
	return &FailureLog{logger: logger, description: description, logged: map[string]bool{}}
}

// Record logs err unless it is nil or was logged recently.
func (l *FailureLog) Record(err error) {
	if err == nil {
		return
	}
	if time.Since(l.startedAt) >= minLogInterval {
		clear(l.logged)
		l.startedAt = time.Now()
	}
	if text := err.Error(); !l.logged[text] && len(l.logged) < maxDistinctErrors {
		l.logged[text] = true
		l.logger.Warn("cannot "+l.description, "error", text)
	}
}
