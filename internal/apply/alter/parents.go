package alter

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// A parent is a partitioned table of the publisher whose partitions are tables of the slice. Its change lists all
// of them with their bounds. The applier detaches former partitions before the entry's rows, in this file, and
// attaches those that are missing after them, in attach.go.

// parentTable is the last state of a parent in the current entry.
type parentTable struct {
	change     *schema.TableChange // without Partitions, so that its catalog does not include them
	partitions []schema.Partition  // sorted by OID
	baseline   *schema.SliceTable  // its first state in the entry, which the subscriber's constraints have followed
	isNew      bool                // the entry has created it on the publisher, published it without leaves, or renamed a table to free its name
	// hasNoPreparedRows caches the query of mayGetRowsThroughRoot.
	hasNoPreparedRows *bool
}

// trackParent takes the partitions from a change that has a Parent and an After.
func (s *schemaState) trackParent(change *schema.TableChange) {
	if s.parents == nil {
		s.parents = map[pg.OID]*parentTable{}
	}
	earlier := s.parents[change.GetTableOID()]
	withoutPartitions := *change
	withoutPartitions.Partitions = nil
	parent := &parentTable{&withoutPartitions, change.Partitions, cmp.Or(change.Before, change.After), change.Parent.IsNew || change.Parent.EntersEmpty, nil}
	if earlier != nil {
		parent.baseline, parent.isNew = earlier.baseline, parent.isNew || earlier.isNew
	}
	s.parents[change.GetTableOID()] = parent
}

// findParent returns the parent that lists a table of the publisher, or nil.
func (s *schemaState) findParent(oid pg.OID) (*parentTable, schema.Partition) {
	for _, parent := range s.parents {
		if index, exists := slices.BinarySearchFunc(parent.partitions, oid, func(p schema.Partition, oid pg.OID) int { return cmp.Compare(p.OID, oid) }); exists {
			return parent, parent.partitions[index]
		}
	}
	return nil, schema.Partition{}
}

// listAncestors returns the parents above a table of the publisher, from the nearest.
func (s *schemaState) listAncestors(oid pg.OID) (ancestors []*parentTable) {
	for parent, _ := s.findParent(oid); parent != nil && !slices.Contains(ancestors, parent); parent, _ = s.findParent(parent.change.GetTableOID()) {
		ancestors = append(ancestors, parent)
	}
	return ancestors
}

// isInChangedTree reports whether the entry may have locked a table by attaching or detaching it or a sibling.
func (s *schemaState) isInChangedTree(source *schema.Table) bool {
	parent, _ := s.findParent(source.OID)
	return parent != nil || slices.Contains(s.detachedNames, source.Name)
}

// readParent returns the subscriber's table that follows a parent. Either may be nil.
func (e partitionEditor) readParent(parent *parentTable) (*ddl.Table, error) {
	if parent == nil {
		return nil, nil
	}
	table, err := e.selectChanges(parent.change).readTable(parent.change)
	if !table.Follows(parent.change.GetTableOID()) {
		return nil, err
	}
	return table, nil
}

// applyParentChange precedes the changes of the partitions.
func (e partitionEditor) applyParentChange(parent *parentTable) error {
	change := parent.change
	table, err := e.readTable(change)
	if table == nil {
		return err
	}
	if isRetired, err := tableClaimer(e).retireFormerRoot(parent, table); isRetired || err != nil {
		return err
	}
	// No stream has named the former partitions of a parent that is new, returns to the slice, or is copied anew.
	isHistoryUnknown := change.Parent.IsNew || table.Ownership.State == store.ObjectRetired || e.getSettings().Generation == 0
	if isOwned, err := e.claimParent(parent, table); !isOwned {
		return err
	}
	if table, err = e.leaveFormerParent(change, table, isHistoryUnknown); err != nil {
		return err
	}
	if change.Before == nil && !isHistoryUnknown {
		if err = e.detachRemovedMembers(parent, table); err != nil {
			return err
		}
	}
	if err = tableClaimer(e).retireDepartedMembers(change.Parent, table); err != nil {
		return err
	}
	// Below an unpublished parent, a partition outside the slice stays until another one needs its range.
	detachesUnlisted := isHistoryUnknown && (change.Parent.IsPublished || change.Parent.IsNew || e.getSettings().Generation == 0 ||
		slices.ContainsFunc(parent.partitions, func(partition schema.Partition) bool { return partition.Values.IsDefault }))
	if err = e.detachFormerPartitions(parent, table, detachesUnlisted); err != nil || !change.Parent.IsPublished {
		return err
	}
	hasLeaf, err := ddl.HasLeaf(e.SessionContext, e.Store.Conn, table.OID)
	if err != nil {
		return err
	}
	// The changes of attached partitions alter the columns of the whole tree.
	if hasLeaf || len(table.Ancestors) > 0 && e.hasAlteringRelative(parent) {
		return e.runOptional(func(g *ddl.Generator) { g.RetireParentConstraints(change) })
	}
	if err = columnEditor(e).nameColumns(change, &changedTable{}); err != nil {
		return err
	}
	if err = columnEditor(e).convertRemainingColumns(change); err != nil {
		return err
	}
	return e.recordParentColumns(change)
}

