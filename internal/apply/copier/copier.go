// Package copier is the applier's side of a copy. Package relay/stream describes the protocol.
//
// Load writes the rows of each copied table to a staging table in the schema pgfanout, in ranges that
// commit separately on several connections. No reader sees them, and the stream is not involved. A table
// passes through these states, each of which follows from its store.Staging:
//
//	absent --> loading (has unloaded ranges) --> behind (has an earlier snapshot) <--> finished
//	   ^------------------------ the relay or the subscriber's schema invalidates it ------'
//
// Only a table with a key can be refreshed from behind to finished. Any other needs a single snapshot, unless no
// transaction writes it. A round takes a snapshot and works on the tables that are not finished, so one that DDL has
// invalidated is soon read again, however many others there are. A pass repeats rounds until all are finished.
//
// The Result then gives the statements that install the staged rows in the transaction of the Copy
// entry (install.go). A first copy swaps empty tables for their staging tables if possible, so their indexes are
// built during Load. Otherwise the rows are inserted, or merged so that only the differences are written. While the
// stream continues, Load does most of that work ahead of the Copy entry (pendingkeys.go).
package copier

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// retryInterval separates two requests that the relay has postponed.
	retryInterval = 200 * time.Millisecond
	// rateBurstSize is the number of bytes that may be read at once under MaxBytesPerSecond.
	rateBurstSize = 256 << 10
)

// Subscriber opens connections that end with the applier's session.
type Subscriber interface {
	OpenWriter() (*target.Writer, error)
	// StartWait records that a result of OpenWriter awaits the server, until finishWait is called.
	StartWait(writer *target.Writer) (finishWait func())
	// OpenDetached is the exception: its connection outlasts the session, and can become a writer of a later one.
	OpenDetached(settings string) (*pgx.Conn, error)
}

// Options describes a copy.
type Options struct {
	Subscription string
	Client       *protocol.Client
	Subscriber   Subscriber
	Conn         *pgx.Conn // to the subscriber, for Load alone
	Logger       *slog.Logger
	Progress     *Progress
	Policy       Policy
	// OnAccepted is called when the relay and the subscriber have accepted the tables, before rows are transferred.
	OnAccepted func()

	// Previous is the result of an earlier call whose tables count as finished, or nil.
	Previous *Result
	// NeedsNewSnapshot forbids keeping a table at an earlier snapshot, because the changes since then have failed.
	NeedsNewSnapshot bool

	Preinstaller  *Preinstaller
	PendingCopies []entry.PendingCopy
	// IsDeparted has the publisher's OIDs of the retired tables that a prepared transaction may still write.
	IsDeparted map[pg.OID]bool
	// IsKeyedCopyRefused has the tables whose keyed copies have failed. Load adds to it.
	IsKeyedCopyRefused map[schema.TableName]bool
	// HasEntryFailed reports that the subscriber has rejected a Copy entry of these tables.
	HasEntryFailed bool
	GetAppliedLSN  func() pg.LSN
	// IsRejection reports whether an error is the subscriber's answer to a statement, and not the failure of a connection.
	IsRejection func(error) bool

	FollowsSchema      bool // schema_changes is not "none"
	IsPaused           bool // no entry is applied until the copy commits
	MaxConnectionCount int
	MaxBytesPerSecond  int64 // 0 for no limit
}

// loader is the state of Load.
type loader struct {
	Options
	limiter *rate.Limiter
	workers *workerPool
	// finished has the tables on which the current pass has no more work.
	finished map[schema.TableName]*stagedTable
	// maxBlockCounts maps a protocol.ScanID to the int64 limit of one request, once one of that scan was interrupted.
	maxBlockCounts sync.Map
}

