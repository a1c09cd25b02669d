package copier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/isolation"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// A range has between minRangeSize and maxRangeSize bytes of the publisher's files.
	minRangeSize = 1 << 20
	maxRangeSize = 32 << 20
	// maxRangeSeconds limits the time of a range under a rate limit, which an interruption loses.
	maxRangeSeconds = 10
)

// stagedTable is one table of a copy.
type stagedTable struct {
	plan   *protocol.TablePlan
	source *schema.Table
	// destination is the subscriber's table, or nil if the staging table is unmapped, because schema changes may precede its installation.
	destination *target.Table
	keyColumns  []int // nil if the table cannot be refreshed

	staging         *store.Staging
	model, keyModel *target.Table // of the staging table, and of its key table if a refresh is due
	indexStatements []string
	hasKeyIndex     bool // an index of the staging table finds the rows of a key; see findKeyIndex
	needsStatistics bool
	restartCount    int // Restart.Count if this round has discarded its rows, and otherwise 0
	// subscriberTable is destination also for an unmapped staging table, unless the subscriber's table cannot receive source so far.
	subscriberTable *target.Table
	// fullMergeReason tells why the last attempt to start a preinstallation has omitted the table.
	fullMergeReason string
	// preinstalled is not nil if the current Copy entry has taken over work on the table. needsFullMerge then reports that all its keys are pending.
	preinstalled    *preinstalledTable
	needsFullMerge  bool
	isKeyed         bool          // see rewind.go
	pendingKeyModel *target.Table // of a keyed copy
	// isReplacement reports that the staging table has the definition of destination, and gets its indexes.
	isReplacement bool
	// isSuccessor reports that the subscriber's rows are from another table of the publisher. GetClaimSQL sets it.
	isSuccessor  bool
	history      store.TableHistory // as of GetClaimSQL
	sliceRemoval store.SliceRemoval
	// foreignColumns is as in target.MergeOptions. FindForeignColumns sets it.
	foreignColumns []int
	// isRecreated reports that the table has been replaced or unlogged, so the log may lack changes of its keys.
	isRecreated bool
	// hasMovedRows reports that package movedrows has rows of the table, whose keys are known. GetClaimSQL sets it.
	hasMovedRows bool
	// hasUnknownKeys reports an entry.KeyUnknown.
	hasUnknownKeys bool
	// localPartitions has the conditions of listLocalPartitions. GetClaimSQL sets it.
	localPartitions target.LocalRows
	// hasKeyChanges selects a merge, which checks the key, even if those changes have emptied the table.
	hasKeyChanges bool
	// hasEntryChanges reports that a Copy entry may have committed changes to the staging table.
	hasEntryChanges bool
	releasedKeys    target.ReleasedRows // those that the current Copy entry has reported
	replacedKeys    target.ReplacedRows // likewise
	// See protocol.StagedTable.
	needsReleasedKeys bool
	planLSN, readLSN  pg.LSN
	trackedColumns    []int // indexes into source.Columns
}

// isStoredAs reports whether stored, which may be nil, has exactly what a finished table has committed.
func (t *stagedTable) isStoredAs(stored *store.Staging) bool {
	return stored != nil && !t.hasEntryChanges && stored.Name == t.staging.Name && stored.SnapshotID == t.staging.SnapshotID && len(stored.Ranges) == 0 &&
		slices.Equal(stored.Descriptor, t.staging.Descriptor) && len(t.selectPlannedScans(stored.ScanIDs)) == len(stored.ScanIDs)
}

// selectPlannedScans returns ids without those of removed partitions.
func (t *stagedTable) selectPlannedScans(ids []protocol.ScanID) []protocol.ScanID {
	plannedIDs := slices.Sorted(slices.Values(t.listScanIDs()))
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.ScanID) bool {
		_, isPlanned := slices.BinarySearch(plannedIDs, id)
		return !isPlanned
	})
}

func (t *stagedTable) hasAddedValues() bool {
	return t.destination == nil && len(t.plan.AddedValues) > 0
}