// hasAlteringRelative reports whether the message changes a published ancestor of parent, or an existing leaf of the same tree.
func (e partitionEditor) hasAlteringRelative(parent *parentTable) bool {
	return slices.ContainsFunc(e.schema.listAncestors(parent.change.GetTableOID()), func(ancestor *parentTable) bool {
		return ancestor.change.Parent.IsPublished || slices.ContainsFunc(e.messageChanges, func(change *schema.TableChange) bool {
			return change.Parent == nil && change.Before != nil && !change.HasNewParent && slices.Contains(e.schema.listAncestors(change.GetTableOID()), ancestor)
		})
	})
}

// recordParentColumns marks the columns of a parent as replicated, so that they are retired like those of a leaf.
func (e partitionEditor) recordParentColumns(change *schema.TableChange) error {
	table, err := e.readTable(change)
	if err != nil {
		return err
	}
	numbers := store.ColumnNumbers{}
	for _, published := range change.After.Table.Columns {
		if column := table.FindColumn(published.Name); column != nil {
			numbers[published.Number] = column.Number
		}
	}
	if len(numbers) == 0 {
		return nil
	}
	return e.executeSQL(e.Store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), numbers))
}

// claimParent takes a local table only if it has tables of the subscription below it, or could be claimed as a leaf.
// If it is empty but cannot take the partitions, it gives way to a new parent.
func (e partitionEditor) claimParent(parent *parentTable, table *ddl.Table) (isOwned bool, err error) {
	change := parent.change
	if !change.Parent.IsPublished && table.PartitionStrategy == 0 {
		return false, nil
	}
	if isOwned = table.Ownership.State != store.ObjectLocal; !isOwned {
		if isOwned, err = tableClaimer(e).hasOwnedDescendant(table.OID); err != nil {
			return false, err
		}
	}
	if !isOwned {
		refusal, err := tableClaimer(e).findClaimRefusal(change, table)
		if refusal != nil && change.Parent.IsPublished {
			if isOwnershipGranted, err := e.isOwnershipGrantedWithPartition(table); !isOwnershipGranted {
				return false, cmp.Or(err, error(refusal))
			}
		} else if refusal != nil || err != nil {
			return false, err
		}
		if isSuitable, err := e.canTakePartitions(parent, table); err != nil {
			return false, err
		} else if !isSuitable && change.Parent.IsPublished && len(parent.partitions) > 0 {
			return false, tableNamer(e).releaseName(table)
		} else if !isSuitable {
			return false, nil
		}
	}
	err = tableClaimer(e).recordClaim(table, change.GetTableOID())
	return err == nil, err
}

// isOwnershipGrantedWithPartition reports whether a table stores no rows itself, and an operator has started the copy into a
// listed partition below it. That partition is claimed only after its parents.
func (e partitionEditor) isOwnershipGrantedWithPartition(table *ddl.Table) (bool, error) {
	descendants, err := e.readDescendants(table.OID)
	hasPartition := slices.ContainsFunc(slices.Collect(maps.Keys(descendants)), func(name schema.TableName) bool {
		return e.isOwnershipGranted(name) && e.schema.isListedPartition(name)
	})
	if !hasPartition || table.PartitionStrategy != 0 {
		return hasPartition, err
	}
	hasRows, err := e.hasMatchingRows(table, "true")
	return !hasRows && err == nil, err
}

// canTakePartitions reports whether a table has the key of parent, and either one of its partitions or no range of its own.
func (e partitionEditor) canTakePartitions(parent *parentTable, table *ddl.Table) (bool, error) {
	descendants, err := e.readDescendants(table.OID)
	if slices.ContainsFunc(slices.Collect(maps.Keys(descendants)), e.schema.isListedPartition) {
		return true, nil
	}
	hasNoRange := len(descendants) == 0 || len(descendants) == 1 && table.HasDefaultPartition
	return hasNoRange && table.PartitionStrategy != 0 && (len(parent.partitions) == 0 || table.HasKeyOf(parent.partitions[0])), err
}