// Load stages the tables that the subscription's open stream must copy, and keeps what an earlier call
// has staged as far as that is valid.
func Load(ctx context.Context, options Options) (*Result, error) {
	l := &loader{
		Options: options, limiter: rate.NewLimiter(rate.Inf, rateBurstSize), workers: newWorkerPool(options.Subscriber, options.MaxConnectionCount),
		finished: map[schema.TableName]*stagedTable{},
	}
	if options.MaxBytesPerSecond > 0 {
		l.limiter.SetLimit(rate.Limit(options.MaxBytesPerSecond))
	}
	if l.Previous != nil {
		l.Progress.recordRestart(time.Now(), schema.TableName{}, "tables or partitions changed on the publisher before it could commit")
		for _, table := range l.Previous.tables {
			l.finished[table.source.Name] = table
		}
	}
	l.Progress.recordWait(time.Now(), "")
	if err := l.Preinstaller.waitForStep(ctx, l.Logger); err != nil {
		return nil, err
	}
	l.Progress.SetPhase(protocol.CopyPhaseLoading)
	if l.IsPaused {
		return l.runPass(ctx)
	}
	for {
		result, err := l.repeatPasses(ctx)
		if err != nil {
			return nil, err
		}
		startTime := time.Now()
		hasStarted, err := l.startPreinstallation(ctx, result)
		if result.preinstallation = l.Preinstaller.current; err != nil {
			return nil, err
		}
		if !hasStarted || result.preinstallation != nil && result.preinstallation.isComplete() && time.Since(startTime) < maxFinalPassDuration {
			l.Progress.recordPause(result.describePause())
			return result, nil
		}
		clear(l.finished)
	}
}

// repeatPasses returns once another pass would not reduce the changes that the Copy entry must apply.
func (l *loader) repeatPasses(ctx context.Context) (*Result, error) {
	var passes passHistory
	for {
		startTime := time.Now()
		result, err := l.runPass(ctx)
		if err == nil {
			err = l.updatePreinstallation(ctx, result)
		}
		if err != nil || passes.addPass(time.Since(startTime), result.hasChanges()) {
			return result, err
		}
		clear(l.finished)
	}
}

func (l *loader) runPass(ctx context.Context) (*Result, error) {
	for {
		result, err := l.runRound(ctx)
		if !isRetryable(err) {
			return result, err
		}
		if err = l.waitToRetry(ctx, err); err != nil {
			return nil, err
		}
	}
}

// isRetryable reports a refusal of the relay that a later round may not meet.
func isRetryable(err error) bool {
	return protocol.HasCode(err, protocol.CodeCopyPostponed, protocol.CodeCopyOutdated, protocol.CodeNotRefreshable)
}

func (l *loader) waitToRetry(ctx context.Context, cause error) error {
	if l.Progress.recordWait(time.Now(), cause.Error()) {
		l.Logger.Warn("the copy waits", "cause", cause)
	}
	// A constant delay could keep every round in step with periodic DDL.
	return task.Sleep(ctx, retryInterval/2+rand.N(retryInterval))
}

// runRound brings the tables that are not finished up to one new snapshot.
func (l *loader) runRound(ctx context.Context) (*Result, error) {
	stored, err := l.readStaging(ctx)
	if err == nil {
		err = l.dropKeyedStaging(ctx, stored)
	}
	if err != nil {
		return nil, err
	}
	snapshots, err := l.Policy.StoreID.ListSnapshots(ctx, l.Conn)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(l.finished, func(name schema.TableName, table *stagedTable) bool { return !table.isStoredAs(stored[name]) })
	stream, err := l.Client.OpenSnapshot(ctx, protocol.SnapshotRequest{
		Subscription: l.Subscription, Staged: l.groupBySnapshot(snapshots, stored), MaxConnectionCount: l.MaxConnectionCount,
	})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	plan, err := stream.ReceivePlan()
	if err != nil {
		return nil, err
	}
	go func() {
		defer isolation.ContainPanic(ctx)
		_, _ = stream.Receive() // discards keepalives; a range reports the loss of the snapshot
	}()
	result, unfinished, err := l.prepareTables(ctx, plan, stored)
	if err != nil {
		return nil, err
	}
	if err = l.requestPause(unfinished); err != nil {
		return nil, err
	}
	l.NeedsNewSnapshot = false
	l.OnAccepted()
	var outdatedErr error
	if index := slices.IndexFunc(plan.Tables, func(table protocol.TablePlan) bool { return table.OutdatedReason != "" }); index >= 0 {
		outdatedErr = protocol.NewError(protocol.CodeCopyOutdated, "%s", plan.Tables[index].OutdatedReason)
	} else {
		l.Progress.recordWait(time.Now(), "")
	}
	if err = cmp.Or(l.fillTables(ctx, unfinished, &plan.Snapshot, stream.Close), outdatedErr); err != nil {
		return nil, err
	}
	clear(stored)
	for _, table := range result.tables {
		stored[table.source.Name] = table.staging
	}
	result.Staged = l.groupBySnapshot(append(snapshots, plan.Snapshot), stored)
	return result, nil
}

