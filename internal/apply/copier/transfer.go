package copier

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// tableTransfer moves the rows of one table in one snapshot to its staging table.
type tableTransfer struct {
	*loader
	table      *stagedTable
	snapshotID protocol.SnapshotID
	mutex      sync.Mutex // guards the table's readLSN and RowCount
}

func (t *tableTransfer) transferRows(ctx context.Context) error {
	table := t.table
	if table.isKeyed {
		return t.runTransaction(ctx, func(w *worker) error { return t.loadKeys(ctx, w) })
	}
	if err := t.reuseRows(ctx); err != nil {
		return err
	}
	// The other ranges continue after one of a dropped partition, because a table without a key cannot change its snapshot.
	refusals := make([]error, len(table.staging.Ranges))
	ranges, rangeCtx := errgroup.WithContext(ctx)
	ranges.SetLimit(t.MaxConnectionCount)
	var refusedScans sync.Map
	for index, blocks := range table.staging.Ranges {
		ranges.Go(func() error {
			defer isolation.ContainPanic(ctx)
			if _, isRefused := refusedScans.Load(blocks.ScanID); isRefused {
				return nil
			}
			var err error
			for err == nil && blocks.FirstBlock < blocks.EndBlock {
				err = t.runTransaction(rangeCtx, func(w *worker) error { return t.loadRange(rangeCtx, w, &blocks) })
			}
			if isRetryable(err) {
				refusedScans.Store(blocks.ScanID, true)
				refusals[index], err = err, nil
			}
			return err
		})
	}
	if err := ranges.Wait(); err != nil {
		return err
	}
	if err := cmp.Or(refusals...); err != nil {
		return err
	}
	table.staging.Ranges = nil
	if table.keyModel == nil {
		return nil
	}
	if err := t.runTransaction(ctx, func(w *worker) error { return t.refreshRows(ctx, w) }); err != nil {
		return err
	}
	table.staging.SnapshotID = t.snapshotID
	return nil
}

// reuseRows prepares the rows of an earlier snapshot. It deletes those of removed partitions, and assigns the others
// to this snapshot if they are the same in it.
func (t *tableTransfer) reuseRows(ctx context.Context) error {
	table := t.table
	var statements []string
	if table.staging.SnapshotID == t.snapshotID {
		return nil
	}
	scanIDs := table.listScanIDs()
	if len(table.plan.Removals) > 0 {
		t.Preinstaller.invalidateTable(table.staging.Name)
		changes, err := entry.ParseSchemaChange(table.plan.Removals)
		if err != nil {
			return err
		}
		condition := "false"
		for _, change := range changes {
			for _, removal := range change.Removals {
				condition += " OR " + removal.Bound.FormatCondition("")
			}
		}
		deletion := "DELETE FROM " + table.staging.GetTableName().Quote() + " WHERE " + condition
		statements = append(statements, "SELECT pgfanout.execute_bulk("+pg.QuoteLiteral(deletion)+")", table.staging.RemoveOtherScans(scanIDs),
			table.staging.GetRefreshedSQL(table.staging.SnapshotID, table.selectPlannedScans(table.staging.ScanIDs)))
	}
	if !table.plan.HasChanges {
		statements = append(statements, table.staging.GetRefreshedSQL(t.snapshotID, scanIDs))
		table.staging.SnapshotID = t.snapshotID
	}
	if len(statements) == 0 {
		return nil
	}
	return t.runTransaction(ctx, func(w *worker) error { return w.runStatements(append(statements, "COMMIT")...) })
}

// runTransaction calls write, which commits, until the relay does not postpone its request.
func (t *tableTransfer) runTransaction(ctx context.Context, write func(*worker) error) error {
	for {
		err := t.workers.useWorker(ctx, func(w *worker) error {
			w.Conn.Begin()
			err := write(w)
			if isRolledBack(ctx, err) {
				return cmp.Or(w.runStatements("ROLLBACK"), err)
			}
			return err
		})
		if !protocol.HasCode(err, protocol.CodeCopyPostponed) {
			return err
		}
		if err = t.waitToRetry(ctx, err); err != nil {
			return err
		}
	}
}

