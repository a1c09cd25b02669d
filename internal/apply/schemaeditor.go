package apply

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// schemaEditor performs the changes of one SchemaChange message, within entryWriter.queryTransaction.
type schemaEditor struct {
	*entryWriter
	changes []*schema.TableChange
	mode    config.SchemaChanges
	catalog *ddl.Catalog // nil after a statement
}

func newSchemaEditor(w *entryWriter, changes ...*schema.TableChange) *schemaEditor {
	return &schemaEditor{entryWriter: w, changes: changes, mode: w.schema.subscription.GetSchemaChanges()}
}

// applyChanges first gives all types and tables their names, and then changes one table after another.
func (e *schemaEditor) applyChanges() error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	announced := e.changes
	// A table that an earlier change of the entry has created or renamed is visible only through changedTables.
	if len(e.schema.changedTables) == 0 {
		e.changes = slices.DeleteFunc(slices.Clone(announced), e.catalog.IsReadyForCopy)
	}
	e.discardModels(e.changes...)
	if err := e.commitLabels(); err != nil {
		return err
	}
	if err := e.acceptVacatedNames(); err != nil {
		return err
	}
	if err := e.runRequired(func(g *ddl.Generator) { g.RenameNamespaces(e.changes...) }); err != nil {
		return err
	}
	for _, change := range e.changes {
		if err := newSchemaEditor(e.entryWriter, change).renameTypes(change); err != nil {
			return err
		}
	}
	e.catalog = nil
	if err := e.acceptDroppedTables(); err != nil {
		return err
	}
	err := e.runRequired(func(g *ddl.Generator) {
		g.DropTables(e.changes...)
		g.RenameTables(e.changes...)
	})
	remaining := slices.DeleteFunc(slices.Clone(e.changes), func(change *schema.TableChange) bool { return change.After == nil })
	// A detached table takes its rows before they are removed from its former root.
	isDetached := func(change *schema.TableChange) bool { return change.Rows == schema.RowsDetached }
	for _, isFirstPass := range []bool{true, false} {
		for _, change := range remaining {
			if err == nil && isDetached(change) == isFirstPass {
				err = newSchemaEditor(e.entryWriter, change).applyTableChange(change, remaining)
			}
		}
	}
	if err != nil {
		return err
	}
	return newSchemaEditor(e.entryWriter, announced...).detachFormerPartitions()
}

// acceptDroppedTables keeps the fileChecker from reporting the tables that the applier drops.
func (e *schemaEditor) acceptDroppedTables() (err error) {
	for _, change := range e.changes {
		if err == nil && change.After == nil && e.mode == config.SchemaChangesAll {
			err = e.executeSQL("SELECT pgfanout.accept_table(dropped) FROM to_regclass($1) dropped WHERE dropped IS NOT NULL", change.Before.Table.Name.Quote())
		}
	}
	return err
}

// renameTypes leaves the types as they are under schema_changes = "none", where a renamed label needs a copy.
func (e *schemaEditor) renameTypes(change *schema.TableChange) error {
	if e.mode != config.SchemaChangesNone {
		return e.runRequired(func(g *ddl.Generator) {
			g.RenameTypes(change)
			g.AddLabels(&schema.TableChange{After: change.After})
		})
	}
	generator, err := e.generateStatements(func(g *ddl.Generator) { g.RenameTypes(change) })
	if err == nil && change.Rows == schema.RowsKept && change.HasRenamedLabel() && len(generator.Statements)+len(generator.Obstacles) > 0 {
		return e.requestCopy(change, "an enum label was renamed")
	}
	return err
}

