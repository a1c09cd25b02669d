package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/coordinator"
	"pgfanout/testbed/topology"
)

// Options describes the servers and the load.
type Options struct {
	// PublisherDSN may list several hosts, of which the primary is used.
	PublisherDSN string
	Subscribers  []SubscriberOptions
	// Rate is the offered number of transactions a second, and ClientCount that of their connections.
	Rate          float64
	ClientCount   int
	TwoPhaseShare float64
	// MaxVerdictDelay bounds the time for which some transactions stay prepared.
	MaxVerdictDelay time.Duration
	MaxClockSkew    time.Duration // see Record
	Seed            uint64
	Features        []Feature
	// CoordinatorHistoryPath, if not empty, is the history file of a coordinator that starts after
	// Start and has ended all its payments before Finish.
	CoordinatorHistoryPath string
}

// SubscriberOptions is a subscriber and its address.
type SubscriberOptions struct {
	Subscriber
	DSN string
}

// Recorder runs the load and the readers. All of them retry while a server is unreachable. Its
// methods are safe for concurrent use until Finish.
type Recorder struct {
	options      Options
	run          int64 // distinguishes the receipts from those of earlier runs
	startTime    time.Time
	publisherWAL *walFollower
	subscribers  []*subscriberRecorder

	cancel, stopLoad, stopObservers context.CancelFunc
	clients                         errgroup.Group
	observers                       sync.WaitGroup

	features       atomic.Pointer[[]Feature]
	isErasing      atomic.Bool // from RecordErasure to EndErasure
	migrationMutex sync.Mutex  // held from a migration's start to its verdict
	// A transaction holds a read lock of loadMutex while its statements run, and one of twoPhaseMutex until its verdict.
	loadMutex, twoPhaseMutex sync.RWMutex

	mutex        sync.Mutex
	transactions []Transaction
	commitCount  int
	erasures     []Erasure
	widenings    []Widening
	rate         float64
}

// subscriberRecorder holds the growing record of one subscriber.
type subscriberRecorder struct {
	dsn string
	wal *walFollower

	mutex  sync.Mutex
	record SubscriberRecord
	maxID  int // the highest transaction ID since the last complete sample
}

// Start starts recording. The servers must have the tables, but need not be replicating yet.
func Start(ctx context.Context, options Options) (_ *Recorder, err error) {
	if options.Rate <= 0 || options.ClientCount <= 0 {
		return nil, fmt.Errorf("the rate %g and the client count %d must be positive", options.Rate, options.ClientCount)
	}
	r := &Recorder{options: options, run: time.Now().UnixMicro(), startTime: time.Now(), rate: options.Rate}
	r.SetFeatures(options.Features)
	ctx, r.cancel = context.WithCancel(ctx)
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	for _, subscriber := range options.Subscribers {
		if Publications[subscriber.Publication] == 0 {
			return nil, fmt.Errorf("subscriber %s: unknown publication %q", subscriber.Name, subscriber.Publication)
		}
		wal, err := startWALFollower(ctx, subscriber.DSN)
		if err != nil {
			return nil, fmt.Errorf("subscriber %s: %w", subscriber.Name, err)
		}
		r.subscribers = append(r.subscribers, &subscriberRecorder{dsn: subscriber.DSN, wal: wal, record: SubscriberRecord{Subscriber: subscriber.Subscriber}})
	}
	if err := r.initializePublisher(ctx); err != nil {
		return nil, fmt.Errorf("publisher: %w", err)
	}
	var loadContext, observerContext context.Context
	loadContext, r.stopLoad = context.WithCancel(ctx)
	observerContext, r.stopObservers = context.WithCancel(ctx)
	r.observers.Go(func() { r.publisherWAL.follow(observerContext) })
	for _, subscriber := range r.subscribers {
		r.observers.Go(func() { subscriber.wal.follow(observerContext) })
		r.observers.Go(func() {
			r.newReader(subscriber.dsn, subscriber.record.Subscriber).runSampling(observerContext, subscriber)
		})
	}
	for index := range options.ClientCount {
		r.clients.Go(func() error { return r.newClient().runLoad(ctx, loadContext, index) })
	}
	r.clients.Go(func() error { return r.newClient().runMigrations(ctx, loadContext) })
	for index := range openClients {
		r.clients.Go(func() error { return r.newClient().runOpenTransactions(ctx, loadContext, index) })
	}
	return r, nil
}

