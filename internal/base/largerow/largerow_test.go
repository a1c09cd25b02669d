package largerow

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestRowAboveBudgetExcludesOtherLargeRows(t *testing.T) {
	var first, second Reservation
	if err := errors.Join(first.Acquire(t.Context(), MinSize), first.Acquire(t.Context(), 1<<30), second.Acquire(t.Context(), MinSize-1)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := second.Acquire(ctx, MinSize); !errors.Is(err, context.DeadlineExceeded) || second.IsPaused() {
		t.Fatalf("expected a timeout and no reservation, actual %v and %d bytes", err, second.size)
	}
	first.Release()
	if err := second.Acquire(t.Context(), 1<<30); err != nil {
		t.Fatal(err)
	}
	second.Release()
}
