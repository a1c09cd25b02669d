package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"pgfanout/internal/base/pg"
)

// LocalGID is reserved for a subscriber's own prepared transaction.
const LocalGID = "local"

// arrivals maps the rank of each transaction that was streamed after one copy to the subscriber's
// transaction that applied it. Other elements are 0.
type arrivals []pg.XID

// walChecker compares a subscriber's WAL with the publisher's.
type walChecker struct {
	*subscriberChecker
	localFates map[pg.XID]fate
	// prepared lists the subscriber's prepared transactions with each GID, in LSN order.
	prepared map[string][]fate
}

// checkWAL checks the order of the subscriber's commit records, and its prepared transactions.
func (s *subscriberChecker) checkWAL() {
	records := s.translateBuiltinGIDs()
	w := &walChecker{subscriberChecker: s, localFates: indexWAL(records), prepared: map[string][]fate{}}
	for _, record := range records {
		if record.Kind == WALPrepare && record.GID != LocalGID {
			w.prepared[record.GID] = append(w.prepared[record.GID], w.localFates[record.XID])
			if !s.subscriber.IsTwoPhase {
				s.reportf(KindNotPrepared, "%s was prepared although two_phase is false", record.GID)
			}
		}
	}
	for _, gid := range s.subscriber.PreparedGIDs {
		s.reportf(KindWrongVerdict, "%s is still prepared after the load", gid)
	}
	for _, streamed := range s.listArrivals() {
		w.checkCommits(streamed)
		for id, f := range s.fates {
			if s.mustArrivePrepared(id) {
				w.checkPrepared(streamed, f)
			}
		}
		if s.subscriber.IsTwoPhase && s.subscriber.HasPayments {
			for _, f := range s.payments {
				w.checkPrepared(streamed, f)
			}
		}
	}
}

// translateBuiltinGIDs returns the subscriber's WAL with the publisher's GID for each transaction that a
// built-in subscription has prepared.
func (s *subscriberChecker) translateBuiltinGIDs() []WALRecord {
	records := slices.Clone(s.subscriber.WAL)
	for index, record := range records {
		var subscriptionOID, xid uint32
		if _, err := fmt.Sscanf(record.GID, "pg_gid_%d_%d", &subscriptionOID, &xid); err == nil {
			records[index].GID = s.publisherFates[pg.XID(xid)].gid
		}
	}
	return records
}

func (s *subscriberChecker) mustArrivePrepared(id int) bool {
	return s.subscriber.IsTwoPhase && s.fates[id].prepareLSN != 0 && s.isInSlice(id) && !s.isSkipped[id]
}

// getCopyXIDs returns the transactions that have committed a copy, with everything that a held stream had skipped.
func (s *subscriberChecker) getCopyXIDs() []pg.XID {
	return s.subscriber.Samples[len(s.subscriber.Samples)-1].CopyXIDs
}

// listArrivals returns the arrivals between each copy and the next. A reconnect discards the
// current ones, because the server may have lost them, and the complete sample restores the rest.
func (s *subscriberChecker) listArrivals() []arrivals {
	all := []arrivals{make(arrivals, len(s.order))}
	var copyXID pg.XID
	for _, sample := range s.subscriber.Samples {
		if sample.IsComplete {
			clear(all[len(all)-1])
		}
		if index := slices.IndexFunc(sample.Receipts, func(receipt Receipt) bool { return receipt.Key == 0 }); index >= 0 {
			if copyXID = sample.Receipts[index].XID; !sample.IsComplete {
				all = append(all, make(arrivals, len(s.order)))
			}
		}
		streamed := all[len(all)-1]
		for _, receipt := range sample.Receipts {
			id := int(receipt.Key / 2)
			if receipt.Key < 0 || id >= len(s.ranks) || s.ranks[id] < 0 || receipt.XID == copyXID || slices.Contains(s.getCopyXIDs(), receipt.XID) {
				continue
			}
			if other := streamed[s.ranks[id]]; other != 0 && other != receipt.XID {
				s.reportf(KindPartial, "%s was applied by the transactions %d and %d", s.describe(id), other, receipt.XID)
			}
			streamed[s.ranks[id]] = receipt.XID
		}
	}
	return all
}

