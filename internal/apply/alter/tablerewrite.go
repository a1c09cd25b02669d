package alter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// tableRewrite keeps the values of a table's unpublished columns through a rewrite, saves the rows that only the subscriber has, and hides the rewrite
// from triggers. The previous rows move to one table, and the new ones are collected in another, until the first change of the table that is not such a row.
type tableRewrite struct {
	condition string // selects the rows to replace

	// startTableRewrite sets these fields.
	previousName, stagedName schema.TableName
	pairing                  ddl.Pairing // zero if there are no values to keep
	triggers                 ddl.Suspension
	change                   *schema.TableChange
	previous                 *ddl.Table
	// isCommitted is false if the entry has created the table, so that no repair SQL can refer to it.
	isCommitted bool
	rowChanges  ddl.RowChanges

	// table and staging are nil until the first row.
	table, staging *target.Table
	lastID         schema.TableID // the descriptor of the last row
}

// saveErasedValues precedes a rewrite of the rows that satisfy condition. It saves those that lose retired values whatever their pairing is.
func (e *ddlRunner) saveErasedValues(change *schema.TableChange, table *ddl.Table, condition string) error {
	var values []string
	err := sqlconn.RunInTransaction(e.SessionContext, e.Store.Conn, "", func() (err error) {
		values, err = table.ListErasedValues(e.SessionContext, e.Store.Conn, change)
		return err
	})
	if values == nil {
		return err
	}
	return e.saveSelectedRows(table, "("+condition+") AND "+pg.FormatAnyNotNull(values), target.SaveOverwritten)
}

// saveSelectedRows writes each row t of table that satisfies condition to pgfanout.saved_rows.
func (e *ddlRunner) saveSelectedRows(table *ddl.Table, condition string, cause target.SaveCause) error {
	owner, err := e.loadOwner(table.OID)
	if err != nil {
		return err
	}
	rowsSQL := table.GetSQLName() + " t WHERE " + condition
	return e.executeSQL(target.FormatBulkExecution(target.Saver{SubscriptionID: int64(e.Store.ID)}.ListReadStatements(owner, rowsSQL, cause)))
}

// startTableRewrite removes the rows to replace. It creates no temporary table, which a prepared transaction cannot
// use; an unlogged one is in no publication either.
func (e columnEditor) startTableRewrite(change *schema.TableChange, changed *changedTable) error {
	table, err := e.readTable(change)
	if err != nil {
		return err
	}
	staged := changed.tableRewrite
	if shouldStage, err := e.shouldStageRewrite(change, table); err != nil {
		return err
	} else if !shouldStage {
		changed.tableRewrite = nil
		if err = e.saveSelectedRows(table, staged.condition, target.SaveDeleted); err != nil {
			return err
		}
		return e.executeWrite(table, "DELETE FROM "+table.GetSQLName()+" WHERE "+staged.condition)
	}
	staged.previousName, staged.stagedName = store.GetTableRewriteTableNames(table.OID)
	staged.change, staged.previous = change, table
	if table.HasLocalValues(change) {
		if err = e.planPairing(staged); err != nil {
			return err
		}
	}
	if staged.triggers, err = e.readTriggers(change, table); err != nil {
		return err
	}
	if err = e.saveRows(table, staged.condition, staged.previousName); err != nil {
		return err
	}
	return e.writeWithoutTriggers(staged, func() error { return e.deleteReplacedRows(table, staged.condition) })
}

// unstageableTypeSQL selects 0, or an untrusted type in the composite types, ranges and arrays of domains among the columns of table $1
// and the types $2. The applier's role writes a staging table, and would run the code of that type's owner.
const unstageableTypeSQL = `WITH RECURSIVE types AS (
		SELECT atttypid AS type, false AS is_element FROM pg_attribute WHERE attrelid = $1 AND atttypid >= 16384 UNION SELECT to_regtype(unnest($2::text[])), false
		UNION SELECT greatest(typbasetype, typelem), typtype <> 'd' FROM types JOIN pg_type ON oid = type WHERE NOT is_element
	)
	SELECT coalesce(pgfanout.find_untrusted_type(ARRAY(SELECT type FROM types JOIN pg_type ON oid = type WHERE typtype IN ('c', 'r', 'm') OR typtype = 'd' AND is_element)), 0)`