// initializePublisher commits transaction 0.
func (r *Recorder) initializePublisher(ctx context.Context) (err error) {
	if err = r.rollBackPrepared(ctx); err != nil {
		return err
	}
	r.publisherWAL, err = startWALFollower(ctx, r.options.PublisherDSN)
	if err != nil {
		return err
	}
	_, isAcknowledged, err := r.CommitChange(ctx, Change{})
	if err != nil {
		return err
	}
	if !isAcknowledged {
		return errors.New("the first transaction was not acknowledged")
	}
	sample, _, err := r.readCompleteSample(ctx, r.options.PublisherDSN, Subscriber{Publication: PublicationAll})
	if err == nil {
		r.transactions[0].Deltas = *sample.Checksums
	}
	return err
}

func (r *Recorder) getTime() time.Duration { return time.Since(r.startTime) }

// SetRate replaces Options.Rate. The rate must be positive.
func (r *Recorder) SetRate(rate float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rate = rate
}

func (r *Recorder) getRate() float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.rate
}

func (r *Recorder) addTransaction() (id int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transactions = append(r.transactions, Transaction{})
	return len(r.transactions) - 1
}

func (r *Recorder) finishTransaction(id int, transaction Transaction) {
	transaction.EndTime = r.getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transactions[id] = transaction
	if transaction.isCommitAcknowledged() {
		r.commitCount++
	}
}

// CountCommits returns the number of acknowledged commits so far.
func (r *Recorder) CountCommits() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.commitCount
}

func (s *subscriberRecorder) addSample(sample Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.SnapshotCount++
	if sample.IsComplete {
		s.maxID = 0
	}
	for _, receipt := range sample.Receipts {
		s.maxID = max(s.maxID, int(receipt.Key/2))
	}
	if sample.IsComplete || len(sample.Receipts) > 0 || sample.Checksums != nil || s.record.hasUncheckedClaim() {
		s.record.Samples = append(s.record.Samples, sample)
	}
}

// hasUncheckedClaim reports whether no sample follows the last claim. There must be a sample.
func (r *SubscriberRecord) hasUncheckedClaim() bool {
	return len(r.Claims) > 0 && r.Claims[len(r.Claims)-1].EndTime >= r.Samples[len(r.Samples)-1].StartTime
}

func (s *subscriberRecorder) update(change func(*SubscriberRecord)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.record)
}

// Change is a transaction of one statement, with receipts for every subscriber.
type Change struct {
	SQL        string // may be empty
	IsTwoPhase bool
	// IsMigration permits a subscriber to roll back prepared transactions for this one's commit.
	IsMigration bool
	// WhilePrepared, if not nil, runs between an acknowledged PREPARE and the verdict.
	WhilePrepared func(gid string) error
}