// applyTableChange changes one table. allChanges are those of the message.
func (e *schemaEditor) applyTableChange(change *schema.TableChange, allChanges []*schema.TableChange) error {
	changed := e.schema.trackChange(change)
	existing, err := e.readTable(change)
	if err == nil && change.Rows == schema.RowsDetached && existing != nil && existing.IsPartition {
		existing, err = e.avoidBlockedDetach(change, existing)
	}
	if err != nil {
		return err
	}
	changed.setBaseline(existing, change)
	e.schema.assignName(changed, change)
	if err = e.runOptional(func(g *ddl.Generator) { g.CreateTable(change) }); err != nil {
		return e.addConstraintsToRepair(err, change)
	}
	isFullyPublished := change.IsFullyPublished // findOwnTable can change it
	table, err := e.findOwnTable(change)
	if table != nil && err == nil && !isFullyPublished {
		err = e.executeSQL("INSERT INTO pgfanout.partially_published_tables VALUES ($1, $2::oid) ON CONFLICT DO NOTHING", e.store.ID, table.OID)
	}
	if table == nil || err != nil {
		return err
	}
	changed.isEditable = true
	isEmpty := change.Rows == schema.RowsCreated
	if err = e.runOptional(func(g *ddl.Generator) { g.RetireColumns(change) }); err != nil {
		return err
	}
	if err = e.runRequired(func(g *ddl.Generator) { g.RenameColumns(change) }); err != nil {
		return err
	}
	if len(change.Removals) > 0 {
		if isEmpty, err = e.removeRows(change, changed); err != nil {
			return err
		}
	}
	if err = e.requireConvertibleKeys(change); err != nil {
		return err
	}
	err = e.runOptional(func(g *ddl.Generator) {
		changed.relaxedColumns = append(changed.relaxedColumns, g.AlterColumns(change, isEmpty)...)
		g.CreatePartitions(change)
	})
	if err == nil && change.Rows == schema.RowsDetached {
		err = e.moveDetachedRows(change, allChanges)
	}
	if err != nil {
		return err
	}
	return e.recordNewColumns(change, existing)
}

// requireConvertibleKeys refuses a key conversion that depends on TimeZone if rows must keep their subscriber-only
// columns by that key. WAL does not record the TimeZone of the publisher's session.
func (e *schemaEditor) requireConvertibleKeys(change *schema.TableChange) error {
	if e.mode == config.SchemaChangesNone {
		return nil
	}
	table, err := e.readTable(change)
	if err != nil {
		return err
	}
	key := table.FindZoneDependentKey(change)
	if key == nil || !table.HasLocalValues(change) {
		return nil
	}
	if hasRows, err := e.hasMatchingRows(table, "true"); !hasRows {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "its conversion to %s depends on the publisher's TimeZone, and rows keep their subscriber-only "+
		"columns by this key; run the publisher's ALTER COLUMN TYPE on the subscriber, under the same TimeZone", ddl.FormatType(key.Type, key.TypeModifier)).
		WithTable(table.Name).WithColumn(key.Name)
}

// findOwnTable returns the subscriber's table, or nil if it is missing or has rows from elsewhere; a row
// change or the copy then reports that. It empties the table of one that the publisher has created.
func (e *schemaEditor) findOwnTable(change *schema.TableChange) (*ddl.Table, error) {
	table, err := e.readTable(change)
	switch {
	case table == nil && err == nil && change.Rows == schema.RowsDetached:
		return nil, e.requestCopy(change, "it was detached from a published table")
	case table == nil:
		return nil, err
	case table.IsReplicated:
		guard, err := e.findTableGuard(table)
		if err != nil {
			return nil, err
		}
		change.IsFullyPublished = change.IsFullyPublished && guard == nil
	}
	if change.Rows == schema.RowsCreated || change.Rows == schema.RowsDetached && !table.IsPartition {
		return table, e.emptyTable(change, table)
	}
	if table.IsReplicated || change.Rows == schema.RowsDetached {
		return table, nil
	}
	if hasRows, err := e.hasMatchingRows(table, "true"); hasRows || err != nil {
		return nil, err
	}
	return table, nil
}

// findTableGuard returns nil if the stream may replace all rows of a table that is fully published.
func (e *schemaEditor) findTableGuard(table *ddl.Table) (*copier.Guard, error) {
	located, err := target.Locate(e.sessionContext, e.store.Conn, table.Name)
	if err != nil {
		return nil, err
	}
	return e.findGuard(located, true)
}

