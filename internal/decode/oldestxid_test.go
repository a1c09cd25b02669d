package decode

import (
	"math"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

func TestOldestOpenXID(t *testing.T) {
	t.Parallel()
	const distantXID = 100 + 3*xidWindowSize
	for name, test := range map[string]struct {
		first     pg.Snapshot
		endedXIDs []pg.XID
		last      pg.Snapshot // unless it is the zero value
		expected  pg.XID
	}{
		"unknown before a snapshot": {endedXIDs: []pg.XID{3, 4}},
		"XID without a record":      {first: pg.Snapshot{Xmin: 100, Xmax: 100}, endedXIDs: []pg.XID{100, 102, 103}, expected: 101},
		"ends in any order":         {first: pg.Snapshot{Xmin: 100, Xmax: 100}, endedXIDs: []pg.XID{102, 101, 99, 100}, expected: 103},
		"ended in the snapshot":     {first: pg.Snapshot{Xmin: 100, Xmax: 110, InProgress: []pg.XID{100, 107}}, endedXIDs: []pg.XID{100}, expected: 107},
		"end outside the window":    {first: pg.Snapshot{Xmin: 100, Xmax: 100}, endedXIDs: []pg.XID{100 + xidWindowSize}, expected: 100},
		"wraparound":                {first: pg.Snapshot{Xmin: math.MaxUint32, Xmax: math.MaxUint32}, endedXIDs: []pg.XID{3, math.MaxUint32}, expected: 4},
		"after a long transaction":  {first: pg.Snapshot{Xmin: 100, Xmax: 100}, last: pg.Snapshot{Xmin: distantXID, Xmax: distantXID}, expected: distantXID},
		"transaction in doubt": {
			first: pg.Snapshot{Xmin: 100, Xmax: 100}, endedXIDs: []pg.XID{100},
			last: pg.Snapshot{Xmin: 100, Xmax: distantXID + 5, InProgress: []pg.XID{100, distantXID}}, expected: distantXID,
		},
	} {
		var tracker oldestXIDTracker
		tracker.recordSnapshot(test.first)
		for _, xid := range test.endedXIDs {
			var restored oldestXIDTracker
			restored.readState(codec.NewReader(tracker.appendState(nil)))
			tracker = restored
			tracker.recordEnd(xid)
		}
		if test.last.Xmin != 0 {
			tracker.recordSnapshot(test.last)
		}
		if tracker.oldestXID != test.expected {
			t.Errorf("%s: expected XID %d, actual %d", name, test.expected, tracker.oldestXID)
		}
	}
}