// shouldStageRewrite reports whether a rewrite compares the previous rows with the new rows. Otherwise it saves all previous rows. That
// suffices for a table without local values, triggers and NOT VALID constraints, and is necessary if its executor cannot use a staging table.
func (e *ddlRunner) shouldStageRewrite(change *schema.TableChange, table *ddl.Table) (bool, error) {
	owner, err := e.loadOwner(table.OID)
	if err != nil || !owner.IsConfined() {
		return true, err
	}
	var typeNames []string
	for _, column := range change.After.Table.Columns {
		if column.Type.OID >= pg.FirstNormalOID {
			typeNames = append(typeNames, ddl.FormatType(column.Type, -1))
		}
	}
	var unstageableType pg.OID
	if err = e.Store.Conn.QueryRow(e.SessionContext, unstageableTypeSQL, table.OID, typeNames).Scan(&unstageableType); err != nil {
		return false, err
	}
	if unstageableType == 0 && (e.header.Kind != entry.Prepare || !owner.SharesRowsThroughTemporaryView()) {
		return true, nil
	}
	triggers, triggerErr := ddl.ReadTriggerSuspension(e.SessionContext, e.Store.Conn, table.OID)
	constraints, constraintErr := ddl.ReadConstraintSuspension(e.SessionContext, e.Store.Conn, table.OID)
	needsStaging := table.HasLocalValues(change) || triggers.StartSQL+constraints.StartSQL != ""
	if err = cmp.Or(triggerErr, constraintErr); err == nil && needsStaging && unstageableType != 0 {
		err = target.ConvertRaisedFailure(e.executeSQL("SELECT pgfanout.refuse_untrusted_type($1, $2::oid, false)", table.OID, unstageableType))
	}
	return needsStaging, err
}

// planPairing reads outside the entry's transaction, whose conversions may have replaced the table's files.
func (e columnEditor) planPairing(staged *tableRewrite) error {
	return e.outerConnection.RunWithTimeout(func(ctx context.Context) error {
		rewrite := ddl.IdentifyRewrite(e.messageChanges)
		ownerOID := staged.previous.ListKeptColumns(staged.change)[0].OwnerOID
		request, err := e.outerConnection.Store.ReadRewriteRequest(ctx, ownerOID, rewrite)
		if err != nil {
			return err
		}
		staged.pairing = staged.previous.PlanPairing(staged.change, rewrite, request)
		return e.outerConnection.Store.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_class WHERE oid = $1)", ownerOID).Scan(&staged.isCommitted)
	})
}

func (r *tableRewrite) newAmbiguityError() *failure.Error {
	if !r.isCommitted {
		return failure.New(failure.CodeCopyRequired, "it was created and rewritten before the subscriber could commit it, "+
			"and its rows cannot keep the values of the columns that are no longer published").WithTable(r.previous.Name)
	}
	if r.pairing.KeyState == ddl.KeyUnlogged || r.pairing.KeyState == ddl.KeyUnknown && r.change.Rewrite.WasUnlogged {
		return failure.New(failure.CodeSubscriberSchema, "its keys may have changed while it was unlogged, and the published columns cannot show "+
			"to which rows its subscriber-only values belong; repeat any such key changes on the subscriber; then confirm the rows").
			WithTable(r.previous.Name).WithRepairSQL(r.pairing.ConfirmationSQL)
	}
	return failure.New(failure.CodeSubscriberSchema, "a rewrite or its transaction may have exchanged the keys or converted values of rows that no other published column tells apart, "+
		"and whose subscriber-only columns differ; if an UPDATE or a USING clause has changed such values, "+manualConversionRemedy+"; then confirm the rows").
		WithTable(r.previous.Name).WithRepairSQL(r.pairing.ConfirmationSQL)
}

func (r *tableRewrite) newUnpairedError() *failure.Error {
	switch r.pairing.KeyState {
	case ddl.KeyRewritten:
		return newLostValuesError(r.change, r.previous, "a rewrite has changed its key, or has computed it together with other values")
	case ddl.KeyUpdated:
		return newLostValuesError(r.change, r.previous, "the transaction of a rewrite has also changed keys")
	case ddl.KeyUnlogged:
		return r.newAmbiguityError()
	default:
		return failure.New(failure.CodeCopyRequired, "it has no key by which its changed rows could keep the values of its subscriber-only columns").
			WithTable(r.previous.Name)
	}
}

// newLostValuesError has repair SQL only if the publisher has had all unpublished columns. The values of any other
// have never existed anywhere else.
func newLostValuesError(change *schema.TableChange, table *ddl.Table, reason string) *failure.Error {
	columns := table.ListKeptColumns(change)
	var names, statements []string
	for _, column := range columns {
		names = append(names, column.Name)
		statements = append(statements, store.GetColumnDiscardSQL(column.OwnerOID, column.OwnerNumber))
	}
	remedy := "let these dropped columns become NULL"
	if slices.ContainsFunc(columns, func(column *ddl.Column) bool { return !table.IsColumnReplicated(column) }) {
		remedy, statements = "drop those columns", nil
	}
	return failure.New(failure.CodeSubscriberSchema, "%s, so its rows cannot keep the values of the subscriber-only columns %s; %s, or %s",
		reason, ddl.JoinIdentifiers(names), manualConversionRemedy, remedy).WithTable(table.Name).WithRepairSQL(strings.Join(statements, "; "))
}

