package history

import (
	"fmt"
	"sort"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/coordinator"
)

// maxViolationCount limits the violations of one kind that are listed for one server.
const maxViolationCount = 5

// Kind classifies a violation.
type Kind string

// The kinds, with the promise that each violates.
const (
	KindPublisher      Kind = "P1 the publisher contradicts a client"
	KindLost           Kind = "P1 lost"
	KindDuplicated     Kind = "P1 duplicated"
	KindRolledBack     Kind = "P1 rolled-back work is visible"
	KindOutsideSlice   Kind = "P1 outside the slice"
	KindReordered      Kind = "P2 reordered"
	KindPartial        Kind = "P2 partial"
	KindWrongRows      Kind = "P2 the rows differ from the prefix"
	KindNotPrepared    Kind = "P3 not prepared"
	KindWrongVerdict   Kind = "P3 wrong verdict"
	KindInexactStop    Kind = "P4 inexact stop"
	KindMixedHistories Kind = "P5 continued after an erased commit"
	KindFalseSuccess   Kind = "I1 false success"
)

// Violation is one contradiction of a promise.
type Violation struct {
	Kind       Kind
	Subscriber string // empty for the publisher
	Detail     string
}

// Result holds the violations and the amount of evidence.
type Result struct {
	Violations []Violation
	// The clients' transactions by their fate on the publisher, and those without a reply.
	CommittedCount, RolledBackCount, PreparedCount, UnknownCount int
	PaymentCount, MigrationCount                                 int
	// ErasedCount counts the acknowledged commits that the publisher has lost.
	ErasedCount int
	// The sums over all subscribers.
	SnapshotCount, ChecksumCount, CommitCount, VerdictCount, StopCount, CopyCount, ClaimCount int
	// CombinedCount counts the transactions that shared their predecessor's commit, LatePrepareCount those that were
	// not prepared at a later commit because they were resolved, and ReleasedCount the rollbacks for a migration.
	CombinedCount, LatePrepareCount, ReleasedCount int
}

// checker holds the publisher's history.
type checker struct {
	record          *Record
	publisherFates  map[pg.XID]fate
	fates           []fate // by transaction ID
	commitOrder     []int  // the IDs of the committed transactions
	payments        []fate
	result          Result
	violationCounts map[Violation]int // by kind and subscriber
}

// subscriberChecker holds the part of the publisher's history that one subscriber must have.
type subscriberChecker struct {
	*checker
	subscriber *SubscriberRecord
	order      []int        // commitOrder within the slice
	ranks      []int        // the index in order by transaction ID, or -1
	isSkipped  map[int]bool // by transaction ID
}

func newChecker(record *Record) *checker {
	c := &checker{record: record, publisherFates: indexWAL(record.PublisherWAL), violationCounts: map[Violation]int{}}
	c.resolveTransactions()
	c.resolvePayments()
	return c
}

// Check compares a record with the promises.
func Check(record *Record) Result {
	c := newChecker(record)
	c.countTransactions()
	for _, subscriber := range record.Subscribers {
		s := c.selectSlice(subscriber)
		s.checkSamples()
		s.checkWAL()
		for _, stop := range subscriber.Stops {
			s.checkStop(stop)
		}
		c.result.CopyCount += len(s.getCopyXIDs())
		c.result.SnapshotCount += subscriber.SnapshotCount
	}
	return c.result
}

func (c *checker) countTransactions() {
	c.result.CommittedCount = len(c.commitOrder)
	c.result.PaymentCount = len(c.payments)
	for id, transaction := range c.record.Transactions {
		if transaction.XID == 0 {
			continue
		}
		switch {
		case c.isErased(id) && transaction.isCommitAcknowledged():
			c.result.ErasedCount++
		case !c.fates[id].isCommitted:
			c.result.RolledBackCount++
		case transaction.IsMigration:
			c.result.MigrationCount++
		}
		if c.fates[id].prepareLSN != 0 {
			c.result.PreparedCount++
		}
		if transaction.Outcome == coordinator.OutcomeUnknown {
			c.result.UnknownCount++
		}
	}
}

func (c *checker) selectSlice(subscriber *SubscriberRecord) *subscriberChecker {
	s := &subscriberChecker{checker: c, subscriber: subscriber, ranks: make([]int, len(c.fates)), isSkipped: map[int]bool{}}
	for id := range s.ranks {
		s.ranks[id] = -1
	}
	for _, id := range c.commitOrder {
		if s.isInSlice(id) {
			s.ranks[id] = len(s.order)
			s.order = append(s.order, id)
		}
	}
	for _, stop := range subscriber.Stops {
		s.isSkipped[stop.TransactionID] = stop.IsSkipped
	}
	return s
}

func (s *subscriberChecker) isInSlice(id int) bool {
	return s.record.Transactions[id].Region&Publications[s.subscriber.Publication] != 0
}

// countCommitsBefore returns the length of the prefix of order that ends below lsn.
func (s *subscriberChecker) countCommitsBefore(lsn pg.LSN) int {
	return sort.Search(len(s.order), func(rank int) bool { return s.fates[s.order[rank]].endLSN >= lsn })
}

func (c *checker) report(kind Kind, subscriber, format string, arguments ...any) {
	violation := Violation{Kind: kind, Subscriber: subscriber}
	if c.violationCounts[violation]++; c.violationCounts[violation] <= maxViolationCount {
		violation.Detail = fmt.Sprintf(format, arguments...)
		c.result.Violations = append(c.result.Violations, violation)
	}
}

func (s *subscriberChecker) reportf(kind Kind, format string, arguments ...any) {
	s.report(kind, s.subscriber.Name, format, arguments...)
}

func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "transactions: %d committed, %d rolled back, %d prepared, %d without a reply, %d erased, %d migrations, %d payments\n",
		r.CommittedCount, r.RolledBackCount, r.PreparedCount, r.UnknownCount, r.ErasedCount, r.MigrationCount, r.PaymentCount)
	fmt.Fprintf(&text, "checked on subscribers: %d snapshots, %d with checksums, %d commits, %d verdicts, %d stops, %d copies, %d claims\n",
		r.SnapshotCount, r.ChecksumCount, r.CommitCount, r.VerdictCount, r.StopCount, r.CopyCount, r.ClaimCount)
	fmt.Fprintf(&text, "accepted on subscribers: %d combined commits, %d late PREPAREs, %d rollbacks for DDL\n", r.CombinedCount, r.LatePrepareCount, r.ReleasedCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "VIOLATION %s: %s %s\n", violation.Kind, violation.Subscriber, violation.Detail)
	}
	fmt.Fprintf(&text, "violations: %d\n", len(r.Violations))
	return text.String()
}

// GetError returns nil if there is no violation.
func (r Result) GetError() error {
	if len(r.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("the history has %d violations", len(r.Violations))
}