// CommitChange makes one attempt to commit a change.
func (r *Recorder) CommitChange(ctx context.Context, change Change) (id int, isAcknowledged bool, err error) {
	c := r.newClient()
	defer c.close()
	p := plan{region: BothRegions, isTwoPhase: change.IsTwoPhase, isMigration: change.IsMigration, shouldCommit: true, verdictDelay: time.Hour}
	p.add(cmp.Or(change.SQL, "SELECT"))
	id, err = c.runTransaction(ctx, p)
	if len(c.delayed) > 0 && c.delayed[0].transaction.IsCommitSent && change.WhilePrepared != nil {
		err = change.WhilePrepared(c.delayed[0].transaction.GID)
	}
	err = errors.Join(err, ctx.Err(), c.deliverVerdicts(ctx, time.Now().Add(p.verdictDelay)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return id, r.transactions[id].isCommitAcknowledged(), err
}

// ResolveOutcome waits until the publisher has durably ended a transaction that was not acknowledged,
// and reports whether it has committed.
func (r *Recorder) ResolveOutcome(ctx context.Context, id int) (isCommitted bool, err error) {
	r.mutex.Lock()
	transaction := r.transactions[id]
	r.mutex.Unlock()
	s := session{dsn: r.options.PublisherDSN}
	defer s.close()
	err = topology.WaitUntil(ctx, func(ctx context.Context) error {
		return s.run(ctx, requestTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			var isRunning bool
			err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE transactionid = $1)", uint32(transaction.XID)).Scan(&isRunning)
			if err == nil && isRunning {
				err = fmt.Errorf("transaction %d has not ended", id)
			}
			if err != nil {
				return err
			}
			// The message makes this query wait for the standbys, so a failover cannot change its result.
			return conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM history.receipt WHERE run = $1 AND key = $2),
				pg_logical_emit_message(true, 'history', '')`, r.run, 2*id).Scan(&isCommitted, nil)
		})
	})
	return isCommitted, err
}

// ReadWAL reads every server's WAL to its end. Call it before a server loses older segments.
func (r *Recorder) ReadWAL(ctx context.Context) error {
	err := r.publisherWAL.readToEnd(ctx)
	for _, s := range r.subscribers {
		err = errors.Join(err, s.wal.readToEnd(ctx))
	}
	return err
}

func (t *Transaction) isCommitAcknowledged() bool {
	return t.IsCommitSent && t.Outcome == coordinator.OutcomeAcknowledged
}

// CommitMarker retries an empty transaction until it is acknowledged, and returns its ID.
func (r *Recorder) CommitMarker(ctx context.Context) (id int, err error) {
	err = topology.WaitUntil(ctx, func(ctx context.Context) (err error) {
		var isAcknowledged bool
		if id, isAcknowledged, err = r.CommitChange(ctx, Change{}); err == nil && !isAcknowledged {
			err = errors.New("the publisher acknowledges no commit")
		}
		return err
	})
	return id, err
}

// HasReached reports whether the reader of a subscriber has seen the given transaction, or one that
// started after it.
func (r *Recorder) HasReached(subscriberIndex, id int) bool {
	s := r.subscribers[subscriberIndex]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.maxID >= id
}

// RecordStop reads the state of a subscriber that reports a conflict at the given transaction. If
// isSkipped is true, the subscriber may lack that transaction from then on.
func (r *Recorder) RecordStop(ctx context.Context, subscriberIndex, id int, reportedLSN pg.LSN, isSkipped bool) error {
	s := r.subscribers[subscriberIndex]
	sample, gids, err := r.readCompleteSample(ctx, s.dsn, s.record.Subscriber)
	if err == nil {
		stop := Stop{TransactionID: id, ReportedLSN: reportedLSN, Sample: sample, PreparedGIDs: gids, IsSkipped: isSkipped,
			Time: UnixMicroseconds(time.Now().UnixMicro())}
		s.update(func(record *SubscriberRecord) { record.Stops = append(record.Stops, stop) })
	}
	return err
}

// Finish ends the load, waits up to catchUpTimeout for the subscribers, and returns the record. What
// a subscriber lacks then is a violation.
func (r *Recorder) Finish(ctx context.Context, catchUpTimeout time.Duration) (*Record, error) {
	defer r.Close()
	r.stopLoad()
	defer time.AfterFunc(topology.DefaultTimeout+catchUpTimeout, r.cancel).Stop() // a client retries its verdict indefinitely
	if err := errors.Join(r.clients.Wait(), r.rollBackPrepared(ctx)); err != nil {
		return nil, err
	}
	id, err := r.CommitMarker(ctx)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(catchUpTimeout)
	for index := range r.subscribers {
		for !r.HasReached(index, id) && time.Now().Before(deadline) {
			if err := task.Sleep(ctx, retryInterval); err != nil {
				return nil, err
			}
		}
	}
	r.stopObservers()
	r.observers.Wait()
	return r.readFinalState(ctx)
}

func (r *Recorder) readFinalState(ctx context.Context) (*Record, error) {
	sample, _, err := r.readCompleteSample(ctx, r.options.PublisherDSN, Subscriber{Publication: PublicationAll})
	if err != nil {
		return nil, fmt.Errorf("publisher: %w", err)
	}
	record := &Record{
		StartTime: r.startTime, MaxClockSkew: r.options.MaxClockSkew, Transactions: r.transactions, PublisherReceipts: sample.Receipts,
		Erasures: r.erasures, Widenings: r.widenings,
	}
	for _, s := range r.subscribers {
		sample, gids, err := r.readCompleteSample(ctx, s.dsn, s.record.Subscriber)
		if err != nil {
			return nil, fmt.Errorf("subscriber %s: %w", s.record.Name, err)
		}
		s.addSample(sample)
		s.record.PreparedGIDs = gids
	}
	if err := r.ReadWAL(ctx); err != nil {
		return nil, err
	}
	record.PublisherWAL = r.publisherWAL.records
	for _, s := range r.subscribers {
		s.record.WAL = s.wal.records
		record.Subscribers = append(record.Subscribers, &s.record)
	}
	if r.options.CoordinatorHistoryPath != "" {
		record.Payments, err = readPayments(r.options.CoordinatorHistoryPath)
	}
	return record, err
}

// readPayments ignores lines that a crash of the coordinator has cut short.
func readPayments(path string) ([]coordinator.Event, error) {
	content, err := os.ReadFile(path)
	var events []coordinator.Event
	for line := range strings.Lines(string(content)) {
		var event coordinator.Event
		if json.Unmarshal([]byte(line), &event) == nil {
			events = append(events, event)
		}
	}
	return slices.DeleteFunc(events, func(event coordinator.Event) bool {
		return event.Participant != coordinator.ParticipantPublisher || event.Outcome != coordinator.OutcomeAcknowledged
	}), err
}

// Close aborts the recording.
func (r *Recorder) Close() {
	r.cancel()
	_ = r.clients.Wait() // only Finish reports a client's error
	r.observers.Wait()
	if r.publisherWAL != nil {
		r.publisherWAL.close()
	}
	for _, s := range r.subscribers {
		s.wal.close()
	}
}
