package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// schemaEditor performs the changes of one SchemaChange message. It orders the steps of the other editors.
//
// An editor has no state but its ddlRunner, so one converts to another. Calls go only downward:
//
//	schemaEditor
//	partitionEditor, rowRemover
//	tableNamer
//	tableClaimer, tableDetacher, columnEditor, typeEditor, dependentEditor
//	ddlRunner
type schemaEditor struct{ *ddlRunner }

// applyChanges first gives all types and tables their names, and then changes one table after another.
func (e schemaEditor) applyChanges() error {
	if e.header.Kind == entry.Copy { // this transaction may drop what an earlier one of the entry has suspended
		if err := dependentEditor(e).restoreSuspended(); err != nil {
			return err
		}
		if err := partitionEditor(e).attachKeptPartitions(); err != nil {
			return err
		}
	}
	if err := e.finishPendingStatements(); err != nil {
		return err
	}
	if err := e.readCatalog(); err != nil {
		return err
	}
	convertedConstraints, err := e.catalog.ReadConvertedConstraints(e.SessionContext, e.Store.Conn, e.changes)
	if err != nil {
		return err
	}
	e.schema.updateTrees(e.changes)
	missedChanges, err := tableClaimer(e).checkReturningTables()
	if err != nil {
		return err
	} else if missedChanges == nil {
		e.omitReadyTables()
	}
	if err := columnEditor(e).recordUnrecordedColumns(); err != nil {
		return err
	}
	for _, step := range []func() error{tableClaimer(e).adoptParents, typeEditor(e).commitLabels, tableNamer(e).acceptReleasedNames, tableNamer(e).recordFormerNames} {
		if err := step(); err != nil {
			return err
		}
	}
	e.discardModels(e.changes...)
	if err := e.runRequired(func(g *ddl.Generator) { g.RenameNamespaces(e.changes...) }); err != nil {
		return err
	}
	if err := typeEditor(e).renameTypes(); err != nil {
		return err
	}
	if err := e.runOptional(func(g *ddl.Generator) {
		g.Catalog.StoreID = e.Store.ID
		g.FollowConstraints(e.changes...)
	}); err != nil {
		return err
	}
	e.catalog = nil
	err = tableNamer(e).assignTableNames()
	if err == nil {
		err = tableNamer(e).requireNoStaleReaders()
	}
	if err == nil {
		err = columnEditor(e).followMissedColumns(missedChanges)
	}
	var unwrittenOIDs []pg.OID
	if err == nil {
		unwrittenOIDs, err = tableClaimer{e.selectChanges(e.changes...)}.listUnwrittenTables()
	}
	remaining := slices.DeleteFunc(slices.Clone(e.changes), func(change *schema.TableChange) bool { return change.After == nil })
	if err == nil {
		err = tableDetacher(e).removeAllInheritance(remaining)
	}
	sortByInheritance(remaining)
	slices.SortStableFunc(remaining, func(a, b *schema.TableChange) int { return e.getChangeRank(a) - e.getChangeRank(b) })
	convertedCount := 0
	for index, change := range remaining {
		// A new partition takes the column types of its parent.
		if err == nil && convertedCount == 0 && e.isNewPartition(change) {
			convertedCount, err = index, columnEditor(e).finishConversions(remaining[:index])
		}
		if parent := e.schema.parents[change.GetTableOID()]; err == nil && change.Parent != nil {
			editor := partitionEditor{e.selectChanges(parent.change)}
			if err = editor.grantParentSchemaUsage(parent.change); err == nil {
				err = editor.applyParentChange(parent)
			}
		} else if err == nil {
			delete(e.schema.parents, change.GetTableOID())
			err = schemaEditor{e.selectChanges(change)}.applyTableChange(change, remaining)
		}
	}
	if err == nil {
		err = columnEditor(e).finishConversions(remaining[convertedCount:])
	}
	if err == nil {
		err = columnEditor(e).dropReplacedConstraints(convertedConstraints)
	}
	if err == nil {
		err = tableClaimer(e).renewRetirements(unwrittenOIDs)
	}
	if err == nil {
		err = typeEditor{e.selectChanges(remaining...)}.recordLabels()
	}
	if err != nil {
		return err
	}
	return tableClaimer(e).finishRetirements()
}

// getChangeRank orders the changes of a message. Parents release their former partitions before any column changes,
// and so before their root, which changes its own if it has no leaf.
// A detached table takes its rows before they are removed from its former root. A new partition takes its columns
// from a parent that has already changed.
func (e schemaEditor) getChangeRank(change *schema.TableChange) int {
	above, _ := e.schema.findParent(change.GetTableOID())
	return slices.Index([]bool{change.Parent != nil && above != nil, change.Parent != nil, change.Rows == schema.RowsDetached, change.Before != nil,
		!e.isNewPartition(change), true}, true)
}

