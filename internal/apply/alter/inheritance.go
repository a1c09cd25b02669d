package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Inheritance between tables of the slice is followed like partitioning: a link is removed before the entry's rows
// and column changes, and added after them.

// removeInheritance separates child from the parents that change has removed, and remembers its other links.
func (e tableDetacher) removeInheritance(change *schema.TableChange, child *ddl.Table) error {
	if e.schema.inheritance == nil {
		e.schema.inheritance = map[pg.OID][]schema.Inheritance{}
	}
	oid := change.GetTableOID()
	earlierLinks := e.schema.inheritance[oid]
	delete(e.schema.inheritance, oid)
	for _, link := range change.Inheritance {
		if link.State != schema.LinkRemoved {
			for _, earlier := range earlierLinks {
				if earlier.ParentOID == link.ParentOID && (earlier.State == schema.LinkAdded || link.State == schema.LinkKept) {
					link.State = earlier.State
				}
			}
			e.schema.inheritance[oid] = append(e.schema.inheritance[oid], link)
			continue
		}
		if !child.Follows(oid) || e.keepsPartitions() || !change.IsFullyPublished {
			continue
		}
		var isLinked bool
		err := e.Store.Conn.QueryRow(e.SessionContext, "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = $1 AND inhparent = to_regclass($2))",
			child.OID, link.Parent.Quote()).Scan(&isLinked)
		if isLinked {
			err = e.runSQL((&ddl.Table{Name: child.Name, Ancestors: []string{link.Parent.Quote()}}).GetDetachSQL())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeAllInheritance is removeInheritance for changes whose tables have their new names.
func (e tableDetacher) removeAllInheritance(changes []*schema.TableChange) error {
	for _, change := range changes {
		if len(change.Inheritance) == 0 {
			continue
		}
		child, err := e.selectChanges(change).readTable(change)
		if err == nil {
			err = e.removeInheritance(change, child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addInheritance adds a link of a changed table, unless the subscriber's owner has prepared both tables as independent ones.
func (e partitionEditor) addInheritance(changed *changedTable, link schema.Inheritance) error {
	name := changed.change.After.Table.Name
	if renamed := e.schema.changedTables[link.ParentOID]; renamed != nil {
		link.Parent = renamed.change.After.Table.Name
	}
	tables, err := e.readTables(name, link.Parent)
	child, parent := tables[name], tables[link.Parent]
	if !child.Follows(changed.change.GetTableOID()) || !parent.Follows(link.ParentOID) || slices.Contains(child.AncestorOIDs, parent.OID) {
		return err
	}
	isCreated := child.Ownership.State == store.ObjectCreated || child.IsUnrecordedCreation() && !child.IsPartition
	isExpected := isCreated || parent.Ownership.State == store.ObjectCreated || parent.HasChildren || changed.change.Rows == schema.RowsKept
	// The applier has created the child from the change log of release 0.2.0 or earlier, and so without its parent.
	if link.State == schema.LinkDiscovered && isCreated && parent.PartitionStrategy == 0 {
		link.State = schema.LinkAdded
	}
	switch {
	case link.State != schema.LinkAdded || !isExpected:
		return nil
	case parent.PartitionStrategy != 0:
		return failure.New(failure.CodeSubscriberSchema, "the subscriber's %s would lack its rows, and is partitioned otherwise than the publisher's; "+
			"replace that parent with an ordinary table, or remove it from the publications and run `pgfanout resync`", parent.Name).WithTable(name)
	}
	if err = e.Store.MarkFollowedChild(e.SessionContext, child.OID); err != nil {
		return err
	}
	if err = e.relaxUnpublishedColumns(parent, child); err != nil {
		return err
	}
	return e.attachPartition(parent, schema.Partition{OID: changed.change.GetTableOID(), Name: name}, child)
}

// leaveFormerRoot separates a detached table from the published root that it inherits from on the subscriber.
func (e tableDetacher) leaveFormerRoot(change *schema.TableChange, table *ddl.Table) error {
	for _, root := range e.messageChanges {
		if table.IsPartition || len(table.Ancestors) == 0 || !slices.ContainsFunc(root.Removals, func(removal schema.Removal) bool { return removal.OID == change.GetTableOID() }) {
			continue
		}
		parent, err := e.selectChanges(root).readTable(root)
		if parent == nil || parent.OID != table.AncestorOIDs[0] {
			return err
		}
		return e.runSQL(table.GetDetachSQL())
	}
	return nil
}

// separateRemainingChildren precedes the DROP TABLE of dropped. The publisher has separated the other tables of the slice from
// those, but their changes follow later, and one that has become a partition below a published root has none.
func (e tableDetacher) separateRemainingChildren(dropped []*ddl.Table) error {
	for _, parent := range dropped {
		if !parent.HasChildren || parent.PartitionStrategy != 0 {
			continue
		}
		descendants, err := e.readDescendants(parent.OID)
		if err != nil {
			return err
		}
		ownerships, err := tableClaimer(e).readOwnerships(descendants)
		for name, child := range descendants {
			if err == nil && child.IsDirect && ownerships[child.OID].State != store.ObjectLocal && !slices.ContainsFunc(dropped, func(table *ddl.Table) bool { return table.OID == child.OID }) {
				err = e.runSQL((&ddl.Table{Name: name, Ancestors: []string{parent.Name.Quote()}}).GetDetachSQL())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// relaxUnpublishedColumns drops NOT NULL from the replicated columns of parent that its new child lacks, and so never receives.
func (e partitionEditor) relaxUnpublishedColumns(parent, child *ddl.Table) (err error) {
	for _, column := range parent.Columns {
		if err == nil && column.IsNotNull && !column.HasDefault && parent.IsColumnReplicated(&column) && child.FindColumn(column.Name) == nil {
			// From PostgreSQL 18, parent can have a constraint of its own besides the inherited one.
			action := " ALTER COLUMN " + pg.QuoteIdentifier(column.Name) + " DROP NOT NULL"
			err = e.runSQL("ALTER TABLE " + column.Owner + action + "; ALTER TABLE " + parent.Name.Quote() + action)
		}
	}
	return err
}
