package copier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// minLargeRowCount is the number of rows from which a table is analyzed, and its indexes are rebuilt
	// if it is empty. A smaller table gains too little to justify an exclusive lock.
	minLargeRowCount = 20000
	// maxRebuildTableCount bounds the entries that rebuilt indexes add to the server's lock table.
	maxRebuildTableCount = 200
)

// ErrStagingLost reports that a crash or a failover of the subscriber has undone a part of Load, or that
// a failed Copy entry has changed the staged rows.
var ErrStagingLost = errors.New("the subscriber has lost staged rows")

// Result is the outcome of Load.
type Result struct {
	// Staged is for the protocol.StreamRequest that receives the Copy entry.
	Staged []protocol.StagedTables
	// ShouldSwap reports that all staging tables can replace the subscriber's tables.
	ShouldSwap bool

	policy     Policy
	tracksKeys bool
	tables     []*stagedTable // in descending order of size

	preinstaller    *Preinstaller
	preinstallation *preinstallation // at the end of Load, or nil
}

func getRegclassSQL(name schema.TableName) string {
	return pg.QuoteLiteral(name.Quote()) + "::regclass"
}

// getBlockSQL returns a statement that executes PL/pgSQL statements.
func getBlockSQL(body string) string { return "DO " + pg.QuoteLiteral("BEGIN "+body+" END") }

// ListSources returns the descriptors of the copied tables. The other methods take indexes into it.
func (r *Result) ListSources() []*schema.Table {
	sources := make([]*schema.Table, len(r.tables))
	for index, table := range r.tables {
		sources[index] = table.source
	}
	return sources
}

// FindSource returns the element of ListSources that has a name, or nil.
func (r *Result) FindSource(name schema.TableName) (index int, source *schema.Table) {
	for index, table := range r.tables {
		if table.source.Name == name {
			return index, table.source
		}
	}
	return 0, nil
}

// CheckStaging returns ErrStagingLost unless the subscriber still has exactly what Load committed.
func (r *Result) CheckStaging(ctx context.Context, conn *pgx.Conn) error {
	stored, err := r.policy.StoreID.ListStaging(ctx, conn)
	if err != nil {
		return err
	}
	byName := map[string]*store.Staging{}
	for _, staging := range stored {
		byName[staging.Name] = staging
	}
	for _, table := range r.tables {
		if !table.isStoredAs(byName[table.staging.Name]) {
			return ErrStagingLost
		}
	}
	return nil
}

// MarkChanged precedes the commit of changes to the staging tables of names, which no later Copy entry may repeat.
// A table with a key then needs a refresh. The result has a statement for each other one, which invalidates its rows.
func (r *Result) MarkChanged(names []schema.TableName) (statements []string) {
	for _, table := range r.tables {
		if !slices.Contains(names, table.source.Name) {
			continue
		}
		table.hasEntryChanges = true
		if table.keyColumns == nil {
			statements = append(statements, table.staging.GetRefreshedSQL(0, table.listScanIDs()))
		}
	}
	return statements
}

// HasAddedValues reports whether an INSERT of the Copy entry may lack a column whose value is a default of the staging table.
func (r *Result) HasAddedValues(index int) bool { return r.tables[index].hasAddedValues() }

// GetDestination returns the model that Load has read of the subscriber's table for a copied descriptor.
func (r *Result) GetDestination(id schema.TableID) (*target.Table, error) {
	for _, table := range r.tables {
		if table.source.ID == id && table.destination != nil && !table.destination.IsSequential {
			return table.destination, nil
		}
	}
	return nil, failure.New(failure.CodeSubscriberSchema, "descriptor %x has no table that can be written before its copy", id)
}

// GetStagingDescriptor returns the descriptor under which a change of source is written to its staging
// table, or source if the table is not copied.
func (r *Result) GetStagingDescriptor(source *schema.Table) *schema.Table {
	if index, copied := r.FindSource(source.Name); copied != nil {
		return renameDescriptor(source, r.tables[index].staging.GetTableName(), nil)
	}
	return source
}

