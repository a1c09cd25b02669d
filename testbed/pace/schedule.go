package pace

import (
	"math"
	"sort"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/probe"
)

// Schedule gives each mark of a recording its time of release.
type Schedule struct {
	Marks []Mark
	// Rate is the number of commits that are released in a second.
	Rate float64
	// StartTime is the time of the first mark.
	StartTime time.Time
}

func (s Schedule) getReleaseTime(index int) time.Time {
	seconds := float64(s.Marks[index].CommitCount-s.Marks[0].CommitCount) / s.Rate
	return s.StartTime.Add(time.Duration(seconds * float64(time.Second)))
}

// getReleasedLSN interpolates between the marks. The WAL before the first mark is always released, and
// all WAL is once the last mark is due.
func (s Schedule) getReleasedLSN(now time.Time) pg.LSN {
	next := sort.Search(len(s.Marks), func(index int) bool { return s.getReleaseTime(index).After(now) })
	switch next {
	case len(s.Marks):
		return math.MaxUint64
	case 0:
		return s.Marks[0].LSN
	}
	previousTime := s.getReleaseTime(next - 1)
	fraction := float64(now.Sub(previousTime)) / float64(s.getReleaseTime(next).Sub(previousTime))
	return s.Marks[next-1].LSN + pg.LSN(fraction*float64(s.Marks[next].LSN-s.Marks[next-1].LSN))
}

// ListProbeRows returns the marks' rows, each with its time of release as its commit time.
func (s Schedule) ListProbeRows() []probe.Row {
	rows := make([]probe.Row, len(s.Marks))
	for index, mark := range s.Marks {
		rows[index] = probe.Row{ID: mark.ProbeID, CommitTime: s.getReleaseTime(index)}
	}
	return rows
}