// emptyTable deletes the rows that a dropped table of the same name has left.
func (e *schemaEditor) emptyTable(change *schema.TableChange, table *ddl.Table) error {
	located, err := target.Locate(e.sessionContext, e.store.Conn, table.Name)
	if err == nil {
		err = e.requireReplaceable(located)
	}
	if err != nil {
		return err
	}
	if hasRows, err := e.hasMatchingRows(table, "true"); !hasRows {
		return err
	}
	if !change.IsFullyPublished {
		return failure.New(failure.CodeCopyRequired, "it is new on the publisher but has rows on the subscriber; they are not deleted automatically, "+
			"because not all changes are published: move them to another table, or replace them").WithTable(table.Name)
	}
	return e.executeSQL("DELETE FROM " + table.GetSQLName())
}

// recordNewColumns records the columns that the change has added, and the table that it has created.
// previous is the subscriber's table before the change, or nil.
func (e *schemaEditor) recordNewColumns(change *schema.TableChange, previous *ddl.Table) error {
	table, err := e.readTable(change)
	// A partition has the columns of its parent.
	if err == nil && !table.IsPartition && table.GetLastColumnNumber() > previous.GetLastColumnNumber() {
		err = e.executeSQL("INSERT INTO pgfanout.created_columns SELECT $1, generate_series($2::int + 1, $3::int) ON CONFLICT DO NOTHING",
			table.OID, previous.GetLastColumnNumber(), table.GetLastColumnNumber())
	}
	if err != nil || change.Rows == schema.RowsCopied {
		return err
	}
	numbers := store.ColumnNumbers{}
	for _, after := range change.After.Table.Columns {
		if column := table.FindColumn(after.Name); column != nil && change.IsColumnNew(after.Number) {
			numbers[after.Number] = column.Number
		}
	}
	if change.Before == nil {
		err = e.store.AddTables(e.sessionContext, table.Name)
	}
	if err != nil || len(numbers) == 0 {
		return err
	}
	return e.executeSQL(e.store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), numbers))
}

// addConstraints follows the last row of a table.
func (e *schemaEditor) addConstraints(changed *changedTable) error {
	return e.runOptional(func(g *ddl.Generator) { g.AddConstraints(&changed.change, changed.relaxedColumns) })
}

// addConstraintsToRepair completes the script with which an operator creates a table.
func (e *schemaEditor) addConstraintsToRepair(err error, change *schema.TableChange) error {
	refusal, isRefusal := errors.AsType[*failure.Error](err)
	if !isRefusal {
		return err
	}
	name := change.After.Table.Name
	generator := &ddl.Generator{Catalog: &ddl.Catalog{Tables: map[schema.TableName]*ddl.Table{name: {Name: name}}}}
	generator.AddConstraints(&schema.TableChange{After: change.After}, nil)
	ownership := ddl.Statement{SQL: fmt.Sprintf("ALTER TABLE %s OWNER TO %s", name.Quote(), pg.QuoteIdentifier(e.store.Conn.Config().User))}
	return refusal.WithRepairSQL(refusal.RepairSQL + "; " + ddl.FormatScript(append(generator.Statements, ownership)))
}

// readTable returns the subscriber's table of the change's new name, or nil.
func (e *schemaEditor) readTable(change *schema.TableChange) (*ddl.Table, error) {
	if err := e.readCatalog(); err != nil {
		return nil, err
	}
	return e.catalog.Tables[change.After.Table.Name], nil
}

func (e *schemaEditor) readCatalog() error {
	if e.catalog != nil {
		return nil
	}
	catalog, err := ddl.ReadCatalog(e.sessionContext, e.store.Conn, e.changes...)
	if err != nil {
		return err
	}
	var oids []pg.OID
	for _, table := range catalog.Tables {
		oids = append(oids, table.OID)
	}
	records, err := e.store.ReadTableRecords(e.sessionContext, oids...)
	for _, table := range catalog.Tables {
		table.IsReplicated = records[table.OID].IsReplicated
		table.Records = records[table.OID].Columns
	}
	e.catalog = catalog
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, table := range catalog.Tables {
		batch.Queue("SELECT ARRAY(SELECT attnum FROM pgfanout.created_columns WHERE table_oid = $1)", table.OID).
			QueryRow(func(row pgx.Row) error { return row.Scan(&table.CreatedColumns) })
	}
	return e.store.Conn.SendBatch(e.sessionContext, batch).Close()
}
