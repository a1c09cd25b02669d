package alter

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// finishParents follows the entry's rows and constraints. Afterwards, each published parent that the subscriber has
// contains the rows of all its partitions, and no other changed table shares rows with a table of the slice.
func (e *Editor) finishParents() error {
	e.Tables.DiscardProvisionalModels()
	if err := e.completeHierarchies(); err != nil {
		return err
	}
	return e.checkChangedTables()
}

func (e *Editor) completeHierarchies() error {
	if len(e.schema.parents)+len(e.schema.detachedNames)+len(e.schema.inheritance) == 0 {
		return nil
	}
	return e.tx.RunQueries(func() error {
		e.Tables.DiscardModels(e.schema.isInChangedTree)
		editor := tableDetacher{newDDLRunner(e)}
		var detaches, drops, attaches, restorations []func() error
		for _, oid := range e.schema.referencedPartitions {
			detaches = append(detaches, func() error { return editor.finishDetach(oid) })
		}
		for _, oid := range e.schema.droppedPartitions {
			drops = append(drops, func() error { return editor.finishDrop(oid) })
		}
		for _, oid := range slices.Sorted(maps.Keys(e.schema.parents)) {
			if above, _ := e.schema.findParent(oid); above == nil {
				attaches = append(attaches, func() error { return partitionEditor(editor).completeTree(e.schema.parents[oid], nil) })
				restorations = append(restorations, func() error { return partitionEditor(editor).restoreAncestors(e.schema.parents[oid]) })
			}
		}
		for _, steps := range [][]func() error{detaches, drops, attaches, restorations} {
			if err := editor.runInAnyOrder(steps); err != nil {
				return err
			}
		}
		for _, oid := range slices.Sorted(maps.Keys(e.schema.inheritance)) {
			for _, link := range e.schema.inheritance[oid] {
				if err := (partitionEditor{newDDLRunner(e)}).addInheritance(e.schema.changedTables[oid], link); err != nil {
					return err
				}
			}
		}
		if err := e.tx.GetConnection().Store.DeleteRestoredAttachments(e.tx.GetConnection().SessionContext); err != nil {
			return err
		}
		return partitionEditor(editor).requireCopiedMembers()
	})
}

func newOtherPartitioningError(parent *ddl.Table, child schema.TableName) error {
	return failure.New(failure.CodeSubscriberSchema, "the subscriber's %s would lack its rows, and is partitioned otherwise than the publisher's; "+
		"create or attach it as a partition there", parent.Name).WithTable(child)
}

// partitionEditor gives the subscriber's partition trees and inheritance the publisher's structure.
type partitionEditor struct{ *ddlRunner }

// completeTree creates a parent if necessary, and attaches its partitions. ancestor is the subscriber's table of
// the nearest published parent above it that has one, or nil.
func (e partitionEditor) completeTree(parent *parentTable, ancestor *ddl.Table) error {
	e.ddlRunner = e.selectChanges(parent.change)
	constraints := &changedTable{change: *parent.change}
	table, err := e.readParent(parent)
	if err == nil && table == nil && parent.change.Parent.IsPublished {
		constraints.change.Before = nil
		table, err = e.createParent(parent, ancestor)
	} else {
		constraints.change.Before = parent.baseline
	}
	if table != nil && parent.change.Parent.IsPublished {
		ancestor = table
	}
	for _, partition := range parent.partitions {
		if below := e.schema.parents[partition.OID]; err == nil && below != nil {
			err = e.completeTree(below, ancestor)
		}
	}
	isAncestorComplete := ancestor == table
	if err == nil && table != nil {
		err = e.visitMissingPartitions(parent, table, func(partition schema.Partition, child *ddl.Table) error {
			isAncestorComplete = false
			if isRequired, err := e.isAttachmentRequired(parent, table, partition, child); !isRequired {
				return err
			}
			return e.attachPartition(table, partition, child)
		})
	}
	if err == nil && ancestor != nil && !isAncestorComplete {
		err = e.visitMissingPartitions(parent, ancestor, func(partition schema.Partition, _ *ddl.Table) error {
			return newOtherPartitioningError(ancestor, partition.Name)
		})
	}
	if err != nil || table == nil || !parent.change.Parent.IsPublished {
		return err
	}
	e.catalog = nil
	if table.PartitionStrategy != 0 {
		return dependentEditor(e).addConstraints(constraints)
	}
	return e.runOptional(func(g *ddl.Generator) { g.AddInheritedColumns(parent.change) })
}

