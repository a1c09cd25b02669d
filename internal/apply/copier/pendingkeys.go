package copier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// A staging table can have a table of pending keys, with this invariant: outside those keys, and those of the changes that the staged
// rows lack, the subscriber's table equals the staging table. Each refresh adds its keys, and so does the Copy entry, which then
// merges only the pending keys. A Preinstaller establishes the invariant in one of two ways:
//
//   - It inserts all rows into an empty table that the stream does not write, and leaves that transaction open. The Copy entry
//     applies its changes directly to such a table, which therefore needs no key.
//   - It compares any other table, once the stream has passed the snapshot. If that table lacks many rows, it first inserts those.
//
// After each further pass it corrects the rows that it has inserted, and removes the keys that have become equal. It changes no committed
// row, so the stream never meets its writes, unless that inserts one of the same keys. Readers see nothing until the Copy entry commits.
//
// The stream is ahead of the staged rows, so an absent row may be one that the stream has deleted and will insert again. A row is therefore
// inserted early only if it was absent at a time between two snapshots, and the refresh between those has not changed its key.

const (
	// maxPreinstalledTableCount bounds the locks of the open transaction. The largest tables are selected.
	maxPreinstalledTableCount = 50
	// The early insertion of a table has at most maxChunkCount statements of at least minChunkBlockCount blocks, after each of which it reports progress.
	maxChunkCount      = 50
	minChunkBlockCount = 4096
	// lookupCostFactor is the number of rows of a full merge that cost as much as one pending key.
	lookupCostFactor    = 4
	streamCheckInterval = 5 * time.Millisecond
)

// errRejected reports an error that the same statements would meet again.
var errRejected = errors.New("the subscriber has rejected a statement")

// preinstalledTable is the state of one table in a preinstallation.
type preinstalledTable struct {
	merge          target.KeyedMerge // Keys is empty if the table cannot be refreshed
	pendingModel   *target.Table     // of merge.Keys, or nil
	stagedRowCount int64
	// These describe the staging table.
	stagingName string   // as SQL
	keyNames    []string // likewise
	isUnmapped  bool
	// isAdded reports that the stream does not write the table, and that it was empty.
	isAdded bool
	// mayInsert and hasOwnRows report that the open transaction may insert rows, and that it has.
	mayInsert, hasOwnRows bool
	// awaitsInsertion reports that storedKeys has the keys of the table's rows, and that the insertion and the comparison follow the next refresh.
	awaitsInsertion bool
	storedKeys      schema.TableName
	// restorationSQL gives the inserted rows the values of package movedrows, or is empty.
	restorationSQL  string
	pendingKeyCount int64
	files           string // the result of target.CopyGenerator.GetFileListSQL
}

// isMergeKeyed reports whether the merge of a table neither checks nor writes a row that is equal on both sides. It follows inspectClaim.
func (r *Result) isMergeKeyed(table *stagedTable, destination *target.Table) bool {
	generator := table.newGenerator(destination)
	isProven, checkSQL := r.checkPairing(table, generator)
	return checkSQL == "" && (isProven || !generator.HasUnpublishedColumns()) && len(table.localPartitions.Conditions) == 0
}

