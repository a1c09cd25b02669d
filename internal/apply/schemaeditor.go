package apply

import (
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// schemaEditor performs the changes of one SchemaChange message, within entryWriter.queryTransaction.
type schemaEditor struct {
	*controlConnection // that of the entry's transaction
	// outerConnection is outside the entry's transaction, so its statements commit at once.
	outerConnection *controlConnection
	header          *entry.Header
	info            *protocol.StreamInfo
	schema          *schemaState
	logger          *slog.Logger
	mode            config.SchemaChanges

	discardModels     func(...*schema.TableChange)
	recordPendingCopy func(entry.CopyRequired) error
	getSettings       func() store.Settings
	listSliceTables   func() ([]protocol.TableOrigins, error)

	changes []*schema.TableChange
	catalog *ddl.Catalog // of changes; nil after a statement
}

func newSchemaEditor(w *entryWriter, changes ...*schema.TableChange) *schemaEditor {
	return &schemaEditor{
		controlConnection: w.controlConnection, outerConnection: w.tables.controlConnection,
		header: w.header, info: w.info, schema: &w.schema, logger: w.logger, mode: w.schema.subscription.GetSchemaChanges(),
		discardModels: w.discardModels, recordPendingCopy: w.recordPendingCopy, getSettings: w.recorder.getSettings,
		listSliceTables: func() ([]protocol.TableOrigins, error) {
			return w.progress.getClient().GetOrigins(w.sessionContext, w.subscriptionName)
		},
		changes: changes,
	}
}

// selectChanges returns an editor whose catalog has only the objects of changes.
func (e *schemaEditor) selectChanges(changes ...*schema.TableChange) *schemaEditor {
	selected := *e
	selected.changes = changes
	selected.catalog = nil
	return &selected
}

// requestCopy holds the stream before the current entry until a table is copied.
func (e *schemaEditor) requestCopy(change *schema.TableChange, reason string) error {
	name := change.After.Table.Name
	if !change.IsFullyPublished {
		return failure.NewUnsafeCopy(reason).WithTable(name)
	}
	return e.recordPendingCopy(entry.CopyRequired{Table: name, Reason: reason, Mode: entry.CopyModeHold})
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
		if err := e.selectChanges(change).renameTypes(change); err != nil {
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
				err = e.selectChanges(change).applyTableChange(change, remaining)
			}
		}
	}
	if err != nil {
		return err
	}
	return e.selectChanges(announced...).detachFormerPartitions()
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
	if err = e.renameColumns(change); err != nil {
		return err
	}
	if len(change.Removals) > 0 {
		if isEmpty, err = e.removeRows(change, changed); err != nil {
			return err
		}
	}
	if err = e.alterColumns(change, changed, isEmpty); err != nil {
		return err
	}
	err = e.runOptional(func(g *ddl.Generator) { g.CreatePartitions(change) })
	if err == nil && change.Rows == schema.RowsDetached {
		err = e.moveDetachedRows(change, allChanges)
	}
	if err != nil {
		return err
	}
	return e.recordNewColumns(change, existing)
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