// isAttachmentRequired takes the subscriber's tables of parent and partition. The owner of an unpublished parent decides which of the
// existing tables belong to it, so it gets only those that the applier has created, or has detached from it.
func (e partitionEditor) isAttachmentRequired(parent *parentTable, table *ddl.Table, partition schema.Partition, child *ddl.Table) (bool, error) {
	switch {
	case parent.change.Parent.IsPublished:
		return table.CanAttach(partition), nil
	case !table.HasKeyOf(partition):
		return false, nil
	case child.Ownership.State == store.ObjectCreated || slices.Contains(e.schema.detachedNames, child.Name):
		return true, nil
	}
	attachment, err := e.Store.ReadFormerAttachment(e.SessionContext, child.OID)
	return attachment.ParentOID == table.OID && len(child.Ancestors) == 0, err
}

// visitMissingPartitions calls visit for each table of the subscription that parent lists and that is not below table.
func (e partitionEditor) visitMissingPartitions(parent *parentTable, table *ddl.Table, visit func(schema.Partition, *ddl.Table) error) error {
	descendants, err := e.readDescendants(table.OID)
	missing := slices.DeleteFunc(slices.Clone(parent.partitions), func(partition schema.Partition) bool { return descendants[partition.Name].OID != 0 })
	if err != nil || len(missing) == 0 {
		return err
	}
	children, err := e.readPartitions(missing)
	for _, partition := range missing {
		if child := children[partition.Name]; err == nil && child.Follows(partition.OID) && !e.awaitsCopyAtVerdict(child) {
			err = visit(partition, child)
		}
	}
	return err
}

// awaitsCopyAtVerdict reports whether a prepared transaction returns child to the slice. Its rows can violate its new
// bound until the copy that follows the commit, which then attaches it.
func (e partitionEditor) awaitsCopyAtVerdict(child *ddl.Table) bool {
	return e.header.Kind == entry.Prepare && child.Ownership.State == store.ObjectRetired && child.IsReplicated && !slices.Contains(e.schema.detachedNames, child.Name)
}

// createParent returns nil if the subscriber's owner has arranged the partitions without this parent.
func (e partitionEditor) createParent(parent *parentTable, ancestor *ddl.Table) (*ddl.Table, error) {
	change := parent.change
	if e.mode == config.SchemaChangesNone {
		return nil, nil
	}
	hasCreatedTable, isUniform, err := e.inspectPartitions(parent)
	if err != nil || !isUniform || !hasCreatedTable && !parent.isNew && ancestor == nil {
		return nil, err
	}
	if err = tableNamer(e).requireFreeName(change.After.Table.Name); err != nil {
		return nil, err
	}
	isPartitioned, err := ddl.CanReproduceKey(e.SessionContext, e.Store.Conn, change.Parent)
	// Partitioning and inheritance cannot be mixed.
	if err != nil || ancestor != nil && ancestor.PartitionStrategy != 0 && !isPartitioned {
		return nil, err
	}
	isPartitioned = isPartitioned && (ancestor == nil || ancestor.PartitionStrategy != 0)
	if err = e.runRequired(func(g *ddl.Generator) { g.CreateParent(change, ancestor, isPartitioned) }); err != nil {
		return nil, dependentEditor(e).addConstraintsToRepair(err, change)
	}
	table, err := e.readTable(change)
	if err != nil {
		return nil, err
	}
	if err = tableClaimer(e).recordOwnership(table, store.ObjectCreated, change.GetTableOID()); err != nil {
		return nil, err
	}
	children, err := e.readPartitions(parent.partitions)
	if err == nil && isPartitioned {
		err = e.runRequired(func(g *ddl.Generator) { g.AddParentNotNull(change, parent.partitions, children) })
	}
	if err != nil {
		return nil, err
	}
	return table, e.recordParentColumns(change)
}

