package copysource

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/stream"
)

const (
	// snapshotTimeout limits the steps of a copy up to its snapshot and position.
	snapshotTimeout = 8 * time.Second
	// maxPlanningCount is the number of tables whose queries are planned at once.
	maxPlanningCount = 8
)

// Snapshot is an exported snapshot of the publisher, with the tables that a subscription must copy. It
// holds no lock. SendRange is safe for concurrent use while Hold runs.
type Snapshot struct {
	Plan protocol.CopyPlan

	planner     *copyPlanner
	conn        *pgx.Conn // has the exporting transaction
	name        string
	state       *schema.State
	tables      map[schema.TableName]*copiedTable
	connections *connectionPool
	// maxConnectionCount is as in protocol.SnapshotRequest.
	maxConnectionCount int
	copyDSN            string // publisher.copy_dsn, or ""
	standbyMutex       sync.Mutex
	standby            *standbySource // nil until a range needs it
	// The guard uses conn from the export until Close. guardCtx ends after it, with its error.
	guardCtx  context.Context
	stopGuard context.CancelFunc
}

// TakeSnapshot performs step 1. The caller closes the result.
func TakeSnapshot(ctx context.Context, sender stream.Sender, resources *CopyResources, maxConnectionCount int) (*Snapshot, error) {
	s := &Snapshot{
		planner: newCopyPlanner(&sender), tables: map[schema.TableName]*copiedTable{}, maxConnectionCount: maxConnectionCount, copyDSN: sender.Relay.GetCopyDSN(),
	}
	host, err := sender.Relay.GetPrimary()
	if err != nil {
		return nil, s.planner.classifyAccessError(err)
	}
	database := sender.Log.GetState().Database
	s.connections = newConnectionPool(resources, func(ctx context.Context) (*pgx.Conn, error) { return host.ConnectForCopy(ctx, database) })
	if s.conn, err = s.connections.startCopy(ctx); err == nil {
		err = s.exportSnapshot(ctx)
	}
	if err != nil {
		err = s.planner.classifyAccessError(err)
	} else {
		s.startGuard(ctx)
		err = s.planTables(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	sender.Logger.Info("copy started", "table_count", len(s.tables), "lsn", s.Plan.Snapshot.End.LSN)
	return s, nil
}

// Close ends the exporting transaction.
func (s *Snapshot) Close() {
	s.connections.closeConnections()
	if s.stopGuard != nil {
		s.stopGuard()
		<-s.guardCtx.Done()
	}
	if s.conn != nil {
		sqlconn.Close(s.conn)
	}
	s.closeStandby()
}

// startGuard ends the planning and the ranges when they block DDL.
func (s *Snapshot) startGuard(ctx context.Context) {
	guardCtx, reportEnd := context.WithCancelCause(context.WithoutCancel(ctx))
	s.guardCtx = guardCtx
	ctx, s.stopGuard = context.WithCancel(ctx)
	go func() { reportEnd(publisher.GuardCopy(ctx, s.conn)) }()
}

// OpenConnections opens the connections that the ranges of new tables will need, while the applier creates its staging tables.
func (s *Snapshot) OpenConnections(ctx context.Context) {
	var size int64
	for _, table := range s.tables {
		size += table.unstagedSize
	}
	s.connections.growTo(ctx, s.estimateRangeCount(size))
}

// estimateRangeCount returns the number of ranges that the applier requests at once for tables of size bytes.
func (s *Snapshot) estimateRangeCount(size int64) int {
	return min(s.maxConnectionCount, maxRangeCount, int(size/protocol.EfficientRangeSize))
}

// Hold keeps the snapshot until ctx is done or its connection fails.
func (s *Snapshot) Hold(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-s.guardCtx.Done():
		return context.Cause(s.guardCtx)
	}
}

func (s *Snapshot) exportSnapshot(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	p := s.planner
	history, err := readHistory(ctx, s.conn)
	if err != nil {
		return err
	}
	findings, err := publisher.Check(ctx, s.conn)
	if err != nil {
		return err
	}
	if len(findings) > 0 {
		return p.newBlockedError(findings[0])
	}
	timeline, _, err := publisher.ReadInsertPosition(ctx, s.conn)
	if err != nil {
		return err
	}
	oldestActiveLSN, err := p.Relay.PinOldestActiveLSN(ctx, timeline)
	if err != nil {
		return err
	}
	exported, err := publisher.ExportSnapshot(ctx, s.conn)
	if err != nil {
		return err
	}
	// The guard cannot terminate this transaction, which must therefore lock no catalog. A primary's timeline outlasts the connection.
	lsn, err := publisher.ReadInsertLSN(ctx, s.conn)
	if err != nil {
		return err
	}
	end, err := p.waitForInsertPosition(ctx, s.conn, timeline, lsn)
	if err != nil {
		return err
	}
	end.Anchor, err = p.Log.FindAnchor(ctx, end)
	s.name = exported.Name
	s.Plan.Snapshot = protocol.CopySnapshot{
		ID: protocol.SnapshotID(rand.Int64()), Generation: p.Generation, Publications: p.listPublications(), History: history,
		XIDs: exported.XIDs, OldestActiveLSN: oldestActiveLSN, End: end,
	}
	return err
}

func readHistory(ctx context.Context, conn *pgx.Conn) (protocol.History, error) {
	claim, err := publisher.ReadClaim(ctx, conn)
	if err != nil {
		return protocol.History{}, err
	}
	startTime, err := publisher.ReadStartTime(ctx, conn)
	return protocol.History{BootstrapID: claim.BootstrapID, ServerStartTime: startTime}, err
}

// waitForPublisher returns the end of the log once that holds all WAL that existed at the call.
func (p *copyPlanner) waitForPublisher(ctx context.Context, conn *pgx.Conn) (pg.Position, error) {
	timeline, lsn, err := publisher.ReadInsertPosition(ctx, conn)
	if err != nil {
		return pg.Position{}, err
	}
	return p.waitForInsertPosition(ctx, conn, timeline, lsn)
}

// waitForInsertPosition returns the end of the log once that has reached a position that conn has reported.
func (p *copyPlanner) waitForInsertPosition(ctx context.Context, conn *pgx.Conn, timeline pg.TimelineID, lsn pg.LSN) (pg.Position, error) {
	if err := p.Relay.FlushWAL(ctx); err != nil {
		return pg.Position{}, err
	}
	if err := p.Log.WaitForLSN(ctx, lsn); err != nil {
		return pg.Position{}, fmt.Errorf("wait for the change log to reach the publisher's LSN %s: %w", lsn, err)
	}
	end := p.Log.GetEnd()
	if end.Timeline != timeline {
		return pg.Position{}, fmt.Errorf("the change log is on timeline %d, but the publisher is on timeline %d", end.Timeline, timeline)
	}
	// After a restart of the server, the log may have reached lsn in another history.
	return end, conn.Ping(ctx)
}

func (s *Snapshot) planTables(ctx context.Context) error {
	p := s.planner
	end := s.Plan.Snapshot.End
	// An error of this step concerns the log after the subscriber's position, and so keeps its type.
	selected, err := p.selectTargets(ctx, end.LSN)
	if err != nil {
		p.ReportCorruption(err)
		return err
	}
	s.state = selected.state
	if err = p.inheritSummary(ctx, &s.Plan.Snapshot, selected); err != nil {
		return p.classifyCopyError(err)
	}
	comparison, err := p.compareSnapshot(ctx, &s.Plan.Snapshot, end.LSN)
	if err == nil {
		err = p.advanceSummary(ctx, &s.Plan.Snapshot, selected, comparison)
	}
	if err != nil {
		return p.classifyCopyError(err)
	}
	staged, err := p.compareStaged(ctx, end, s.Plan.Snapshot.History)
	if err != nil {
		return p.classifyCopyError(err)
	}
	erasedAnchors, err := p.listKeyedTables(ctx, selected.targets, end.LSN)
	if err != nil {
		return p.classifyCopyError(err)
	}
	s.Plan.Tables = make([]protocol.TablePlan, len(selected.targets))
	tables := make([]copiedTable, len(selected.targets))
	for index := range tables {
		table := &tables[index]
		table.target = &selected.targets[index]
		table.erasedAnchor = erasedAnchors[table.target.Table.Name]
		s.tables[table.target.Table.Name] = table
		if s.Plan.Tables[index], err = s.planTable(ctx, table, comparison, staged[table.target.Table.Name]); err != nil {
			return err
		}
	}
	// A failure cancels no other query, which would close its connection.
	queries, queryCtx := errgroup.WithContext(ctx)
	queries.SetLimit(maxPlanningCount)
	for index := range tables {
		if plan := &s.Plan.Tables[index]; !plan.IsFinished && plan.OutdatedReason == "" && queryCtx.Err() == nil {
			queries.Go(func() error { return s.planReads(ctx, &tables[index], plan) })
		}
	}
	return queries.Wait()
}

// planTable compares the table with the log through current, which is for this snapshot. staged may be nil.
func (s *Snapshot) planTable(ctx context.Context, table *copiedTable, current *snapshotComparison, staged *stagedRows) (protocol.TablePlan, error) {
	target := table.target
	endLSN := s.Plan.Snapshot.End.LSN
	isFinished, err := s.planner.canInstall(ctx, staged, target, s.state, endLSN)
	if err != nil {
		return protocol.TablePlan{}, err
	}
	plan := protocol.TablePlan{
		Descriptor: entry.AppendTable(nil, target.Table), Definition: entry.AppendSchemaChange(nil, []schema.TableChange{target.DescribeCopy()}),
		IsFullyPublished: target.IsFullyPublished, IdentityColumns: table.listIdentityColumns(), IsFinished: isFinished,
		HasRowFilter: target.CopyFilters != nil, OmitsDeletes: target.Actions&schema.ActionDelete == 0, IsKeyed: table.erasedAnchor.LSN != 0 && staged == nil,
	}
	if plan.ExpressionHashes, err = s.readExpressionHashes(ctx, table); protocol.HasCode(err, protocol.CodeCopyOutdated) {
		plan.IsFinished, plan.OutdatedReason = false, err.Error()
		return plan, nil
	}
	if plan.IsFinished || err != nil {
		return plan, err
	}
	if staged != nil {
		staged.describeReuse(&plan, target)
		if plan.DiscardReason == "" {
			table.staged, table.isPreinstalled = staged.comparison, staged.IsPreinstalled
		}
	}
	if !current.isUnchanged(target, 0, endLSN, 0) {
		plan.OutdatedReason = s.planner.decodeText(fmt.Sprintf(
			"table %s: its latest schema change, or a commit before that, is not yet visible on the publisher", target.Table.Name))
	}
	return plan, nil
}

// planReads completes the plan of a table whose rows must be read. It is safe for concurrent use with other tables.
func (s *Snapshot) planReads(ctx context.Context, table *copiedTable, plan *protocol.TablePlan) error {
	target := table.target
	err := s.runGuarded(ctx, table, func(conn *pgx.Conn) (err error) {
		if plan.Scans, err = table.planScans(ctx, conn); err == nil && s.copyDSN != "" {
			err = table.planStandbyReads(ctx, conn)
		}
		return err
	})
	if protocol.HasCode(err, protocol.CodeCopyOutdated) {
		plan.Scans, plan.OutdatedReason = nil, err.Error()
		return nil
	}
	for index := 0; table.staged == nil && !plan.IsKeyed && index < len(plan.Scans); index++ {
		table.unstagedSize += plan.Scans[index].Size
	}
	// A table without a key is not refreshed, and keeps its snapshot.
	if table.staged != nil && target.Table.Identity == schema.IdentityKey && target.CopyFilters == nil && table.isReloadCheaper(table.staged.countInserts(target)) {
		plan.DiscardReason = errTooManyChanges.Error()
	}
	return err
}

func (s *Snapshot) readExpressionHashes(ctx context.Context, table *copiedTable) (hashes sqlconn.ExpressionHashes, err error) {
	oid := table.target.Table.OID
	if definition := s.state.Relations.Get(oid).Definition; definition == nil || len(definition.GeneratedColumns) == 0 {
		return nil, nil
	}
	err = s.runGuarded(ctx, table, func(conn *pgx.Conn) (err error) {
		hashes, err = sqlconn.ReadExpressionHashes(ctx, conn, oid)
		return err
	})
	return hashes, err
}

// runGuarded calls query in the snapshot, on a connection for ranges, which the guard can terminate.
func (s *Snapshot) runGuarded(ctx context.Context, table *copiedTable, query func(*pgx.Conn) error) error {
	conn, err := s.connections.takeConnection(ctx)
	if err != nil {
		return s.planner.classifyAccessError(err)
	}
	defer s.connections.returnConnection(conn)
	if err = publisher.BeginAtSnapshot(ctx, conn, s.name); err == nil {
		err = query(conn)
	}
	_, _ = conn.Exec(ctx, "ROLLBACK") // it fails only if the connection has ended, and with it the transaction
	if err != nil {
		return s.planner.classifyCopyError(table.describeError(ctx, conn, err))
	}
	return nil
}
