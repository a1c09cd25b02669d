package order

import (
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// Identity distinguishes the transactions that different histories of the publisher prepared at one LSN.
// It is 0 for a transaction that release 0.1 prepared.
type Identity uint32

// NewIdentity returns the identity of the transaction that the publisher prepared at prepareTime. It is never 0.
func NewIdentity(prepareTime pg.Timestamp) Identity {
	return Identity(uint64(prepareTime)%(1<<31-1) + 1)
}

// OwnTransaction is a transaction that the subscription has prepared on the subscriber.
type OwnTransaction struct {
	GID      string
	Identity Identity
}

// Adopted is a transaction that built-in replication prepared before `pgfanout adopt`. It lacks the marker and
// the locks that order other verdicts.
type Adopted struct {
	LSN          pg.LSN       // of the Prepare entry
	Time         pg.Timestamp // of the Prepare entry
	PublisherXID pg.XID
	LocalXID     pg.XID
	GID          string // on the subscriber; empty if the transaction has ended there
}

// recordedState is what the records say about a Prepare entry.
//
//	unrecorded --> tracked     its PREPARE is applied
//	unrecorded --> deferred    the relay has its verdict
//	tracked    --> released    DDL or a copy needs its locks
//	tracked    --> preempted   another entry needs its locks, and the relay has its verdict
//	released, deferred, preempted --> tracked
//	any        --> skipped     an operator has skipped it
//	any        --> unrecorded  its verdict is applied, or a copy that has its outcome
type recordedState uint8

const (
	unrecorded recordedState = iota
	tracked                  // in State.Prepared
	released                 // in Settings.PreparesToResend
	deferred                 // in State.Deferred
	preempted                // in State.Deferred and Settings.Preempted
	skipped                  // in Settings.Skipped
)

// actualState is what the subscriber has of a transaction, once everything that was submitted is complete.
type actualState uint8

const (
	absent actualState = iota
	prepared
	adopted
	externallyCommitted // by an operator, before it was tracked
)

// transaction is one of the publisher's prepared transactions.
type transaction struct {
	Prepared
	recorded recordedState
	actual   actualState

	identity Identity       // if an earlier session prepared it
	adoption *Adopted       // if actual is adopted
	buffered *bufferedEntry // if it is deferred in memory
	// copiedTables is SkippedPrepare.CopiedTables.
	copiedTables []entry.PendingCopy
	// isRequested means that it is released or deferred, and the stream has yet to deliver it.
	isRequested bool
	// isCoalesced means that it is deferred, and the current entry ends it without a PREPARE.
	isCoalesced bool
	// isUnproven means that it is on the subscriber, but may lack its rows; see CrashState.
	isUnproven bool
}

// isAhead reports that the transaction is prepared although no record says so.
func (t *transaction) isAhead() bool { return t.actual == prepared && t.recorded != tracked }

// isDeferred reports that the transaction need not be prepared until its verdict.
func (t *transaction) isDeferred() bool { return t.recorded == deferred || t.recorded == preempted }

// isPending reports that the transaction holds locks, and must be sent again if it is rolled back.
func (t *transaction) isPending() bool { return t.recorded == tracked || t.actual == adopted }

// plannedVerdict is a verdict that may be incomplete.
type plannedVerdict struct {
	gid   string
	index schedule.CommitIndex
}

// preparedTable holds every transaction that is recorded or on the subscriber.
type preparedTable struct {
	byLSN map[pg.LSN]*transaction
	// preparedCount is the number of rows whose actual state is prepared.
	preparedCount int
	// releasedCount is the number of rows whose recorded state is released.
	releasedCount int

	// changes has the transitions since the last record. needsCompleteRecord reports one that it cannot express.
	changes             Record
	needsCompleteRecord bool

	verdicts          []plannedVerdict // in commit order
	verdictIndexByGID map[string]schedule.CommitIndex
}

func newPreparedTable() preparedTable {
	return preparedTable{byLSN: map[pg.LSN]*transaction{}, verdictIndexByGID: map[string]schedule.CommitIndex{}}
}

// getTransaction returns an unrecorded and absent one if the table has none.
func (p *preparedTable) getTransaction(lsn pg.LSN) *transaction {
	if t := p.byLSN[lsn]; t != nil {
		return t
	}
	return &transaction{Prepared: Prepared{LSN: lsn}}
}

// listLSNs returns the selected transactions in ascending order.
func (p *preparedTable) listLSNs(isSelected func(*transaction) bool) (lsns []pg.LSN) {
	for lsn, t := range p.byLSN {
		if isSelected(t) {
			lsns = append(lsns, lsn)
		}
	}
	slices.Sort(lsns)
	return lsns
}

func (p *preparedTable) setActual(t *transaction, actual actualState) {
	if t.actual == prepared {
		p.preparedCount--
	}
	if t.actual = actual; actual == prepared {
		p.preparedCount++
	}
	t.isUnproven = t.isUnproven && actual != absent
	p.putTransaction(t)
}

// setRecorded makes a transition that the next record stores.
func (p *preparedTable) setRecorded(t *transaction, recorded recordedState) {
	switch {
	case recorded == t.recorded:
	case recorded == tracked:
		p.changes.Prepared = append(p.changes.Prepared, t.Prepared)
	case recorded == deferred && t.recorded == unrecorded:
		p.changes.Deferred = append(p.changes.Deferred, t.LSN)
	case recorded == unrecorded && t.recorded == deferred:
		p.changes.Undeferred = append(p.changes.Undeferred, t.LSN)
	default:
		p.needsCompleteRecord = true
	}
	if t.recorded == released {
		p.releasedCount--
	}
	if recorded == released {
		p.releasedCount++
	}
	t.recorded = recorded
	p.putTransaction(t)
}

func (p *preparedTable) putTransaction(t *transaction) {
	if t.recorded == unrecorded && t.actual == absent {
		delete(p.byLSN, t.LSN)
	} else {
		p.byLSN[t.LSN] = t
	}
}

// addVerdict removes a tracked transaction, whose verdict a record announces.
func (p *preparedTable) addVerdict(t *transaction, index schedule.CommitIndex) {
	t.recorded = unrecorded
	p.setActual(t, absent)
	for len(p.verdicts) > 0 && p.verdicts[0].index.GetSequence()+schedule.MaxBatchCount < index.GetSequence() {
		if complete := p.verdicts[0]; p.verdictIndexByGID[complete.gid] == complete.index {
			delete(p.verdictIndexByGID, complete.gid)
		}
		p.verdicts = p.verdicts[1:]
	}
	p.verdicts = append(p.verdicts, plannedVerdict{gid: t.GID, index: index})
	p.verdictIndexByGID[t.GID] = index
}

// getDependency returns the verdict after which gid is free, and all rows fit into maxCount. The deferred ones count
// too, since the next session may have to prepare them beside those that this one has prepared ahead.
func (p *preparedTable) getDependency(gid string, maxCount int) schedule.CommitIndex {
	dependency := p.verdictIndexByGID[gid]
	spareCount := max(maxCount-len(p.byLSN), 0)
	if index := len(p.verdicts) - 1 - spareCount; index >= 0 {
		dependency = max(dependency, p.verdicts[index].index)
	}
	return dependency
}
