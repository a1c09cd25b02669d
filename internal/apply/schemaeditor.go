package apply

import (
	"log/slog"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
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
	getSettings       func() order.Settings
	listSliceTables   func() ([]protocol.TableOrigins, error)

	changes []*schema.TableChange
	catalog *ddl.Catalog // of changes; nil after a statement
	// typeStatements holds those of renameTypes, with which a script that repeats later statements must start.
	typeStatements []ddl.Statement
	// executedStatements holds those that this editor has run successfully.
	executedStatements []ddl.Statement
}

func newSchemaEditor(w *entryWriter, changes ...*schema.TableChange) *schemaEditor {
	return &schemaEditor{
		controlConnection: w.controlConnection, outerConnection: w.tables.controlConnection,
		header: w.header, info: w.info, schema: &w.schema, logger: w.logger, mode: w.schema.subscription.GetSchemaChanges(),
		discardModels: w.discardModels, recordPendingCopy: w.recordPendingCopy, getSettings: w.sequencer.GetSettings,
		listSliceTables: func() ([]protocol.TableOrigins, error) {
			return w.relay.getClient().GetOrigins(w.sessionContext, w.subscriptionName)
		},
		changes: changes,
	}
}

// selectChanges returns an editor whose catalog has only the objects of changes.
func (e *schemaEditor) selectChanges(changes ...*schema.TableChange) *schemaEditor {
	selected := *e
	selected.changes = changes
	selected.catalog = nil
	selected.executedStatements = nil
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
	for _, change := range e.changes {
		if change.After == nil {
			delete(e.schema.parents, change.GetTableOID())
		} else if change.Parent != nil {
			e.schema.trackParent(change)
		}
	}
	e.omitReadyTables()
	for _, step := range []func() error{e.adoptParents, e.commitLabels, e.acceptVacatedNames, e.recordFormerNames} {
		if err := step(); err != nil {
			return err
		}
	}
	e.discardModels(e.changes...)
	if err := e.runRequired(func(g *ddl.Generator) { g.RenameNamespaces(e.changes...) }); err != nil {
		return err
	}
	if err := e.renameTypes(); err != nil {
		return err
	}
	if err := e.runOptional(func(g *ddl.Generator) { g.FollowConstraints(e.changes...) }); err != nil {
		return err
	}
	e.catalog = nil
	err := e.assignTableNames()
	if err == nil {
		err = e.requireNoStaleReaders()
	}
	remaining := slices.DeleteFunc(slices.Clone(e.changes), func(change *schema.TableChange) bool { return change.After == nil })
	if err == nil {
		err = e.removeAllInheritance(remaining)
	}
	slices.SortStableFunc(remaining, func(a, b *schema.TableChange) int { return e.getChangeRank(a) - e.getChangeRank(b) })
	for _, change := range remaining {
		if parent := e.schema.parents[change.GetTableOID()]; err == nil && change.Parent != nil {
			err = e.selectChanges(parent.change).applyParentChange(parent)
		} else if err == nil {
			delete(e.schema.parents, change.GetTableOID())
			err = e.selectChanges(change).applyTableChange(change, remaining)
		}
	}
	if err != nil {
		return err
	}
	return e.finishConversions(remaining)
}

// getChangeRank orders the changes of a message. Parents release their former partitions before any column changes,
// and so before their root, which changes its own if it has no leaf.
// A detached table takes its rows before they are removed from its former root. A new partition takes its columns
// from a parent that has already changed.
func (e *schemaEditor) getChangeRank(change *schema.TableChange) int {
	above, _ := e.schema.findParent(change.GetTableOID())
	return slices.Index([]bool{change.Parent != nil && above != nil, change.Parent != nil, change.Rows == schema.RowsDetached, change.Before != nil, true}, true)
}

// omitReadyTables removes the changes that only announce a copy, for an operator's table that needs no statement.
func (e *schemaEditor) omitReadyTables() {
	// A table that an earlier change of the entry has created or renamed is visible only through changedTables.
	if len(e.schema.changedTables) == 0 {
		e.changes = slices.DeleteFunc(slices.Clone(e.changes), func(change *schema.TableChange) bool {
			if !e.catalog.IsReadyForCopy(change) {
				return false
			}
			table := e.catalog.Tables[change.After.Table.Name]
			return e.isHandedOver(table.Name) || !table.IsPartition && !table.HasChildren &&
				(table.Follows(change.GetTableOID()) || change.IsListed && table.Ownership.State == store.ObjectLocal)
		})
	}
}