// fillTables calls releaseSnapshot once no table needs the publisher any more. It finishes the other tables
// before it returns the error of one that needs another round.
func (l *loader) fillTables(ctx context.Context, tables []*stagedTable, snapshot *protocol.CopySnapshot, releaseSnapshot func()) error {
	builds, buildCtx := errgroup.WithContext(ctx)
	transfers, transferCtx := errgroup.WithContext(buildCtx)
	transfers.SetLimit(l.MaxConnectionCount)
	indexer := newIndexer(l.workers, tables)
	refusals := make([]error, len(tables))
	builds.Go(func() error {
		defer isolation.ContainPanic(ctx)
		defer releaseSnapshot()
		for index, table := range tables {
			transfers.Go(func() error {
				defer isolation.ContainPanic(ctx)
				switch err := (&tableTransfer{loader: l, table: table, snapshotID: snapshot.ID}).transferRows(transferCtx); {
				case isRetryable(err):
					refusals[index] = err
				case err != nil:
					return table.wrapError(err)
				default:
					builds.Go(func() error {
						defer isolation.ContainPanic(ctx)
						return table.wrapError(indexer.finishTable(buildCtx, table))
					})
				}
				return nil
			})
		}
		err := transfers.Wait()
		if err == nil && cmp.Or(refusals...) == nil {
			l.Logger.Info("all rows are staged")
		}
		return err
	})
	wakeCtx, stopWaking := context.WithCancel(ctx)
	var waker errgroup.Group
	waker.Go(func() error {
		defer isolation.ContainPanic(ctx)
		return wakeWALWriter(wakeCtx, ctx, l.Conn)
	})
	err := builds.Wait()
	stopWaking()
	err = cmp.Or(err, waker.Wait())
	for index := 0; err == nil && index < len(tables); index++ {
		switch table := tables[index]; {
		case refusals[index] == nil:
			table.planLSN = snapshot.End.LSN
			l.finished[table.source.Name] = table
		case protocol.HasCode(refusals[index], protocol.CodeNotRefreshable):
			l.reportRestart(table.source.Name, refusals[index].Error())
			l.IsKeyedCopyRefused[table.source.Name] = true
			err = store.DropStaging(ctx, l.Conn, table.staging)
		}
	}
	return cmp.Or(err, cmp.Or(refusals...))
}

// reportRestart tells the operator why the staged rows of a table are discarded, and returns its Restart.Count.
func (l *loader) reportRestart(name schema.TableName, reason string) int {
	count := l.Progress.recordRestart(time.Now(), name, reason)
	l.Logger.Warn("the copy of a table restarts", "table", name, "cause", reason, "restart_count", count)
	return count
}

func (l *loader) groupBySnapshot(snapshots []protocol.CopySnapshot, stored map[schema.TableName]*store.Staging) []protocol.StagedTables {
	groups := make([]protocol.StagedTables, len(snapshots))
	for index, snapshot := range snapshots {
		groups[index].Snapshot = snapshot
		for name, staging := range stored {
			if staging.SnapshotID != snapshot.ID {
				continue
			}
			staged := protocol.StagedTable{TableName: protocol.NewTableName(name), IsPreinstalled: l.Preinstaller.findTable(staging.Name) != nil}
			if table := l.finished[name]; table != nil {
				staged.PlanLSN = table.planLSN
				staged.ReadLSN = table.readLSN
				staged.NeedsReleasedKeys = table.needsReleasedKeys
				for _, index := range table.trackedColumns {
					staged.TrackedColumns = append(staged.TrackedColumns, []byte(table.source.Columns[index].Name))
				}
			}
			groups[index].Tables = append(groups[index].Tables, staged)
		}
	}
	return groups
}
