package alter

import (
	"slices"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// tableClaimer decides and records which tables the subscription owns.
type tableClaimer struct{ *ddlRunner }

// findOwnTable returns the subscriber's table, or nil if it is missing or has rows from elsewhere; a row
// change or the copy then reports that. It empties the table of one whose rows all follow.
func (e tableClaimer) findOwnTable(change *schema.TableChange) (*ddl.Table, error) {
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
	isMember := change.Rows == schema.RowsDetached && table.IsPartition
	needsEmptyTable := change.Rows == schema.RowsCreated || change.Rows == schema.RowsDetached && !isMember
	if table.Ownership.State == store.ObjectLocal && !isMember {
		if isClaimable, err := e.isClaimable(change, table, needsEmptyTable); !isClaimable {
			return nil, err
		}
	}
	if needsEmptyTable {
		err = e.emptyTable(change, table)
	}
	// A copy records its tables once it has checked their rows.
	if err == nil && (needsEmptyTable || isMember) {
		err = e.recordClaim(table, change.GetTableOID())
	}
	return table, err
}

// isClaimable reports whether the subscription may take a local table. It returns an error unless a later row
// change or copy will report the cause.
func (e tableClaimer) isClaimable(change *schema.TableChange, table *ddl.Table, needsEmptyTable bool) (bool, error) {
	// The copy would first advise adding the missing columns to the local table.
	if needsEmptyTable || e.header.Kind == entry.Copy && !e.isOwnershipGranted(table.Name) && !table.HasAllColumns(change.After.Table) {
		located, err := target.Locate(e.SessionContext, e.Store.Conn, table.Name)
		if err == nil {
			err = e.RequireReplaceable(located)
		}
		if err != nil {
			return false, err
		}
	} else if e.isCopyRequested(table.Name) {
		return true, nil
	} else if isMember, err := e.isMember(table); err != nil {
		return false, err
	} else if isMember {
		err = e.claimMember(table, change.GetTableOID())
		return err == nil, err
	} else if hasRows, err := e.hasMatchingRows(table, "true"); hasRows || err != nil {
		return false, err
	}
	refusal, err := e.findClaimRefusal(change, table)
	if refusal != nil {
		return false, refusal
	}
	return err == nil, err
}

// claimMember takes a partition whose rows have arrived through an ancestor so far. A copy may replace them if it
// may replace the ancestor's, even once the partition is detached.
func (e tableClaimer) claimMember(table *ddl.Table, publisherOID pg.OID) error {
	located, err := target.Locate(e.SessionContext, e.Store.Conn, table.Name)
	if err != nil {
		return err
	}
	guard, err := e.FindGuard(located, true)
	if guard == nil && err == nil {
		err = e.Store.AddTables(e.SessionContext, table.Name)
	}
	if err != nil {
		return err
	}
	return e.recordClaim(table, publisherOID)
}

// findClaimRefusal returns nil if an operator has evidently prepared a local table for that of a change. Any role
// of the publisher that can create a table can choose its name, so the name is no evidence.
func (e tableClaimer) findClaimRefusal(change *schema.TableChange, table *ddl.Table) (*failure.Error, error) {
	refuse := func(cause string) *failure.Error {
		if change.Parent == nil {
			cause += "; `pgfanout resync " + e.SubscriptionName + " --table` hands it to the subscription"
		}
		return newOccupiedNameError("TABLE", table.Name, cause)
	}
	isOwnershipGranted := e.isOwnershipGranted(table.Name)
	if isOwnershipGranted && change.Parent == nil {
		return nil, nil
	}
	if hasRows, err := e.isInLocalHierarchy(table); err != nil {
		return nil, err
	} else if hasRows {
		return refuse("which belongs to a table with local rows"), nil
	}
	if isOwnershipGranted || change.IsListed {
		return nil, nil
	}
	after := change.After.Table
	sharedCount := len(slices.DeleteFunc(slices.Clone(after.Columns), func(column schema.Column) bool { return table.FindColumn(column.Name) == nil }))
	localCount, missingCount := len(table.Columns)-sharedCount, len(after.Columns)-sharedCount
	hasDescriptor := change.Parent == nil || change.Parent.IsPublished
	if hasDescriptor && (localCount > sharedCount || localCount > 0 && missingCount >= sharedCount && e.mode != config.SchemaChangesNone) {
		return refuse("which has other columns"), nil
	}
	if isTrusted, err := e.Store.IsOwnerTrusted(e.SessionContext, table.OID); isTrusted || err != nil {
		return nil, err
	}
	return refuse("whose owner has no replicated table, and has granted nothing to the applier's role"), nil
}

// isInLocalHierarchy reports whether the topmost ancestor of a table, or the table itself, has rows and no table
// of the subscription below it.
func (e tableClaimer) isInLocalHierarchy(table *ddl.Table) (hasRows bool, err error) {
	rootSQL, rootOID := table.Name.Quote(), table.OID
	if count := len(table.Ancestors); count > 0 {
		rootSQL, rootOID = table.Ancestors[count-1], table.AncestorOIDs[count-1]
	}
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, rootOID)
	if err != nil || ownerships[rootOID].IsOwned() {
		return false, err
	}
	if isProvided, err := e.hasOwnedDescendant(rootOID); isProvided || err != nil {
		return false, err
	}
	// The applier's role may have privileges on the leaves alone.
	err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT has_table_privilege($1::oid, 'SELECT')", rootOID).Scan(&hasRows)
	if hasRows {
		err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT pgfanout.has_matching_rows($1::oid, $2)", rootOID, "SELECT FROM "+rootSQL).Scan(&hasRows)
	}
	return hasRows, err
}

