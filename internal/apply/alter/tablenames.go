package alter

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// tableNamer gives the subscriber's tables the publisher's names, and retires those that leave the slice.
type tableNamer struct{ *ddlRunner }

// assignTableNames leaves each name of the message either free, or with the table that is to receive its rows,
// or with a local table.
func (e tableNamer) assignTableNames() error {
	if err := e.retireTables(); err != nil {
		return err
	}
	if err := e.readCatalog(); err != nil {
		return err
	}
	occupants := e.catalog.Tables
	isReleased := map[schema.TableName]bool{}
	for _, change := range e.changes {
		if change.IsRenamed() && occupants[change.Before.Table.Name].Follows(change.GetTableOID()) {
			isReleased[change.Before.Table.Name] = true
		}
	}
	for _, change := range e.changes {
		if change.Before != nil && !change.IsRenamed() {
			continue
		}
		var renamed *ddl.Table
		if change.Before != nil && isReleased[change.Before.Table.Name] {
			renamed = occupants[change.Before.Table.Name]
		}
		var err error
		if occupant := occupants[change.After.Table.Name]; occupant == nil && renamed != nil {
			err = e.requireFreeName(change.After.Table.Name)
		} else if occupant != nil && !isReleased[occupant.Name] {
			err = e.acquireName(change, occupant, renamed)
		}
		if err != nil {
			return err
		}
	}
	for _, change := range e.changes {
		if change.IsRenamed() && isReleased[change.Before.Table.Name] {
			if err := e.renameCollidingIndexes(occupants[change.Before.Table.Name], change.After.Table.Name.Namespace); err != nil {
				return err
			}
		}
	}
	return e.runRequired(func(g *ddl.Generator) { g.RenameTables(e.changes...) })
}

// renameCollidingIndexes renames the indexes of a table whose names are in use in the schema to which it moves.
func (e tableNamer) renameCollidingIndexes(table *ddl.Table, namespace string) error {
	if namespace == table.Name.Namespace {
		return nil
	}
	for position, index := range table.Indexes {
		occupant, err := e.findNameOccupant(schema.TableName{Namespace: namespace, Name: index.Name})
		if occupant != "" {
			err = e.runSQL(fmt.Sprintf("ALTER INDEX %s RENAME TO moved_%d_%d", pg.QuoteIdentifier(table.Name.Namespace, index.Name), table.OID, position))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retireTables records the tables that leave the slice, and under schema_changes = "all" drops those that no longer exist.
func (e tableNamer) retireTables() error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	var dropped, droppedParents []*ddl.Table
	var retiredChanges []*schema.TableChange
	for _, change := range e.changes {
		if change.After != nil {
			continue
		}
		table := e.catalog.Tables[change.Before.Table.Name]
		if !table.Follows(change.GetTableOID()) {
			continue
		}
		e.schema.hasRetiredTable = true
		// PostgreSQL refuses to rewrite a table while a column has its row type.
		if columns := e.catalog.ListRowTypeColumns(change.Before.Table, false); !change.StillExists && columns != nil {
			if err := e.selectChanges(change).runOptional(func(g *ddl.Generator) { g.ReplaceTypes("text", columns...) }); err != nil {
				return err
			}
		}
		if err := tableClaimer(e).retireMembers(table, change.Partitions, e.catalog.Tables); err != nil {
			return err
		}
		if e.schema.parents[change.GetTableOID()] == nil && e.schema.isAboveUnpublishedParent(change.GetTableOID()) {
			if isWritten, err := tableClaimer(e).hasListedDescendant(table); err != nil {
				return err
			} else if isWritten {
				continue
			}
		}
		if err := tableClaimer(e).retireDepartedTable(table, change); err != nil {
			return err
		}
		retiredChanges = append(retiredChanges, change)
		if e.mode != config.SchemaChangesAll || change.StillExists || change.Parent != nil && !change.Parent.IsPublished {
			continue
		}
		switch isKept, err := e.isKeptByParent(table); {
		case err != nil:
			return err
		case isKept:
		case change.Parent != nil:
			droppedParents = append(droppedParents, table)
		case change.IsFullyPublished:
			e.schema.omitConstraints(table.Name)
			if table.PartitionStrategy != 0 {
				if hasLocalPartition, err := e.Store.HasLocalPartition(e.SessionContext, table.OID); err != nil {
					return err
				} else if hasLocalPartition {
					continue
				}
			}
			if table.IsPartition && table.IsReferenced && e.hasRemainingParent(table) {
				e.schema.droppedPartitions = append(e.schema.droppedPartitions, table.OID)
			} else {
				dropped = append(dropped, table)
			}
		}
	}
	tables := e.catalog.Tables // a statement resets e.catalog
	for _, change := range retiredChanges {
		if err := tableDetacher(e).removeInheritance(change, tables[change.Before.Table.Name]); err != nil {
			return err
		}
	}
	// DROP TABLE of a parent would also drop the partitions that the subscriber keeps, or has added.
	for _, parent := range droppedParents {
		descendants, err := e.readDescendants(parent.OID)
		if err != nil {
			return err
		}
		for _, table := range slices.Concat(dropped, droppedParents) {
			delete(descendants, table.Name)
		}
		if len(descendants) == 0 {
			dropped = append(dropped, parent)
		}
	}
	if err := tableDetacher(e).separateRemainingChildren(dropped); err != nil {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.DropTables(dropped...) })
}

// isKeptByParent reports whether a table that the publisher has dropped holds kept rows of a table that remains in the slice.
// The publisher may have detached it in an earlier transaction.
func (e tableNamer) isKeptByParent(table *ddl.Table) (bool, error) {
	if !e.keepsPartitions() {
		return false, nil
	}
	// An operator may have detached it to free its range.
	if slices.ContainsFunc(e.changes, func(change *schema.TableChange) bool {
		return change.Parent != nil && slices.ContainsFunc(change.Parent.FormerPartitions, func(former schema.Partition) bool { return former.Name == table.Name })
	}) {
		return true, nil
	}
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, table.AncestorOIDs...)
	return e.hasRemainingParent(table) || slices.ContainsFunc(table.AncestorOIDs, func(oid pg.OID) bool {
		return ownerships[oid].IsOwned() && !slices.ContainsFunc(e.changes, func(change *schema.TableChange) bool {
			return change.After == nil && change.GetTableOID() == ownerships[oid].PublisherOID
		})
	}), err
}