func (t *stagedTable) getSize() (size int64) {
	for _, scan := range t.plan.Scans {
		size += scan.Size
	}
	return size
}

func (t *stagedTable) listScanIDs() []protocol.ScanID {
	ids := make([]protocol.ScanID, len(t.plan.Scans))
	for index, scan := range t.plan.Scans {
		ids[index] = scan.ID
	}
	return ids
}

// isSuccessorOf reports whether the rows of history are from a table of the publisher that is neither the copied one nor a partition of it.
func (t *stagedTable) isSuccessorOf(history store.TableHistory) bool {
	oid := history.PublisherOID
	return oid != 0 && oid != t.source.OID && !slices.ContainsFunc(t.plan.Scans, func(scan protocol.Scan) bool { return scan.ID.GetRelation() == oid })
}

// TableError is an error while one table was staged.
type TableError struct {
	Table schema.TableName
	Cause error
}

func (e *TableError) Error() string { return fmt.Sprintf("table %s: %v", e.Table, e.Cause) }

func (e *TableError) Unwrap() error { return e.Cause }

// wrapError names the table in an error of the subscriber.
func (t *stagedTable) wrapError(err error) error {
	if _, isRefusal := errors.AsType[*protocol.Error](err); isRefusal || err == nil {
		return err
	}
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure {
		return cause.WithTable(t.source.Name)
	}
	return &TableError{Table: t.source.Name, Cause: err}
}

// renameDescriptor returns a descriptor of another table, with some or all of the columns of source.
func renameDescriptor(source *schema.Table, name schema.TableName, columnIndexes []int) *schema.Table {
	renamed := *source
	renamed.Name = name
	if columnIndexes != nil {
		renamed.Columns = nil
		for _, index := range columnIndexes {
			renamed.Columns = append(renamed.Columns, source.Columns[index])
		}
	}
	return renamed.Seal()
}

// splitScans returns ranges of about rangeSize bytes that cover the scans. The smallest are first, because TRUNCATE
// or VACUUM FULL invalidates only a partition that is not yet read, and can be frequent only for a small one.
func splitScans(scans []protocol.Scan, rangeSize int64) []protocol.BlockRange {
	ranges := []protocol.BlockRange{}
	for _, scan := range slices.SortedStableFunc(slices.Values(scans), func(left, right protocol.Scan) int { return cmp.Compare(left.Size, right.Size) }) {
		count := min(scan.BlockCount, scan.Size/rangeSize+1)
		for index := range count {
			ranges = append(ranges, protocol.BlockRange{ScanID: scan.ID, FirstBlock: scan.BlockCount * index / count, EndBlock: scan.BlockCount * (index + 1) / count})
		}
	}
	return ranges
}

func (l *loader) readStaging(ctx context.Context) (map[schema.TableName]*store.Staging, error) {
	all, err := l.Policy.StoreID.ListStaging(ctx, l.Conn)
	stored := map[schema.TableName]*store.Staging{}
	for _, staging := range all {
		source, err := entry.ParseTable(staging.Descriptor)
		if err != nil {
			return nil, err
		}
		stored[source.Name] = staging
	}
	return stored, err
}