// isNewPartition reports whether a change creates a table that a parent lists.
func (e schemaEditor) isNewPartition(change *schema.TableChange) bool {
	parent, _ := e.schema.findParent(change.GetTableOID())
	return parent != nil && change.Before == nil && change.Rows == schema.RowsCreated
}

// omitReadyTables removes the changes that only announce a copy, for an operator's table that needs no statement.
func (e schemaEditor) omitReadyTables() {
	// A table that an earlier change of the entry has created or renamed, or the new name of its type, is visible only through changedTables.
	if len(e.schema.changedTables) == 0 && !e.schema.hasRenamedType {
		e.changes = slices.DeleteFunc(slices.Clone(e.changes), func(change *schema.TableChange) bool {
			if !e.catalog.IsReadyForCopy(change) {
				return false
			}
			table := e.catalog.Tables[change.After.Table.Name]
			return e.isOwnershipGranted(table.Name) || !table.IsPartition && !table.HasChildren &&
				(table.Follows(change.GetTableOID()) || change.IsListed && table.Ownership.State == store.ObjectLocal)
		})
	}
}

// applyTableChange changes one table. allChanges are those of the message.
func (e schemaEditor) applyTableChange(change *schema.TableChange, allChanges []*schema.TableChange) error {
	changed := e.schema.trackChange(change)
	existing, err := e.readTable(change)
	if err == nil && existing != nil {
		existing, err = partitionEditor(e).leaveFormerParent(change, existing, existing.Ownership.State == store.ObjectRetired)
	}
	if err == nil && existing != nil {
		err = tableClaimer(e).requireUnwrittenMembers(change, existing)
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
	table, err := tableClaimer(e).findOwnTable(change)
	if table != nil && err == nil && !isFullyPublished {
		err = e.Store.MarkPartiallyPublished(e.SessionContext, table.OID)
	}
	if table == nil && existing != nil && err == nil { // the copy needs an operator's request, and repeats no step
		return tableClaimer(e).claimReturningMembers(change, existing)
	}
	if table == nil || err != nil {
		return err
	}
	changed.isEditable = true
	if err = e.grantSchemaUsage(table.OID, nil); err != nil {
		return err
	}
	if err = columnEditor(e).nameColumns(change, changed); err != nil {
		return err
	}
	if len(change.Removals) > 0 {
		if err = rowRemover(e).removeRows(change, changed); err != nil {
			return err
		}
	}
	if err = columnEditor(e).convertLosslessly(change, changed); err != nil {
		return err
	}
	// Once its columns are recorded, a table that has been emptied would seem to have its owner's types.
	if changed.needsConversion && change.Before == nil && change.Rows != schema.RowsCopied && len(change.Removals)+len(table.Ancestors) == 0 {
		if err = columnEditor(e).convertRemainingColumns(change); err != nil {
			return err
		}
	}
	err = partitionEditor(e).followMembers(change)
	if err == nil {
		err = tableClaimer(e).claimReturningMembers(change, table)
	}
	if err == nil && len(change.Members) > 0 {
		e.catalog = nil
		err = e.runOptional(func(g *ddl.Generator) {
			changed.addAttachedMembers(g.SuspendMemberIdentities(change, schema.RowsCreated))
		})
	}
	if err == nil && change.Rows == schema.RowsDetached {
		if err = rowRemover(e).moveDetachedRows(change, allChanges); err == nil {
			err = tableDetacher(e).leaveFormerRoot(change, table)
		}
	}
	if err != nil {
		return err
	}
	return columnEditor(e).recordNewColumns(change, existing)
}

// createTable creates the table of a change. It returns that table if its columns are those of its parent, and
// nil if they are the publisher's.
func (e schemaEditor) createTable(change *schema.TableChange) (*ddl.Table, error) {
	if err := tableNamer(e).requireFreeName(change.After.Table.Name); err != nil {
		return nil, err
	}
	firstIndex := len(e.executedStatements)
	hasParent, err := partitionEditor(e).createPartitionTable(change)
	if err == nil && !hasParent {
		err = e.runRequired(func(g *ddl.Generator) { g.CreateTable(change) })
	}
	if err != nil {
		return nil, dependentEditor(e).addConstraintsToRepair(err, change)
	}
	table, err := e.readTable(change)
	if err == nil {
		err = tableClaimer(e).recordOwnership(table, store.ObjectCreated, change.GetTableOID())
	}
	if hasParent || err != nil {
		return table, err
	}
	if err = dependentEditor(e).requireTrustedTypes(change, table, e.executedStatements[firstIndex:]); err != nil {
		return nil, err
	}
	return nil, e.runRequired(func(g *ddl.Generator) {
		g.ReplaceTypes("text", g.Catalog.ListRowTypeColumns(change.After.Table, true)...)
	})
}