// planPreinstallation returns nil, and sets table.fullMergeReason, if the Copy entry must do all the work for a table.
func (l *loader) planPreinstallation(ctx context.Context, result *Result, table *stagedTable) (*preinstalledTable, error) {
	destination := table.subscriberTable
	switch {
	case destination == nil || table.destination == nil && (table.hasAddedValues() || target.NewCopyGenerator(destination).GetConversionCheckSQL("") != ""):
		table.fullMergeReason = "its columns change with the copy, or its values need a check"
		return nil, nil
	case destination.IsHypertable():
		table.fullMergeReason = "it is a hypertable"
		return nil, nil
	}
	guard, err := result.inspectClaim(ctx, l.Conn, table, destination)
	if err != nil {
		return nil, err
	}
	if l.IsDeparted[table.source.OID] || l.IsDeparted[table.history.PublisherOID] ||
		slices.ContainsFunc(table.plan.Scans, func(scan protocol.Scan) bool { return l.IsDeparted[scan.ID.GetRelation()] }) {
		table.fullMergeReason = "a transaction that was prepared before it left the slice may still write it"
		return nil, nil
	}
	planned := &preinstalledTable{
		merge: target.KeyedMerge{CopyGenerator: target.NewCopyGenerator(destination)}, stagingName: table.staging.GetTableName().Quote(),
		isUnmapped:     table.destination == nil,
		stagedRowCount: table.staging.RowCount, mayInsert: l.Preinstaller.failureCount < maxInsertionFailureCount,
	}
	planned.merge.Rows = planned.formatRows(planned.stagingName)
	if slices.ContainsFunc(l.PendingCopies, func(pending entry.PendingCopy) bool {
		return pending.Table == table.source.Name && pending.Mode == entry.CopyModeOmit
	}) {
		if err = l.Conn.QueryRow(ctx, "SELECT NOT "+planned.formatHasRowsCondition()).Scan(&planned.isAdded); err != nil {
			return nil, err
		}
	}
	if err = l.findKeyIndex(ctx, table); err != nil {
		return nil, err
	}
	switch {
	case planned.isAdded && table.keyColumns == nil:
		return planned, nil
	case planned.isUnmapped && !planned.merge.HasUnmappedKey():
		table.fullMergeReason = "its key needs a conversion"
		return nil, nil
	case table.keyColumns == nil || !table.hasKeyIndex || !slices.Equal(slices.Sorted(slices.Values(table.keyColumns)), slices.Sorted(slices.Values(destination.Key))),
		!planned.isAdded && !planned.merge.IsKeyUnique(parseDefinition(table.plan)):
		table.fullMergeReason = "it has no key that is unique on both servers"
		return nil, nil
	case !planned.isAdded && (guard != nil || !result.isMergeKeyed(table, destination)):
		table.fullMergeReason = "its stored rows need a check, because some may not be the publisher's"
		return nil, nil
	}
	planned.merge.Keys = table.staging.GetPendingTableName().Quote()
	planned.pendingModel, err = l.recreateKeyTable(ctx, table, table.staging.GetPendingTableName(), planned.merge.GetPassColumnSQL())
	if err == nil && !planned.isAdded {
		planned.storedKeys, planned.keyNames = table.staging.GetStoredKeyTableName(), table.listKeyNames()
		planned.restorationSQL = result.getMovedRows(destination).GetEarlyRestorationSQL(parseDefinition(table.plan))
		_, err = l.recreateKeyTable(ctx, table, planned.storedKeys)
	}
	return planned, err
}

// formatRows takes a FROM item with the columns of the staging table, and returns one with the subscriber's types.
func (t *preinstalledTable) formatRows(stagedRows string) string {
	if t.isUnmapped {
		return t.merge.GetConversionSQL(stagedRows + " staged")
	}
	return stagedRows
}

func (t *preinstalledTable) formatHasRowsCondition() string {
	return t.merge.ConfineCondition("EXISTS (SELECT FROM " + t.merge.GetSQLName() + ")")
}

// startPreinstallation does nothing if a preinstallation is open. It reports whether it has made an attempt.
func (l *loader) startPreinstallation(ctx context.Context, result *Result) (hasStarted bool, err error) {
	if l.Preinstaller.current != nil {
		return false, nil
	}
	var commonReason string
	switch {
	case l.HasEntryFailed || l.Preinstaller.failureCount >= maxFailureCount:
		commonReason = "the attempts to avoid that have failed"
	case slices.ContainsFunc(result.tables, func(table *stagedTable) bool {
		return table.subscriberTable != nil && target.NewCopyGenerator(table.subscriberTable).RunsSubscriberCode()
	}):
		commonReason = "a copied table has a trigger or a default that can write other tables"
	}
	tables := map[string]*preinstalledTable{}
	for _, table := range result.tables {
		if table.fullMergeReason = commonReason; len(tables) == maxPreinstalledTableCount {
			table.fullMergeReason = fmt.Sprintf("the copy has %d larger tables", maxPreinstalledTableCount)
		}
		if table.fullMergeReason != "" {
			continue
		}
		switch planned, err := l.planPreinstallation(ctx, result, table); {
		case err != nil && l.IsRejection(err): // the Copy entry reports the cause, if that affects it too
			table.fullMergeReason = errRejected.Error()
			l.Logger.Warn("the copy cannot write a table while the stream continues", "table", table.source.Name, "cause", err)
		case err != nil:
			return false, err
		case planned != nil:
			tables[table.staging.Name] = planned
		}
	}
	if len(tables) == 0 {
		return false, nil
	}
	if err = l.waitForStream(ctx, result); err == nil {
		err = l.Preinstaller.open(ctx, l.Subscriber, tables)
	}
	if sqlconn.HasErrorCode(err, sqlconn.CodeTooManyConnections) {
		l.Preinstaller.failureCount++
		return true, nil
	} else if err != nil {
		return false, err
	}
	progress := l.Progress
	return true, l.runStep(ctx, func(p *preinstallation, table *preinstalledTable) error { return p.startTable(table, progress) })
}