// prepareTables gives each table that the plan can deliver a staging table, and drops the stored ones that are of no use.
func (l *loader) prepareTables(ctx context.Context, plan *protocol.CopyPlan, stored map[schema.TableName]*store.Staging) (
	result *Result, unfinished []*stagedTable, err error,
) {
	result = &Result{policy: l.Policy, tracksKeys: l.tracksKeys(), preinstaller: l.Preinstaller}
	var sources []*schema.Table
	for index := range plan.Tables {
		table := &stagedTable{plan: &plan.Tables[index]}
		if table.source, err = entry.ParseTable(table.plan.Descriptor); err != nil {
			return nil, nil, err
		}
		name := table.source.Name
		switch finished := l.finished[name]; {
		case table.plan.IsFinished && finished != nil:
			finished.plan.Definition = table.plan.Definition
			result.tables = append(result.tables, finished)
			delete(stored, name)
			continue
		case table.plan.OutdatedReason == "":
			unfinished = append(unfinished, table)
			sources = append(sources, table.source)
		case table.plan.DiscardReason == "":
			delete(stored, name)
		default:
			l.reportRestart(name, table.plan.DiscardReason)
		}
		delete(l.finished, name)
	}
	destinations, err := prefetchModels(ctx, l.Conn, sources)
	for index := 0; err == nil && index < len(unfinished); index++ {
		if err = l.inspectTable(ctx, unfinished[index], stored[unfinished[index].source.Name], destinations); err == nil {
			l.takeStaging(unfinished[index], stored)
			l.requestReleasedKeys(unfinished[index])
		}
	}
	if err == nil {
		err = store.DropStaging(ctx, l.Conn, slices.Collect(maps.Values(stored))...)
	}
	if err != nil {
		return nil, nil, err
	}
	result.tables = append(result.tables, unfinished...)
	// The largest table starts first, because its indexes take longest.
	for _, tables := range [][]*stagedTable{result.tables, unfinished} {
		slices.SortStableFunc(tables, func(left, right *stagedTable) int { return cmp.Compare(right.getSize(), left.getSize()) })
	}
	l.reportRound(result.tables)
	return result, unfinished, l.createStagingTables(ctx, result, unfinished, &plan.Snapshot)
}

func (l *loader) reportRound(tables []*stagedTable) {
	var rowCount, estimatedRowCount int64
	phase := protocol.CopyPhaseRefreshing
	for _, table := range tables {
		if table.staging == nil || len(table.staging.Ranges) > 0 {
			phase = protocol.CopyPhaseLoading
		}
		if table.staging != nil {
			rowCount += table.staging.RowCount
		}
		for index := 0; !table.isKeyed && index < len(table.plan.Scans); index++ {
			estimatedRowCount += table.plan.Scans[index].EstimatedRowCount
		}
	}
	l.Progress.startPhase(time.Now(), phase, schema.TableName{}, rowCount, estimatedRowCount)
	l.Logger.Info("staging tables", "table_count", len(tables), "estimated_row_count", estimatedRowCount, "kept_row_count", rowCount)
}

// tracksKeys reports whether the Copy entry stands for skipped entries, and so repeats their changes of keys.
func (l *loader) tracksKeys() bool { return l.IsPaused && !l.Policy.IsInitial }

// inspectTable reads the subscriber's table, and refuses it before any row is transferred. staging may be nil.
func (l *loader) inspectTable(ctx context.Context, table *stagedTable, staging *store.Staging, destinations *modelCache) error {
	plan := table.plan
	source := table.source
	destination, err := destinations.loadModel(ctx, source)
	table.trackedColumns = target.ListTrackedColumns(source, parseDefinition(plan), destination)
	table.setDestination(nil)
	if failure.HasCode(err, failure.CodeSubscriberSchema) {
		if err = l.requireRepairable(ctx, source, err); err == nil && table.trackedColumns == nil && l.tracksKeys() {
			table.trackedColumns, err = target.ReadLikelyKey(ctx, l.Conn, source)
		}
		return err
	} else if err != nil {
		return err
	}
	table.subscriberTable = destination
	// The applier's role writes a mapped staging table.
	hasOwnerCode := destination.IsConfined()
	if hasOwnerCode {
		if hasOwnerCode, err = target.NewCopyGenerator(destination).HasOwnerCode(ctx, l.Conn); err != nil {
			return err
		}
	}
	// Schema changes before the snapshot may still convert the table's columns.
	if !hasOwnerCode && (l.Policy.IsInitial && !destination.HasOtherLabels(parseDefinition(plan)) || destination.HasSourceTypes()) {
		table.setDestination(destination)
	}
	history, err := l.Policy.StoreID.ReadTableHistory(ctx, l.Conn, destination.OID)
	if err != nil {
		return err
	}
	// The Copy entry reconciles an unmapped table, and so follows a missed rename, and gives a retired column another name.
	needsRename := l.Policy.IsInitial && slices.ContainsFunc(history.RetiredColumns, func(name string) bool { return source.FindColumn(name) >= 0 })
	if !needsRename && l.Policy.IsInitial && l.FollowsSchema && history.IsReplicated {
		if needsRename, err = l.Policy.StoreID.HasMissedRename(ctx, l.Conn, destination.OID, source, history.RetiredColumns); err != nil {
			return err
		}
	}
	if needsRename {
		table.setDestination(nil)
	}
	if table.isSuccessorOf(history) && table.trackedColumns == nil { // a table with other columns may take the name
		table.trackedColumns = target.ListTrackedColumns(source, parseDefinition(plan), nil)
	}
	if table.isKeyed = l.canCopyKeys(table, history); table.isKeyed {
		return nil
	}
	guard, err := l.Policy.selectGuard(ctx, l.Conn, destination, history, plan.IsFullyPublished)
	// The condition would scan the uncommitted rows of a preinstallation in every pass.
	if guard == nil || staging != nil && l.Preinstaller.findTable(staging.Name) != nil {
		return err
	}
	var isRefused bool
	// The skipped entries may detach and empty a partition, or drop a parent, so only the switch refuses its rows.
	const isDeferredSQL = "($1 AND (SELECT relispartition OR relhassubclass FROM pg_catalog.pg_class WHERE oid = $2))"
	row := l.Conn.QueryRow(ctx, "SELECT NOT "+isDeferredSQL+" AND "+guard.Condition, l.IsPaused && !l.Policy.IsInitial, destination.OID)
	if err = row.Scan(&isRefused); err == nil && isRefused {
		return guard.Failure
	}
	return err
}

