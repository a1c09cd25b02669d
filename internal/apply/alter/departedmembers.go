package alter

import (
	"maps"
	"slices"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A member needs no record while its root receives its rows. Once that ends, each one leaves the slice and returns on its own.

// retireMembers retires the partitions below root that leave the slice, so that they give way when they return or
// have a successor. It claims those that stay in the slice, and must precede the retirement of root.
func (e tableClaimer) retireMembers(root *ddl.Table, members []schema.Partition, tables map[schema.TableName]*ddl.Table) (err error) {
	if len(members) == 0 {
		return nil
	}
	targetNames := map[pg.OID]schema.TableName{}
	for _, change := range e.messageChanges {
		if change.After != nil && change.Parent == nil {
			targetNames[change.GetTableOID()] = change.After.Table.Name
		}
	}
	for _, member := range members {
		switch table := tables[member.Name]; {
		case err != nil || table == nil || !table.IsPartitionOf(root):
		case targetNames[member.OID] == member.Name:
			err = e.claimMember(table, member.OID)
		case e.schema.isAboveUnpublishedParent(member.OID) && e.schema.parents[member.OID] == nil:
			err = e.recordClaim(table, member.OID)
		default:
			err = e.retireTable(table, member.OID)
		}
	}
	return err
}

// retireDepartedMembers takes the subscriber's table of a parent.
func (e tableClaimer) retireDepartedMembers(parent *schema.Parent, table *ddl.Table) error {
	if len(parent.DepartedMembers) == 0 {
		return nil
	}
	tables, err := e.readPartitions(parent.DepartedMembers)
	if err != nil {
		return err
	}
	return e.retireMembers(table, parent.DepartedMembers, tables)
}

// recordRetiredMembers precedes the detachment of a partition. Only its ancestors show so far that the rows of the retired
// members among it and its descendants are replicated.
func (e tableClaimer) recordRetiredMembers(partition *ddl.Table) error {
	if isMember, err := e.isMember(partition); !isMember {
		return err
	}
	descendants, err := e.readDescendants(partition.OID)
	if err != nil {
		return err
	}
	tables, err := e.readTables(append(slices.Collect(maps.Keys(descendants)), partition.Name)...)
	var names []schema.TableName
	for _, table := range tables {
		if table.Ownership.State != store.ObjectRetired || table.IsReplicated || e.schema.parents[table.Ownership.PublisherOID] != nil {
			continue
		}
		if guard, err := e.findTableGuard(table); err != nil {
			return err
		} else if guard == nil {
			names = append(names, table.Name)
		}
	}
	if len(names) == 0 {
		return err
	}
	return e.Store.AddTables(e.SessionContext, names...)
}

// listReturningMembers returns the subscriber's retired tables of the partitions of a root that enters the slice.
func (e tableClaimer) listReturningMembers(change *schema.TableChange) (members []*ddl.Table, err error) {
	if change.Before != nil || change.Rows != schema.RowsCopied || len(change.Partitions) == 0 {
		return nil, nil
	}
	tables, err := e.readPartitions(change.Partitions)
	for _, partition := range change.Partitions {
		if table := tables[partition.Name]; table != nil && table.Ownership == (store.Ownership{State: store.ObjectRetired, PublisherOID: partition.OID}) {
			members = append(members, table)
		}
	}
	return members, err
}

// requireUnwrittenMembers refuses an entering root whose copy would replace what the subscriber has written to a leaf outside the slice.
// A retired root has that check itself.
func (e tableClaimer) requireUnwrittenMembers(change *schema.TableChange, root *ddl.Table) error {
	if root.PartitionStrategy == 0 || root.Ownership.State == store.ObjectRetired || e.isOwnershipGranted(root.Name) {
		return nil
	}
	members, err := e.listReturningMembers(change)
	for _, member := range members {
		if isReadable, err := e.canReadTable(member.OID); err != nil {
			return err
		} else if !isReadable || member.PartitionStrategy != 0 {
			continue
		}
		if hasRows, err := e.hasLaterRows(member.OID); err != nil {
			return err
		} else if hasRows {
			return copier.NewRetirementGuard(e.Store.ID, member.OID, root.Name).Failure
		}
		if !root.IsReplicated && !root.Ownership.IsOwned() {
			continue
		}
		if names, err := rowRemover(e).listFilledLocalColumns(change, member, "true"); err != nil {
			return err
		} else if names != nil {
			return failure.New(failure.CodeForeignRows, "it is not empty on the subscriber, and keys of %s may have changed outside the slice, "+
				"so a copy could give the values of the subscriber-only columns %s to other rows", member.Name, ddl.JoinIdentifiers(names)).WithTable(root.Name)
		}
	}
	return err
}

// canReadTable is false for a partition if the applier's role has privileges on its root alone.
func (e tableClaimer) canReadTable(table pg.OID) (isReadable bool, err error) {
	err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(oid) "+
		"FROM pg_class WHERE oid = $1", table).Scan(&isReadable)
	return isReadable, err
}

// listUnwrittenPartitions returns the retired tables among root and its descendants that the subscriber has not written.
// renewRetirements takes them after DDL that may rewrite them.
func (e tableClaimer) listUnwrittenPartitions(root pg.OID) ([]pg.OID, error) {
	oids, _, err := e.inspectRetiredTables(root)
	return oids, err
}

// inspectRetiredTables returns the result of listUnwrittenPartitions, and whether the subscriber has written any other retired table there.
func (e tableClaimer) inspectRetiredTables(root pg.OID) (oids []pg.OID, isWritten bool, err error) {
	descendants, err := e.readDescendants(root)
	if err != nil {
		return nil, false, err
	}
	candidates := []pg.OID{root}
	for _, descendant := range descendants {
		candidates = append(candidates, descendant.OID)
	}
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, candidates...)
	for oid, ownership := range ownerships {
		if ownership.State != store.ObjectRetired {
			continue
		}
		if isReadable, err := e.canReadTable(oid); err != nil {
			return nil, false, err
		} else if !isReadable {
			continue
		}
		if hasRows, err := e.hasLaterRows(oid); err != nil {
			return nil, false, err
		} else if hasRows {
			isWritten = true
		} else {
			oids = append(oids, oid)
		}
	}
	return oids, isWritten, err
}

// claimReturningMembers takes the results of listReturningMembers that are attached below root, and so receive its rows.
func (e tableClaimer) claimReturningMembers(change *schema.TableChange, root *ddl.Table) error {
	members, err := e.listReturningMembers(change)
	for _, member := range members {
		if err == nil && member.IsPartitionOf(root) {
			err = e.recordClaim(member, member.Ownership.PublisherOID)
		}
	}
	return err
}
