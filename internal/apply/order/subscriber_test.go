package order

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

var (
	errBlocked  = errors.New("the step waits")
	errConflict = errors.New("the subscriber rejects a statement")
)

// violation is a broken promise.
type violation struct{ promise, detail string }

func (v *violation) Error() string { return v.promise + ": " + v.detail }

func newViolation(promise, format string, arguments ...any) error {
	return &violation{promise: promise, detail: fmt.Sprintf(format, arguments...)}
}

// modelTransaction is a transaction on the subscriber: a batch, a PREPARE or a copy.
type modelTransaction struct {
	entryLSNs []pg.LSN // of the entries whose rows it has
	writes    []rowWrite
	batch     *Batch        // nil for a PREPARE
	prepare   *entry.Header // nil for a batch
	isCopy    bool
	isAdopted bool
	// hasLostRows means that a crash has lost the prepared transaction, and a restart has restored it.
	hasLostRows bool

	unwritten                   []rowWrite
	sharedLocks, exclusiveLocks lockSet
}

// walRecord is an atomic change, which a recovery repeats.
type walRecord func(*subscriberState) error

// subscriberState is what a subscriber's WAL determines. It checks the promises whenever its visible part changes,
// and takes nothing from the records but the end position of each commit.
type subscriberState struct {
	*subscriberSettings
	position pg.LSN // before which all entries are visible
	versions map[int]pg.LSN
	prepared map[pg.LSN]*modelTransaction
	// isEnded has the transactions whose verdict has run, and hasMissedDDL those that were not prepared at a commit of DDL.
	isEnded, hasMissedDDL map[pg.LSN]bool
	// contendedRollbacks has the PREPAREs that were rolled back while they were contended.
	contendedRollbacks map[pg.Anchor]bool

	records   map[int64]*Record
	markers   map[pg.LSN]bool
	adoptions map[pg.LSN]Adopted

	rowLocks    map[int]*modelTransaction
	lockHolders []*modelTransaction
}

// stoppedPrepare is a PREPARE at which handleStop has accepted a stop.
type stoppedPrepare struct{ isRollbackReported bool }

type subscriberSettings struct {
	log              *modelLog
	maxPreparedCount int
	isCoalescing     bool
	// canAheadConflict reports transactions that were prepared before a PREPARE which their session had coalesced.
	canAheadConflict bool
	isSkipped        map[pg.LSN]bool
	stoppedPrepares  map[pg.Anchor]*stoppedPrepare
	manuallyEndedLSN pg.LSN // of the transaction that an operator has ended, or 0
}

// modelSubscriber models PostgreSQL's locks, prepared transactions and asynchronous commits.
type modelSubscriber struct {
	subscriberState
	wal          []walRecord
	flushedCount int
}

// recoverWAL rebuilds the state from the first recordCount records, as after a crash.
func (s *modelSubscriber) recoverWAL(recordCount int) error {
	s.wal = s.wal[:recordCount]
	// The records were checked against verdicts that a failover may have erased since.
	defer func(endLSN pg.LSN) { s.log.endLSN = endLSN }(s.log.endLSN)
	s.log.endLSN = max(s.log.endLSN, s.log.maxErasedLSN)
	s.subscriberState = subscriberState{
		subscriberSettings: s.subscriberSettings, position: 1, versions: map[int]pg.LSN{}, prepared: map[pg.LSN]*modelTransaction{},
		isEnded: map[pg.LSN]bool{}, hasMissedDDL: map[pg.LSN]bool{}, records: map[int64]*Record{}, markers: map[pg.LSN]bool{},
		adoptions: map[pg.LSN]Adopted{}, rowLocks: map[int]*modelTransaction{}, contendedRollbacks: map[pg.Anchor]bool{},
	}
	for _, record := range s.wal {
		if err := record(&s.subscriberState); err != nil {
			return err
		}
	}
	return nil
}

func (s *modelSubscriber) appendRecord(record walRecord) error {
	s.wal = append(s.wal, record)
	return record(&s.subscriberState)
}

func (s *modelSubscriber) flushRecord(record walRecord) error {
	s.flushedCount = len(s.wal) + 1
	return s.appendRecord(record)
}

func (s *subscriberState) abortOpenTransactions() {
	for _, holder := range slices.Clone(s.lockHolders) {
		s.abortTransaction(holder)
	}
}

func (s *subscriberState) isPrepared(t *modelTransaction) bool {
	return t.prepare != nil && s.prepared[t.prepare.LSN] == t
}

func (s *subscriberState) abortTransaction(t *modelTransaction) {
	if !s.isPrepared(t) {
		s.releaseLocks(t)
	}
}

func (s *subscriberState) releaseLocks(t *modelTransaction) {
	s.lockHolders = slices.DeleteFunc(s.lockHolders, func(holder *modelTransaction) bool { return holder == t })
	for _, write := range t.writes {
		if s.rowLocks[write.row] == t {
			delete(s.rowLocks, write.row)
		}
	}
}