// inspectClaim reads what the subscriber has recorded about a table. It returns the guard for replacing its rows, or nil.
func (r *Result) inspectClaim(ctx context.Context, conn *pgx.Conn, table *stagedTable, destination *target.Table) (*Guard, error) {
	history, err := r.policy.StoreID.ReadTableHistory(ctx, conn, destination.OID)
	if err != nil {
		return nil, err
	}
	table.isSuccessor = !r.policy.IsInitial && table.isSuccessorOf(history)
	table.history, table.isRecreated, table.hasUnknownKeys, table.sliceRemoval = history, false, false, store.SliceRemoval{}
	if history.IsRetired {
		if table.sliceRemoval, err = r.policy.StoreID.ReadSliceRemoval(ctx, conn, destination.OID); err != nil {
			return nil, err
		}
	}
	table.releasedKeys, table.replacedKeys = target.ReleasedRows{}, target.ReplacedRows{}
	guard, err := r.selectCopyGuard(ctx, conn, table, destination)
	if err == nil {
		table.localPartitions, err = r.listLocalPartitions(ctx, conn, table, destination)
	}
	return guard, err
}

// GetClaimSQL returns the statement that fails if a table's rows may not be replaced, and otherwise
// records the table as the subscription's.
func (r *Result) GetClaimSQL(ctx context.Context, conn *pgx.Conn, index int, destination *target.Table) (string, error) {
	table := r.tables[index]
	guard, err := r.inspectClaim(ctx, conn, table, destination)
	if err != nil {
		return "", err
	}
	if table.isKeyed {
		return getBlockSQL(""), nil
	}
	// After a resync or a rewind, nothing shows which keys the moved rows have.
	if table.hasMovedRows = false; !r.policy.IsInitial && !r.policy.IsRewound && target.NewCopyGenerator(destination).HasUnpublishedColumns() {
		if table.hasMovedRows, err = r.getMovedRows(destination).HasRows(ctx, conn); err != nil {
			return "", err
		}
	}
	body := r.policy.StoreID.GetCopyRecordSQL(getRegclassSQL(table.source.Name), table.plan.IsFullyPublished)
	if guard != nil && !table.isAdded() { // that table was empty, and no row of it is replaced
		body += "EXECUTE " + pg.QuoteLiteral(guard.GetSQL()) + ";"
	}
	body += r.policy.StoreID.GetTableClaimSQL(table.source.Name, table.source.OID) + ";"
	return getBlockSQL(body), nil
}

// GetSQL returns a statement that fails if the guard's condition holds.
func (g *Guard) GetSQL() string {
	return "SELECT " + target.GetRaiseSQL(g.Failure) + " WHERE " + g.Condition
}

// parseTableChange returns the change that would create the publisher's table, or the zero value if the plan has none.
func parseTableChange(plan *protocol.TablePlan) schema.TableChange {
	changes, err := entry.ParseSchemaChange(plan.Definition)
	if err != nil || len(changes) != 1 {
		return schema.TableChange{}
	}
	return changes[0]
}

// parseDefinition returns the publisher's definition of a table, or nil if the plan has none.
func parseDefinition(plan *protocol.TablePlan) *schema.Definition {
	if change := parseTableChange(plan); change.After != nil {
		return change.After.Definition
	}
	return nil
}

