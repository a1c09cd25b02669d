package task

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatLogsARecurringErrorOncePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		const duration = minLogInterval + 1500*time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		startTime := time.Now()
		callCount := 0
		Repeat(ctx, time.Second, slog.New(slog.NewTextHandler(&output, nil)), "poll", func(context.Context) error {
			callCount++
			return errors.New("refused")
		})
		if elapsed := time.Since(startTime); elapsed != duration || callCount != int(duration/time.Second)+1 {
			t.Errorf("%d calls in %s", callCount, elapsed)
		}
		if strings.Count(output.String(), `msg="cannot poll" error=refused`) != 2 {
			t.Errorf("expected 2 messages, actual:\n%s", &output)
		}
	})
}

func TestRepeatDoesNotLogItsCancellation(t *testing.T) {
	var output strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	Repeat(ctx, time.Hour, slog.New(slog.NewTextHandler(&output, nil)), "poll", func(ctx context.Context) error {
		cancel()
		return ctx.Err()
	})
	if output.Len() > 0 {
		t.Errorf("logged %s", &output)
	}
}

func TestFailureLogLimitsDistinctErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		failures := NewFailureLog(slog.New(slog.NewTextHandler(&output, nil)), "poll")
		for index := range 2 * maxDistinctErrors {
			failures.Record(nil)
			failures.Record(fmt.Errorf("error %d", index))
		}
		if strings.Count(output.String(), "\n") != maxDistinctErrors {
			t.Errorf("expected %d messages, actual:\n%s", maxDistinctErrors, &output)
		}
	})
}

func TestPollEnds(t *testing.T) {
	for name, test := range map[string]struct {
		timeout, contextTimeout time.Duration
		expectedCallCount       int
	}{
		"at the condition":        {time.Hour, time.Hour, 5},
		"after the timeout":       {1500 * time.Millisecond, time.Hour, 3},
		"at the cancellation":     {time.Hour, 1500 * time.Millisecond, 2},
		"not before a first call": {-1, -1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.contextTimeout)
			defer cancel()
			callCount := 0
			Poll(ctx, time.Second, test.timeout, func() bool {
				callCount++
				return callCount == 5
			})
			if callCount != test.expectedCallCount {
				t.Errorf("%s: expected %d calls, actual %d", name, test.expectedCallCount, callCount)
			}
		})
	}
}
