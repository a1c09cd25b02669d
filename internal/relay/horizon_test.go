package relay

import (
	"math"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/datastore"
)

func TestOldestActiveLSNFollowsOldestTransaction(t *testing.T) {
	var tracker oldestActiveTracker
	for index, step := range []struct {
		timeline pg.TimelineID
		sample   publisher.TransactionSample
		expected datastore.OldestActiveBound
	}{
		{1, publisher.TransactionSample{Xmin: math.MaxUint32 - 9, FlushLSN: 100, NextXID: math.MaxUint32}, datastore.OldestActiveBound{}},
		{1, publisher.TransactionSample{Xmin: math.MaxUint32 - 1, FlushLSN: 200, NextXID: 10}, datastore.OldestActiveBound{}},
		{1, publisher.TransactionSample{Xmin: 9, FlushLSN: 300, NextXID: 20}, datastore.OldestActiveBound{LSN: 100, EndedLSN: 300}},
		{1, publisher.TransactionSample{Xmin: 20, FlushLSN: 400, NextXID: 30}, datastore.OldestActiveBound{LSN: 300, EndedLSN: 400}},
		{2, publisher.TransactionSample{Xmin: 40, FlushLSN: 350, NextXID: 40}, datastore.OldestActiveBound{}},
		{2, publisher.TransactionSample{Xmin: 40, FlushLSN: 360, NextXID: 40}, datastore.OldestActiveBound{LSN: 350, EndedLSN: 360}},
	} {
		if actual := tracker.addSample(pg.Incarnation{Timeline: step.timeline}, step.sample); actual != step.expected {
			t.Errorf("step %d: expected %+v, actual %+v", index, step.expected, actual)
		}
	}
}