// addsOnlyTables reports whether the message changes no partition of parent that the subscriber has.
func (e partitionEditor) addsOnlyTables(parent *parentTable) (bool, error) {
	for _, partition := range parent.partitions {
		if partition.HasNewBound || partition.IsReattached || e.schema.messageTables[partition.Name] {
			if occupant, err := tableNamer(e).findNameOccupant(partition.Name); occupant != "" || err != nil {
				return false, err
			}
		}
	}
	return len(parent.change.Parent.FormerPartitions) == 0, nil
}

// claimMovedMembers takes the partitions that leave their ranges just as table ceases to receive their rows.
func (e partitionEditor) claimMovedMembers(parent *parentTable, table *ddl.Table) error {
	if parent.change.Before != nil {
		return nil
	}
	moved := append(slices.DeleteFunc(slices.Clone(parent.partitions), func(partition schema.Partition) bool { return !partition.HasNewBound }),
		parent.change.Parent.FormerPartitions...)
	members, err := e.readPartitions(moved)
	for _, partition := range moved {
		member := members[partition.Name]
		if err != nil || partition.IsHidden || member == nil || member.IsReplicated || !member.IsPartitionOf(table) {
			continue
		}
		if e.schema.parents[partition.OID] != nil {
			err = tableClaimer(e).recordClaim(member, partition.OID)
		} else if err = tableClaimer(e).claimMember(member, partition.OID); err == nil && !e.schema.messageTables[member.Name] {
			err = tableClaimer(e).recordOwnership(member, store.ObjectRetired, partition.OID)
		}
	}
	return err
}

// detachFormerPartitions detaches the tables that have left a parent, even for a part of the transaction, or have a new bound.
func (e partitionEditor) detachFormerPartitions(parent *parentTable, table *ddl.Table, detachesUnlisted bool) error {
	if onlyAdds, err := e.addsOnlyTables(parent); err != nil || onlyAdds && !detachesUnlisted {
		return err
	}
	if err := e.claimMovedMembers(parent, table); err != nil {
		return err
	}
	descendants, err := e.readDescendants(table.OID)
	if err != nil {
		return err
	}
	// A detached partition lacks the parent's triggers, so one that keeps its bound then stays attached.
	hasTriggers, err := e.hasReplicaTriggers(table)
	if err != nil {
		return err
	}
	listed := map[schema.TableName]schema.Partition{}
	for _, partition := range parent.partitions {
		listed[partition.Name] = partition
	}
	ownerships, err := tableClaimer(e).readOwnerships(descendants)
	names := slices.DeleteFunc(slices.Collect(maps.Keys(descendants)), func(name schema.TableName) bool {
		descendant := descendants[name]
		ownership, isOwned := ownerships[descendant.OID]
		if partition, isListed := listed[name]; isListed {
			// An operator who has detached and attached the table must not be asked to detach it again.
			mayHaveNewBound := partition.HasNewBound || partition.IsReattached && !hasTriggers ||
				ownership.State == store.ObjectRetired || ownership.PublisherOID != 0 && ownership.PublisherOID != partition.OID
			return !isOwned || !mayHaveNewBound || !descendant.IsDirect || !table.HasKeyOf(partition) || e.mode == config.SchemaChangesNone
		}
		isFormer := slices.ContainsFunc(parent.change.Parent.FormerPartitions, func(former schema.Partition) bool {
			return former.OID == ownership.PublisherOID || ownership.PublisherOID == 0 && former.Name == name
		})
		isOwned = isOwned || e.schema.isHiddenPartition(name) && e.isOwnershipGranted(name)
		return !isOwned || !isFormer && (!detachesUnlisted || !descendant.IsDirect || e.schema.isListedPartition(name) ||
			e.schema.findUnlistedParent(ownership.PublisherOID) == parent.change.GetTableOID())
	})
	if len(names) == 0 {
		return err
	}
	slices.SortFunc(names, func(a, b schema.TableName) int { return cmp.Compare(descendants[a].OID, descendants[b].OID) })
	children, err := e.readTables(names...)
	for index := 0; err == nil && index < len(names); index++ {
		partition, isListed := listed[names[index]]
		if !isListed {
			if mayGetRows, err := e.mayGetRowsThroughRoot(parent, table, children[names[index]]); err != nil {
				return err
			} else if mayGetRows {
				continue
			}
		}
		if err = tableClaimer(e).recordRetiredMembers(children[names[index]]); err != nil {
			return err
		}
		if child := children[names[index]]; isListed && !partition.HasNewBound { // it returns to the slice or to its parent, most often with the same bound
			if partition.IsReattached || !parent.change.Parent.IsPublished {
				e.schema.detachedNames = append(e.schema.detachedNames, child.Name)
			}
			err = e.runSQL(child.GetDetachSQL(), sqlconn.CodeInsufficientPrivilege, codeForeignKeyViolation)
		} else {
			err = e.detachFormerPartition(child, !isListed && !parent.change.Parent.IsNew)
		}
	}
	return err
}

