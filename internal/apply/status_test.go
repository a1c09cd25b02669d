package apply

import (
	"context"
	"testing"
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

func TestRefusedCopyStaysBlockedUntilCopyStarts(t *testing.T) {
	p := newStatusTracker("copy")
	for attempt := range 2 {
		p.startSession(&order.State{}, nil)
		p.startStream(protocol.StreamInfo{Generation: 1})
		if state := p.getReport().State; attempt > 0 && state != protocol.StateBlocked {
			t.Fatalf("state during a retry: expected blocked, actual %s", state)
		}
		if _, isNew := p.setError(protocol.NewError(protocol.CodeBlocked, "refused"), time.Time{}); isNew != (attempt == 0) {
			t.Fatalf("attempt %d: unexpected isNew = %t", attempt, isNew)
		}
	}
	p.startStream(protocol.StreamInfo{Generation: 1})
	p.clearCopyProblem()
	if state := p.getReport().State; state != protocol.StateCopying {
		t.Fatalf("state after the start of the copy: expected copying, actual %s", state)
	}
}

func TestStopOutlastsFenceOfCommand(t *testing.T) {
	p := newStatusTracker("copy")
	startStream := func() {
		p.startSession(&order.State{Settings: order.Settings{Generation: 1}, Position: pg.Position{LSN: 80}}, nil)
		p.startStream(protocol.StreamInfo{Generation: 1})
	}
	requireReport := func(expectedState protocol.State, expectedLSN pg.LSN) {
		t.Helper()
		if report := p.getReport(); report.State != expectedState || report.ErrorLSN != expectedLSN {
			t.Fatalf("expected %s at %s, actual %s at %s", expectedState, expectedLSN, report.State, report.ErrorLSN)
		}
	}
	startStream()
	p.setError(&sessionerror.Stop{State: protocol.StateConflict, Lsn: 160, IsAtEntry: true}, time.Time{})
	p.setStall(failure.New(failure.CodeLockWait, "the fence is locked"), "")
	requireReport(protocol.StateBlocked, 160)
	p.setError(context.DeadlineExceeded, time.Time{})
	startStream()
	requireReport(protocol.StateConflict, 160)
	p.applyBatch(&order.Batch{Record: order.Record{Position: pg.Position{LSN: 240}}})
	requireReport(protocol.StateStreaming, 0)
}

func TestRestartLSNRetainsPendingPrepares(t *testing.T) {
	p := newStatusTracker("copy")
	state := &order.State{Settings: order.Settings{Generation: 1, IsTwoPhase: true}, Prepared: map[pg.LSN]order.Prepared{160: {}, 240: {}}}
	state.Position.LSN = 800
	for expected, adopted := range map[pg.LSN]map[pg.LSN]order.Adopted{160: nil, 80: {80: {}}} {
		p.startSession(state, adopted)
		if actual := p.getReport().RestartLSN; actual != expected {
			t.Errorf("restart_lsn: expected %s, actual %s", expected, actual)
		}
	}
}