// acquireName renames occupant if it has the name of change's table only as a remnant of another table.
// It may become the counterpart of change's table instead. renamed is the counterpart under the former name, or nil.
func (e tableNamer) acquireName(change *schema.TableChange, occupant, renamed *ddl.Table) error {
	oid := change.GetTableOID()
	// A copy can replace the rename of an independent table only.
	needsFreeName := renamed != nil && (change.Parent != nil || len(renamed.Ancestors) > 0 || renamed.PartitionStrategy != 0)
	if needsFreeName && occupant.Ownership.State != store.ObjectLocal {
		if err := tableClaimer(e).requireNoLaterRows(occupant); err != nil && !e.isOwnershipGranted(occupant.Name) {
			return err
		}
		return e.releaseName(occupant)
	}
	if occupant.Follows(oid) && (hasOtherRole(change, occupant) || e.isUncopiedRoot(change, occupant)) {
		return e.releaseName(occupant)
	}
	if e.isOwnershipGranted(occupant.Name) && !needsFreeName {
		return nil
	}
	if isMember, err := e.isMemberOfOtherTable(change, occupant); err != nil {
		return err
	} else if isMember {
		return e.releaseName(occupant)
	} else if needsFreeName {
		return e.requireFreeName(occupant.Name)
	}
	// Without records, as after a dump and restore, an owned table follows any table that is not new.
	isNew := change.Rows == schema.RowsCreated && occupant.Records[oid] == nil && occupant.Ownership.PublisherOID != oid
	if occupant.Ownership.State == store.ObjectLocal || change.Parent != nil && occupant.Follows(oid) {
		return nil
	}
	err := tableClaimer(e).requireNoLaterRows(occupant)
	if _, isFailure := errors.AsType[*failure.Error](err); isFailure && !occupant.Follows(oid) {
		return e.newRetiredNameError(occupant)
	} else if err != nil || occupant.Follows(oid) && !isNew || e.mode == config.SchemaChangesNone {
		return err
	}
	// The rows of an archive leave its name only on an operator's command.
	if !change.IsFullyPublished && change.Parent == nil && len(occupant.Ancestors) == 0 {
		return nil
	}
	// Ranges that have followed the former table's need not cover the rows of one that is partitioned otherwise.
	mayHaveSameKey := change.IsPartitioned && len(change.Partitions) == 0 || slices.ContainsFunc(change.Partitions, occupant.HasKeyOf)
	if change.Parent == nil && occupant.PartitionStrategy != 0 && !mayHaveSameKey {
		hasFollowed, err := tableClaimer(e).hasOwnedDescendant(occupant.OID)
		if err != nil {
			return err
		}
		if descendants, err := e.readDescendants(occupant.OID); err != nil {
			return err
		} else if hasFollowed || len(descendants) == 0 {
			return e.releaseName(occupant)
		}
	}
	usage, err := e.readUsage(occupant.OID)
	if err == nil {
		err = e.readCatalog()
	}
	if err != nil {
		return err
	}
	parent, _ := e.schema.findParent(oid)
	canJoinParent := parent == nil || occupant.CanShareColumns(change.After.Table, true)
	if (usage.IsCustomized || occupant.HasLocalStructure(change)) && occupant.CanSucceed(change) && canJoinParent && !e.catalog.NeedsKeyConversion(change.After) {
		if isReplaceable, err := e.canRenameOver(change, occupant, renamed); err != nil {
			return err
		} else if isReplaceable && usage.Dependent == "" {
			return e.releaseName(occupant)
		}
		return e.reuseTable(change, occupant, renamed)
	}
	return e.releaseName(occupant)
}