// addRewriteNotice passes the row changes that notice reports to the table rewrite of a table, which may be nil.
func (c *changedTable) addRewriteNotice(notice *schema.TableChange) {
	if c == nil || c.tableRewrite == nil {
		return
	}
	rowChanges := &c.tableRewrite.rowChanges
	rowChanges.HasInserts = rowChanges.HasInserts || notice.HasInserts
	if len(notice.UpdatedColumns) > 0 {
		rowChanges.UpdatedColumns = append(rowChanges.UpdatedColumns, notice.UpdatedColumns...)
		c.tableRewrite.pairing.MarkColumnsUpdated(notice.UpdatedColumns)
	}
}

// hasUpdates reports whether the transaction has updated rows before the rewrite.
func (r *tableRewrite) hasUpdates() bool { return len(r.rowChanges.UpdatedColumns) > 0 }

// GetRowTable returns the table to which a row change is written.
func (e *Editor) GetRowTable(kind entry.MessageKind, id schema.TableID) (*target.Table, error) {
	changed := e.FindChangedTable(id)
	if changed == nil || changed.tableRewrite == nil || kind != entry.MessageInsert {
		return e.tx.GetTable(id)
	}
	staged := changed.tableRewrite
	if staged.lastID == id {
		return staged.staging, nil
	}
	source := replaceIdentity(e.Tables.GetSource(id), staged.change.After.Table)
	if staged.table != nil && staged.table.Source.ID != source.ID {
		return e.tx.GetTable(id)
	}
	staged.lastID = id
	if staged.table != nil {
		return staged.staging, nil
	}
	err := e.tx.RunQueries(func() error { return e.createStagingTable(staged, source) })
	return staged.staging, err
}

// replaceIdentity returns source with the key of final, or with none. While ALTER TABLE rewrites a key, its index does not exist.
func replaceIdentity(source, final *schema.Table) *schema.Table {
	result := &schema.Table{OID: source.OID, Name: source.Name, Identity: schema.IdentityNone, Columns: slices.Clone(source.Columns)}
	lacksKeyColumn := slices.ContainsFunc(final.Columns, func(column schema.Column) bool { return column.IsKey && source.FindColumn(column.Name) < 0 })
	if final.Identity == schema.IdentityKey && !lacksKeyColumn {
		result.Identity = schema.IdentityKey
	}
	for index, column := range result.Columns {
		finalIndex := final.FindColumn(column.Name)
		result.Columns[index].IsKey = result.Identity == schema.IdentityKey && finalIndex >= 0 && final.Columns[finalIndex].IsKey
	}
	return result.Seal()
}

func listColumnNames(source *schema.Table) (names []string) {
	for _, column := range source.Columns {
		names = append(names, column.Name)
	}
	return names
}

func (e *Editor) createStagingTable(staged *tableRewrite, source *schema.Table) (err error) {
	ctx := e.tx.GetConnection().SessionContext
	staged.table, err = target.Load(ctx, e.tx.GetConnection().Store.Conn, source)
	if err != nil {
		return err
	}
	_, err = e.tx.GetConnection().Store.Conn.Exec(ctx, fmt.Sprintf("CREATE UNLOGGED TABLE %s AS SELECT %s FROM %s WITH NO DATA",
		staged.stagedName.Quote(), staged.table.FormatColumnsWithoutDomains(), source.Name.Quote()))
	if err != nil {
		return err
	}
	staged.staging, err = target.Load(ctx, e.tx.GetConnection().Store.Conn, (&schema.Table{Name: staged.stagedName, Identity: schema.IdentityNone, Columns: source.Columns}).Seal())
	return err
}

// FinishTableRewrite inserts the staged rows of a table, which may be nil.
func (e *Editor) FinishTableRewrite(changed *changedTable) error {
	if changed == nil || changed.tableRewrite == nil {
		return nil
	}
	staged := changed.tableRewrite
	changed.tableRewrite = nil
	unpairedError := staged.newUnpairedError()
	err := e.tx.RunQueries(func() error {
		names := staged.previousName.Quote()
		if staged.table != nil {
			names += ", " + staged.stagedName.Quote()
			if err := staged.pairing.FindUpdatedValues(e.tx.GetConnection().SessionContext, e.tx.GetConnection().Store.Conn, staged.previousName.Quote(), staged.stagedName.Quote()); err != nil {
				return err
			}
		}
		if err := newDDLRunner(e, staged.change).installTableRewrite(staged); err != nil {
			return err
		}
		_, err := e.tx.GetConnection().Store.Conn.Exec(e.tx.GetConnection().SessionContext, "DROP TABLE "+names)
		return err
	})
	if raised, isFailure := errors.AsType[*failure.Error](err); isFailure && raised.Cause == unpairedError.Cause && staged.pairing.KeyState != ddl.KeyUnlogged {
		// An operator who has repeated the rewrite might run it twice if a confirmation were needed as well.
		return cmp.Or(e.tx.GetConnection().RunWithTimeout(func(ctx context.Context) error {
			_, err := e.tx.GetConnection().Store.Conn.Exec(ctx, staged.pairing.RequestSQL)
			return err
		}), err)
	}
	return err
}
