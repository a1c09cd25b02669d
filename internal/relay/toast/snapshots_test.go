package toast

import (
	"testing"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

func TestSnapshotIsKeptUntilItsWALIsProcessed(t *testing.T) {
	t.Parallel()
	start := time.Now()
	pair := snapshotPair{older: &chunkReader{insertLSN: 100, takenAt: start}, newer: &chunkReader{insertLSN: 200, takenAt: start.Add(time.Second)}}
	for name, test := range map[string]struct {
		processedLSN, flushLSN pg.LSN
		elapsed                time.Duration
		expected               bool
	}{
		"processed":                 {200, 300, 2 * time.Second, true},
		"renewed recently":          {200, 300, time.Second, false},
		"behind":                    {199, 300, 10 * time.Second, false},
		"behind for too long":       {150, 300, maxSnapshotAge + time.Second, true},
		"commit may be unflushed":   {150, 150, 1500 * time.Millisecond, false},
		"only open WAL is withheld": {150, 150, 3 * time.Second, true},
		"idle":                      {100, 100, 3 * time.Second, false},
	} {
		now := start.Add(test.elapsed)
		observed := hosts.Primary{Status: publisher.HostStatus{FlushLSN: test.flushLSN}, ObservedAt: now}
		if actual := pair.isRenewalDue(test.processedLSN, observed, now); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}

func TestLaterValueWithTheSameOIDIsRejected(t *testing.T) {
	t.Parallel()
	reader := chunkReader{xids: pg.Snapshot{Xmin: 90, Xmax: 200, InProgress: []pg.XID{90}}}
	for name, test := range map[string]struct {
		xmin, oldestOpenXID, mover pg.XID
		expected                   bool
	}{
		"older":                         {50, 80, 100, true},
		"oldest open transaction":       {80, 80, 100, true},
		"follows an open transaction":   {81, 80, 100, false},
		"open transactions are unknown": {50, 0, 100, false},
		"written by the mover":          {100, 80, 100, true},
		"later":                         {150, 100, 100, false},
		"mover has not ended":           {150, 80, 90, true},
		"of an earlier XID era":         {300, 80, 100, true},
	} {
		requested := request{ToastReference: entry.ToastReference{OldestOpenXID: test.oldestOpenXID}, xid: test.mover}
		if actual := reader.isSameValue(test.xmin, requested); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