// canRenameOver reports whether no copy will fill occupant, and renamed, which may be nil, has its owner and all its grants.
func (e tableNamer) canRenameOver(change *schema.TableChange, occupant, renamed *ddl.Table) (canRename bool, err error) {
	if renamed == nil || e.header.Kind != entry.Copy || !slices.Contains(e.intersectedTables, change.GetTableOID()) || occupant.HasLocalStructure(change) {
		return false, nil
	}
	err = e.Store.Conn.QueryRow(e.SessionContext, `SELECT renamed.relowner = occupant.relowner AND coalesce(renamed.relacl, '{}') @> coalesce(occupant.relacl, '{}')
			AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1 AND NOT tgisinternal) AND NOT `+hasColumnGrantSQL+`
		FROM pg_class occupant, pg_class renamed WHERE occupant.oid = $1 AND renamed.oid = $2`, occupant.OID, renamed.OID).Scan(&canRename)
	return canRename, err
}

// newRetiredNameError refuses to take the name of a retired table that the subscriber may be using.
func (e tableNamer) newRetiredNameError(table *ddl.Table) error {
	e.schema.isRepairHarmless = true
	generator := &ddl.Generator{Catalog: ddl.NewCatalog()}
	generator.ReleaseName(table)
	return failure.New(failure.CodeSubscriberSchema, "it has rows that were written on the subscriber while it was outside the slice, or were restored since, "+
		"and the publisher has given its name to another table; empty it or rename it").WithTable(table.Name).WithRepairSQL(ddl.FormatScript(generator.Statements))
}

// reuseTable prepares a retired table for the rows of change's table. If a copy brings those in place of a rename,
// the table enters the slice anew, and renamed, which may be nil, is retired.
func (e tableNamer) reuseTable(change *schema.TableChange, table, renamed *ddl.Table) error {
	if change.Before != nil && change.Rows == schema.RowsCopied {
		change.Before, change.Removals, change.DroppedColumns, change.Members = nil, nil, nil, nil
		if renamed != nil {
			if err := tableClaimer(e).recordOwnership(renamed, store.ObjectRetired, change.GetTableOID()); err != nil {
				return err
			}
		}
	}
	if err := e.saveRetiredRows(table); err != nil {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.RetireDefinition(table, change.After) })
}

// hasOtherRole reports whether a table cannot serve after publish_via_partition_root was switched: it stores the
// rows that partitions now receive, or its inheritance children store those that it now receives.
func hasOtherRole(change *schema.TableChange, table *ddl.Table) bool {
	if change.Parent == nil {
		return !table.IsReplicated && table.PartitionStrategy == 0 && table.HasChildren
	}
	return change.Parent.IsPublished && table.IsReplicated && (table.PartitionStrategy == 0 || len(change.Partitions) > 0 && !slices.ContainsFunc(change.Partitions, table.HasKeyOf))
}

