package alter

import (
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// No change lists an unpublished parent as a partition, because its bound and its ancestors are outside the slice.
// Its schema.Parent.AncestorOIDs show which of the subscriber's attachments above it are still the publisher's.

// listAncestorOIDs returns the OIDs of all ancestors of a table of the publisher, from the nearest.
func (s *schemaState) listAncestorOIDs(oid pg.OID) (oids []pg.OID) {
	highest := s.parents[oid]
	for _, highest = range s.listAncestors(oid) {
		oids = append(oids, highest.change.GetTableOID())
	}
	if highest == nil {
		return nil
	}
	return append(oids, highest.change.Parent.AncestorOIDs...)
}

// findUnlistedParent returns the publisher's parent of the table oid if oid is an unpublished parent or above one, and otherwise 0.
func (s *schemaState) findUnlistedParent(oid pg.OID) pg.OID {
	for lowestOID, lowest := range s.parents {
		path := append([]pg.OID{lowestOID}, lowest.change.Parent.AncestorOIDs...)
		if index := slices.Index(path[:len(path)-1], oid); index >= 0 {
			return path[index+1]
		}
	}
	return 0
}

// isUnlistedPartition takes two tables of the subscriber. It reports whether child is unpublished, has tables of the slice below it,
// and is a partition of parent on the publisher.
func (s *schemaState) isUnlistedPartition(parent, child *ddl.Table) bool {
	parentOID := s.findUnlistedParent(child.Ownership.PublisherOID)
	return parentOID != 0 && parent.Follows(parentOID)
}

// isAboveUnpublishedParent reports whether the publisher's table oid is outside the slice, but has tables of the slice below its partitions.
func (s *schemaState) isAboveUnpublishedParent(oid pg.OID) bool {
	for _, parent := range s.parents {
		if slices.Contains(parent.change.Parent.AncestorOIDs, oid) {
			return true
		}
	}
	return false
}

// hasListedDescendant reports whether a parent lists one of the tables below the subscriber's table.
func (e tableClaimer) hasListedDescendant(table *ddl.Table) (bool, error) {
	descendants, err := e.readDescendants(table.OID)
	return slices.ContainsFunc(slices.Collect(maps.Keys(descendants)), e.schema.isListedPartition), err
}

// retireFormerRoot retires table if it has received the rows of a parent that is now unpublished, and cannot have the partitions that stay in the slice.
func (e tableClaimer) retireFormerRoot(parent *parentTable, table *ddl.Table) (isRetired bool, err error) {
	oid := parent.change.GetTableOID()
	if parent.change.Parent.IsPublished || !table.IsReplicated || !table.Follows(oid) || slices.ContainsFunc(parent.partitions, table.HasKeyOf) {
		return false, nil
	}
	if isWritten, err := e.hasListedDescendant(table); isWritten || err != nil {
		return false, err
	}
	if err = e.retireDepartedMembers(parent.change.Parent, table); err != nil {
		return false, err
	}
	if version := parent.change.GetFormerTarget(); version != nil {
		return true, e.retireDepartedTable(table, &schema.TableChange{Before: version, StillExists: true})
	}
	return true, e.recordOwnership(table, store.ObjectRetired, oid)
}

// hasPublisherAncestors reports whether member, whose rows have arrived through an ancestor, can be the table of change: no record of it or of
// an ancestor contradicts the publisher's tree, and each ancestor that has received rows is the publisher's at that level.
func (e tableClaimer) hasPublisherAncestors(change *schema.TableChange, member *ddl.Table) (bool, error) {
	oid := change.GetTableOID()
	if change.Rows == schema.RowsCreated || change.Parent != nil && change.Parent.IsNew || member.Ownership.PublisherOID != 0 && !member.Follows(oid) {
		return false, nil
	}
	expectedOIDs := e.schema.listAncestorOIDs(oid)
	for level, ancestorOID := range member.AncestorOIDs {
		ancestor, err := tableDetacher(e).readTableByOID(ancestorOID)
		if ancestor == nil {
			return false, err
		}
		var expectedOID pg.OID
		if level < len(expectedOIDs) {
			expectedOID = expectedOIDs[level]
		}
		if ancestor.Ownership.State != store.ObjectLocal && (expectedOID == 0 || !ancestor.Follows(expectedOID)) {
			return false, nil
		}
		if expected := e.schema.parents[expectedOID]; expected != nil && expected.change.After.Table.Name != ancestor.Name {
			return false, nil
		}
	}
	return true, nil
}

// restoreAncestors attaches an unpublished parent and the tables above it, if they were detached although the publisher has them there.
func (e partitionEditor) restoreAncestors(parent *parentTable) error {
	for range parent.change.Parent.AncestorOIDs {
		root, err := e.readParent(parent)
		if root != nil && root.IsPartition {
			root, err = tableDetacher(e).readTableByOID(root.AncestorOIDs[len(root.AncestorOIDs)-1])
		}
		if root == nil {
			return err
		}
		if isAttached, err := e.restoreAttachment(root); err != nil {
			return err
		} else if !isAttached {
			break
		}
	}
	return e.claimAncestors(parent)
}

// claimAncestors takes the retired tables above an unpublished parent, because the subscription writes rows of them again.
func (e partitionEditor) claimAncestors(parent *parentTable) error {
	expectedOIDs := parent.change.Parent.AncestorOIDs
	if len(expectedOIDs) == 0 {
		return nil
	}
	table, err := e.readParent(parent)
	if table == nil {
		return err
	}
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, table.AncestorOIDs...)
	for oid, ownership := range ownerships {
		if err == nil && ownership.State == store.ObjectRetired && slices.Contains(expectedOIDs, ownership.PublisherOID) {
			err = tableClaimer(e).recordClaim(&ddl.Table{OID: oid}, ownership.PublisherOID)
		}
	}
	return err
}

// restoreAttachment gives table its former parent and bound, if it still has that parent on the publisher.
func (e partitionEditor) restoreAttachment(table *ddl.Table) (isAttached bool, err error) {
	attachment, err := e.Store.ReadFormerAttachment(e.SessionContext, table.OID)
	if attachment.ParentOID == 0 {
		return false, err
	}
	parent, err := tableDetacher(e).readTableByOID(attachment.ParentOID)
	if expectedOID := e.schema.findUnlistedParent(table.Ownership.PublisherOID); expectedOID == 0 || !parent.Follows(expectedOID) {
		return false, err
	}
	partition := schema.Partition{OID: table.Ownership.PublisherOID, Name: table.Name}
	err = e.runAttachment(parent, partition, table, parent.FormatAttachment(table.Name, attachment.BoundSQL))
	if refusal, isFailure := errors.AsType[*failure.Error](err); isFailure {
		refusal.Cause += "; its bound is outside the slice, so if the publisher has changed that, attach it with the new one instead"
	}
	return err == nil, err
}
