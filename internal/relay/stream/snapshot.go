package stream

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

const (
	// snapshotTimeout limits the steps of a copy up to its snapshot and position.
	snapshotTimeout = 8 * time.Second
	// yieldInterval is the longest time for which a range does not notice that it blocks another backend.
	yieldInterval = 200 * time.Millisecond
	// connectionShare is the divisor of the publisher's free connections that gives the limit of one copy.
	connectionShare = 4
)

// Snapshot is an exported snapshot of the publisher, with the tables that a subscription must copy. It
// holds no lock. SendRange is safe for concurrent use while Hold runs.
type Snapshot struct {
	Plan protocol.CopyPlan

	options         *Options
	host            *publisher.Host
	conn            *pgx.Conn // has the exporting transaction
	name            string
	state           *schema.State
	tables          map[schema.TableName]*copiedTable
	idleConnections connectionPool
	readerPIDs      sync.Map // of the backends that read ranges
}

// TakeSnapshot performs step 1. The caller closes the result.
func TakeSnapshot(ctx context.Context, options Options) (*Snapshot, error) {
	s := &Snapshot{options: &options, tables: map[schema.TableName]*copiedTable{}}
	err := s.exportSnapshot(ctx)
	if err != nil {
		err = options.classifyAccessError(err)
	} else {
		err = s.planTables(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	options.Logger.Info("copy started", "table_count", len(s.tables), "lsn", s.Plan.Snapshot.End.LSN)
	return s, nil
}

// Close ends the exporting transaction.
func (s *Snapshot) Close() {
	s.idleConnections.closeConnections()
	if s.conn != nil {
		sqlconn.Close(s.conn)
	}
}

// Hold keeps the snapshot until ctx is done, and ends the ranges that block DDL.
func (s *Snapshot) Hold(ctx context.Context) error {
	for {
		if err := task.Sleep(ctx, yieldInterval); err != nil {
			return err
		}
		var pids []uint32
		for pid := range s.readerPIDs.Range {
			pids = append(pids, pid.(uint32))
		}
		queryCtx, cancel := context.WithTimeout(ctx, snapshotTimeout)
		err := publisher.TerminateBlockers(queryCtx, s.conn, pids)
		cancel()
		if err != nil {
			return err
		}
	}
}

func (s *Snapshot) exportSnapshot(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	o := s.options
	s.host, err = o.Relay.GetPrimary()
	if err != nil {
		return err
	}
	s.conn, err = s.host.ConnectForCopy(ctx, o.Log.GetState().Database)
	if err != nil {
		return err
	}
	findings, err := publisher.Check(ctx, s.conn)
	if err != nil {
		return err
	}
	if len(findings) > 0 {
		return o.newBlockedError(findings[0])
	}
	timeline, _, err := publisher.ReadInsertPosition(ctx, s.conn)
	if err != nil {
		return err
	}
	oldestActiveLSN, err := o.Relay.PinOldestActiveLSN(ctx, timeline)
	if err != nil {
		return err
	}
	exported, err := publisher.ExportSnapshot(ctx, s.conn)
	if err != nil {
		return err
	}
	end, err := o.waitForPublisher(ctx, s.conn)
	if err != nil {
		return err
	}
	end.Anchor, err = o.Log.FindAnchor(ctx, end)
	s.name = exported.Name
	s.Plan.MaxConnectionCount = max(1, exported.FreeConnectionCount/connectionShare)
	s.Plan.Snapshot = protocol.CopySnapshot{ID: protocol.SnapshotID(rand.Int64()), Generation: o.Generation, XIDs: exported.XIDs, OldestActiveLSN: oldestActiveLSN, End: end}
	return err
}

// waitForPublisher returns the end of the log once that holds all WAL that existed at the call.
func (o *Options) waitForPublisher(ctx context.Context, conn *pgx.Conn) (pg.Position, error) {
	timeline, lsn, err := publisher.ReadInsertPosition(ctx, conn)
	if err != nil {
		return pg.Position{}, err
	}
	if err := o.Relay.FlushWAL(ctx); err != nil {
		return pg.Position{}, err
	}
	if err := o.Log.WaitForLSN(ctx, lsn); err != nil {
		return pg.Position{}, fmt.Errorf("wait for the change log to reach the publisher's LSN %s: %w", lsn, err)
	}
	end := o.Log.GetEnd()
	if end.Timeline != timeline {
		return pg.Position{}, fmt.Errorf("the change log is on timeline %d, but the publisher is on timeline %d", end.Timeline, timeline)
	}
	return end, nil
}

func (s *Snapshot) planTables(ctx context.Context) error {
	o := s.options
	end := s.Plan.Snapshot.End
	// An error of this step concerns the log after the subscriber's position, and so keeps its type.
	selected, err := o.selectTargets(ctx, end.LSN)
	if err != nil {
		o.reportCorruption(err)
		return err
	}
	s.state = selected.state
	comparison, err := o.compareSnapshot(ctx, &s.Plan.Snapshot, end.LSN)
	if err != nil {
		return o.classifyCopyError(err)
	}
	staged, err := o.compareStaged(ctx, end)
	if err != nil {
		return o.classifyCopyError(err)
	}
	for index := range selected.targets {
		table := &copiedTable{target: &selected.targets[index]}
		name := table.target.Table.Name
		if !comparison.canAdvance(table.target) {
			return o.classifyCopyError(fmt.Errorf("table %s: its latest schema change, or a commit before that, is not yet visible on the publisher", name))
		}
		var plan protocol.TablePlan
		err := publisher.RunAndUnlock(ctx, s.conn, func() (err error) {
			plan, err = table.planScans(ctx, s.conn)
			return err
		})
		if err != nil {
			return o.classifyCopyError(table.describeError(ctx, s.conn, err))
		}
		if staged[name].canAdvance(table.target) {
			table.staged = staged[name]
		}
		plan.Definition = entry.AppendSchemaChange(nil, []schema.TableChange{table.target.DescribeCopy()})
		plan.IsStagedValid = table.staged != nil
		plan.HasChanges = plan.IsStagedValid && table.staged.hasChanges(table.target)
		s.tables[name] = table
		s.Plan.Tables = append(s.Plan.Tables, plan)
	}
	return nil
}