// GetKeyChangeSQL returns the statement that applies a change to the subscriber's table before GetInstallSQL, or "".
func (r *Result) GetKeyChangeSQL(index int, destination *target.Table, change entry.KeyChange) (sql string) {
	table, isForced := r.tables[index], r.policy.IsRequested(change.Table)
	if table.needsReleasedKeys {
		table.replacedKeys.AddChange(destination, change)
	}
	if table.needsReleasedKeys && change.Kind != entry.KeyReused && change.Kind != entry.KeyReplaced {
		table.releasedKeys.AddChange(destination, change)
	}
	if change.Kind == entry.KeyReleased || change.Kind == entry.KeyReplaced || table.trackedColumns == nil {
		return ""
	}
	switch generator := target.NewCopyGenerator(destination); {
	case table.isSuccessor && change.Kind == entry.KeyRecreated:
		sql = generator.GetRecreationSQL(r.getSaver(table))
	case table.isSuccessor, change.Kind == entry.KeyRecreated: // SET LOGGED also counts as a creation
		table.isRecreated = true
	case change.Kind == entry.KeyUnknown:
		table.hasUnknownKeys = true
	case change.Kind == entry.KeyReused:
		sql = generator.GetKeyReuseSQL(change, isForced)
	case change.IsTruncation(), change.Kind == entry.KeyDeleted && table.replacedKeys.Contains(destination, change):
		sql = generator.GetKeyChangeSQL(change, isForced, target.Saver{})
	default:
		sql = generator.GetKeyChangeSQL(change, isForced, r.getSaver(table))
	}
	table.hasKeyChanges = table.hasKeyChanges || sql != ""
	return sql
}

// newGenerator follows inspectClaim.
func (t *stagedTable) newGenerator(destination *target.Table) target.CopyGenerator {
	return target.NewCopyGenerator(destination).WithDefaults(t.history.DefaultColumns, t.history.DefaultValues).WithLocalColumns(t.listLocalColumns())
}

func (r *Result) getMergeOptions(table *stagedTable, isPairingProven bool) target.MergeOptions {
	return target.MergeOptions{
		Definition: parseDefinition(table.plan), IsForced: r.policy.IsRequested(table.source.Name), Saver: r.getSaver(table),
		ForeignColumns: r.listSavedColumns(table), Replaced: table.replacedKeys, IsPairingUnproven: !isPairingProven,
	}
}

// formatExecutions returns PL/pgSQL statements that pass statements on the rows of destination to pgfanout.execute_bulk.
func formatExecutions(destination *target.Table, statements []string) string {
	var body strings.Builder
	for _, sql := range statements {
		body.WriteString("EXECUTE " + pg.QuoteLiteral(store.GetExecutionWithIdentitySQL(destination.OID, "SELECT pgfanout.execute_bulk("+pg.QuoteLiteral(sql)+")")) + ";")
	}
	return body.String()
}

// listMergeStatements returns the statements that check the stored rows of a table, and then make them equal to rows.
func (r *Result) listMergeStatements(table *stagedTable, destination *target.Table, rows string) (statements []string) {
	generator := table.newGenerator(destination)
	if len(table.localPartitions.Conditions) > 0 {
		statements = append(statements, generator.GetLocalRowCheckSQL(rows, table.localPartitions, table.releasedKeys, r.newLocalRowError(table, destination)))
	}
	isPairingProven, pairingCheck := r.checkPairing(table, generator)
	statements = slices.DeleteFunc(append(statements, r.getKeptRowCheckSQL(table, generator, rows), pairingCheck), func(sql string) bool { return sql == "" })
	return append(statements, generator.ListMergeStatements(rows, r.getMergeOptions(table, isPairingProven))...)
}

// GetInstallSQL returns the statement that makes a table equal to its staging table.
func (r *Result) GetInstallSQL(index int, destination *target.Table) string {
	table := r.tables[index]
	var body string
	switch {
	case table.isKeyed:
		return getBlockSQL(r.formatKeyedCopy(table, destination))
	case table.preinstalled == nil:
		body = r.formatFullInstallation(index, destination)
	case !table.isAdded():
		body = r.formatKeyedInstallation(table, destination, r.formatFullInstallation(index, destination))
	}
	if table.hasMovedRows {
		body += r.formatRestoration(table, destination)
	}
	if target.NewCopyGenerator(destination).IsPartitioned() {
		body += "PERFORM pgfanout.accept_partitions(" + getRegclassSQL(table.source.Name) + ");"
	}
	return getBlockSQL(body)
}

