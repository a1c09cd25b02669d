package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publisher"
)

// fencedLockTimeout limits each wait for a lock while the applier is fenced. A prepared transaction on the subscriber
// keeps its locks for all that time.
const fencedLockTimeout = 5 * time.Second

// applierTimeout limits waitForApplier, because a stopped subscription never catches up.
const (
	applierTimeout      = 5 * time.Second
	applierPollInterval = 100 * time.Millisecond
)

// Outcome is the result of a comparison at the subscriber's position.
type Outcome struct {
	LSN     pg.LSN
	Results []*Result
	// isBehind tells that a transaction is pending, even one that changes no row of a result.
	isBehind bool
}

// IsConclusive reports whether a row differs, or else no change is pending.
func (o *Outcome) IsConclusive() bool {
	return slices.ContainsFunc(o.Results, func(result *Result) bool { return result.DifferenceCount > 0 }) ||
		!o.isBehind && !slices.ContainsFunc(o.Results, func(result *Result) bool { return result.IsBehind })
}

// CompareStopped compares a subscriber with the state that the publisher had at the subscriber's position.
// The applier is fenced meanwhile.
func CompareStopped(ctx context.Context, options Options) (*Outcome, error) {
	options.isStrict = len(options.Tables) > 0
	return runFenced(ctx, options, (*backlog).compareTables)
}

// Repair is CompareStopped that also corrects the rows that differ, in one transaction.
func Repair(ctx context.Context, options Options) (*Outcome, error) {
	return runFenced(ctx, options, (*backlog).repairTables)
}

// CompareAt is CompareStopped for a position that is not yet stored. Nothing may write the subscriber's tables meanwhile.
func CompareAt(ctx context.Context, options Options, state *order.State) (outcome *Outcome, err error) {
	err = retryOutdated(ctx, func() error {
		subscriber, err := sqlconn.ConnectSubscriber(ctx, options.Subscription, "", nil)
		if err != nil {
			return err
		}
		outcome, err = runAtPosition(ctx, options, subscriber, state, (*backlog).compareTables)
		return err
	})
	return outcome, err
}

// backlogOperation compares or repairs the tables.
type backlogOperation func(*backlog, context.Context) error

// runFenced reads and writes on the connection that holds the fence, so no statement can outlast the position.
func runFenced(ctx context.Context, options Options, operation backlogOperation) (outcome *Outcome, err error) {
	// The fence upgrades the subscriber's state, which the applier of an earlier release refuses.
	if _, errs := options.Relays.GetStatuses(ctx); !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	wasInterrupted := false
	err = retryOutdated(ctx, func() error {
		if wasInterrupted {
			waitForApplier(ctx, options)
		}
		maintenance, err := admin.StartMaintenance(ctx, options.Subscription)
		if err != nil {
			return err
		}
		defer maintenance.Close()
		if err := maintenance.Store.RequireUnpromoted(ctx); err != nil {
			return err
		}
		if err = maintenance.RequireExactPosition(ctx); errors.Is(err, admin.ErrPendingSkip) {
			return outdatedError{err}
		} else if err != nil {
			return err
		}
		outcome, err = runAtPosition(ctx, options, maintenance.Store.Conn, maintenance.State, operation)
		wasInterrupted = err != nil
		return err
	})
	return outcome, err
}

// waitForApplier lets a running applier pass the DDL that has interrupted an attempt, whose table the next one would skip.
// That attempt reports any error.
func waitForApplier(ctx context.Context, options Options) {
	conn, err := published.Connect(ctx, options.Config)
	if err != nil {
		return
	}
	lsn, _ := published.ReadCurrentLSN(ctx, conn)
	sqlconn.Close(conn)
	task.Poll(ctx, applierPollInterval, applierTimeout, func() bool {
		progress, err := admin.ReadProgress(ctx, options.Subscription)
		return err != nil || progress.AppliedLSN >= lsn
	})
}

