package schedule

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
)

// modelApplier is one session of the code around the scheduler: it plans entries and submits them.
type modelApplier struct {
	scheduler    *Scheduler
	entries      []streamEntry
	open         *modelTransaction
	writeIndexes map[int]CommitIndex // of the last write of each row
}

func newModelApplier(limits Limits, subscriber *modelSubscriber) *modelApplier {
	sequence := subscriber.lastBatch.sequence
	a := &modelApplier{scheduler: New(limits, sequence), entries: subscriber.entries, writeIndexes: map[int]CommitIndex{}}
	for lsn, transaction := range subscriber.prepared {
		recovered := PreparedTransaction{LSN: lsn, GID: transaction.prepare.gid, State: Prepared}
		if lsn > subscriber.visibleLSN {
			recovered.State = PreparedAhead
		}
		a.scheduler.SetPrepared(recovered)
	}
	a.openBatch(sequence+1, subscriber.visibleLSN)
	return a
}

func (a *modelApplier) openBatch(sequence int64, startLSN pg.LSN) {
	a.open = &modelTransaction{sequence: sequence, startLSN: startLSN, endLSN: startLSN}
}

func (a *modelApplier) hasOpenEntries() bool { return a.open.getFinalLSN() > a.open.startLSN }

// getNextEntry returns nil at the end of the stream.
func (a *modelApplier) getNextEntry() *streamEntry {
	if int(a.open.getFinalLSN()) == len(a.entries) {
		return nil
	}
	return &a.entries[a.open.getFinalLSN()]
}

func (a *modelApplier) planEntry(entry *streamEntry, now Microseconds) {
	if len(a.open.verdicts) > 0 && entry.kind != verdictEntry {
		a.submitBatch(now)
	}
	switch entry.kind {
	case commitEntry:
		a.planWrites(a.open, entry.writes)
		a.trackWrites(entry.writes, GetCommitIndex(a.open.sequence))
	case prepareEntry:
		a.planPrepare(entry, now)
	case verdictEntry:
		a.trackWrites(a.entries[entry.verdict.PrepareLSN-1].writes, GetVerdictIndex(a.open.sequence))
		a.open.verdicts = append(a.open.verdicts, entry.verdict)
		return
	}
	a.open.endLSN = entry.lsn
}

func (a *modelApplier) planWrites(transaction *modelTransaction, writes []rowWrite) {
	for _, write := range writes {
		write.dependency = a.writeIndexes[write.row]
		if index := slices.IndexFunc(transaction.writes, func(other rowWrite) bool { return other.row == write.row }); index >= 0 {
			write.dependency = transaction.writes[index].dependency
		}
		transaction.writes = append(transaction.writes, write)
	}
}

func (a *modelApplier) trackWrites(writes []rowWrite, index CommitIndex) {
	for _, write := range writes {
		if write.row != untrackedRow {
			a.writeIndexes[write.row] = index
		}
	}
}

func (a *modelApplier) planPrepare(entry *streamEntry, now Microseconds) {
	if a.scheduler.GetPrepared(entry.lsn).State == PreparedAhead {
		a.scheduler.SetPrepared(PreparedTransaction{LSN: entry.lsn, GID: entry.gid, State: Prepared})
		return
	}
	transaction := &modelTransaction{startLSN: entry.lsn - 1, endLSN: entry.lsn, prepare: entry}
	a.planWrites(transaction, entry.writes)
	if slices.ContainsFunc(transaction.writes, func(write rowWrite) bool { return write.dependency.GetSequence() == a.open.sequence }) {
		a.submitBatch(now)
	}
	a.scheduler.SubmitPrepare(entry.lsn, entry.gid, describeChanges(transaction))
}

func (a *modelApplier) submitBatch(now Microseconds) {
	closed := a.open
	batch := Batch{Changes: describeChanges(closed), Size: 10_000 * len(closed.writes), Verdicts: closed.verdicts}
	a.scheduler.SubmitBatch(batch, now)
	a.openBatch(closed.sequence+1, closed.getFinalLSN())
}

func describeChanges(transaction *modelTransaction) Changes {
	counts := map[CommitIndex]int{}
	for _, write := range transaction.writes {
		counts[write.dependency]++
	}
	changes := Changes{Payload: transaction}
	for _, index := range slices.Sorted(maps.Keys(counts)) {
		changes.Dependencies = append(changes.Dependencies, Dependency{Index: index, OperationCount: counts[index]})
	}
	return changes
}
