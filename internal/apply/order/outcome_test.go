package order

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func TestSkipMatchesOnlyTheStoppedEntry(t *testing.T) {
	for entryTime, expected := range map[pg.Timestamp]bool{7: true, 8: false} {
		s := &Sequencer{options: Options{Skip: EntryID{LSN: 100, Time: 7}}, header: entry.Header{Kind: entry.Commit, LSN: 100, Time: entryTime}}
		if actual := s.isSkipped(); actual != expected {
			t.Errorf("isSkipped for the entry time %d: expected %t, actual %t", entryTime, expected, actual)
		}
	}
}
