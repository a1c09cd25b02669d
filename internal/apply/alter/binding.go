package alter

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Each table of the slice has one table of the subscriber, which is bound to its OID. Schema changes maintain that in the
// stream. A copy matches tables by name, so it must restore it: no stream has delivered the DDL before a copy of all
// tables, and any other copy can replace a rename.

// tableBinder compares the subscription's records with the tables of a copy.
type tableBinder struct {
	*ddlRunner
	copied map[schema.TableName]*schema.TableChange
	// expectedNames has the copied tables and the entry's parents, by the publisher's OID.
	expectedNames map[pg.OID]schema.TableName
	isExpected    map[schema.TableName]bool // the values of expectedNames
	isResync      bool                      // the copy has all tables, and an earlier one may have had others
	readLinks     func(context.Context) ([]schema.TableChange, error)
}

// runBinder calls step in the transaction of the Copy entry.
func (e *Editor) runBinder(step func(*tableBinder) error) error {
	return e.tx.RunQueries(func() error {
		b := &tableBinder{
			ddlRunner: newDDLRunner(e), copied: map[schema.TableName]*schema.TableChange{}, expectedNames: map[pg.OID]schema.TableName{},
			isExpected: map[schema.TableName]bool{}, isResync: e.Copy.Settings.Generation == 0 && e.tx.GetConnection().Store.MayReplaceRows, readLinks: e.readEntryLinks,
		}
		addExpected := func(change *schema.TableChange) {
			b.expectedNames[change.GetTableOID()] = change.After.Table.Name
			b.isExpected[change.After.Table.Name] = true
		}
		for _, parent := range e.schema.parents {
			addExpected(parent.change)
		}
		changes, err := e.listCopiedChanges()
		if err != nil {
			return err
		}
		for _, change := range changes {
			b.copied[change.After.Table.Name] = change
			addExpected(change)
		}
		return step(b)
	})
}

// listCopiedChanges returns the definitions of the tables of a Copy entry.
func (e *Editor) listCopiedChanges() (copied []*schema.TableChange, _ error) {
	for _, message := range e.Copy.Staged.ListDefinitions(true) {
		changes, err := entry.ParseSchemaChange(message)
		if err != nil {
			return nil, err
		}
		for index := range changes {
			copied = append(copied, &changes[index])
		}
	}
	return copied, nil
}

// BindTables follows the DDL of a Copy entry, and precedes the installation of its rows.
func (e *Editor) BindTables() error {
	return e.runBinder(func(b *tableBinder) error {
		e.Tables.IsTarget = nil
		if err := b.checkRemainingLeaves(e.Copy.omittedLeaves); err != nil {
			return err
		}
		if err := b.requireNoUnappliedChange(); err != nil {
			return err
		}
		if err := b.markLocalKeys(); err != nil {
			return err
		}
		if err := b.checkCopiedTypes(); err != nil {
			return err
		}
		if err := e.RequireNoOverlap(b.listCopiedNames()...); err != nil {
			return err
		}
		tables, err := b.Store.ListBoundTables(b.SessionContext, b.listCopiedNames())
		byOID := map[pg.OID]*store.BoundTable{}
		for _, table := range tables {
			byOID[table.OID] = table
		}
		for index := 0; err == nil && index < len(tables); index++ {
			err = b.bindTable(tables[index], byOID)
		}
		if err != nil {
			return err
		}
		return tableClaimer{b.ddlRunner}.finishRetirements()
	})
}

func (b *tableBinder) listCopiedNames() []schema.TableName {
	return slices.Collect(maps.Keys(b.copied))
}

// prepareResync precedes ReconcileTables, which records the published columns and may need the ranges of detached partitions.
func (b *tableBinder) prepareResync() error {
	if !b.isResync {
		return nil
	}
	bound, err := b.Store.ListBoundTables(b.SessionContext, nil)
	if err != nil {
		return err
	}
	if err = b.checkResyncedColumns(); err != nil {
		return err
	}
	if err = b.unbindReassignedTypes(); err != nil {
		return err
	}
	if err = b.saveReusedTables(bound); err != nil {
		return err
	}
	return b.detachPublishedPartitions()
}