// recordClaim makes an existing table the counterpart of a table of the publisher.
func (e tableClaimer) recordClaim(table *ddl.Table, publisherOID pg.OID) error {
	if table.Ownership.IsOwned() && table.Ownership.PublisherOID == publisherOID {
		return nil
	}
	return e.recordOwnership(table, store.ObjectProvided, publisherOID)
}

// recordOwnership keeps an existing retirement, because a later one would hide the rows that the subscriber has written since.
func (e tableClaimer) recordOwnership(table *ddl.Table, state store.ObjectState, publisherOID pg.OID) error {
	switch {
	case state == store.ObjectRetired && table.Ownership.State == store.ObjectRetired:
		return nil
	case state == store.ObjectRetired:
		return e.retireTable(table, publisherOID)
	}
	table.Ownership = store.Ownership{State: state, PublisherOID: publisherOID}
	return e.Store.RecordOwnership(e.SessionContext, store.ClassRelation, table.OID, table.Ownership)
}

// findTableGuard returns nil if the stream may replace all rows that it has written to a fully published table.
func (e tableClaimer) findTableGuard(table *ddl.Table) (*copier.Guard, error) {
	located, err := target.Locate(e.SessionContext, e.Store.Conn, table.Name)
	if err != nil {
		return nil, err
	}
	guard, err := e.FindGuard(located, true)
	if guard == nil || guard.Failure.Code == failure.CodeForeignRows {
		return nil, err
	}
	return guard, nil
}

// emptyTable removes the rows that a table has from an earlier time in the slice, or from its predecessor.
func (e tableClaimer) emptyTable(change *schema.TableChange, table *ddl.Table) error {
	if hasRows, err := e.hasMatchingRows(table, "true"); !hasRows {
		return err
	}
	switch isSameTable := table.Records[change.GetTableOID()] != nil || table.Ownership.PublisherOID == change.GetTableOID(); {
	case !change.IsFullyPublished:
		return failure.New(failure.CodeCopyRequired, "it is new on the publisher but has rows on the subscriber; they are not deleted automatically, "+
			"because not all changes are published: move them to another table, or replace them").WithTable(table.Name).WithRepairSQL(getNameReleaseSQL(table))
	case isSameTable && change.Rows == schema.RowsCreated:
		// SET LOGGED is a rewrite, in which rows keep their subscriber-only columns.
		change.Removals = []schema.Removal{{Kind: schema.RemovalRewritten, Partition: table.Name, Bound: &schema.Bound{}}}
		return nil
	case isSameTable && table.HasLocalValues(change):
		return e.requestCopy(change, "it was detached, and its rows have subscriber-only columns")
	}
	return e.executeWrite(table, "DELETE FROM "+table.GetSQLName()+" WHERE true")
}

// readOwnerships returns the records of those descendants that are not local.
func (e tableClaimer) readOwnerships(descendants map[schema.TableName]ddl.Descendant) (map[pg.OID]store.Ownership, error) {
	var oids []pg.OID
	for _, descendant := range descendants {
		oids = append(oids, descendant.OID)
	}
	return e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, oids...)
}

func (e tableClaimer) hasOwnedDescendant(table pg.OID) (bool, error) {
	descendants, err := e.readDescendants(table)
	if err != nil {
		return false, err
	}
	owned, err := e.readOwnerships(descendants)
	return len(owned) > 0, err
}

// adoptParents records the existing parents to which an operator has attached tables of the subscription.
func (e tableClaimer) adoptParents() error {
	for _, change := range e.changes {
		if change.Parent == nil || change.Before == nil {
			continue
		}
		table := e.catalog.Tables[change.Before.Table.Name]
		if table == nil || table.Ownership.State != store.ObjectLocal {
			continue
		}
		isProvided, err := e.hasOwnedDescendant(table.OID)
		if isProvided {
			err = e.recordOwnership(table, store.ObjectProvided, change.GetTableOID())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isMember reports whether a table is a partition below one that receives rows.
func (e tableClaimer) isMember(table *ddl.Table) (bool, error) {
	if !table.IsPartition {
		return false, nil
	}
	records, err := e.Store.ReadTableRecords(e.SessionContext, table.AncestorOIDs...)
	return slices.ContainsFunc(table.AncestorOIDs, func(oid pg.OID) bool { return records[oid].IsReplicated }), err
}

// retireMember retires the subscriber's partition that has the name of a removed one. Under schema_changes = "all"
// it drops it if it is empty.
func (e tableClaimer) retireMember(root *ddl.Table, removal schema.Removal) error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	partition := e.catalog.Tables[removal.FormerName]
	if partition == nil || !partition.IsPartitionOf(root) {
		return nil
	}
	isSuccessor := func(member schema.Partition) bool {
		return member.OID == partition.Ownership.PublisherOID && member.OID != removal.OID
	}
	if slices.ContainsFunc(e.changes, func(change *schema.TableChange) bool { return slices.ContainsFunc(change.Partitions, isSuccessor) }) {
		return nil // repair SQL has created it
	}
	if err := e.retireTable(partition, removal.OID); err != nil {
		return err
	} else if e.mode != config.SchemaChangesAll {
		return partitionEditor(e).detachRestrictiveMember(partition, removal)
	}
	if hasRows, err := e.hasMatchingRows(partition, "true"); hasRows || err != nil {
		return err
	}
	return e.runOptional(func(g *ddl.Generator) { g.DropPartition(partition) })
}
