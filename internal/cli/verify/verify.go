// Package verify compares a subscriber's tables with their slice on the publisher, while both are
// being written. It takes no row lock, and repeats a table instead of delaying DDL on the publisher (guard.go).
//
// No two snapshots of different servers correspond, so a comparison has three stages:
//
//  1. Scan. Both servers send a key and a hash for each row, sorted by key. The keys that differ are
//     candidates, and go to a temporary file. Most are rows that changed between the snapshots.
//     With publisher.copy_dsn, a standby replaces the publisher in this stage (standby.go).
//  2. Recheck, for a batch of candidates. Read them on the publisher, wait until the subscriber has
//     applied that position, read them there, and read them on the publisher again. A row is equal
//     if the subscriber matches either read. It differs if it does not, and its version (xmin) on
//     the publisher stayed the same through two such rounds.
//  3. History, for a hot row, which changed in every round. The subscriber must hold one of the
//     versions that the relay's change log has for the duration of the rounds.
//
// If a table's publications omit changes, a row differs only if no such change explains it (actions.go).
//
// Memory is proportional to the batch size. A row that no stage decides is counted, not reported.
//
// A stopped subscriber cannot catch up, so it is compared with one snapshot of the publisher minus the
// commits that the subscriber lacks, which come from the change log (stopped.go, backlog.go). repair.go
// corrects what that comparison finds, in all rows or in selected ones (selection.go). Only row changes can be subtracted, so a table with any other pending
// change is skipped (ddl.go).
package verify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// sessionSettings add to those of sqlconn.Configure. TimeZone makes both servers print a value identically.
const sessionSettings = "SET TimeZone = 'UTC'; SET search_path = pg_catalog, pg_temp"

// Kind is the way in which a row differs.
type Kind string

// The kinds of difference.
const (
	Missing   Kind = "missing"   // only the publisher has the row
	Extra     Kind = "extra"     // only the subscriber has the row
	Different Kind = "different" // the values or the numbers of copies differ
)

// Difference is a row that differs. Rows are record literals of the published columns, shortened
// if they are long, and empty if there is no row.
type Difference struct {
	Kind Kind `json:"kind"`
	// Key has the form (a, b)=(1,2); it is empty for a table without a key.
	Key             string `json:"key"`
	Publisher       string `json:"publisher"`
	Subscriber      string `json:"subscriber"`
	PublisherCount  int    `json:"publisher_count"`
	SubscriberCount int    `json:"subscriber_count"`
}

// Result is the outcome for one table.
type Result struct {
	Subscription    string       `json:"subscription"`
	Table           string       `json:"table"`
	RowCount        int64        `json:"row_count"` // on the publisher
	DifferenceCount int64        `json:"difference_count"`
	Differences     []Difference `json:"differences"` // the first Options.MaxDifferences
	// UndecidedCount counts the hot rows that no stage decided.
	UndecidedCount int64 `json:"undecided_count"`
	// OmittedCount counts the rows of the slice that are in unlogged or foreign partitions, and so never arrive.
	OmittedCount int64 `json:"omitted_count"`
	// MisattachedCount counts the partitions that are below the table, a parent, on only one server.
	MisattachedCount int64 `json:"misattached_count,omitzero"`
	// HasUnreadablePartition reports that OmittedCount is unknown, because the query of a foreign partition has failed.
	HasUnreadablePartition bool `json:"-"`
	// KeptCount counts the rows that only the subscriber has by design, such as those of removed partitions.
	KeptCount int64  `json:"kept_count"`
	IsSkipped bool   `json:"skipped"`
	IsBehind  bool   `json:"behind"` // a stopped subscriber has pending changes for the table
	Note      string `json:"note"`   // why the table was skipped, or rows are undecided
	// With publisher.copy_dsn, a large table has either the address of the Standby that has scanned it, or the cause of its Fallback to the primary.
	Standby  string `json:"standby,omitzero"`
	Fallback string `json:"fallback,omitzero"`
	// UnrepairedReasons has the cause and the remedy for each differing key that Repair has left.
	UnrepairedReasons []string `json:"-"`
	// IsCreatedLater tells that a skipped table cannot differ, because neither server has it at the subscriber's position.
	IsCreatedLater bool `json:"-"`
}

