package history

import (
	"slices"

	"pgfanout/internal/base/pg"
)

// checkStop checks that a stopped subscriber names the conflicting transaction, and has committed and prepared
// exactly what precedes it. A PREPARE whose verdict is known can have any position up to that verdict.
func (s *subscriberChecker) checkStop(stop Stop) {
	s.result.StopCount++
	f := s.fates[stop.TransactionID]
	minLSN, maxLSN := f.endLSN, f.endLSN
	if f.prepareLSN != 0 && s.subscriber.IsTwoPhase {
		if minLSN = f.prepareLSN; !s.wasResolvedAt(f, stop.Time) {
			maxLSN = minLSN
		}
	}
	if stop.ReportedLSN != minLSN {
		s.reportf(KindInexactStop, "the conflict of %s was reported at %s", s.describe(stop.TransactionID), stop.ReportedLSN)
	}
	visible := &visibleSet{masks: make([]uint8, len(s.fates))}
	lastRank := s.addReceipts(visible, stop.Sample)
	expectedLength := min(max(lastRank+1, s.countCommitsBefore(minLSN)), s.countCommitsBefore(maxLSN))
	if lastRank >= expectedLength {
		s.reportf(KindInexactStop, "the stop before %s includes %s", s.describe(stop.TransactionID), s.describe(s.order[lastRank]))
	}
	for visible.prefixLength < expectedLength {
		id := s.extendPrefix(visible)
		minLSN = max(minLSN, s.fates[id].endLSN)
		if visible.masks[id] == 0 && !s.isSkipped[id] {
			s.reportf(KindInexactStop, "the stop before %s lacks %s", s.describe(stop.TransactionID), s.describe(id))
		}
	}
	if expectedLength < len(s.order) {
		maxLSN = min(maxLSN, s.fates[s.order[expectedLength]].endLSN)
	}
	if stop.Sample.Checksums != nil && expectedLength > 0 {
		s.compareChecksums(visible, stop.Sample)
	}
	s.checkPreparedAtStop(stop, minLSN, maxLSN)
}

// checkPreparedAtStop checks the GIDs of a subscriber whose position is between minLSN and maxLSN.
func (s *subscriberChecker) checkPreparedAtStop(stop Stop, minLSN, maxLSN pg.LSN) {
	var expectedGIDs []string
	for id, f := range s.fates {
		if !s.mustArrivePrepared(id) || id == stop.TransactionID || f.prepareLSN >= maxLSN || f.endLSN <= minLSN {
			continue
		}
		if f.prepareLSN < minLSN && !s.wasResolvedAt(f, stop.Time) || slices.Contains(stop.PreparedGIDs, f.gid) {
			expectedGIDs = append(expectedGIDs, f.gid)
		}
	}
	slices.Sort(expectedGIDs)
	if expectedGIDs = slices.Compact(expectedGIDs); !slices.Equal(expectedGIDs, stop.PreparedGIDs) {
		s.reportf(KindInexactStop, "prepared transactions at the stop before %s: expected %q, actual %q",
			s.describe(stop.TransactionID), expectedGIDs, stop.PreparedGIDs)
	}
}
