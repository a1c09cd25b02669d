package publication

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// parentTable is a partitioned table above targets. It receives no rows, but a subscriber's readers query it.
type parentTable struct {
	relation           schema.Relation
	rootOID            pg.OID
	ancestorOIDs       []pg.OID // as in schema.Parent
	isPublished        bool
	hasStoredGenerated bool                       // a publication that contains it publishes stored generated columns
	children           map[pg.OID]schema.Relation // the targets and parents that are its direct partitions
	hiddenChildren     map[pg.OID]schema.Relation // those with IsHidden, which children lacks
	// bounds caches the results of parseBound for the next version of the parent.
	bounds map[pg.OID]schema.PartitionValues
}

// parseBound returns the bound of a child, or the zero value if that is unknown. earlier may be nil.
func (p *parentTable) parseBound(oid pg.OID, earlier *parentTable) (values schema.PartitionValues) {
	isCached := false
	if earlier != nil && earlier.relation.Table.ID == p.relation.Table.ID && hasSameBound(earlier.children[oid], p.children[oid]) {
		values, isCached = earlier.bounds[oid]
	}
	if !isCached {
		var err error
		if values, err = parsePartitionValues(p.relation, p.children[oid], nil); err != nil {
			return values
		}
	}
	if p.bounds == nil {
		p.bounds = make(map[pg.OID]schema.PartitionValues, len(p.children))
	}
	p.bounds[oid] = values
	return values
}

// resolveParents returns the ancestors of targets, and the published partitioned tables that belong to no target.
func resolveParents(state *schema.State, publications []*schema.Publication) map[pg.OID]*parentTable {
	parents := map[pg.OID]*parentTable{}
	withGenerated := slices.DeleteFunc(slices.Clone(publications), func(publication *schema.Publication) bool { return !publication.HasStoredGenerated })
	for oid, relation := range state.Relations.All() {
		if !relation.IsPartitioned && relation.Parent == 0 {
			continue
		}
		ancestors := listAncestors(state, relation)
		member := resolveMembership(state, publications, relation)
		isTarget := member.target == oid
		if !isTarget && (member.target != 0 || !containsRelation(publications, ancestors)) {
			continue
		}
		for level, ancestor := range ancestors {
			if level == 0 && isTarget {
				continue
			}
			if parents[ancestor.Table.OID] == nil {
				parents[ancestor.Table.OID] = &parentTable{
					relation: ancestor, rootOID: ancestors[len(ancestors)-1].Table.OID,
					isPublished: containsRelation(publications, ancestors[level:]), children: map[pg.OID]schema.Relation{},
					hasStoredGenerated: containsRelation(withGenerated, ancestors[level:]), hiddenChildren: map[pg.OID]schema.Relation{},
				}
				if parent := parents[ancestor.Table.OID]; !parent.isPublished {
					for _, above := range ancestors[level+1:] {
						parent.ancestorOIDs = append(parent.ancestorOIDs, above.Table.OID)
					}
				}
			}
			if level > 0 && ancestors[level-1].IsHidden {
				parents[ancestor.Table.OID].hiddenChildren[ancestors[level-1].Table.OID] = ancestors[level-1]
			} else if level > 0 {
				parents[ancestor.Table.OID].children[ancestors[level-1].Table.OID] = ancestors[level-1]
			}
			if !parents[ancestor.Table.OID].isPublished {
				break // the tables above it are outside the slice
			}
		}
	}
	return parents
}

// containsRelation reports whether a publication contains the first element of a result of listAncestors.
func containsRelation(publications []*schema.Publication, ancestors []schema.Relation) bool {
	return slices.ContainsFunc(publications, func(publication *schema.Publication) bool { return findListedLevel(publication, ancestors) >= 0 })
}

func (p *parentTable) describe() *schema.SliceTable {
	table := p.relation.Table
	if !p.isPublished {
		return &schema.SliceTable{Table: (&schema.Table{OID: table.OID, Name: table.Name, Identity: schema.IdentityNone}).Seal()}
	}
	asTarget := Target{relation: table, members: map[pg.OID]schema.Relation{table.OID: p.relation}}
	asTarget.Table = asTarget.newDescriptor(slices.DeleteFunc(slices.Clone(table.Columns), func(column schema.Column) bool {
		return !isPublishedWithoutList(column, p.hasStoredGenerated)
	}), table)
	return asTarget.Describe()
}