// leaveFormerParent detaches a table from a parent that it no longer has on the publisher, and returns its new state.
// That parent may have left the slice, and then has no change that lists its former partitions.
func (e partitionEditor) leaveFormerParent(change *schema.TableChange, table *ddl.Table, isHistoryUnknown bool) (*ddl.Table, error) {
	if !table.Follows(change.GetTableOID()) || len(table.Ancestors) == 0 || !change.HasNewParent && !isHistoryUnknown || change.Rows == schema.RowsDetached {
		return table, nil
	}
	ownerships, err := e.Store.ReadOwnerships(e.SessionContext, store.ClassRelation, table.AncestorOIDs[0])
	actualOID := ownerships[table.AncestorOIDs[0]].PublisherOID
	expected := e.schema.listAncestorOIDs(change.GetTableOID())
	if actualOID == 0 || slices.Contains(expected, actualOID) ||
		slices.ContainsFunc(change.Inheritance, func(link schema.Inheritance) bool { return link.ParentOID == actualOID }) {
		return table, err
	}
	if err = e.detachFormerPartition(table, len(expected) == 0); err != nil {
		return nil, err
	}
	return e.readTable(change)
}

// detachFormerPartition leaves child attached if mayBeKept is set and the subscription does not follow its deletes.
func (e partitionEditor) detachFormerPartition(child *ddl.Table, mayBeKept bool) error {
	// The rows that a hidden partition still receives must fire the triggers that it inherits.
	if e.schema.isHiddenPartition(child.Name) {
		if hasTriggers, err := e.hasReplicaTriggers(child); hasTriggers || err != nil {
			return err
		}
	}
	hasGuard, err := e.hasGuardedTable(child)
	if err != nil {
		return err
	}
	if mayBeKept && (e.keepsPartitions() || hasGuard) {
		return e.Store.MarkPartiallyPublished(e.SessionContext, child.AncestorOIDs[len(child.AncestorOIDs)-1])
	}
	e.schema.detachedNames = append(e.schema.detachedNames, child.Name)
	isDetached, err := tableDetacher(e).tryDetach(child)
	if !isDetached {
		e.schema.referencedPartitions = append(e.schema.referencedPartitions, child.OID)
	}
	return err
}

// hasGuardedTable reports whether findTableGuard has a result for table, or for a replicated table below a parent.
func (e partitionEditor) hasGuardedTable(table *ddl.Table) (bool, error) {
	if guard, err := tableClaimer(e).findTableGuard(table); guard != nil || err != nil || !table.HasChildren && table.PartitionStrategy == 0 {
		return guard != nil, err
	}
	descendants, err := e.readDescendants(table.OID)
	if len(descendants) == 0 {
		return false, err
	}
	tables, err := e.readTables(slices.Collect(maps.Keys(descendants))...)
	for _, descendant := range tables {
		if !descendant.IsReplicated {
			continue
		}
		if guard, err := tableClaimer(e).findTableGuard(descendant); guard != nil || err != nil {
			return guard != nil, err
		}
	}
	return false, err
}

// isListedPartition reports whether any parent lists a table.
func (s *schemaState) isListedPartition(name schema.TableName) bool {
	for _, parent := range s.parents {
		if slices.ContainsFunc(parent.partitions, func(partition schema.Partition) bool { return partition.Name == name }) {
			return true
		}
	}
	return false
}

// isHiddenPartition reports whether any parent has a former partition of that name with IsHidden.
func (s *schemaState) isHiddenPartition(name schema.TableName) bool {
	for _, parent := range s.parents {
		if slices.ContainsFunc(parent.change.Parent.FormerPartitions, func(former schema.Partition) bool { return former.IsHidden && former.Name == name }) {
			return true
		}
	}
	return false
}

// OutdatedBoundRemedy follows the name of such a partition in an error message.
const OutdatedBoundRemedy = "whose bound is not replicated while it is unpublished; the repair SQL detaches it, so attach it with the publisher's bound afterwards"