// inspectPartitions examines the subscriber's tables below a missing parent. isUniform reports that none has another
// parent, and that those of an operator have the publisher's columns, and no others unless the stream introduces parent.
func (e partitionEditor) inspectPartitions(parent *parentTable) (hasCreatedTable, isUniform bool, err error) {
	children, err := e.readPartitions(parent.partitions)
	if err != nil {
		return false, false, err
	}
	allowsLocalColumns := parent.isNew || parent.change.Before == nil && e.getSettings().Generation > 0
	for _, partition := range parent.partitions {
		child := children[partition.Name]
		isCreated := child != nil && child.Ownership.State == store.ObjectCreated
		hasOtherParent := child != nil && len(child.Ancestors) > 0
		if hasOtherParent && parent.isNew {
			ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, child.AncestorOIDs[0])
			if err != nil {
				return false, false, err
			}
			hasOtherParent = ownerships[child.AncestorOIDs[0]].State != store.ObjectRetired
		}
		if below := e.schema.parents[partition.OID]; child == nil && below != nil {
			if isCreated, isUniform, err = e.inspectPartitions(below); !isUniform {
				return false, false, err
			}
		} else if child != nil && (hasOtherParent || !isCreated && !child.CanShareColumns(parent.change.After.Table, allowsLocalColumns)) {
			return false, false, nil
		}
		hasCreatedTable = hasCreatedTable || isCreated
	}
	return hasCreatedTable, true, nil
}

// createPartitionTable creates a table of the slice with the columns of its parent, and reports whether the
// subscriber has such a parent.
func (e partitionEditor) createPartitionTable(change *schema.TableChange) (isCreated bool, err error) {
	listing, partition := e.schema.findParent(change.GetTableOID())
	parent, err := e.readParent(listing)
	if !parent.HasKeyOf(partition) {
		return false, err
	}
	if err = columnEditor(e).requireInheritedExpressions(parent, change.After, listing.change.After); err != nil {
		return false, err
	}
	if err = e.runRequired(func(g *ddl.Generator) { g.CreateChild(parent, partition.Name) }); err != nil {
		return false, err
	}
	transfer, err := e.listOwnerTransfer(parent, partition.Name)
	for _, sql := range transfer {
		err = e.runSQL(sql)
	}
	if err == nil {
		err = e.protectPartition(parent, partition.Name)
	}
	if err != nil {
		return false, err
	}
	// The entry may write rows of the new range to the default partition before it moves them. Only the parent's
	// triggers need the partition to be attached before the rows.
	hasTriggers, err := e.hasReplicaTriggers(parent)
	if err == nil && (hasTriggers || !parent.HasDefaultPartition && !partition.Values.IsDefault) {
		_, err = e.tryAttach(parent, partition.Name, []string{parent.GetAttachSQL(partition)}, sqlconn.CodeInsufficientPrivilege)
	}
	return true, err
}

func (e partitionEditor) hasReplicaTriggers(table *ddl.Table) (hasTriggers bool, err error) {
	err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1 AND tgenabled IN ('R', 'A'))", table.OID).Scan(&hasTriggers)
	return hasTriggers, err
}

