package status

import (
	"testing"
	"time"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func TestOnlyHeartbeatAtPositionRenewsAppliedTime(t *testing.T) {
	for lsn, expected := range map[pg.LSN]bool{100: true, 200: false} {
		p := NewTracker("copy")
		p.StartSession(&order.State{Settings: order.Settings{Generation: 1}, Position: pg.Position{LSN: 100}}, nil)
		p.ObserveBuffer(entry.AppendEnd(entry.AppendBegin(nil, &entry.Header{Kind: entry.Heartbeat, LSN: lsn, EndLSN: lsn, Time: 5})))
		hasTime := !p.GetReport().AppliedTime.IsZero()
		isIdle := p.HasRecentHeartbeat(time.Hour)
		if hasTime != expected || isIdle != expected {
			t.Errorf("heartbeat at %s: expected %t, actual time %t and idle %t", lsn, expected, hasTime, isIdle)
		}
	}
}
