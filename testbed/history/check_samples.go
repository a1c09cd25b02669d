package history

import (
	"slices"
)

// bothReceipts is the mask of a transaction's first and last receipt.
const bothReceipts = 3

// visibleSet is the content of a reader's latest snapshot.
type visibleSet struct {
	masks        []uint8 // the receipts by transaction ID
	prefixLength int     // of order; each of these transactions is visible, skipped or reported
	checksums    Checksums
	erasedID     int // a visible transaction that the publisher has erased, or 0
	// isWidened is true from the copy of OptionalTables to their removal. Otherwise they have removedChecksums.
	isWidened        bool
	removedChecksums Checksums
}

// isReplacement reports whether a sample holds all visible receipts. The receipts of transaction 0
// appear again only if a copy has replaced the table.
func (s *Sample) isReplacement() bool {
	return s.IsComplete || slices.ContainsFunc(s.Receipts, func(receipt Receipt) bool { return receipt.Key == 0 })
}

// checkSamples checks that every snapshot is a prefix of the commit order, and the last is all of it.
func (s *subscriberChecker) checkSamples() {
	samples := s.subscriber.Samples
	isFinallyVisible := make([]bool, len(s.fates))
	if len(samples) > 0 {
		for _, receipt := range samples[len(samples)-1].Receipts {
			if id := int(receipt.Key / 2); receipt.Key >= 0 && id < len(s.fates) {
				isFinallyVisible[id] = true
			}
		}
	}
	visible := &visibleSet{}
	claims := s.newClaimChecker()
	for _, sample := range samples {
		if visible.masks == nil || sample.isReplacement() {
			visible = &visibleSet{masks: make([]uint8, len(s.fates))}
		}
		wasDiverged := visible.erasedID != 0
		lastRank := s.addReceipts(visible, sample)
		if visible.erasedID != 0 && lastRank >= 0 && (wasDiverged || s.order[lastRank] >= s.findErasure(visible.erasedID).NextID) {
			s.reportf(KindMixedHistories, "the snapshot at %s has the erased %s and the later %s",
				sample.Time, s.describe(visible.erasedID), s.describe(s.order[lastRank]))
		}
		for visible.prefixLength <= lastRank {
			id := s.extendPrefix(visible)
			if visible.masks[id] == 0 && !s.isSkipped[id] && isFinallyVisible[id] {
				s.reportf(KindReordered, "the snapshot at %s has %s but not %s", sample.Time, s.describe(s.order[lastRank]), s.describe(id))
			} else if visible.masks[id] == 0 && !s.isSkipped[id] {
				s.reportMissing(id)
			}
		}
		if sample.Checksums != nil && visible.prefixLength > 0 {
			s.compareChecksums(visible, sample)
		}
		claims.checkPrefix(sample, visible.prefixLength)
	}
	for _, id := range s.order[visible.prefixLength:] {
		s.reportMissing(id)
	}
}

func (s *subscriberChecker) reportMissing(id int) {
	kind := KindLost
	if s.fates[id].prepareLSN != 0 && s.subscriber.IsTwoPhase {
		kind = KindWrongVerdict
	}
	s.reportf(kind, "%s is missing after the load", s.describe(id))
}

// addReceipts returns the highest rank among the sample's transactions, or -1.
func (s *subscriberChecker) addReceipts(visible *visibleSet, sample Sample) (lastRank int) {
	lastRank = -1
	var ids []int
	for _, receipt := range sample.Receipts {
		id := int(receipt.Key / 2)
		mask := uint8(1) << (receipt.Key & 1)
		switch {
		case receipt.Key < 0 || id >= len(s.fates):
			s.reportf(KindRolledBack, "the snapshot at %s has the receipt %d of a rolled-back savepoint", sample.Time, receipt.Key)
		case visible.masks[id]&mask != 0:
			s.reportf(KindDuplicated, "the snapshot at %s has %s twice", sample.Time, s.describe(id))
		case s.isErased(id) && s.isInSlice(id):
			if visible.masks[id] == 0 {
				s.addDeltas(visible, id)
			}
			visible.masks[id] |= mask
			visible.erasedID = id
			ids = append(ids, id)
		case !s.fates[id].isCommitted && s.fates[id].prepareLSN != 0:
			s.reportf(KindWrongVerdict, "the snapshot at %s has %s", sample.Time, s.describe(id))
		case !s.fates[id].isCommitted:
			s.reportf(KindRolledBack, "the snapshot at %s has %s", sample.Time, s.describe(id))
		case s.ranks[id] < 0:
			s.reportf(KindOutsideSlice, "the snapshot at %s has %s", sample.Time, s.describe(id))
		default:
			visible.masks[id] |= mask
			ids = append(ids, id)
			lastRank = max(lastRank, s.ranks[id])
		}
	}
	for _, id := range ids {
		if visible.masks[id] != bothReceipts {
			s.reportf(KindPartial, "the snapshot at %s has one of the two receipts of %s", sample.Time, s.describe(id))
		}
	}
	return lastRank
}

// extendPrefix adds the next transaction to the expected state and returns its ID.
func (s *subscriberChecker) extendPrefix(visible *visibleSet) int {
	id := s.order[visible.prefixLength]
	s.addDeltas(visible, id)
	visible.prefixLength++
	for _, widening := range s.record.Widenings {
		switch id {
		case widening.FirstID:
			visible.isWidened = true
		case widening.RemovalID:
			visible.isWidened = false
			visible.removedChecksums = visible.checksums
		}
	}
	return id
}

func (s *subscriberChecker) addDeltas(visible *visibleSet, id int) {
	for index, delta := range s.record.Transactions[id].Deltas {
		visible.checksums[index] += delta
	}
}

// isAwaitingCopy reports whether the copy of OptionalTables may commit at the end of a prefix.
func (s *subscriberChecker) isAwaitingCopy(prefixLength int) bool {
	return slices.ContainsFunc(s.record.Widenings, func(widening Widening) bool {
		return s.ranks[widening.AdditionID] < prefixLength && prefixLength <= s.ranks[widening.FirstID]
	})
}

func (s *subscriberChecker) compareChecksums(visible *visibleSet, sample Sample) {
	s.result.ChecksumCount++
	for index, c := range checksums {
		if c.isOptional(s.subscriber.Publication) && sample.Checksums[index] != visible.removedChecksums[index] {
			visible.isWidened = visible.isWidened || s.isAwaitingCopy(visible.prefixLength)
		}
	}
	for index, c := range checksums {
		isOptional := c.isOptional(s.subscriber.Publication)
		expected := visible.checksums[index]
		if isOptional && !visible.isWidened {
			expected = visible.removedChecksums[index]
		}
		if actual := sample.Checksums[index]; actual != expected && (isOptional || c.isPublished(s.subscriber.Publication)) {
			s.reportf(KindWrongRows, "the snapshot at %s ends with %s; checksum %s: expected %d, actual %d",
				sample.Time, s.describe(s.order[visible.prefixLength-1]), c.getName(), expected, actual)
		}
	}
}
