package publisher

import (
	"math"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
)

const openEnd pg.LSN = math.MaxUint64

func TestFindFork(t *testing.T) {
	for name, test := range map[string]struct {
		a, b     History
		expected pg.LSN
	}{
		"equal":                {History{{1, 100}, {2, openEnd}}, History{{1, 100}, {2, openEnd}}, openEnd},
		"child":                {History{{1, openEnd}}, History{{1, 100}, {2, openEnd}}, 100},
		"grandchild":           {History{{1, 100}, {2, openEnd}}, History{{1, 100}, {2, 200}, {3, 300}, {4, openEnd}}, 200},
		"siblings":             {History{{1, 100}, {2, openEnd}}, History{{1, 50}, {3, openEnd}}, 50},
		"siblings at one LSN":  {History{{1, 100}, {2, openEnd}}, History{{1, 100}, {3, openEnd}}, 100},
		"equal numbers":        {History{{1, 100}, {2, openEnd}}, History{{1, 50}, {2, openEnd}}, 50},
		"equal last numbers":   {History{{1, 100}, {2, 200}, {3, openEnd}}, History{{1, 100}, {3, openEnd}}, 100},
		"missing history file": {History{{2, openEnd}}, History{{1, 100}, {2, 200}, {3, openEnd}}, 200},
		"unrelated":            {History{{1, openEnd}}, History{{2, openEnd}}, 0},
	} {
		actual := test.a.FindFork(test.b)
		reversed := test.b.FindFork(test.a)
		if actual != test.expected || reversed != test.expected {
			t.Errorf("%s: expected %s, actual %s and %s", name, test.expected, actual, reversed)
		}
	}
}

func TestHistoryOmitsTimelinesThatWereNeverReached(t *testing.T) {
	actual, err := parseHistory("1\t0/100\treason\n2\t0/500\treason\n3\t0/900\treason\n4\t0/300\treason\n", 5)
	if expected := (History{{1, 0x100}, {2, 0x300}, {5, openEnd}}); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
	}
}

func TestFindSegmentFiles(t *testing.T) {
	history := History{{1, 0x2100}, {2, 0x2200}, {3, 0x4000}, {4, openEnd}}
	for lsn, expected := range map[pg.LSN]Branch{0x1FF8: {1, 0x2000}, 0x2000: {3, 0x4000}, 0x2150: {3, 0x4000}, 0x4000: {4, openEnd &^ 0xFFF}} {
		timeline, endLSN := history.FindSegmentFiles(lsn, 0x1000)
		if actual := (Branch{timeline, endLSN}); actual != expected {
			t.Errorf("LSN %s: expected %v, actual %v", lsn, expected, actual)
		}
	}
}