// saveReusedTables saves the rows of the retired tables whose names now belong to other tables of the publisher.
func (b *tableBinder) saveReusedTables(bound []*store.BoundTable) error {
	for _, recorded := range bound {
		change := b.copied[recorded.TableName]
		if change == nil || recorded.State != store.ObjectRetired || recorded.PublisherOID == change.GetTableOID() {
			continue
		}
		tables, err := b.readTables(recorded.TableName)
		if table := tables[recorded.TableName]; table != nil {
			err = tableNamer{b.selectChanges(change)}.saveRetiredRows(table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unbindReassignedTypes discards the recorded OID of a type if a column has a type of the same name on the publisher, with
// another OID. A publisher that was restored assigns OIDs again.
func (b *tableBinder) unbindReassignedTypes() error {
	var uses []store.TypeUse
	for name, change := range b.copied {
		for _, column := range change.After.Table.Columns {
			for _, used := range (&schema.Table{Columns: []schema.Column{column}}).ListTypes() {
				if used.OID >= pg.FirstNormalOID {
					uses = append(uses, store.TypeUse{Table: name, Column: column.Name, ColumnType: column.Type.Name, Type: used.GetName(), PublisherOID: used.OID})
				}
			}
		}
	}
	return b.outerConnection.Store.UnbindOtherTypes(b.SessionContext, uses)
}

// detachPublishedPartitions follows the DETACH PARTITION of the tables that have stayed in the slice.
func (b *tableBinder) detachPublishedPartitions() error {
	overlaps, err := store.ListOverlaps(b.SessionContext, b.Store.Conn, b.listCopiedNames())
	isDetached := map[schema.TableName]bool{}
	for _, overlap := range overlaps {
		if err == nil && b.copied[overlap.Ancestor].IsPartitioned && !isDetached[overlap.Partition] {
			isDetached[overlap.Partition] = true
			err = b.separateTables(overlap.GetDetachSQL(), overlap.Ancestor, overlap.Partition)
		}
	}
	return err
}

// separateTables runs sql, which locks the named tables, so that only the entry's transaction can load their models.
func (b *tableBinder) separateTables(sql string, names ...schema.TableName) error {
	b.schema.detachedNames = append(b.schema.detachedNames, names...)
	for _, name := range names {
		if change := b.copied[name]; change != nil {
			b.discardModels(change)
		}
	}
	return b.runSQL(sql)
}

// bindTable retires a table whose counterpart the copy has under another name, or that a resync lacks.
func (b *tableBinder) bindTable(table *store.BoundTable, byOID map[pg.OID]*store.BoundTable) error {
	for _, oid := range table.InheritedOIDs {
		if parent := byOID[oid]; parent != nil && b.copied[parent.TableName] != nil {
			if err := b.removeFormerLink(table, b.copied[parent.TableName]); err != nil {
				return err
			}
		}
	}
	receivesRows := slices.ContainsFunc(table.PartitionAncestorOIDs, func(oid pg.OID) bool { return byOID[oid] != nil && b.copied[byOID[oid].TableName] != nil })
	newName, isRenamed := b.expectedNames[table.PublisherOID]
	if b.isExpected[table.TableName] || receivesRows || !table.IsOwned() || !isRenamed && !b.isResync {
		return nil
	}
	if parent := b.schema.parents[table.PublisherOID]; isRenamed && (parent == nil || parent.change.Parent.IsPublished) {
		if err := b.requireUnusedTable(table, newName, byOID); err != nil {
			return err
		}
	}
	return tableClaimer{b.ddlRunner}.retireTable(&ddl.Table{OID: table.OID}, table.PublisherOID)
}

// requireUnusedTable refuses to let the table newName take the place of former, if that would keep a reader, subscriber-only
// values or partitions. An operator who has handed over another table has accepted the last two.
func (b *tableBinder) requireUnusedTable(former *store.BoundTable, newName schema.TableName, byOID map[pg.OID]*store.BoundTable) error {
	usage, err := tableNamer{b.ddlRunner}.readUsage(former.OID)
	if err != nil {
		return err
	}
	// An operator does not see a table that the entry has created.
	occupantKind, err := tableNamer{&ddlRunner{Control: b.outerConnection}}.findNameOccupant(newName)
	if err != nil {
		return err
	}
	for _, table := range byOID {
		if occupantKind != "" && table.TableName == newName && table.PublisherOID == former.PublisherOID && table.IsOwned() {
			return nil // an earlier release has made the replacement
		}
	}
	dependent := usage.Reader
	if dependent == "" && (occupantKind == "" || !b.isOwnershipGranted(newName)) {
		dependent, err = b.describeContents(former.TableName, b.copied[newName])
	}
	if dependent == "" {
		return err
	}
	repairSQL := ddl.GetTableRenameSQL(former.TableName, newName, former.OID)
	if occupantKind != "" {
		repairSQL = newOccupiedNameError(occupantKind, newName, "").RepairSQL + "; " + repairSQL
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber's %s has received its rows so far, and %s would stay with that table after the copy; "+
		"give that table the name, or remove what would stay", former.TableName, dependent).WithTable(newName).WithRepairSQL(repairSQL)
}

// describeContents names what only the subscriber's table of a name has, or returns "". change is nil for a parent.
func (b *tableBinder) describeContents(name schema.TableName, change *schema.TableChange) (string, error) {
	tables, err := b.readTables(name)
	switch table := tables[name]; {
	case table == nil:
	case table.HasChildren:
		return "its children or partitions", nil
	case change != nil:
		var columns []string
		if columns, err = (rowRemover{b.ddlRunner}).listFilledLocalColumns(change, table, "true"); columns != nil {
			return "the values of the subscriber-only columns " + ddl.JoinIdentifiers(columns), nil
		}
	}
	return "", err
}

// removeFormerLink ends the inheritance of child from a copied table, if a schema change would have.
func (b *tableBinder) removeFormerLink(child *store.BoundTable, parent *schema.TableChange) error {
	inheritsParent := func(change *schema.TableChange) bool {
		return slices.ContainsFunc(change.Inheritance, func(link schema.Inheritance) bool { return link.ParentOID == parent.GetTableOID() })
	}
	switch change := b.copied[child.TableName]; {
	case parent.IsPartitioned: // the parent now receives the rows that its children did
	case change != nil && inheritsParent(change):
		return b.Store.MarkFollowedChild(b.SessionContext, child.OID)
	case !b.isResync || b.keepsPartitions() || !parent.IsFullyPublished, change == nil && !child.IsOwned():
		return nil
	case change == nil:
	case !change.IsFullyPublished:
		return nil
	case child.State != store.ObjectCreated && !child.IsFollowedChild && !slices.ContainsFunc(slices.Collect(maps.Values(b.copied)), inheritsParent):
		return nil // the subscriber's owner has arranged the tables
	}
	parentName := parent.After.Table.Name
	return b.separateTables((&ddl.Table{Name: child.TableName, Ancestors: []string{parentName.Quote()}}).GetDetachSQL(), parentName, child.TableName)
}

// addMissingLinks follows the INHERIT of the tables of a resync, and of those that enter the slice.
func (b *tableBinder) addMissingLinks() error {
	if !b.isResync {
		return b.followEnteringLinks()
	}
	for _, oid := range slices.Sorted(maps.Keys(b.expectedNames)) {
		change := b.copied[b.expectedNames[oid]]
		for index := 0; change != nil && index < len(change.Inheritance); index++ {
			if err := b.addCopiedLink(change, change.Inheritance[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// addCopiedLink adds a link of child, unless the subscriber's parent is missing or partitioned.
func (b *tableBinder) addCopiedLink(child *schema.TableChange, link schema.Inheritance) error {
	tables, err := b.readTables(link.Parent)
	if parent := tables[link.Parent]; parent == nil || parent.PartitionStrategy != 0 {
		return err
	}
	return partitionEditor{b.ddlRunner}.addInheritance(&changedTable{change: *child}, link)
}
