// Package copier is the applier's side of a copy. Package relay/stream describes the protocol.
//
// Load writes the rows of each copied table to a staging table in the schema pgfanout, in ranges that
// commit separately on several connections. No reader sees them, and the stream is not involved. A table
// passes through these states, each of which follows from its store.Staging:
//
//	absent --> loading (has unloaded ranges) --> behind (has an earlier snapshot) <--> current
//	   ^------------------------ the relay or the subscriber's schema invalidates it ------'
//
// Only a table with a key can be refreshed from behind to current. Any other is loaded in one snapshot.
//
// The Result then gives the statements that install the staged rows in the transaction of the Copy
// entry (install.go). Empty tables are swapped for their staging tables if possible, so their indexes are
// built during Load. Otherwise the rows are inserted, or merged so that only the differences are written.
package copier

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// retryInterval separates two requests that the relay has postponed.
	retryInterval = 200 * time.Millisecond
	// While the other tables stream, the staged rows are refreshed until a round takes less than
	// maxFinalRoundDuration or no less than the previous one, because the rest delays those tables.
	maxFinalRoundDuration = 500 * time.Millisecond
	// rateBurstSize is the number of bytes that may be read at once under MaxBytesPerSecond.
	rateBurstSize = 256 << 10
)

// Subscriber opens connections that end with the applier's session.
type Subscriber interface {
	OpenWriter() (*target.Writer, error)
	// StartWait records that a writer awaits the server, until the result is called.
	StartWait() (finishWait func())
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

	FollowsSchema      bool // schema_changes is not "none"
	IsHeld             bool // no entry is applied until the copy commits
	MaxConnectionCount int
	MaxBytesPerSecond  int64 // 0 for no limit
}

// loader is the state of Load.
type loader struct {
	Options
	limiter *rate.Limiter
	workers *workerPool // nil until the first plan
	// singleSnapshotNames has the staging tables without a key that this loader has filled.
	singleSnapshotNames map[string]bool
}

// Load stages the tables that the subscription's open stream must copy, and keeps what an earlier call
// has staged as far as that is valid.
func Load(ctx context.Context, options Options) (*Result, error) {
	l := &loader{Options: options, limiter: rate.NewLimiter(rate.Inf, rateBurstSize), singleSnapshotNames: map[string]bool{}}
	if options.MaxBytesPerSecond > 0 {
		l.limiter.SetLimit(rate.Limit(options.MaxBytesPerSecond))
	}
	l.Progress.recordWait(time.Now(), "")
	var previousDuration time.Duration
	for {
		startTime := time.Now()
		result, err := l.runRound(ctx)
		if protocol.HasCode(err, protocol.CodeCopyPostponed, protocol.CodeCopyOutdated) {
			if err = l.waitToRetry(ctx, err); err == nil {
				continue
			}
		}
		duration := time.Since(startTime)
		if err != nil || l.IsHeld || duration < maxFinalRoundDuration || previousDuration != 0 && duration >= previousDuration {
			return result, err
		}
		previousDuration = duration
	}
}

func (l *loader) waitToRetry(ctx context.Context, cause error) error {
	if l.Progress.recordWait(time.Now(), cause.Error()) {
		l.Logger.Warn("the copy waits", "cause", cause)
	}
	return task.Sleep(ctx, retryInterval)
}

// runRound brings all staging tables up to one new snapshot.
func (l *loader) runRound(ctx context.Context) (*Result, error) {
	stored, err := l.readStaging(ctx)
	if err != nil {
		return nil, err
	}
	snapshots, err := l.Policy.StoreID.ListSnapshots(ctx, l.Conn)
	if err != nil {
		return nil, err
	}
	stream, err := l.Client.OpenSnapshot(ctx, protocol.SnapshotRequest{Subscription: l.Subscription, Staged: groupBySnapshot(snapshots, stored)})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	plan, err := stream.ReceivePlan()
	if err != nil {
		return nil, err
	}
	go func() { _, _ = stream.Receive() }() // discards keepalives; a range reports the loss of the snapshot
	if l.workers == nil {
		l.workers = newWorkerPool(l.Subscriber, min(l.MaxConnectionCount, plan.MaxConnectionCount))
	}
	result, err := l.prepareTables(ctx, plan, stored)
	if err != nil {
		return nil, err
	}
	l.OnAccepted()
	if err = l.fillTables(ctx, result.tables, plan.Snapshot.ID, stream.Close); err != nil {
		return nil, err
	}
	clear(stored)
	for _, table := range result.tables {
		stored[table.source.Name] = table.staging
	}
	result.Staged = groupBySnapshot(append(snapshots, plan.Snapshot), stored)
	return result, nil
}

// fillTables calls releaseSnapshot once no table needs the publisher any more.
func (l *loader) fillTables(ctx context.Context, tables []*stagedTable, snapshotID protocol.SnapshotID, releaseSnapshot func()) error {
	builds, buildCtx := errgroup.WithContext(ctx)
	transfers, transferCtx := errgroup.WithContext(buildCtx)
	transfers.SetLimit(l.MaxConnectionCount)
	indexer := newIndexer(l.workers, tables)
	builds.Go(func() error {
		defer releaseSnapshot()
		for _, table := range tables {
			transfers.Go(func() error {
				transfer := &tableTransfer{loader: l, table: table, snapshotID: snapshotID}
				if err := transfer.transferRows(transferCtx); err != nil {
					return table.wrapError(err)
				}
				builds.Go(func() error { return table.wrapError(indexer.finishTable(buildCtx, table)) })
				return nil
			})
		}
		err := transfers.Wait()
		if err == nil {
			l.Logger.Info("all rows are staged")
		}
		return err
	})
	err := builds.Wait()
	for _, table := range tables {
		l.singleSnapshotNames[table.staging.Name] = len(table.staging.Ranges) == 0
		if table.isRefreshRefused {
			err = cmp.Or(store.DropStaging(ctx, l.Conn, table.staging), err)
		}
	}
	return err
}

func groupBySnapshot(snapshots []protocol.CopySnapshot, stored map[schema.TableName]*store.Staging) []protocol.StagedTables {
	groups := make([]protocol.StagedTables, len(snapshots))
	for index, snapshot := range snapshots {
		groups[index].Snapshot = snapshot
		for name, staging := range stored {
			if staging.SnapshotID == snapshot.ID {
				groups[index].Tables = append(groups[index].Tables, protocol.NewTableName(name))
			}
		}
	}
	return groups
}