// hasLeaf reports whether a target is below the table. parents has those of its tree.
func (p *parentTable) hasLeaf(parents map[pg.OID]*parentTable) bool {
	for oid := range p.children {
		if below := parents[oid]; below == nil || below.hasLeaf(parents) {
			return true
		}
	}
	return false
}

// hasSameState reports whether earlier, which may be nil, has the same definition, partitions and bounds.
func (p *parentTable) hasSameState(earlier *parentTable) bool {
	return earlier != nil && earlier.relation.GetVisibleParent() == p.relation.GetVisibleParent() && maps.EqualFunc(p.children, earlier.children, hasSameBound) &&
		maps.EqualFunc(p.hiddenChildren, earlier.hiddenChildren, hasSameBound) && slices.Equal(p.ancestorOIDs, earlier.ancestorOIDs) &&
		!(&schema.TableChange{Before: earlier.describe(), After: p.describe()}).HasEffect()
}

func hasSameBound(a, b schema.Relation) bool {
	// A relation of a version 1 change log has no Definition.
	return a.Parent == b.Parent && (a.Definition == nil || b.Definition == nil || a.Definition.PartitionBound == b.Definition.PartitionBound ||
		removeLocations(a.Definition.PartitionBound) == removeLocations(b.Definition.PartitionBound))
}

// describeTrees returns a change for each of parents whose partition tree has a selected one. It holds the whole
// state of that table, so a subscriber can check its catalog whatever it has missed. earlierParents may be nil.
func describeTrees(database *schema.Database, parents, earlierParents map[pg.OID]*parentTable, findTarget func(pg.OID) *Target, isSelected func(*parentTable) bool) (changes []schema.TableChange) {
	trees := map[pg.OID][]*parentTable{}
	for _, oid := range slices.Sorted(maps.Keys(parents)) {
		trees[parents[oid].rootOID] = append(trees[parents[oid].rootOID], parents[oid])
	}
	for _, rootOID := range slices.Sorted(maps.Keys(trees)) {
		tree := trees[rootOID]
		if !slices.ContainsFunc(tree, isSelected) {
			continue
		}
		for index, described := range describeKeys(database, tree) {
			parent := tree[index]
			change := schema.TableChange{After: parent.describe(), Rows: schema.RowsInPartitions, Parent: &described, IsFullyPublished: true}
			change.Partitions = slices.Grow(change.Partitions, len(parent.children))
			for _, oid := range slices.Sorted(maps.Keys(parent.children)) {
				partition := describePartition(parent.relation, parent.children[oid])
				target := findTarget(oid)
				isWhole := parent.isPublished || parents[oid] != nil && parents[oid].isPublished
				if isWhole || target != nil && target.publishesKey(partition) && !target.rejectsPartOfBound(parent.relation) {
					partition.Values = parent.parseBound(oid, earlierParents[parent.relation.Table.OID])
				} else {
					partition.KeyColumns = nil
				}
				change.IsFullyPublished = change.IsFullyPublished && (target == nil || target.IsFullyPublished)
				change.Partitions = append(change.Partitions, partition)
			}
			for _, oid := range slices.Sorted(maps.Keys(parent.hiddenChildren)) {
				described.FormerPartitions = append(described.FormerPartitions, schema.Partition{OID: oid, Name: parent.hiddenChildren[oid].Table.Name, IsHidden: true})
			}
			changes = append(changes, change)
		}
	}
	return changes
}

var strategyKeywords = map[schema.PartitionStrategy]string{schema.PartitionByHash: "HASH", schema.PartitionByList: "LIST", schema.PartitionByRange: "RANGE"}