// isUncopiedRoot reports whether the Copy entry has created an ordinary table for the rows of a root that change makes a parent again.
func (e tableNamer) isUncopiedRoot(change *schema.TableChange, table *ddl.Table) bool {
	changed := e.schema.changedTables[change.GetTableOID()]
	return change.Parent != nil && change.Parent.IsPublished && changed != nil && changed.awaitsFirstCopy &&
		table.Ownership.State == store.ObjectCreated && table.PartitionStrategy == 0 && !table.HasChildren
}

// isMemberOfOtherTable reports whether occupant is a partition of a table that has received its rows, and that does
// not become a parent of change's table. The rows of the two would mix, and no change would correct the bound.
func (e tableNamer) isMemberOfOtherTable(change *schema.TableChange, occupant *ddl.Table) (bool, error) {
	isOtherPartition := slices.ContainsFunc(e.messageChanges, func(root *schema.TableChange) bool {
		return slices.ContainsFunc(root.Removals, func(removal schema.Removal) bool {
			return removal.FormerName == occupant.Name && removal.OID != change.GetTableOID()
		}) || slices.ContainsFunc(root.Partitions, func(partition schema.Partition) bool { return partition.FormerName == occupant.Name })
	})
	if change.Rows == schema.RowsDetached && !e.keepsPartitions() && !isOtherPartition {
		return false, nil // moveDetachedRows detaches it
	}
	if isMember, err := tableClaimer(e).isMember(occupant); !isMember || e.isFormerParent(change, occupant) {
		return false, err
	}
	for _, parent := range e.schema.listAncestors(change.GetTableOID()) {
		table, err := e.selectChanges(parent.change).readTable(parent.change)
		if err != nil || table != nil && occupant.IsPartitionOf(table) && table.Follows(parent.change.GetTableOID()) {
			return false, err
		}
	}
	hasSameAncestors, err := tableClaimer(e).hasPublisherAncestors(change, occupant)
	return (isOtherPartition || !hasSameAncestors) && err == nil, err
}

// isFormerParent reports whether occupant has been in the slice as a parent, and change only makes it receive the rows of its
// partitions. The parents above it then have no change.
func (e tableNamer) isFormerParent(change *schema.TableChange, occupant *ddl.Table) bool {
	oid := change.GetTableOID()
	if change.Parent != nil || occupant.PartitionStrategy == 0 || !occupant.Ownership.IsOwned() || occupant.Ownership.PublisherOID != oid {
		return false
	}
	isSame := func(partition schema.Partition) bool { return partition.OID == oid }
	return !slices.ContainsFunc(e.messageChanges, func(other *schema.TableChange) bool {
		return slices.ContainsFunc(other.Partitions, isSame) || other.Parent != nil && slices.ContainsFunc(other.Parent.FormerPartitions, isSame) ||
			slices.ContainsFunc(other.Removals, func(removal schema.Removal) bool { return removal.OID == oid })
	})
}

// tableUsage is what the subscriber's owner has built on a table.
type tableUsage struct {
	// Dependent describes an object that would follow the table to another name, or is "".
	Dependent string
	// Reader is Dependent without foreign keys.
	Reader       string
	IsCustomized bool
}

const hasColumnGrantSQL = "EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attacl IS NOT NULL AND NOT attisdropped)"

const tableUsageSQL = `
WITH marker AS (SELECT tableoid, oid FROM pg_policy WHERE polrelid = $1 AND polname = '` + ddl.InheritedPolicyName + `'),
dependents AS (
	SELECT pg_describe_object(classid, objid, 0) AS description, true AS is_reader FROM pg_depend
	WHERE refclassid = 'pg_class'::regclass AND refobjid = $1 AND classid IN ('pg_rewrite'::regclass, 'pg_proc'::regclass, 'pg_publication_rel'::regclass, 'pg_policy'::regclass)
		AND (classid, objid) NOT IN (TABLE marker)
	UNION ALL SELECT 'row security', true FROM pg_class WHERE oid = $1 AND relrowsecurity AND NOT EXISTS (TABLE marker)
	UNION ALL SELECT pg_describe_object(tableoid, oid, 0), false FROM pg_constraint WHERE confrelid = $1 AND conrelid <> $1 AND conparentid = 0)
SELECT coalesce((SELECT min(description) FROM dependents), ''), coalesce((SELECT min(description) FROM dependents WHERE is_reader), ''),
	EXISTS (TABLE dependents) OR relacl IS NOT NULL OR pg_get_userbyid(relowner) <> current_user
		OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1 AND NOT tgisinternal)
		OR ` + hasColumnGrantSQL + `
FROM pg_class WHERE oid = $1`