// formatFullInstallation returns the PL/pgSQL statements that insert or merge all staged rows of a table, unless it has been swapped.
func (r *Result) formatFullInstallation(index int, destination *target.Table) string {
	table := r.tables[index]
	rows := table.staging.GetTableName().Quote()
	check := ""
	if table.destination == nil {
		if sql := target.NewCopyGenerator(destination).GetConversionCheckSQL(rows); sql != "" {
			check = "PERFORM pgfanout.execute_bulk(" + pg.QuoteLiteral(sql) + "); "
		}
		rows = target.NewCopyGenerator(destination).GetConversionSQL(rows)
	}
	insert := pg.QuoteLiteral(target.NewCopyGenerator(destination).GetInsertSQL(rows))
	insertCall := "execute_bulk(" + insert + ")"
	finish := ""
	if table.staging.RowCount >= minLargeRowCount {
		finish = "PERFORM pgfanout.analyze_table(" + getRegclassSQL(table.source.Name) + ");"
		// A trigger may need the indexes, and a new chunk copies them.
		if !destination.IsSequential && !destination.IsHypertable() && index < maxRebuildTableCount {
			insertCall = "insert_and_rebuild(" + getRegclassSQL(table.source.Name) + ", " + insert + ")"
		}
	}
	return check + fmt.Sprintf("IF %s = %d::oid THEN RETURN; ELSIF %t OR %s THEN %s ELSE PERFORM pgfanout.%s; END IF; %s",
		getRegclassSQL(table.source.Name), table.model.OID, table.hasKeyChanges, destination.ConfineCondition("EXISTS (SELECT FROM "+destination.GetSQLName()+")"),
		formatExecutions(destination, r.listMergeStatements(table, destination, rows)), insertCall, finish)
}

// GetRowCountCheckSQL returns the statement that fails unless an installed table has as many rows as were staged, apart
// from any that other sessions have inserted meanwhile. It is "" for a table with pending keys, whose rows have been compared.
func (r *Result) GetRowCountCheckSQL(index int, destination *target.Table) string {
	table := r.tables[index]
	if table.preinstalled != nil || table.isKeyed {
		return ""
	}
	cause := failure.New(failure.CodeCopyRejected, "it would have another number of rows than the publisher's table, because a function, another table's copy "+
		"or a session of the subscriber also writes it").WithTable(table.source.Name)
	countSQL := "SELECT pg_catalog.count(*) FROM " + destination.GetSQLName()
	block := "DO " + pg.QuoteLiteral(fmt.Sprintf(`DECLARE pgfanout_surplus_count bigint; BEGIN IF %s = %d::oid THEN RETURN; END IF;
		pgfanout_surplus_count := %s - (SELECT pg_catalog.count(*) FROM %s); IF pgfanout_surplus_count = 0 THEN RETURN; END IF;
		IF pgfanout_surplus_count NOT BETWEEN 0 AND %s THEN PERFORM %s; END IF; END`, getRegclassSQL(table.source.Name), table.model.OID, destination.ConfineCount(countSQL),
		table.staging.GetTableName().Quote(), destination.ConfineCount(countSQL+" t WHERE "+isLaterRowSQL), target.GetRaiseSQL(cause)))
	return "SELECT pgfanout.execute_bulk(" + pg.QuoteLiteral(block) + ")"
}

// isLaterRowSQL is the condition that a transaction which began after the current one has written the row t.
const isLaterRowSQL = `(SELECT CASE WHEN row_xid < pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::text::bigint
		THEN pg_catalog.pg_xact_status(row_xid::text::xid8) = 'committed' END
	FROM CAST(pg_catalog.pg_current_xact_id()::text AS bigint) own (own_xid), CAST(own_xid + ((t.xmin::text::bigint - own_xid) & 4294967295) AS bigint) widened (row_xid))`