// tryAttach runs statements that end with an ATTACH PARTITION, all or none. rangeErr is an error with one of
// ddl.RangeConflictStates or ignoredStates.
func (e partitionEditor) tryAttach(parent *ddl.Table, child schema.TableName, statements []string, ignoredStates ...string) (rangeErr, err error) {
	e.catalog = nil
	sql := strings.Join(statements, "; ")
	confined := slices.Clone(statements)
	if confined[len(confined)-1], err = e.confineAttachment(parent, child, confined[len(confined)-1]); err != nil {
		return nil, err
	}
	rangeErr, err = ddl.Execute(e.SessionContext, e.Store.Conn, ddl.Statement{SQL: strings.Join(confined, "; "), IgnoredStates: slices.Concat(ddl.RangeConflictStates, ignoredStates)})
	if rangeErr != nil || err != nil {
		return rangeErr, err
	}
	e.logStatement(sql, nil)
	if parent.IsReplicated && parent.PartitionStrategy == 0 {
		return nil, nil // the publisher's INHERIT does not wait for readers either
	}
	return nil, e.Store.LockParent(e.SessionContext, parent.OID)
}

// attachPartition attaches a table of the slice to its parent, or returns the statements that an operator must run.
func (e partitionEditor) attachPartition(parent *ddl.Table, partition schema.Partition, child *ddl.Table) error {
	return e.runAttachment(parent, partition, child, parent.GetAttachSQL(partition))
}

// runAttachment is attachPartition with the statement attachSQL.
func (e partitionEditor) runAttachment(parent *ddl.Table, partition schema.Partition, child *ddl.Table, attachSQL string) error {
	if err := e.alignRowSecurity(parent, child); err != nil {
		return err
	}
	statements, confined, isLossy, err := e.listAlignment(child, parent)
	if err != nil {
		return err
	}
	var unwrittenOIDs []pg.OID
	var rewrittenOID pg.OID
	if len(statements) > 0 { // they may rewrite child
		rewrittenOID = child.OID
		if unwrittenOIDs, err = tableClaimer(e).listUnwrittenPartitions(child.OID); err != nil {
			return err
		}
	}
	if len(child.Ancestors) > 0 && (child.IsPartition || parent.PartitionStrategy != 0) {
		statements, confined = slices.Insert(statements, 0, child.GetDetachSQL()), slices.Insert(confined, 0, child.GetDetachSQL())
	}
	statements, confined = append(statements, attachSQL), append(confined, attachSQL)
	cause := "their column types differ"
	if e.mode == config.SchemaChangesNone {
		cause = `schema_changes is "none"`
	} else if !isLossy {
		var rangeErr error
		var overlapped *ddl.Table
		err := e.recordFileChanges(rewrittenOID, func() (err error) {
			rangeErr, overlapped, err = e.attachOverRetired(parent, partition.Name, confined)
			return err
		})
		if overlapped != nil {
			explanation := "which the publisher does not have there"
			if e.schema.isUnlistedPartition(parent, overlapped) {
				explanation = OutdatedBoundRemedy
			}
			return e.addDetachRepair(failure.New(failure.CodeSubscriberSchema, "its range in %s overlaps that of %s, %s",
				parent.Name, overlapped.Name, explanation).WithTable(child.Name), overlapped)
		}
		if err = cmp.Or(err, rangeErr); err == nil && unwrittenOIDs != nil {
			return cmp.Or(tableClaimer(e).renewRetirements(unwrittenOIDs), tableClaimer(e).finishRetirements())
		} else if !isRefusal(err) {
			return err
		}
		awaitsCopy := slices.ContainsFunc(e.getSettings().CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == child.Name })
		if awaitsCopy && rangeErr != nil && e.header.Kind != entry.Copy {
			return e.recordPendingCopy(entry.CopyRequired{Table: child.Name, Reason: "it got a bound that its outdated rows violate", Mode: entry.CopyModePause})
		}
		cause = sessionerror.DescribeCause(err)
	}
	// The operator does not see a table that the entry has created.
	if changed := e.schema.changedTables[partition.OID]; changed != nil && changed.change.Before == nil {
		statements = []string{parent.GetChildCreationSQL(child.Name), e.getOwnerSQL(child.Name), attachSQL}
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber's %s would lack its rows, and it cannot be attached: %s", parent.Name, cause).
		WithTable(child.Name).WithRepairSQL(strings.Join(statements, "; "))
}