func sumSizes(tables []*stagedTable) (size int64) {
	for _, table := range tables {
		size += table.getSize()
	}
	return size
}

// createStagingTables prepares the unfinished ones among the tables of result, and sets its ShouldSwap.
func (l *loader) createStagingTables(ctx context.Context, result *Result, unfinished []*stagedTable, snapshot *protocol.CopySnapshot) (err error) {
	if err = l.Policy.StoreID.InsertSnapshot(ctx, l.Conn, snapshot); err != nil {
		return err
	}
	if err = l.chooseSwap(ctx, result); err != nil {
		return err
	}
	size := sumSizes(unfinished)
	rangeSize := min(max(size/int64(2*l.MaxConnectionCount), min(size/4, protocol.EfficientRangeSize), minRangeSize), maxRangeSize)
	if l.MaxBytesPerSecond > 0 {
		rangeSize = min(rangeSize, max(rateBurstSize, l.MaxBytesPerSecond*maxRangeSeconds/int64(l.MaxConnectionCount)))
	}
	creations, creationCtx := errgroup.WithContext(ctx)
	creations.SetLimit(l.MaxConnectionCount)
	for _, table := range unfinished {
		if table.staging == nil {
			creations.Go(func() error {
				defer isolation.ContainPanic(ctx)
				return table.wrapError(l.createStaging(creationCtx, table, snapshot.ID, rangeSize, result.ShouldSwap))
			})
		} else if !slices.Equal(table.staging.Descriptor, table.plan.Descriptor) {
			creations.Go(func() error {
				defer isolation.ContainPanic(ctx)
				return table.wrapError(l.alterStaging(creationCtx, table))
			})
		}
	}
	if err = creations.Wait(); err != nil {
		return err
	}
	return l.inspectStagingTables(ctx, result, unfinished, snapshot.ID)
}