// describeKeys describes the parents of one tree. PostgreSQL cannot mix partitioning with inheritance, so a
// subscriber reproduces either all of their keys or none.
func describeKeys(database *schema.Database, tree []*parentTable) []schema.Parent {
	var common schema.Parent
	isPortable := true
	keys := make([]string, len(tree))
	for index, parent := range tree {
		if parent.isPublished {
			keys[index] = formatKey(database, parent.relation, &common)
			isPortable = isPortable && keys[index] != ""
		}
	}
	described := slices.Repeat([]schema.Parent{common}, len(tree))
	for index, parent := range tree {
		described[index].IsPublished, described[index].AncestorOIDs = parent.isPublished, parent.ancestorOIDs
		if isPortable {
			described[index].KeySQL = keys[index]
		}
	}
	return described
}

// formatKey returns schema.Parent.KeySQL for one table, and adds to the requirements.
func formatKey(database *schema.Database, relation schema.Relation, requirements *schema.Parent) string {
	var elements []string
	for index, column := range listPartitionColumns(relation) {
		strategy, element := relation.Definition.PartitionKey.Strategy, relation.Definition.PartitionKey.Columns[index]
		baseType := column.Type.GetBaseType()
		// The hash of an enum value is that of its OID.
		isTypePortable := baseType.OID < pg.FirstNormalOID || baseType.Kind == schema.KindEnum && strategy != schema.PartitionByHash
		isBytewise := element.Collation == cCollationOID || element.Collation == posixCollationOID || slices.Contains(patternOperatorClasses, element.OperatorClass)
		name := pg.QuoteIdentifier(column.Name)
		switch {
		case !isTypePortable, column.Generated != 0, !hasOwnOperatorClass(baseType, element, strategy):
			return ""
		case isBytewise && strategy != schema.PartitionByRange: // needs no collation, and a unique constraint needs that of the key
		case isBytewise:
			name += ` COLLATE pg_catalog."C"`
		case element.Collation >= pg.FirstNormalOID, strategy == schema.PartitionByRange && element.Collation > defaultCollationOID:
			return ""
		case strategy == schema.PartitionByRange && element.Collation == defaultCollationOID:
			requirements.RequiredCollation = database.FormatCollation()
		}
		if strategy != schema.PartitionByList && element.Collation != 0 {
			requirements.RequiredEncoding = database.Encoding
		}
		elements = append(elements, name)
	}
	if elements == nil {
		return ""
	}
	return strategyKeywords[relation.Definition.PartitionKey.Strategy] + " (" + strings.Join(elements, ", ") + ")"
}

// DescribeParents returns the state of the partition trees that have one of targets, and of those that have no
// target at all.
func DescribeParents(state *schema.State, publications []string, targets []Target) []schema.TableChange {
	resolved := newSlice()
	resolved.addTargets(state, publications)
	isSelected := map[pg.OID]bool{} // has a key for the root of each target
	for oid := range resolved.byOID {
		isSelected[findRoot(state, state.Relations.Get(oid)).Table.OID] = false
	}
	for _, target := range targets {
		isSelected[findRoot(state, target.members[target.Table.OID]).Table.OID] = true
	}
	return describeTrees(&state.Database, resolved.parents, nil, resolved.findTarget, func(parent *parentTable) bool {
		isTreeSelected, hasTarget := isSelected[parent.rootOID]
		return isTreeSelected || !hasTarget
	})
}

// listChildren returns the direct partitions in the slice of a table of state, whether they are targets or members of one.
func (s *slice) listChildren(state *schema.State, oid pg.OID) map[pg.OID]schema.Relation {
	if parent := s.parents[oid]; parent != nil {
		return parent.children
	}
	relation, exists := state.Relations.Find(oid)
	if !exists {
		return nil
	}
	for _, ancestor := range listAncestors(state, relation) {
		if target := s.byOID[ancestor.Table.OID]; target != nil {
			children := maps.Clone(target.members)
			maps.DeleteFunc(children, func(memberOID pg.OID, member schema.Relation) bool {
				return member.Parent != oid || target.isOutsideSlice(memberOID)
			})
			return children
		}
	}
	return nil
}