// applyTableChange changes one table. allChanges are those of the message.
func (e *schemaEditor) applyTableChange(change *schema.TableChange, allChanges []*schema.TableChange) error {
	changed := e.schema.trackChange(change)
	existing, err := e.readTable(change)
	if err == nil && existing != nil {
		existing, err = e.leaveFormerParent(change, existing, existing.Ownership.State == store.ObjectRetired)
	}
	if err != nil {
		return err
	}
	changed.setBaseline(existing, change)
	e.schema.assignName(changed, change)
	if existing == nil && change.Rows != schema.RowsKept && e.mode != config.SchemaChangesNone {
		if existing, err = e.createTable(change); err != nil {
			return err
		}
	}
	isFullyPublished := change.IsFullyPublished // findOwnTable can change it
	table, err := e.findOwnTable(change)
	if table != nil && err == nil && !isFullyPublished {
		err = e.store.MarkPartiallyPublished(e.sessionContext, table.OID)
	}
	if table == nil || err != nil {
		return err
	}
	changed.isEditable = true
	if err = e.nameColumns(change, changed); err != nil {
		return err
	}
	if len(change.Removals) > 0 {
		if err = e.removeRows(change, changed); err != nil {
			return err
		}
	}
	if err = e.convertLosslessly(change, changed); err != nil {
		return err
	}
	// Once its columns are recorded, a table that has been emptied would seem to have its owner's types.
	if changed.needsConversion && change.Before == nil && change.Rows != schema.RowsCopied && len(change.Removals)+len(table.Ancestors) == 0 {
		if err = e.convertRemainingColumns(change); err != nil {
			return err
		}
	}
	err = e.followMembers(change)
	if err == nil && len(change.Members) > 0 {
		e.catalog = nil
		err = e.runOptional(func(g *ddl.Generator) {
			changed.members = append(changed.members, g.SuspendMemberIdentities(change, schema.RowsCreated)...)
		})
	}
	if err == nil && change.Rows == schema.RowsDetached {
		err = e.moveDetachedRows(change, allChanges)
	}
	if err != nil {
		return err
	}
	return e.recordNewColumns(change, existing)
}

// createTable creates the table of a change. It returns that table if its columns are those of its parent, and
// nil if they are the publisher's.
func (e *schemaEditor) createTable(change *schema.TableChange) (*ddl.Table, error) {
	if err := e.requireFreeName(change.After.Table.Name); err != nil {
		return nil, err
	}
	hasParent, err := e.createPartitionTable(change)
	if err == nil && !hasParent {
		err = e.runRequired(func(g *ddl.Generator) { g.CreateTable(change) })
	}
	if err != nil {
		return nil, e.addConstraintsToRepair(err, change)
	}
	table, err := e.readTable(change)
	if err == nil {
		err = e.recordOwnership(table, store.ObjectCreated, change.GetTableOID())
	}
	if !hasParent {
		return nil, err
	}
	return table, err
}

// getOwnerSQL returns the statement that gives the applier's role a table that an operator creates.
func (e *schemaEditor) getOwnerSQL(name schema.TableName) string {
	return "ALTER TABLE " + name.Quote() + " OWNER TO " + pg.QuoteIdentifier(e.store.Conn.Config().User)
}

// readPartitions returns the subscriber's tables that have the names of partitions and of their parents.
func (e *schemaEditor) readPartitions(partitions []schema.Partition) (map[schema.TableName]*ddl.Table, error) {
	selected := e.selectChanges(&schema.TableChange{Partitions: partitions})
	if err := selected.readCatalog(); err != nil {
		return nil, err
	}
	return selected.catalog.Tables, nil
}

// readTables returns those of the named tables that the subscriber has.
func (e *schemaEditor) readTables(names ...schema.TableName) (map[schema.TableName]*ddl.Table, error) {
	partitions := make([]schema.Partition, len(names))
	for index, name := range names {
		partitions[index].Name = name
	}
	return e.readPartitions(partitions)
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
	ownerships, err := e.store.ReadOwnerships(e.sessionContext, store.ClassRelation, oids...)
	if err != nil {
		return err
	}
	records, err := e.store.ReadTableRecords(e.sessionContext, oids...)
	for _, table := range catalog.Tables {
		table.IsReplicated = records[table.OID].IsReplicated
		table.Records = records[table.OID].Columns
		table.Ownership = ownerships[table.OID]
	}
	e.catalog = catalog
	if err != nil {
		return err
	}
	if err = e.readColumnHistories(catalog); err != nil {
		return err
	}
	return e.bindTypes(catalog)
}