func (w *walChecker) checkCommits(streamed arrivals) {
	previousRank := -1
	for rank, xid := range streamed {
		if xid == 0 {
			continue
		}
		id := w.order[rank]
		local := w.localFates[xid]
		expectedGID := ""
		if w.mustArrivePrepared(id) && (local.gid != "" || !w.subscriber.IsCoalescing) {
			expectedGID = w.fates[id].gid
		}
		if !local.isCommitted {
			w.reportf(KindLost, "%s was visible, but the subscriber's transaction %d is %s", w.describe(id), xid, local)
			continue
		}
		if local.gid != expectedGID {
			w.reportf(KindNotPrepared, "%s was applied by a transaction that is %s", w.describe(id), local)
		}
		if previousRank < 0 || streamed[previousRank] != xid {
			w.result.CommitCount++
		} else {
			w.result.CombinedCount++
		}
		if previousRank >= 0 && local.endLSN < w.localFates[streamed[previousRank]].endLSN {
			w.reportf(KindReordered, "the subscriber's WAL commits %s before %s", w.describe(id), w.describe(w.order[previousRank]))
		}
		previousRank = rank
	}
}

// checkInDoubt checks that the subscriber has the GID prepared whenever it commits a transaction that follows
// the PREPARE while that is in doubt. The only exception is a migration that is the first commit after a rollback.
func (w *walChecker) checkInDoubt(streamed arrivals, f fate, verdictRank int) {
	isLate := false
	for rank := w.countCommitsBefore(f.prepareLSN); rank < verdictRank; rank++ {
		lsn := w.getCommitLSN(streamed, rank)
		switch {
		case lsn == 0 || w.wasPreparedBetween(f.gid, lsn, lsn):
		case w.wasResolvedAt(f, w.localFates[streamed[rank]].endTime):
			isLate = true
		case w.record.Transactions[w.order[rank]].IsMigration && w.wasPreparedBetween(f.gid, w.getCommitLSN(streamed, rank-1), lsn):
			w.result.ReleasedCount++
		default:
			w.reportf(KindNotPrepared, "the transaction %s was in doubt, but not prepared, at the commit of %s", f, w.describe(w.order[rank]))
			return
		}
	}
	if isLate {
		w.result.LatePrepareCount++
	}
}

// wasPreparedBetween reports whether the subscriber had a GID prepared at any LSN from startLSN to endLSN.
func (w *walChecker) wasPreparedBetween(gid string, startLSN, endLSN pg.LSN) bool {
	later := w.listEndingAfter(gid, startLSN)
	return len(later) > 0 && later[0].prepareLSN < endLSN
}

// checkPrepared checks when the subscriber has prepared a transaction, and that the verdict lies between its neighbors.
func (w *walChecker) checkPrepared(streamed arrivals, f fate) {
	if f.endLSN == 0 {
		return
	}
	verdictRank := w.countCommitsBefore(f.endLSN)
	w.checkInDoubt(streamed, f, verdictRank)
	if w.subscriber.IsCoalescing {
		return // the verdict may be an ordinary commit, or absent
	}
	nextRank := w.countCommitsBefore(f.endLSN + 1)
	previousLSN := w.getCommitLSN(streamed, verdictRank-1)
	nextLSN := w.getCommitLSN(streamed, nextRank)
	isBetween := func(xid pg.XID) bool {
		return previousLSN < w.localFates[xid].endLSN && w.localFates[xid].endLSN < nextLSN
	}
	if previousLSN == 0 || nextLSN == 0 || slices.ContainsFunc(w.getCopyXIDs(), isBetween) {
		return // a copy covers it
	}
	w.result.VerdictCount++
	for _, local := range w.listEndingAfter(f.gid, previousLSN) {
		if local.endLSN == 0 || local.endLSN > nextLSN {
			break
		}
		if local.isCommitted == f.isCommitted {
			return
		}
	}
	w.reportf(KindWrongVerdict, "the transaction %s has no such verdict between %s and %s in the subscriber's WAL", f, previousLSN, nextLSN)
}

// getCommitLSN returns where the subscriber committed the transaction with the given rank, or 0.
func (w *walChecker) getCommitLSN(streamed arrivals, rank int) pg.LSN {
	if rank < 0 || rank >= len(streamed) || streamed[rank] == 0 {
		return 0
	}
	return w.localFates[streamed[rank]].endLSN
}

// listEndingAfter returns the subscriber's transactions with a GID that have not ended at lsn.
func (w *walChecker) listEndingAfter(gid string, lsn pg.LSN) []fate {
	all := w.prepared[gid]
	return all[sort.Search(len(all), func(index int) bool { return cmp.Or(all[index].endLSN, lsn+1) > lsn }):]
}