func runAtPosition(ctx context.Context, options Options, subscriber *pgx.Conn, state *order.State, operation backlogOperation) (*Outcome, error) {
	options.LockTimeout = fencedLockTimeout
	s, err := openSession(ctx, options, subscriber)
	if err != nil {
		return nil, err
	}
	defer s.close()
	_, status, err := s.waitForRelay(ctx)
	if err != nil {
		return nil, err
	}
	s.Relays = status.relays // another one may have the log of an erased history
	if err := s.Relays.CheckPosition(ctx, s.Subscription.Name, state.Generation, state.Position); err != nil {
		return nil, s.explainRefusedPosition(err)
	}
	if err := s.checkPublications(status.Status); err != nil {
		return nil, err
	}
	if hasWaited, err := s.waitForVisibility(ctx, &status.Relay, state.Position.LSN); err != nil {
		return nil, err
	} else if hasWaited { // the session's targets may lack that commit's DDL
		return nil, outdatedError{errInvisibleCommit}
	}
	exporter, err := pgx.ConnectConfig(ctx, s.publisher.Conn.Config())
	if err != nil {
		return nil, err
	}
	defer sqlconn.Close(exporter)
	b := &backlog{session: s, state: state, positionLSN: state.Position.LSN, tables: map[schema.TableName]*tableBacklog{}, sorter: &tupleSorter{maxSize: s.getMaxBacklogSize() / 2}}
	defer b.sorter.close()
	if s.SelectsConflict {
		if err := b.readStopLSN(ctx); err != nil {
			return nil, err
		}
	}
	outcome := &Outcome{LSN: b.positionLSN, Results: b.addTables(ctx)}
	if err := b.loadOmissions(ctx); err != nil {
		return nil, err
	}
	for _, pending := range state.CopyTables {
		b.skipTable(pending.Table, "it awaits a copy")
	}
	if b.snapshot, err = publisher.ExportSnapshot(ctx, exporter); err != nil {
		return nil, err
	}
	if b.endLSN, _, err = s.waitForRelay(ctx); err != nil {
		return nil, s.classifyError(err)
	}
	if err := b.readBacklog(ctx); err != nil {
		return nil, err
	}
	outcome.Results = b.selectResults(outcome.Results)
	outcome.isBehind = len(s.Tables) == 0 && (b.hasPendingEntry || len(state.ListUnprepared())+len(state.CopyTables) > 0)
	return outcome, s.classifyError(operation(b, ctx))
}

// addTables returns a result for each target. A table or column that the subscriber lacks may be the very
// cause of its stop, so that skips only the one table.
func (b *backlog) addTables(ctx context.Context) (results []*Result) {
	readStates := sync.OnceValues(func() (relayset.States, error) {
		return b.Relays.ReadSubscription(ctx, b.Subscription, relayset.LogRange{StartLSN: b.positionLSN, EndLSN: b.positionLSN}, nil)
	})
	for index := range b.targets {
		target := &b.targets[index]
		result := b.newResult(target)
		results = append(results, result)
		table := &tableBacklog{comparison: &comparison{result: result}, rows: map[string]changedRow{}, sorter: b.sorter, spillPrefix: getTablePrefix(index)}
		b.tables[target.Table.Name] = table
		if created, err := b.newComparison(ctx, target, result); err != nil {
			b.skipTable(target.Table.Name, b.publisher.DecodeText(err.Error()))
			if errors.Is(err, published.ErrNoTable) {
				states, err := readStates()
				result.IsCreatedLater = err == nil && !slices.ContainsFunc(append(target.GetSourceOIDs(), target.Table.OID), func(oid pg.OID) bool {
					return states.Start.Relations.Get(oid).Table != nil
				})
			}
		} else {
			table.comparison = created
		}
	}
	return results
}

func (b *backlog) loadOmissions(ctx context.Context) error {
	if b.state.Sequence == 0 { // the position is not stored
		return nil
	}
	omissions, err := (&store.Store{Conn: b.subscriber, ID: b.storeID}).LoadOmissions(ctx, b.positionLSN)
	for _, table := range b.tables {
		table.storedOmissions = omissions
	}
	return err
}

func (b *backlog) compareTables(ctx context.Context) error {
	return b.forEachTable(ctx, func(table *tableBacklog) error {
		return table.findMismatches(ctx, func(mismatch) error { return nil })
	})
}

// forEachTable calls visit with the publisher's connection in the backlog's snapshot. It fails if DDL may have
// changed what that snapshot shows.
func (b *backlog) forEachTable(ctx context.Context, visit func(*tableBacklog) error) error {
	for _, target := range b.targets {
		table := b.tables[target.Table.Name]
		if table == nil {
			continue
		}
		scan := publisher.Scan{Table: target.Table, IsPartitioned: target.IsPartitioned, LeafOIDs: target.GetSourceOIDs()}
		if err := b.visitTable(ctx, scan, table, visit); err != nil {
			return fmt.Errorf("table %s: %w", table.result.Table, err)
		}
	}
	return b.requireNoLaterDDL(ctx)
}

// visitTable uses a transaction for each table, so that the publisher's tables are locked one at a time.
func (b *backlog) visitTable(ctx context.Context, scan publisher.Scan, table *tableBacklog, visit func(*tableBacklog) error) error {
	conn := b.publisher.Conn
	err := publisher.ImportSnapshot(ctx, conn, b.snapshot.Name, scan)
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		b.skipTable(table.table.Name, "it is locked on the publisher")
	} else if err != nil {
		return outdatedError{err}
	} else if err := publisher.RequireAttached(ctx, conn, scan.LeafOIDs); err != nil {
		b.skipTable(table.table.Name, err.Error())
	} else if err := visit(table); sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		b.skipTable(table.table.Name, "it or one of its rows is locked, as by a prepared transaction whose verdict the applier has yet to reach")
	} else if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "ROLLBACK")
	return err
}