// readRange passes rows to consume no faster than the rate limit.
func (t *tableTransfer) readRange(ctx context.Context, request protocol.RangeRequest, consume func([]entry.Message) error) error {
	request.Subscription = t.Subscription
	request.SnapshotID = t.snapshotID
	request.Table = protocol.NewTableName(t.table.source.Name)
	finishRead := t.Progress.startRead(time.Now())
	defer func() { finishRead() }()
	result, err := t.Client.ReadRange(ctx, request, func(rows []entry.Message) error {
		finishRead()
		defer func() { finishRead = t.Progress.startRead(time.Now()) }()
		size := 0
		for _, row := range rows {
			size += len(row)
		}
		for ; size > 0; size -= rateBurstSize {
			if err := t.limiter.WaitN(ctx, min(size, rateBurstSize)); err != nil {
				return err
			}
		}
		return consume(rows)
	})
	t.Progress.recordSource(result)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table.readLSN = max(t.table.readLSN, result.EndLSN)
	return err
}

// rangeDivisor shortens the requests of a scan after an interruption. The relay ends a request that delays DDL, so
// under frequent DDL only short ones succeed.
const rangeDivisor = 4

// loadRange commits the rows of the first blocks of remaining, and removes those blocks from it.
func (t *tableTransfer) loadRange(ctx context.Context, w *worker, remaining *protocol.BlockRange) error {
	blocks := *remaining
	if maxBlockCount, isLimited := t.maxBlockCounts.Load(blocks.ScanID); isLimited {
		blocks.EndBlock = min(blocks.EndBlock, blocks.FirstBlock+maxBlockCount.(int64))
	}
	var rowCount int64
	err := t.readRange(ctx, protocol.RangeRequest{Blocks: blocks}, func(rows []entry.Message) error {
		rowCount += int64(len(rows))
		t.Progress.addRows(t.table.source.Name, int64(len(rows)))
		return w.sendRows(t.table.model, rows)
	})
	if err != nil {
		t.Progress.addRows(t.table.source.Name, -rowCount)
		if rowCount > 0 {
			t.maxBlockCounts.Store(blocks.ScanID, (blocks.EndBlock-blocks.FirstBlock)/rangeDivisor+1)
		}
		return err
	}
	t.mutex.Lock()
	t.table.staging.RowCount += rowCount
	t.mutex.Unlock()
	remaining.FirstBlock = blocks.EndBlock
	return w.runStatements(t.table.staging.GetRangeLoadedSQL(blocks, rowCount), "COMMIT")
}

// refreshRows replaces the staged rows of the keys that have changed since the staging table's snapshot.
func (t *tableTransfer) refreshRows(ctx context.Context, w *worker) error {
	table := t.table
	if table.plan.HasChanges {
		areKeysDeleted := false
		deleteKeys := func() {
			if !areKeysDeleted {
				w.queueStatement(getAnalyzeSQL(table.staging.GetKeyTableName()))
				w.queueStatement(target.NewCopyGenerator(table.model).GetKeyDeletionSQL(table.staging.GetKeyTableName().Quote(), table.keyColumns))
			}
			areKeysDeleted = true
		}
		if !table.hasKeyIndex { // a scan would make every pass as long as the table, however few keys have changed
			w.queueStatement("SET LOCAL enable_seqscan = on")
			w.queueStatement("SET LOCAL enable_hashjoin = on")
			w.queueStatement("SET LOCAL enable_sort = on")
		}
		w.queueStatement("TRUNCATE " + table.staging.GetKeyTableName().Quote())
		err := t.readRange(ctx, protocol.RangeRequest{KeyColumns: table.keyColumns}, func(rows []entry.Message) error {
			keyCount := slices.IndexFunc(rows, func(row entry.Message) bool { return row.GetKind() != entry.MessageDelete })
			if keyCount < 0 {
				return w.sendRows(table.keyModel, rows)
			}
			if err := w.sendRows(table.keyModel, rows[:keyCount]); err != nil {
				return err
			}
			deleteKeys()
			return w.sendRows(table.model, rows[keyCount:])
		})
		if err != nil {
			return err
		}
		deleteKeys()
		if preinstalled := t.Preinstaller.findTable(table.staging.Name); preinstalled != nil {
			w.queueStatement(preinstalled.merge.GetAdditionSQL(table.staging.GetKeyTableName().Quote()))
		}
	}
	return w.runStatements(table.staging.GetRefreshedSQL(t.snapshotID, table.listScanIDs()), "COMMIT")
}