// listDepartedMembers returns the former members below the table oid, except the targets and parents and what is below those.
func (d *changeDescriber) listDepartedMembers(effect transition, oid pg.OID) (members []schema.Partition) {
	children := effect.replaced.listChildren(effect.previousState, oid)
	for _, childOID := range slices.Sorted(maps.Keys(children)) {
		if d.slice.byOID[childOID] != nil || d.slice.parents[childOID] != nil {
			continue
		}
		members = append(members, schema.Partition{OID: childOID, Name: children[childOID].Table.Name})
		if children[childOID].IsPartitioned {
			members = append(members, d.listDepartedMembers(effect, childOID)...)
		}
	}
	return members
}

// describeParentChanges returns what the entry's Schema message does to parents.
func (d *changeDescriber) describeParentChanges(effect transition) []schema.TableChange {
	changes := describeTrees(&d.state.Database, effect.parents, effect.replaced.parents, d.slice.findTarget, func(parent *parentTable) bool {
		return !parent.hasSameState(effect.replaced.parents[parent.relation.Table.OID]) ||
			slices.ContainsFunc(d.details.change.Reattached, func(oid pg.OID) bool { return parent.children[oid].Table != nil })
	})
	isAboveParent := map[pg.OID]bool{}
	for _, parent := range effect.parents {
		for _, oid := range parent.ancestorOIDs {
			isAboveParent[oid] = true
		}
	}
	for index := range changes {
		change := &changes[index]
		oid := change.GetTableOID()
		change.Parent.IsNew = effect.previousState.Relations.Get(oid).Table == nil
		earlier, later := effect.replaced.parents[oid], effect.parents[oid]
		change.Parent.EntersEmpty = earlier == nil && !later.hasLeaf(effect.parents)
		if earlier != nil {
			change.Before = earlier.describe()
			change.HasNewParent = earlier.relation.GetVisibleParent() != later.relation.GetVisibleParent()
			change.DroppedColumns = listDroppedColumns(change.Before, later.relation.Table)
		} else if !later.isPublished {
			change.Parent.DepartedMembers = slices.DeleteFunc(d.listDepartedMembers(effect, oid), func(member schema.Partition) bool { return isAboveParent[member.OID] })
			if former := effect.replaced.byOID[oid]; former != nil {
				change.SetFormerTarget(former.Describe())
			}
		}
		earlierChildren := effect.replaced.listChildren(effect.previousState, oid)
		for position, partition := range change.Partitions {
			child, wasChild := earlierChildren[partition.OID]
			change.Partitions[position].HasNewBound = wasChild && !hasSameBound(child, later.children[partition.OID])
			change.Partitions[position].IsReattached = wasChild && slices.Contains(d.details.change.Reattached, partition.OID)
		}
		// A subscriber may not have followed the first transaction of DETACH CONCURRENTLY.
		if earlier != nil && len(earlier.hiddenChildren) > 0 {
			earlierChildren = maps.Clone(earlierChildren)
			maps.Copy(earlierChildren, earlier.hiddenChildren)
		}
		hasDefault := slices.ContainsFunc(change.Partitions, func(partition schema.Partition) bool { return partition.Values.IsDefault })
		for _, childOID := range slices.Sorted(maps.Keys(earlierChildren)) {
			child := d.state.Relations.Get(childOID)
			isInSlice := d.slice.byOID[childOID] != nil || d.slice.parents[childOID] != nil
			hasUnlistedBound := later.children[childOID].Table == nil && !hasSameBound(earlierChildren[childOID], child)
			hasTablesInSlice := isInSlice || isAboveParent[childOID]
			becomesDefault := hasUnlistedBound && hasTablesInSlice && child.GetVisibleParent() == oid && isDefaultPartition(child)
			// A subscriber does not learn when the default partition gets the range of one outside the slice.
			if later.hiddenChildren[childOID].Table != nil || child.GetVisibleParent() == oid && (hasTablesInSlice && !becomesDefault || !hasUnlistedBound && !hasDefault) {
				continue
			}
			if !isInSlice { // its new name is outside the slice too
				child.Table = nil
			}
			change.Parent.FormerPartitions = append(change.Parent.FormerPartitions,
				schema.Partition{OID: childOID, Name: cmp.Or(child.Table, earlierChildren[childOID].Table).Name, Values: schema.PartitionValues{IsDefault: becomesDefault}})
		}
	}
	return changes
}
