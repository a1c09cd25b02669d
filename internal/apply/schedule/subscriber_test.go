package schedule

import (
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
)

var (
	errBlocked  = errors.New("the step waits")
	errConflict = errors.New("the subscriber rejects a row")
	errInjected = errors.New("injected failure")
)

// violation is a broken promise.
type violation struct{ promise, detail string }

func (v *violation) Error() string { return v.promise + ": " + v.detail }

func newViolation(promise, format string, arguments ...any) error {
	return &violation{promise: promise, detail: fmt.Sprintf(format, arguments...)}
}

// modelTransaction is the payload of a batch or PREPARE. It covers the entries after startLSN up to endLSN.
type modelTransaction struct {
	startLSN, endLSN pg.LSN
	writes           []rowWrite
	prepare          *streamEntry // nil for a batch
	sequence         int64
	verdicts         []Verdict // announced by the batch's record; their entries follow endLSN

	unwritten []rowWrite
}

func (t *modelTransaction) getFinalLSN() pg.LSN { return t.endLSN + pg.LSN(len(t.verdicts)) }

// walRecord is a commit or PREPARE, or a verdict if transaction is nil.
type walRecord struct {
	transaction *modelTransaction
	verdict     Verdict
}

// modelSubscriber models PostgreSQL's row locks, prepared transactions and asynchronous commits. It checks
// the promises whenever its visible state changes.
type modelSubscriber struct {
	entries          []streamEntry
	maxPreparedCount int

	wal          []walRecord
	flushedCount int

	lastBatch   *modelTransaction
	visibleLSN  pg.LSN
	versions    map[int]pg.LSN
	rowLocks    map[int]*modelTransaction
	prepared    map[pg.LSN]*modelTransaction
	isCommitted map[pg.LSN]bool // the markers
}

// recoverWAL rebuilds the state from the first recordCount records, as after a crash.
func (s *modelSubscriber) recoverWAL(recordCount int) error {
	records := s.wal[:recordCount]
	*s = modelSubscriber{
		entries: s.entries, maxPreparedCount: s.maxPreparedCount, flushedCount: s.flushedCount, lastBatch: &modelTransaction{},
		versions: map[int]pg.LSN{}, rowLocks: map[int]*modelTransaction{},
		prepared: map[pg.LSN]*modelTransaction{}, isCommitted: map[pg.LSN]bool{},
	}
	for _, record := range records {
		if err := s.appendRecord(record); err != nil {
			return err
		}
	}
	return nil
}

func (s *modelSubscriber) appendRecord(record walRecord) error {
	s.wal = append(s.wal, record)
	transaction := record.transaction
	if transaction != nil && transaction.prepare == nil {
		return s.commitBatch(transaction)
	}
	s.flushedCount = max(s.flushedCount, len(s.wal))
	if transaction == nil {
		return s.endPrepared(record.verdict)
	}
	s.prepared[transaction.prepare.lsn] = transaction
	for _, write := range transaction.writes {
		s.rowLocks[write.row] = transaction
		if actual := s.versions[write.row]; actual != write.expectedVersion {
			return newViolation("P2", "PREPARE %d replaces version %d of row %d, expected %d", write.newVersion, actual, write.row, write.expectedVersion)
		}
	}
	return nil
}

func (s *modelSubscriber) commitBatch(batch *modelTransaction) error {
	switch {
	case batch.startLSN < s.visibleLSN:
		return newViolation("P1", "entry %d is applied twice", batch.startLSN+1)
	case batch.startLSN > s.visibleLSN:
		return newViolation("P2", "batch %d commits before entry %d", batch.sequence, s.visibleLSN+1)
	}
	for _, passed := range s.entries[batch.startLSN:batch.endLSN] {
		if passed.kind == verdictEntry || passed.kind == prepareEntry && s.prepared[passed.lsn] == nil {
			return newViolation("P3", "batch %d commits before the two-phase entry %d", batch.sequence, passed.lsn)
		}
	}
	s.lastBatch = batch
	s.visibleLSN = batch.endLSN
	s.releaseLocks(batch)
	return s.publishWrites(batch.writes)
}