// updatePreinstallation follows a pass. It closes a preinstallation that no longer has the staging tables of result.
func (l *loader) updatePreinstallation(ctx context.Context, result *Result) error {
	current := l.Preinstaller.current
	if current == nil {
		return nil
	}
	for name := range current.tables {
		if !slices.ContainsFunc(result.tables, func(table *stagedTable) bool { return table.staging.Name == name }) {
			current.cancel(errOutdated)
			return l.Preinstaller.waitForStep(ctx, l.Logger)
		}
	}
	if err := l.waitForStream(ctx, result); err != nil {
		return err
	}
	progress := l.Progress
	return l.runStep(ctx, func(p *preinstallation, table *preinstalledTable) error {
		if table.awaitsInsertion {
			return p.insertAbsentRows(table, progress)
		}
		return p.reduceKeys(table)
	})
}

// waitForStream returns once the subscriber's tables have all commits that the staged rows have.
func (l *loader) waitForStream(ctx context.Context, result *Result) error {
	for _, table := range result.tables {
		for l.GetAppliedLSN() < table.planLSN {
			l.Progress.SetPhase(protocol.CopyPhaseCatchingUp)
			if err := task.Sleep(ctx, streamCheckInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// runStep calls visit for each table, in the open transaction. It commits that unless it has rows, because it would prevent pruning.
func (l *loader) runStep(ctx context.Context, visit func(*preinstallation, *preinstalledTable) error) error {
	isRejection := l.IsRejection
	return l.Preinstaller.runStep(ctx, l.Logger, func(p *preinstallation) error {
		err := beginTransaction(p.ctx, p.conn)
		hasOwnRows := false
		for _, table := range p.tables {
			if err == nil {
				err = visit(p, table)
			}
			if err == nil && table.hasOwnRows && table.restorationSQL != "" {
				_, err = p.conn.Exec(p.ctx, table.restorationSQL)
			}
			hasOwnRows = hasOwnRows || table.hasOwnRows
		}
		if err == nil && !hasOwnRows {
			_, err = p.conn.Exec(p.ctx, "COMMIT")
		}
		if err != nil && isRejection(err) && !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
			return fmt.Errorf("%w: %w", errRejected, err)
		}
		return err
	})
}

func beginTransaction(ctx context.Context, conn *pgx.Conn) (err error) {
	if conn.PgConn().TxStatus() == 'I' {
		_, err = conn.Exec(ctx, "BEGIN")
	}
	return err
}

// runBulk starts no subtransaction, whose rows target.KeyedMerge would take for another session's.
func (p *preinstallation) runBulk(statements ...string) error {
	_, err := p.conn.Exec(p.ctx, target.FormatBulkExecution(statements))
	return err
}

// queryValue does not prepare sql, which is used once.
func (p *preinstallation) queryValue(ctx context.Context, sql string, value any) error {
	return p.conn.QueryRow(ctx, sql, pgx.QueryExecModeExec).Scan(value)
}

// readFiles locks a table, so that the result stays valid until the transaction ends. It fails if the table's model is outdated.
func (p *preinstallation) readFiles(ctx context.Context, table *preinstalledTable) (files string, err error) {
	if _, err = p.conn.Exec(ctx, "LOCK TABLE "+table.merge.GetSQLName()+" IN ACCESS SHARE MODE"); err != nil {
		return "", err
	}
	fingerprints, err := target.ReadFingerprints(ctx, p.conn, []pg.OID{table.merge.OID})
	if err == nil && fingerprints[table.merge.OID] != table.merge.GetFingerprint() {
		err = errOutdated
	}
	if err == nil {
		err = p.queryValue(ctx, table.merge.GetFileListSQL(), &files)
	}
	return files, err
}

// requireSameFiles fails if DDL or TRUNCATE may have broken the invariant since startTable.
func (p *preinstallation) requireSameFiles(ctx context.Context, table *preinstalledTable) error {
	files, err := p.readFiles(ctx, table)
	if err == nil && files != table.files {
		return errOutdated
	}
	return err
}

// startTable establishes the invariant, unless it sets awaitsInsertion.
func (p *preinstallation) startTable(table *preinstalledTable, progress *Progress) (err error) {
	merge := table.merge
	progress.startPhase(time.Now(), protocol.CopyPhaseComparing, merge.Source.Name, 0, table.stagedRowCount)
	if table.files, err = p.readFiles(p.ctx, table); err != nil {
		return err
	}
	storedRowCount, err := p.countRows(merge.Table)
	switch {
	case err != nil:
		return err
	case table.isAdded && storedRowCount > 0:
		return errOutdated
	case table.isAdded:
		// The lock of ANALYZE would make the applier's own DDL wait on any other table.
		if err = p.insertRows(table, progress); err == nil && table.stagedRowCount >= minLargeRowCount {
			_, err = p.conn.Exec(p.ctx, getAnalyzeSQL(merge.Source.Name))
		}
		return err
	// The insertion looks up every staged row, which pays off only if the table lacks a large number or share of them.
	case table.mayInsert && table.stagedRowCount-storedRowCount > min(minLargeRowCount, table.stagedRowCount/lookupCostFactor):
		table.awaitsInsertion = true
		merge.Keys = table.storedKeys.Quote()
		return p.runBulk(append(merge.ListStoredKeyStatements(), getLookupIndexSQL(table.storedKeys.Name, table.keyNames))...)
	}
	return p.compareRows(table, storedRowCount, progress)
}

// insertAbsentRows completes startTable.
func (p *preinstallation) insertAbsentRows(table *preinstalledTable, progress *Progress) error {
	table.awaitsInsertion = false
	if err := p.requireSameFiles(p.ctx, table); err != nil {
		return err
	}
	if _, err := p.conn.Exec(p.ctx, table.merge.GetKeyCopySQL(table.storedKeys.Quote())); err != nil {
		return err
	}
	if err := p.insertRows(table, progress); err != nil {
		return err
	}
	table.merge.DiscardKeys()
	return p.compareRows(table, table.stagedRowCount, progress)
}

// compareRows makes the differing keys pending. storedRowCount may be an estimate.
func (p *preinstallation) compareRows(table *preinstalledTable, storedRowCount int64, progress *Progress) error {
	name := table.merge.Source.Name
	progress.startPhase(time.Now(), protocol.CopyPhaseComparing, name, 0, table.stagedRowCount)
	var reportsProgress bool // the comparison may run as the table's owner
	err := p.queryValue(p.ctx, `SELECT pg_catalog.has_schema_privilege('public', 'pgfanout', 'USAGE')
		AND pg_catalog.has_function_privilege('public', 'pgfanout.report_progress()', 'EXECUTE')`, &reportsProgress)
	if err != nil {
		return err
	}
	// The progress is scaled from the rows of both tables and of their join to the staged rows.
	totalRowCount := 1 + table.stagedRowCount + storedRowCount + max(table.stagedRowCount, storedRowCount)
	var visitedRowCount, reportedRowCount int64
	sqlconn.SetInfoHandler(p.conn, func() {
		visitedRowCount = min(visitedRowCount+target.RowsPerProgressReport, totalRowCount)
		rowCount := int64(float64(visitedRowCount) / float64(totalRowCount) * float64(table.stagedRowCount))
		progress.addRows(name, rowCount-reportedRowCount)
		reportedRowCount = rowCount
	})
	defer sqlconn.SetInfoHandler(p.conn, nil)
	if err = p.runBulk(table.merge.ListComparisonStatements(reportsProgress)...); err != nil {
		return err
	}
	return p.countKeys(table)
}

// countRows permits a sequential scan. With a writer's settings, an index scan would read the table in random order.
func (p *preinstallation) countRows(table *target.Table) (rowCount int64, err error) {
	if _, err = p.conn.Exec(p.ctx, "SET LOCAL enable_seqscan = on"); err == nil {
		err = p.queryValue(p.ctx, "SELECT "+table.ConfineCount("SELECT pg_catalog.count(*) FROM "+table.GetSQLName()), &rowCount)
	}
	if err == nil {
		_, err = p.conn.Exec(p.ctx, "SET LOCAL enable_seqscan = off")
	}
	return rowCount, err
}

// insertRows inserts the staged rows whose keys both the table and its storedKeys lack.
func (p *preinstallation) insertRows(table *preinstalledTable, progress *Progress) error {
	merge, condition := table.merge, "true"
	if table.hasOwnRows = true; !table.isAdded {
		condition = merge.FormatExclusion("r", table.storedKeys.Quote())
	}
	progress.startPhase(time.Now(), protocol.CopyPhaseInserting, merge.Source.Name, 0, table.stagedRowCount)
	var blockCount int64
	err := p.queryValue(p.ctx, "SELECT pg_catalog.pg_relation_size("+pg.QuoteLiteral(table.stagingName)+") / pg_catalog.current_setting('block_size')::int", &blockCount)
	chunkCount := min(maxChunkCount, blockCount/minChunkBlockCount+1)
	for index := int64(0); err == nil && index < chunkCount; index++ {
		merge.Rows = table.formatRows(fmt.Sprintf("(SELECT * FROM %s r WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)' AND %s)",
			table.stagingName, blockCount*index/chunkCount, blockCount*(index+1)/chunkCount, condition))
		if table.isAdded {
			err = p.runBulk(merge.GetInsertSQL(merge.Rows))
		} else {
			err = p.runBulk(merge.ListAbsentRowStatements()...)
		}
		progress.addRows(merge.Source.Name, table.stagedRowCount*(index+1)/chunkCount-table.stagedRowCount*index/chunkCount)
	}
	return err
}

func (p *preinstallation) countKeys(table *preinstalledTable) error {
	return p.queryValue(p.ctx, "SELECT pg_catalog.count(*) FROM ("+table.merge.GetPendingQuery()+") pending", &table.pendingKeyCount)
}

// reduceKeys removes the pending keys that need no write any more. An added table then has none.
func (p *preinstallation) reduceKeys(table *preinstalledTable) error {
	if table.merge.Keys == "" {
		return nil
	}
	if err := p.requireSameFiles(p.ctx, table); err != nil {
		return err
	}
	if err := p.countKeys(table); err != nil || table.pendingKeyCount == 0 {
		return err
	}
	statements := table.merge.ListReductionStatements(false)
	if table.isAdded {
		statements = table.merge.ListReplacementStatements()
	} else if table.hasOwnRows {
		statements = table.merge.ListEarlyReductionStatements()
	}
	if err := p.runBulk(statements...); err != nil {
		return err
	}
	if _, err := p.conn.Exec(p.ctx, table.merge.AdvancePass()); err != nil {
		return err
	}
	if err := p.countKeys(table); err != nil || !table.isAdded || table.pendingKeyCount == 0 {
		return err
	}
	return fmt.Errorf("%w: a key has a NULL", errRejected)
}

// prepareTakeover leaves the connection in a transaction, in which the invariant holds for the tables whose preinstalled it sets.
func (p *preinstallation) prepareTakeover(ctx context.Context, tables []*stagedTable) error {
	err := beginTransaction(ctx, p.conn)
	for _, table := range tables {
		if table.preinstalled = p.tables[table.staging.Name]; table.preinstalled != nil && err == nil {
			err = p.requireSameFiles(ctx, table.preinstalled)
		}
	}
	if err == nil {
		_, err = p.conn.Exec(ctx, "SET lock_timeout = 0")
	}
	return err
}

// isComplete reports whether the invariant holds for all tables.
func (p *preinstallation) isComplete() bool {
	for _, table := range p.tables {
		if table.awaitsInsertion {
			return false
		}
	}
	return true
}
