package schedule

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
)

// PreparedState is the state of one of the publisher's prepared transactions on the subscriber.
//
//	Absent --> Waiting --> Sent --> Prepared --> Ending --> Absent
//	                                  ^   |
//	                                  |   v
//	                              PreparedAhead --> Absent
//
// A chained PREPARE can go from Sent to Ending, because its verdict waits for it on the subscriber.
type PreparedState uint8

const (
	// Absent means that the subscriber does not have the transaction, so its verdict has no effect.
	Absent PreparedState = iota
	// Waiting means that the PREPARE is submitted.
	Waiting
	// Sent means that the PREPARE is in a run whose result is unknown.
	Sent
	// Prepared means that the subscriber has acknowledged the PREPARE.
	Prepared
	// Ending means that the verdict is in a run whose result is unknown.
	Ending
	// PreparedAhead means that the transaction is prepared, but the stream has yet to deliver its PREPARE.
	PreparedAhead
	// ExternallyCommitted means that an operator committed the transaction while it was PreparedAhead.
	ExternallyCommitted
)

// PreparedTransaction is a row of the table of prepared transactions.
type PreparedTransaction struct {
	LSN   pg.LSN
	GID   string
	State PreparedState
}

// preparedTable holds every transaction that is not Absent.
type preparedTable struct {
	byLSN  map[pg.LSN]*PreparedTransaction
	counts [ExternallyCommitted + 1]int // by state
	// verdictIndexes holds the indexes of the submitted verdicts that are not complete, in ascending order.
	verdictIndexes    []CommitIndex
	verdictIndexByGID map[string]CommitIndex
}

func newPreparedTable() preparedTable {
	return preparedTable{byLSN: map[pg.LSN]*PreparedTransaction{}, verdictIndexByGID: map[string]CommitIndex{}}
}

func (t *preparedTable) addTransaction(transaction PreparedTransaction) *PreparedTransaction {
	if existing := t.byLSN[transaction.LSN]; existing != nil {
		panic(fmt.Sprintf("add prepared transaction %s: it exists in state %d", transaction.LSN, existing.State))
	}
	t.byLSN[transaction.LSN] = &transaction
	t.counts[transaction.State]++
	return &transaction
}

func (t *preparedTable) setState(transaction *PreparedTransaction, state PreparedState) {
	t.counts[transaction.State]--
	transaction.State = state
	if state == Absent {
		delete(t.byLSN, transaction.LSN)
	} else {
		t.counts[state]++
	}
}

func (t *preparedTable) addVerdict(transaction *PreparedTransaction, index CommitIndex) {
	t.verdictIndexes = append(t.verdictIndexes, index)
	t.verdictIndexByGID[transaction.GID] = index
}

// completeVerdict removes the transaction of the oldest submitted verdict.
func (t *preparedTable) completeVerdict(transaction *PreparedTransaction) {
	if t.verdictIndexByGID[transaction.GID] == t.verdictIndexes[0] {
		delete(t.verdictIndexByGID, transaction.GID)
	}
	t.verdictIndexes = t.verdictIndexes[1:]
	t.setState(transaction, Absent)
}

// getDependency returns the verdict after which gid is free, and a further transaction fits into maxCount
// together with all that precede it in the stream.
func (t *preparedTable) getDependency(gid string, maxCount int) CommitIndex {
	dependency := t.verdictIndexByGID[gid]
	excessCount := len(t.byLSN) - t.counts[ExternallyCommitted] + 1 - maxCount
	if verdictCount := min(excessCount, len(t.verdictIndexes)); verdictCount > 0 {
		dependency = max(dependency, t.verdictIndexes[verdictCount-1])
	}
	return dependency
}

// GetPrepared returns the transaction with the given prepare LSN.
func (s *Scheduler) GetPrepared(lsn pg.LSN) PreparedTransaction {
	if transaction := s.prepared.byLSN[lsn]; transaction != nil {
		return *transaction
	}
	return PreparedTransaction{LSN: lsn}
}

// SetPrepared records a state that the caller has recovered, or has caused outside a run. The transaction
// must have no submitted PREPARE or verdict that is incomplete.
func (s *Scheduler) SetPrepared(transaction PreparedTransaction) {
	if existing := s.prepared.byLSN[transaction.LSN]; existing != nil {
		s.prepared.setState(existing, Absent)
	}
	if transaction.State != Absent {
		s.prepared.addTransaction(transaction)
	}
}

// ListPreparedAhead returns the LSNs of the transactions in state PreparedAhead, in ascending order.
func (s *Scheduler) ListPreparedAhead() (lsns []pg.LSN) {
	if s.prepared.counts[PreparedAhead] == 0 {
		return nil
	}
	for lsn, transaction := range s.prepared.byLSN {
		if transaction.State == PreparedAhead {
			lsns = append(lsns, lsn)
		}
	}
	slices.Sort(lsns)
	return lsns
}