func (s *modelSubscriber) endPrepared(verdict Verdict) error {
	transaction := s.prepared[verdict.PrepareLSN]
	if transaction == nil || s.entries[s.visibleLSN].verdict != verdict {
		return newViolation("P3", "the verdict of %d runs at position %d, prepared: %t", verdict.PrepareLSN, s.visibleLSN, transaction != nil)
	}
	delete(s.prepared, verdict.PrepareLSN)
	s.visibleLSN++
	s.releaseLocks(transaction)
	if !verdict.IsCommit {
		return nil
	}
	s.isCommitted[verdict.PrepareLSN] = true
	return s.publishWrites(transaction.writes)
}

func (s *modelSubscriber) publishWrites(writes []rowWrite) error {
	for _, write := range writes {
		if write.isConflict {
			return newViolation("P4", "the conflicting entry %d is visible", write.newVersion)
		}
		s.versions[write.row] = write.newVersion
	}
	return nil
}

// rollBackAhead durably removes a transaction that was prepared ahead of the position.
func (s *modelSubscriber) rollBackAhead(lsn pg.LSN) error {
	s.wal = slices.DeleteFunc(s.wal, func(record walRecord) bool { return record.transaction == s.prepared[lsn] })
	s.flushedCount = len(s.wal)
	return s.recoverWAL(len(s.wal))
}

func (s *modelSubscriber) releaseLocks(transaction *modelTransaction) {
	for _, write := range transaction.writes {
		if s.rowLocks[write.row] == transaction {
			delete(s.rowLocks, write.row)
		}
	}
}

// executeStep returns errBlocked if the step must be executed again later. It handles only the first verdict.
func (s *modelSubscriber) executeStep(transaction *modelTransaction, step Step) error {
	verdict := Verdict{PrepareLSN: step.PrepareLSN}
	if len(step.Verdicts) > 0 {
		verdict = step.Verdicts[0]
	}
	isPrepared := s.prepared[verdict.PrepareLSN] != nil
	switch step.Kind {
	case Begin:
		transaction.unwritten = slices.Clone(transaction.writes)
	case Write:
		return s.writeRows(transaction, step.Index)
	case AwaitCommit:
		if s.lastBatch.sequence < step.Index.GetSequence() {
			return errBlocked
		}
	case AwaitPrepare:
		if !isPrepared {
			return errBlocked
		}
	case AwaitVerdict:
		if isPrepared {
			return errBlocked
		}
		if s.isCommitted[verdict.PrepareLSN] != verdict.IsCommit {
			return newViolation("false conflict", "transaction %d has the wrong outcome", verdict.PrepareLSN)
		}
	case RequirePrepared:
		if !isPrepared {
			return newViolation("false conflict", "transaction %d is not prepared", verdict.PrepareLSN)
		}
	case Commit, PrepareTransaction:
		return s.finishTransaction(transaction)
	case EndPrepared:
		return s.appendRecord(walRecord{verdict: verdict})
	}
	return nil
}

func (s *modelSubscriber) writeRows(transaction *modelTransaction, maxDependency CommitIndex) error {
	for {
		index := slices.IndexFunc(transaction.unwritten, func(write rowWrite) bool { return write.dependency <= maxDependency })
		if index < 0 {
			return nil
		}
		write := transaction.unwritten[index]
		holder := s.rowLocks[write.row]
		isOutdated := holder == nil && s.versions[write.row] != write.expectedVersion
		switch {
		case holder != nil && holder != transaction:
			return errBlocked
		case write.isConflict, isOutdated && write.row == untrackedRow:
			return errConflict
		case isOutdated:
			return newViolation("row order", "entry %d replaces version %d of row %d, expected %d",
				write.newVersion, s.versions[write.row], write.row, write.expectedVersion)
		}
		s.rowLocks[write.row] = transaction
		transaction.unwritten = slices.Delete(transaction.unwritten, index, index+1)
	}
}

func (s *modelSubscriber) finishTransaction(transaction *modelTransaction) error {
	if len(transaction.unwritten) > 0 {
		return newViolation("P1", "entry %d lacks row %d", transaction.unwritten[0].newVersion, transaction.unwritten[0].row)
	}
	if prepare := transaction.prepare; prepare != nil {
		for _, other := range s.prepared {
			if other.prepare.gid == prepare.gid || len(s.prepared) >= s.maxPreparedCount {
				return newViolation("false conflict", "PREPARE %d finds its GID in use or no free slot", prepare.lsn)
			}
		}
	}
	return s.appendRecord(walRecord{transaction: transaction})
}
