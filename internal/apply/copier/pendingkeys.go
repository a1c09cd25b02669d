package copier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	// isAdded reports that the stream does not write the table, and that it was empty.
	isAdded bool
	// mayInsert and hasOwnRows report that the open transaction may insert rows, and that it has.
	mayInsert, hasOwnRows bool
	pendingKeyCount       int64
	files                 string // the result of target.CopyGenerator.GetFileListSQL
}

// isMergeKeyed reports whether the merge of a table neither checks nor writes a row that is equal on both sides. It follows inspectClaim.
func (r *Result) isMergeKeyed(table *stagedTable, destination *target.Table) bool {
	generator := table.newGenerator(destination)
	isProven, checkSQL := r.checkPairing(table, generator)
	return checkSQL == "" && (isProven || !generator.HasUnpublishedColumns()) && len(table.localPartitions.Conditions) == 0
}

// planPreinstallation returns nil, and sets table.fullMergeReason, if the Copy entry must do all the work for a table.
func (l *loader) planPreinstallation(ctx context.Context, result *Result, table *stagedTable) (*preinstalledTable, error) {
	destination := table.destination
	switch {
	case destination == nil:
		table.fullMergeReason = "its columns or types differ on the subscriber, or run code of its owner"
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
		merge:          target.KeyedMerge{CopyGenerator: target.NewCopyGenerator(destination), Rows: table.staging.GetTableName().Quote()},
		stagedRowCount: table.staging.RowCount, mayInsert: l.Preinstaller.failureCount < maxInsertionFailureCount,
	}
	if slices.ContainsFunc(l.PendingCopies, func(pending entry.PendingCopy) bool {
		return pending.Table == table.source.Name && pending.Mode == entry.CopyModeOmit
	}) {
		if err = l.Conn.QueryRow(ctx, "SELECT NOT "+planned.formatHasRowsCondition()).Scan(&planned.isAdded); err != nil {
			return nil, err
		}
	}
	var hasIndex bool
	if err = l.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = $1)", table.model.OID).Scan(&hasIndex); err != nil {
		return nil, err
	}
	switch {
	case planned.isAdded && table.keyColumns == nil:
		return planned, nil
	case table.keyColumns == nil || !hasIndex || !planned.isAdded && !planned.merge.IsKeyUnique(parseDefinition(table.plan)):
		table.fullMergeReason = "it has no key that is unique on both servers"
		return nil, nil
	case !planned.isAdded && (guard != nil || !result.isMergeKeyed(table, destination)):
		table.fullMergeReason = "its stored rows need a check, because some may not be the publisher's"
		return nil, nil
	}
	planned.merge.Keys = table.staging.GetPendingTableName().Quote()
	planned.pendingModel, err = l.recreateKeyTable(ctx, table, table.staging.GetPendingTableName())
	return planned, err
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
	case slices.ContainsFunc(result.tables, func(table *stagedTable) bool { return table.runsSubscriberCode }):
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
		if planned, err := l.planPreinstallation(ctx, result, table); err != nil {
			return false, table.wrapError(err)
		} else if planned != nil {
			tables[table.staging.Name] = planned
		}
	}
	if len(tables) == 0 {
		return false, nil
	}
	if err = l.waitForStream(ctx, result); err == nil {
		err = l.Preinstaller.open(ctx, l.Subscriber, tables)
	}
	if err != nil {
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
	return l.runStep(ctx, (*preinstallation).reduceKeys)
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

func (p *preinstallation) runBulk(table *preinstalledTable, statements ...string) error {
	_, err := p.conn.Exec(p.ctx, getBlockSQL(formatExecutions(table.merge.Table, statements)))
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

// startTable establishes the invariant.
func (p *preinstallation) startTable(table *preinstalledTable, progress *Progress) (err error) {
	merge := table.merge
	progress.startPhase(time.Now(), protocol.CopyPhaseComparing, merge.Source.Name, table.stagedRowCount, table.stagedRowCount)
	if table.files, err = p.readFiles(p.ctx, table); err != nil {
		return err
	}
	var storedRowCount int64
	if err = p.queryValue(p.ctx, "SELECT "+merge.ConfineCount("SELECT pg_catalog.count(*) FROM "+merge.GetSQLName()), &storedRowCount); err != nil {
		return err
	}
	if table.isAdded && storedRowCount > 0 {
		return errOutdated
	}
	// The insertion looks up every staged row, which pays off only if the table lacks a large number or share of them.
	absentRowCount := table.stagedRowCount - storedRowCount
	if table.isAdded || table.mayInsert && absentRowCount > min(minLargeRowCount, table.stagedRowCount/lookupCostFactor) {
		table.hasOwnRows = true
		if err = p.insertRows(table, progress); err != nil {
			return err
		}
	}
	if !table.isAdded {
		progress.startPhase(time.Now(), protocol.CopyPhaseComparing, merge.Source.Name, table.stagedRowCount, table.stagedRowCount)
		if err = p.runBulk(table, merge.ListComparisonStatements()...); err != nil {
			return err
		}
		return p.countKeys(table)
	}
	// The lock of ANALYZE would make the applier's own DDL wait on any other table.
	if table.stagedRowCount >= minLargeRowCount {
		_, err = p.conn.Exec(p.ctx, getAnalyzeSQL(merge.Source.Name))
	}
	return err
}

// insertRows inserts the staged rows whose keys the table lacks.
func (p *preinstallation) insertRows(table *preinstalledTable, progress *Progress) error {
	merge := table.merge
	progress.startPhase(time.Now(), protocol.CopyPhaseInserting, merge.Source.Name, 0, table.stagedRowCount)
	var blockCount int64
	err := p.queryValue(p.ctx, "SELECT pg_catalog.pg_relation_size("+pg.QuoteLiteral(merge.Rows)+") / pg_catalog.current_setting('block_size')::int", &blockCount)
	chunkCount := min(maxChunkCount, blockCount/minChunkBlockCount+1)
	for index := int64(0); err == nil && index < chunkCount; index++ {
		merge.Rows = fmt.Sprintf("(SELECT * FROM %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)')", table.merge.Rows, blockCount*index/chunkCount, blockCount*(index+1)/chunkCount)
		if table.isAdded {
			err = p.runBulk(table, merge.GetInsertSQL(merge.Rows))
		} else {
			err = p.runBulk(table, merge.ListAbsentRowStatements()...)
		}
		progress.addRows(merge.Source.Name, table.stagedRowCount*(index+1)/chunkCount-table.stagedRowCount*index/chunkCount)
	}
	return err
}

func (p *preinstallation) countKeys(table *preinstalledTable) error {
	return p.queryValue(p.ctx, "SELECT pg_catalog.count(*) FROM "+table.merge.Keys, &table.pendingKeyCount)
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
	if err := p.runBulk(table, table.merge.ListReductionStatements(table.hasOwnRows)...); err != nil {
		return err
	}
	if err := p.countKeys(table); err != nil || !table.isAdded || table.pendingKeyCount == 0 {
		return err
	}
	return errOutdated // another session has inserted a row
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

// describePause returns the part of the Copy entry's work that grows with the size of a table, or "". It follows the last pass.
func (r *Result) describePause() (table schema.TableName, reason string) {
	for _, table := range r.tables {
		switch preinstalled := r.preinstaller.findTable(table.staging.Name); {
		case preinstalled == nil && table.fullMergeReason != "":
			return table.source.Name, "it is written in full, because " + table.fullMergeReason
		case preinstalled != nil && preinstalled.pendingKeyCount > 0:
			return table.source.Name, fmt.Sprintf("%d of its rows differ", preinstalled.pendingKeyCount)
		}
	}
	return table, ""
}

// IsPreinstalled reports whether the transaction of the Copy entry already has all staged rows of a table, which then receives the entry's changes itself.
func (r *Result) IsPreinstalled(index int) bool { return r.tables[index].isPreinstalled() }

// HasPreinstalledTable reports whether IsPreinstalled holds for any table.
func (r *Result) HasPreinstalledTable() bool {
	return slices.ContainsFunc(r.tables, (*stagedTable).isPreinstalled)
}

func (t *stagedTable) isPreinstalled() bool { return t.preinstalled != nil && t.preinstalled.isAdded }

// KeyRecorder converts the changes that a Copy entry writes to one staging table into pending keys.
type KeyRecorder struct {
	// Table receives the results of ListKeys.
	Table   *target.Table
	table   *stagedTable
	columns []int
	values  []entry.Value
}

// NewKeyRecorder returns nil unless source is a descriptor of a table with pending keys.
func (r *Result) NewKeyRecorder(source *schema.Table) *KeyRecorder {
	index, copied := r.FindSource(source.Name)
	if copied == nil || r.tables[index].preinstalled == nil || r.tables[index].isPreinstalled() {
		return nil
	}
	table := r.tables[index]
	recorder := &KeyRecorder{Table: table.preinstalled.pendingModel, table: table, values: make([]entry.Value, len(source.Columns))}
	for _, column := range table.keyColumns {
		recorder.columns = append(recorder.columns, source.FindColumn(copied.Columns[column].Name))
	}
	return recorder
}

// RecordTruncation makes every key pending.
func (k *KeyRecorder) RecordTruncation() { k.table.needsFullMerge = true }

// ListKeys returns the old and the new key of a change. If the change lacks one, every key becomes pending.
func (k *KeyRecorder) ListKeys(row entry.Row) (keys []entry.Tuple, err error) {
	for _, tuple := range [...]entry.Tuple{row.Old, row.New} {
		if len(tuple) == 0 {
			continue
		}
		if err = tuple.Split(k.values); err != nil {
			return nil, err
		}
		var key entry.Tuple
		for _, index := range k.columns {
			if index < 0 || k.values[index].IsUnchanged() || k.values[index].IsNull() {
				k.table.needsFullMerge = true
				return nil, nil
			}
			key = append(key, k.values[index]...)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// formatKeyedInstallation returns the PL/pgSQL statements that merge the pending keys of a table. They run fullInstallation where that is faster or necessary.
func (r *Result) formatKeyedInstallation(table *stagedTable, destination *target.Table, fullInstallation string) string {
	preinstalled := table.preinstalled
	merge := preinstalled.merge
	merge.CopyGenerator = table.newGenerator(destination)
	var body strings.Builder
	if preinstalled.hasOwnRows {
		body.WriteString(formatExecutions(destination, merge.ListOwnRowDeletions(table.needsFullMerge)))
	}
	isLarge := preinstalled.pendingKeyCount >= minLargeRowCount
	if table.needsFullMerge || isLarge && preinstalled.pendingKeyCount*lookupCostFactor > preinstalled.stagedRowCount || !r.isMergeKeyed(table, destination) {
		return body.String() + fullInstallation
	}
	// The first reduction keeps the merge from waiting for a prepared transaction that has locked an equal row.
	fmt.Fprintf(&body, `%s IF EXISTS (TABLE %s) THEN BEGIN %s IF EXISTS (TABLE %[2]s) THEN RAISE unique_violation; END IF;
		EXCEPTION WHEN unique_violation OR exclusion_violation THEN %[4]s END; END IF;`, formatExecutions(destination, merge.ListReductionStatements(false)), merge.Keys,
		formatExecutions(destination, merge.ListKeyedMergeStatements(r.getMergeOptions(table, true))), fullInstallation)
	return body.String()
}