// Options describes the comparison of one subscription.
type Options struct {
	Config       *config.Config
	Subscription *config.Subscription
	Relays       *relayset.Set
	// Tables selects tables by the names that a user typed; empty selects all.
	Tables         []string
	MaxDifferences int
	// Keys selects rows of the one element of Tables for Repair. Each has the form a=1,b=2 in CSV, or that of Difference.Key.
	Keys []string
	// SelectsConflict selects for Repair the rows that the transaction changes at which the subscription is stopped.
	SelectsConflict bool
	// ReportsKeptRows ignores what the subscriber has recorded about rows that it keeps, and its other writers.
	ReportsKeptRows bool
	// ComparesParents adds a Result for each parent with misattached partitions, and those of visitUnloggedPartitions. It requires the subscription's store.
	ComparesParents bool
	// LockTimeout limits each wait for a lock on either server; 0 means no limit.
	LockTimeout time.Duration
	// WaitForLSN returns when the subscriber has applied the LSN.
	WaitForLSN func(context.Context, pg.LSN) error
	// PinPublisher, unless nil, receives each connection to the publisher from which rows are read. It refuses a former primary.
	PinPublisher func(context.Context, *pgx.Conn) error

	maxBacklogSize int  // replaces the constant unless it is 0
	isStrict       bool // a row also differs if an unpublished change explains that
}

type session struct {
	Options
	publisher  *published.Publisher
	subscriber *pgx.Conn
	targets    []publication.Target
	storeID    store.ID
	// timeZone and searchPath are the subscriber's before sessionSettings.
	timeZone, searchPath string
	stopGuard            func()
	visibleLSN           pg.LSN // the commits up to here are visible on the publisher
	standbyErr           error  // of copystandby.Open, which the session does not call again
}

// openSession takes over subscriber, a connection to the subscriber.
func openSession(ctx context.Context, options Options, subscriber *pgx.Conn) (*session, error) {
	publisher, err := published.OpenPublisher(ctx, options.Config)
	if err != nil {
		sqlconn.Close(subscriber)
		return nil, err
	}
	s := &session{Options: options, publisher: publisher, subscriber: subscriber}
	if err := s.initialize(ctx); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *session) initialize(ctx context.Context) (err error) {
	if s.PinPublisher != nil {
		if err := s.PinPublisher(ctx, s.publisher.Conn); err != nil {
			return err
		}
	}
	if s.targets, err = s.selectTargets(); err != nil {
		return err
	}
	if err := sqlconn.SetEncoding(ctx, s.subscriber, s.publisher.State.Database.Encoding); err != nil {
		return err
	}
	if err := s.subscriber.QueryRow(ctx, "SELECT current_setting('TimeZone'), current_setting('search_path')").Scan(&s.timeZone, &s.searchPath); err != nil {
		return err
	}
	for _, conn := range []*pgx.Conn{s.publisher.Conn, s.subscriber} {
		if _, err := conn.Exec(ctx, fmt.Sprintf("SET lock_timeout = %d; %s", min(s.LockTimeout.Milliseconds(), math.MaxInt32), sessionSettings)); err != nil {
			return err
		}
	}
	if found, err := store.Inspect(ctx, s.subscriber, s.Subscription.Name); err != nil {
		return err
	} else if found != nil {
		s.storeID = found.ID
	}
	if err := s.requireNoOverlap(ctx); err != nil {
		return err
	}
	s.stopGuard, err = guardLocks(ctx, s.publisher.Conn)
	return err
}

// requireNoOverlap refuses a slice in which one table contains another on the subscriber, whose rows would seem extra.
func (s *session) requireNoOverlap(ctx context.Context) error {
	targets, err := s.publisher.ResolveTargets(s.Subscription)
	if err != nil {
		return err
	}
	var names []schema.TableName
	for _, target := range targets {
		names = append(names, target.Table.Name)
	}
	overlaps, err := store.ListOverlaps(ctx, s.subscriber, names)
	if len(overlaps) > 0 {
		return overlaps[0].NewError()
	}
	return err
}

func (s *session) close() {
	if s.stopGuard != nil {
		s.stopGuard()
	}
	sqlconn.Close(s.publisher.Conn)
	sqlconn.Close(s.subscriber)
}

// Run compares the tables of a subscription whose applier runs, and calls report after each.
func Run(ctx context.Context, options Options, report func(*Result) error) error {
	options.isStrict = len(options.Tables) > 0
	reported := map[schema.TableName]bool{}
	for {
		reportedCount := len(reported)
		err := retryOutdated(ctx, func() error { return compareRemainingTables(ctx, options, reported, report) })
		if _, isOutdated := errors.AsType[outdatedError](err); !isOutdated || len(reported) == reportedCount {
			return err
		}
	}
}