// attachOverRetired is tryAttach for the table child, and detaches the former partitions that occupy the range.
// overlapped is a partition that occupies it and must stay attached.
func (e partitionEditor) attachOverRetired(parent *ddl.Table, child schema.TableName, statements []string, ignoredStates ...string) (rangeErr error, overlapped *ddl.Table, err error) {
	for {
		if rangeErr, err = e.tryAttach(parent, child, statements, ignoredStates...); rangeErr == nil {
			return nil, nil, err
		}
		if overlapped, err = e.findOverlappedPartition(parent, child, rangeErr); overlapped == nil {
			return rangeErr, overlapped, err
		}
		if isKept, err := e.mustKeepAttached(parent, overlapped); isKept || err != nil {
			return rangeErr, overlapped, err
		}
		if isDetached, err := tableDetacher(e).tryDetach(overlapped); err != nil || !isDetached {
			return rangeErr, nil, err
		}
	}
}

// mustKeepAttached reports whether overlapped may not be detached to free its range. Below an unpublished parent,
// a partition can leave the slice before it leaves its range, and then no change lists it as a former partition.
func (e partitionEditor) mustKeepAttached(parent, overlapped *ddl.Table) (bool, error) {
	if e.schema.isUnlistedPartition(parent, overlapped) {
		return true, nil
	}
	listing := e.schema.parents[parent.Ownership.PublisherOID]
	isUnlisted := overlapped.Ownership.State != store.ObjectLocal && !e.schema.isListedPartition(overlapped.Name)
	if listing != nil && !listing.change.Parent.IsPublished && isUnlisted && !e.keepsPartitions() {
		if guard, err := tableClaimer(e).findTableGuard(overlapped); guard == nil {
			return false, err
		}
	}
	if overlapped.Ownership.State != store.ObjectRetired {
		return true, nil
	}
	return e.hasMatchingRows(overlapped, "true")
}

// addDetachRepair gives refusal the repair SQL that detaches partition. That names the tables as an operator sees them, without the entry's renames.
func (e partitionEditor) addDetachRepair(refusal *failure.Error, partition *ddl.Table) error {
	var detachSQL string
	err := e.outerConnection.RunWithTimeout(func(ctx context.Context) (err error) {
		detachSQL, err = partition.ReadDetachSQL(ctx, e.outerConnection.Store.Conn)
		return err
	})
	if err != nil {
		return err
	}
	return refusal.WithRepairSQL(detachSQL)
}

// findOverlappedPartition returns the partition of parent that an error of ATTACH PARTITION names besides child, or nil.
// The error has no field for it and omits its schema, and the quotation marks depend on lc_messages.
func (e partitionEditor) findOverlappedPartition(parent *ddl.Table, child schema.TableName, rangeErr error) (*ddl.Table, error) {
	if !sqlconn.HasErrorCode(rangeErr, ddl.RangeConflictStates[0]) {
		return nil, nil
	}
	descendants, err := e.readDescendants(parent.OID)
	if err != nil {
		return nil, err
	}
	var names []schema.TableName
	for name, descendant := range descendants {
		isNamed := slices.ContainsFunc([]string{`"%s"`, "»%s«", "«%s»", "« %s »"}, func(format string) bool {
			return strings.Contains(rangeErr.Error(), fmt.Sprintf(format, name.Name))
		})
		if descendant.IsDirect && isNamed && name != child {
			names = append(names, name)
		}
	}
	tables, err := e.readTables(names...)
	var overlapped *ddl.Table
	for _, table := range tables {
		if overlapped == nil || table.Ownership.State == store.ObjectRetired {
			overlapped = table
		}
	}
	return overlapped, err
}

// getOwnerSQL returns the statement that gives the applier's role a table that an operator creates.
func (e partitionEditor) getOwnerSQL(name schema.TableName) string {
	return "ALTER TABLE " + name.Quote() + " OWNER TO " + pg.QuoteIdentifier(e.Store.Conn.Config().User)
}
