package datastore

import (
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
)

// A standby that stays a constant distance behind always has a checkpoint, and that checkpoint advances.
func TestFallbacksFollowLaggingStandby(t *testing.T) {
	const lag = 55
	kept := []pg.Position{{LSN: 10}}
	for lsn := pg.LSN(20); lsn <= 1000; lsn += 10 {
		replayLSN := max(lsn, lag+10) - lag
		latest := pg.Position{LSN: lsn}
		kept = slices.Compact(append(selectFallbacks(append(kept, latest), []pg.LSN{replayLSN}), latest))
		if oldest := kept[0].LSN; len(kept) > 3 || oldest > replayLSN || oldest+2*lag < replayLSN {
			t.Fatalf("checkpoints at replay position %d: expected at most 3, the first shortly below, actual %v", replayLSN, kept)
		}
	}
}

func TestSelectFallbacks(t *testing.T) {
	checkpoints := []pg.Position{{LSN: 10}, {LSN: 20}, {LSN: 30}, {LSN: 40}}
	for name, test := range map[string]struct{ standbyLSNs, expected []pg.LSN }{
		"no standby":       {nil, nil},
		"caught up":        {[]pg.LSN{40}, []pg.LSN{40}},
		"at a checkpoint":  {[]pg.LSN{20}, []pg.LSN{20, 30}},
		"unknown position": {[]pg.LSN{0}, []pg.LSN{10, 20}},
		"two standbys":     {[]pg.LSN{15, 45}, []pg.LSN{10, 20, 40}},
	} {
		var actual []pg.LSN
		for _, fallback := range selectFallbacks(checkpoints, test.standbyLSNs) {
			actual = append(actual, fallback.LSN)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}
