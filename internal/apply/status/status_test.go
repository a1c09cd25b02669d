package status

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
	p := NewTracker("copy")
	for attempt := range 2 {
		p.StartSession(&order.State{}, nil)
		p.StartStream(protocol.StreamInfo{Generation: 1})
		if state := p.GetReport().State; attempt > 0 && state != protocol.StateBlocked {
			t.Fatalf("state during a retry: expected blocked, actual %s", state)
		}
		if _, isNew := p.SetError(protocol.NewError(protocol.CodeBlocked, "refused"), time.Time{}); isNew != (attempt == 0) {
			t.Fatalf("attempt %d: unexpected isNew = %t", attempt, isNew)
		}
	}
	p.StartStream(protocol.StreamInfo{Generation: 1})
	p.ClearCopyProblem()
	if state := p.GetReport().State; state != protocol.StateCopying {
		t.Fatalf("state after the start of the copy: expected copying, actual %s", state)
	}
}

func TestStopOutlastsFenceOfCommand(t *testing.T) {
	p := NewTracker("copy")
	startStream := func() {
		p.StartSession(&order.State{Settings: order.Settings{Generation: 1}, Position: pg.Position{LSN: 80}}, nil)
		p.StartStream(protocol.StreamInfo{Generation: 1})
	}
	requireReport := func(expectedState protocol.State, expectedLSN pg.LSN) {
		t.Helper()
		if report := p.GetReport(); report.State != expectedState || report.ErrorLSN != expectedLSN {
			t.Fatalf("expected %s at %s, actual %s at %s", expectedState, expectedLSN, report.State, report.ErrorLSN)
		}
	}
	startStream()
	p.SetError(&sessionerror.Stop{State: protocol.StateConflict, LSN: 160, IsAtEntry: true}, time.Time{})
	p.SetStall(failure.New(failure.CodeLockWait, "the fence is locked"), "")
	requireReport(protocol.StateBlocked, 160)
	p.SetError(context.DeadlineExceeded, time.Time{})
	startStream()
	requireReport(protocol.StateConflict, 160)
	p.ApplyBatch(&order.Batch{Record: order.Record{Position: pg.Position{LSN: 240}}})
	requireReport(protocol.StateStreaming, 0)
}

func TestRestartLSNRetainsPendingPrepares(t *testing.T) {
	p := NewTracker("copy")
	state := &order.State{Settings: order.Settings{Generation: 1, IsTwoPhase: true}, Prepared: map[pg.LSN]order.Prepared{160: {}, 240: {}}}
	state.Position.LSN = 800
	for expected, adopted := range map[pg.LSN]map[pg.LSN]order.Adopted{160: nil, 80: {80: {}}} {
		p.StartSession(state, adopted)
		if actual := p.GetReport().RestartLSN; actual != expected {
			t.Errorf("restart_lsn: expected %s, actual %s", expected, actual)
		}
	}
}