func compareRemainingTables(ctx context.Context, options Options, reported map[schema.TableName]bool, report func(*Result) error) error {
	subscriber, err := sqlconn.ConnectSubscriber(ctx, options.Subscription, "", nil)
	if err != nil {
		return err
	}
	s, err := openSession(ctx, options, subscriber)
	if err != nil {
		return err
	}
	defer s.close()
	// Only a recheck depends on the subscriber's position, and waits itself. A wait takes about 100 ms.
	if err := s.waitForSubscriber(ctx); err != nil {
		return err
	}
	for _, target := range slices.DeleteFunc(s.targets, func(target publication.Target) bool { return reported[target.Table.Name] }) {
		result := s.newResult(&target)
		err := s.compareTable(ctx, &target, result)
		if (err != nil || result.DifferenceCount+result.UndecidedCount > 0) && s.isOutdated(ctx, &target) {
			err = outdatedError{errors.New("it was altered during the comparison")}
		} else if err == nil && result.DifferenceCount > 0 && target.IsPartitioned {
			// The publisher's root omits a source whose detach is pending, so its kept rows seem extra.
			err = publisher.RequireAttached(ctx, s.publisher.Conn, target.GetSourceOIDs())
		}
		if err != nil {
			return s.classifyError(fmt.Errorf("table %s: %w", result.Table, err))
		}
		reported[target.Table.Name] = true
		if err := report(result); err != nil {
			return err
		}
	}
	if !s.ComparesParents {
		return nil
	}
	if err := s.reportParents(ctx, report); err != nil {
		return err
	}
	return visitUnloggedPartitions(ctx, s.publisher, s.Subscription, report)
}

// isOutdated reports whether the publisher is known to have altered target since the session began.
func (s *session) isOutdated(ctx context.Context, target *publication.Target) bool {
	current, err := published.OpenPublisher(ctx, s.Config)
	if err != nil {
		return false
	}
	defer current.Close(ctx)
	targets, err := current.ResolveTargets(s.Subscription)
	return err == nil && !slices.ContainsFunc(targets, func(other publication.Target) bool {
		return describeTarget(&other) == describeTarget(target) && slices.Equal(other.CopyFilters, target.CopyFilters)
	})
}

func (s *session) newResult(target *publication.Target) *Result {
	return &Result{Subscription: s.Subscription.Name, Table: s.publisher.DecodeText(target.Table.Name.String()), Differences: []Difference{}}
}

func (s *session) selectTargets() ([]publication.Target, error) {
	targets, err := s.publisher.ResolveTargets(s.Subscription)
	if err != nil || len(s.Tables) == 0 {
		return targets, err
	}
	return s.publisher.SelectTargets(targets, s.Tables)
}

// waitForSubscriber waits until the subscriber has everything that the publisher has committed.
func (s *session) waitForSubscriber(ctx context.Context) error {
	lsn, err := published.ReadCurrentLSN(ctx, s.publisher.Conn)
	if err != nil {
		return err
	}
	return s.WaitForLSN(ctx, lsn)
}

func (s *session) compareTable(ctx context.Context, target *publication.Target, result *Result) error {
	c, err := s.newComparison(ctx, target, result)
	if err != nil {
		return err
	}
	candidates, err := c.findCandidates(ctx)
	if err != nil {
		return err
	}
	defer candidates.close()
	if !c.publisherSide.canCompareKeyValues && candidates.keyCount > maxBatchKeyCount {
		remaining, err := newKeyFile()
		if err != nil {
			return err
		}
		defer remaining.close()
		if err := c.rescanRows(ctx, candidates, remaining); err != nil {
			return err
		}
		candidates = remaining
	}
	return candidates.forEachBatch(func(keys []string) error { return c.recheckRows(ctx, keys) })
}

// scanRows returns the keys that differ between a snapshot of each side.
func (c *comparison) scanRows(ctx context.Context) (*keyFile, error) {
	candidates, err := newKeyFile()
	if err != nil {
		return nil, err
	}
	err = c.mergeRows(ctx, c.publisherSide.source, c.subscriberSide.source, func(key string, expected, actual version) error {
		if expected.content == actual.content || c.acceptUnpublished(expected.count, actual.count) {
			return nil
		}
		if actual.hasKeptRows(expected.count) {
			c.result.KeptCount += int64(actual.count - expected.count)
			return nil
		}
		return candidates.add(key)
	})
	if err != nil {
		candidates.close()
		return nil, err
	}
	return candidates, nil
}