func (e tableNamer) readUsage(table pg.OID) (tableUsage, error) {
	rows, _ := e.Store.Conn.Query(e.SessionContext, tableUsageSQL, table) // CollectOneRow returns the error
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[tableUsage])
}

// releaseName renames a table of the subscription whose name another table needs. It keeps its rows and its parent.
func (e tableNamer) releaseName(table *ddl.Table) error {
	usage, err := e.readUsage(table.OID)
	if err != nil {
		return err
	}
	if usage.Dependent != "" {
		return newFollowingDependentError(table.Name, usage.Dependent).WithRepairSQL(getNameReleaseSQL(table))
	}
	e.schema.omitConstraints(table.Name)
	for _, parent := range e.schema.parents {
		parent.isNew = parent.isNew || parent.change.After.Table.Name == table.Name
	}
	if err = tableClaimer(e).recordOwnership(table, store.ObjectRetired, table.Ownership.PublisherOID); err != nil {
		return err
	}
	if err = e.Store.RecordRelease(e.SessionContext, table.OID); err != nil {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.ReleaseName(table) })
}

func newFollowingDependentError(name schema.TableName, dependent string) *failure.Error {
	return failure.New(failure.CodeSubscriberSchema, "another table of the publisher has taken its name, and %s would follow the former table to a new name; "+
		"define it again afterwards, or create the new table with it in the transaction of the rename", dependent).WithTable(name)
}

// omitConstraints keeps the end of the entry from adding the constraints of a changed table under a name that it has lost.
func (s *schemaState) omitConstraints(name schema.TableName) {
	if changed := s.tablesByName[name]; changed != nil && changed.change.After.Table.Name == name {
		changed.isEditable = false
	}
}

func getNameReleaseSQL(table *ddl.Table) string {
	generator := &ddl.Generator{}
	generator.ReleaseName(table)
	return ddl.FormatScript(generator.Statements)
}

// findNameOccupant returns TABLE or TYPE, the kind by which ALTER addresses an object that prevents a new table, or "".
func (e tableNamer) findNameOccupant(name schema.TableName) (kind string, err error) {
	err = e.Store.Conn.QueryRow(e.SessionContext, `SELECT coalesce(
		(SELECT 'TABLE' FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE (nspname, relname) = ($1, $2) AND relkind <> 'c'),
		(SELECT 'TYPE' FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE (nspname, typname) = ($1, $2) AND typelem = 0), '')`,
		name.Namespace, name.Name).Scan(&kind)
	return kind, err
}

// requireFreeName refuses a name that a local object has.
func (e tableNamer) requireFreeName(name schema.TableName) error {
	kind, err := e.findNameOccupant(name)
	if kind == "" {
		return err
	}
	return newOccupiedNameError(kind, name, "which cannot serve in its place")
}

// newOccupiedNameError reports a local object of the given kind that has the name of a published table.
func newOccupiedNameError(kind string, name schema.TableName, cause string) *failure.Error {
	return failure.New(failure.CodeSubscriberSchema, "its name belongs to an object of the subscriber's own, %s", cause).WithTable(name).
		WithRepairSQL(fmt.Sprintf("ALTER %s %s RENAME TO %s", kind, name.Quote(), pg.QuoteIdentifier("local_"+name.Name)))
}

// hasRemainingParent reports whether a table that the publisher has dropped is below a parent that still exists.
func (e tableNamer) hasRemainingParent(table *ddl.Table) bool {
	return slices.ContainsFunc(e.changes, func(change *schema.TableChange) bool {
		if change.Parent == nil || change.Before == nil || change.After == nil {
			return false
		}
		parent := e.catalog.Tables[change.Before.Table.Name]
		return parent != nil && slices.Contains(table.AncestorOIDs, parent.OID)
	})
}