// inspectStagingTables reads their models, and lists the indexes that they lack.
func (l *loader) inspectStagingTables(ctx context.Context, result *Result, tables []*stagedTable, snapshotID protocol.SnapshotID) error {
	descriptors := make([]*schema.Table, len(tables))
	for index, table := range tables {
		descriptors[index] = renameDescriptor(table.source, table.staging.GetTableName(), nil)
	}
	models, err := prefetchModels(ctx, l.Conn, descriptors)
	for index := 0; err == nil && index < len(tables); index++ {
		table := tables[index]
		table.needsStatistics = len(table.staging.Ranges) > 0 && (result.ShouldSwap || table.getSize() >= minRangeSize)
		table.model, err = models.loadModel(ctx, descriptors[index])
		if err == nil {
			err = l.requireNoOwnerCode(ctx, table)
		}
		if err == nil {
			err = l.createKeyTable(ctx, table, snapshotID)
		}
		if err == nil && result.ShouldSwap {
			err = l.compareDefinitions(ctx, result, table)
		}
		err = table.wrapError(err)
	}
	for index := 0; err == nil && index < len(tables); index++ {
		switch table := tables[index]; {
		case result.ShouldSwap:
			table.isReplacement = true
			table.indexStatements, err = table.listMissingIndexes(ctx, l.Conn)
			table.needsStatistics = table.needsStatistics || len(table.indexStatements) > 0
		case !l.Policy.IsInitial || table.hasAddedValues():
			table.indexStatements = table.listLookupIndexes()
		}
	}
	return err
}

// requireNoOwnerCode drops a mapped staging table that has code which the owner has added since inspectTable, and ends the round.
func (l *loader) requireNoOwnerCode(ctx context.Context, table *stagedTable) error {
	if table.destination == nil || !table.destination.IsConfined() {
		return nil
	}
	if hasCode, err := target.NewCopyGenerator(table.model).HasOwnerCode(ctx, l.Conn); !hasCode {
		return err
	}
	return cmp.Or(store.DropStaging(ctx, l.Conn, table.staging), error(protocol.NewError(protocol.CodeCopyOutdated, "%s", redefinedReason)))
}

func (l *loader) createStaging(ctx context.Context, table *stagedTable, snapshotID protocol.SnapshotID, rangeSize int64, shouldSwap bool) error {
	table.staging = &store.Staging{
		Name: fmt.Sprintf("copy_%d_%016x", l.Policy.StoreID, rand.Uint64()), Descriptor: table.plan.Descriptor, Fingerprint: table.getFingerprint(),
		ScanIDs: table.listScanIDs(), SnapshotID: snapshotID, Ranges: splitScans(table.plan.Scans, rangeSize),
	}
	if table.isKeyed {
		table.staging.Fingerprint, table.staging.Ranges = fingerprintKeyed, nil
	}
	name := table.staging.GetTableName().Quote()
	var sql string
	switch {
	case shouldSwap:
		sql = fmt.Sprintf("SELECT pgfanout.create_replacement(%d::oid, '%s')", table.destination.OID, table.staging.Name)
	case table.destination != nil:
		sql = target.NewCopyGenerator(table.destination).GetStagingSQL(name)
	default:
		sql = target.GetUnmappedStagingSQL(table.source, name)
	}
	return l.workers.useWorker(ctx, func(w *worker) error {
		return w.runStatements("BEGIN", sql, table.staging.GetInsertSQL(l.Policy.StoreID), "COMMIT")
	})
}

// createKeyTable does nothing unless a refresh is due.
func (l *loader) createKeyTable(ctx context.Context, table *stagedTable, snapshotID protocol.SnapshotID) (err error) {
	if table.isKeyed {
		return l.createPendingKeys(ctx, table)
	}
	if table.keyColumns == nil || table.staging.SnapshotID == snapshotID || !table.plan.HasChanges {
		return nil
	}
	if table.keyModel, err = l.recreateKeyTable(ctx, table, table.staging.GetKeyTableName()); err != nil {
		return err
	}
	return l.findKeyIndex(ctx, table)
}

// recreateKeyTable returns the model of an empty table for the keys of table. An earlier one can have the columns of another key.
func (l *loader) recreateKeyTable(ctx context.Context, table *stagedTable, keyTable schema.TableName, laterStatements ...string) (*target.Table, error) {
	sql := "DROP TABLE IF EXISTS " + keyTable.Quote() + "; " + target.NewCopyGenerator(table.model).GetKeyTableSQL(keyTable.Quote(), table.keyColumns)
	if _, err := l.Conn.Exec(ctx, strings.Join(append([]string{sql}, laterStatements...), ";")); err != nil {
		return nil, err
	}
	return target.Load(ctx, l.Conn, renameDescriptor(table.source, keyTable, table.keyColumns))
}