// lockTables returns the transactions that prevent the locks.
func (s *subscriberState) lockTables(t *modelTransaction, shared, exclusive lockSet) (blockers []*modelTransaction) {
	for _, holder := range s.lockHolders {
		if holder != t && (holder.exclusiveLocks&(shared|exclusive) != 0 || holder.sharedLocks&exclusive != 0) {
			blockers = append(blockers, holder)
		}
	}
	if blockers != nil {
		return blockers
	}
	if !slices.Contains(s.lockHolders, t) {
		s.lockHolders = append(s.lockHolders, t)
	}
	t.sharedLocks |= shared
	t.exclusiveLocks |= exclusive
	return nil
}

// writeRows returns blockers with errBlocked.
func (s *subscriberState) writeRows(t *modelTransaction, maxDependency schedule.CommitIndex) (blockers []*modelTransaction, err error) {
	for {
		index := slices.IndexFunc(t.unwritten, func(write rowWrite) bool { return write.dependency <= maxDependency })
		if index < 0 {
			return nil, nil
		}
		write := t.unwritten[index]
		if blockers = s.lockTables(t, 1<<(write.row%tableCount), write.exclusiveLocks); blockers != nil {
			return blockers, errBlocked
		}
		holder := s.rowLocks[write.row]
		isOutdated := holder == nil && s.versions[write.row] != write.expectedVersion
		switch {
		case holder != nil && holder != t:
			return []*modelTransaction{holder}, errBlocked
		case write.row == rejectedRow, isOutdated && write.row == untrackedRow:
			return nil, errConflict
		case isOutdated:
			return nil, newViolation("row order", "entry %d replaces version %d of row %d, expected %d",
				write.newVersion, s.versions[write.row], write.row, write.expectedVersion)
		}
		s.rowLocks[write.row] = t
		t.unwritten = slices.Delete(t.unwritten, index, index+1)
	}
}

// executeStep returns errBlocked if the step must be executed again later. It handles only the first verdict.
func (s *modelSubscriber) executeStep(t *modelTransaction, step schedule.Step) error {
	verdict := schedule.Verdict{PrepareLSN: step.PrepareLSN}
	if len(step.Verdicts) > 0 {
		verdict = step.Verdicts[0]
	}
	isPrepared := s.prepared[verdict.PrepareLSN] != nil
	switch kind := step.Kind; {
	case kind == schedule.Begin:
		t.unwritten = slices.Clone(t.writes)
	case kind == schedule.Write:
		_, err := s.writeRows(t, step.Index)
		return err
	case kind == schedule.AwaitCommit && s.records[step.Index.GetSequence()] == nil,
		kind == schedule.AwaitPrepare && !isPrepared, kind == schedule.AwaitVerdict && isPrepared:
		return errBlocked
	case kind == schedule.AwaitVerdict && s.markers[verdict.PrepareLSN] != verdict.IsCommit:
		return newViolation("false conflict", "transaction %d has the wrong outcome", verdict.PrepareLSN)
	case kind == schedule.RequirePrepared && !isPrepared && verdict.PrepareLSN == s.manuallyEndedLSN:
		return errConflict
	case kind == schedule.RequirePrepared && !isPrepared:
		return newViolation("false conflict", "transaction %d is not prepared", verdict.PrepareLSN)
	case kind == schedule.Commit, kind == schedule.PrepareTransaction:
		return s.finishTransaction(t)
	case kind == schedule.EndPrepared:
		return s.flushRecord(func(s *subscriberState) error { return s.applyVerdict(verdict.PrepareLSN, verdict.IsCommit) })
	}
	return nil
}

func (s *modelSubscriber) finishTransaction(t *modelTransaction) error {
	if len(t.unwritten) > 0 {
		return newViolation("P1", "entry %d lacks row %d", t.unwritten[0].newVersion, t.unwritten[0].row)
	}
	if t.prepare == nil {
		return s.appendRecord(func(s *subscriberState) error { return s.commitBatch(t) })
	}
	for _, other := range s.prepared {
		if isInUse := other.prepare.GID == t.prepare.GID || len(s.prepared) >= s.maxPreparedCount; isInUse && s.canAheadConflict {
			return errConflict
		} else if isInUse {
			return newViolation("false conflict", "PREPARE %d finds its GID in use or no free slot", t.prepare.LSN)
		}
	}
	return s.flushRecord(func(s *subscriberState) error { return s.addPrepared(t) })
}

func (s *subscriberState) listPreparedLSNs() []pg.LSN { return slices.Sorted(maps.Keys(s.prepared)) }

func (s *subscriberState) removePrepared(lsn pg.LSN) {
	s.releaseLocks(s.prepared[lsn])
	delete(s.prepared, lsn)
}
