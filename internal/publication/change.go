package publication

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"pgfanout/internal/format/schema"
)

// Describe returns the target as a subscriber may see it.
func (t *Target) Describe() *schema.SliceTable { return t.describeColumns(t.Table) }

// describeColumns is Describe for another descriptor of the target, or for one of a member.
func (t *Target) describeColumns(table *schema.Table) *schema.SliceTable {
	definition := t.members[table.OID].Definition
	if definition == nil {
		return &schema.SliceTable{Table: table}
	}
	isUnpublished := func(number int16) bool { return table.FindColumnByNumber(number) < 0 }
	var generatedColumns []schema.GeneratedColumn
	for _, column := range t.members[table.OID].Table.Columns {
		if column.Generated != 0 && isUnpublished(column.Number) && !t.hasColumnList {
			generated := schema.GeneratedColumn{Number: column.Number, Name: column.Name} // all that a version 2 change log has
			if index := slices.IndexFunc(definition.GeneratedColumns, func(other schema.GeneratedColumn) bool { return other.Number == column.Number }); index >= 0 {
				generated = definition.GeneratedColumns[index]
			}
			generatedColumns = append(generatedColumns, generated)
		}
	}
	return &schema.SliceTable{Table: table, Definition: &schema.Definition{
		GeneratedColumns: generatedColumns, IsVersion2: definition.IsVersion2,
		Constraints: slices.DeleteFunc(slices.Clone(definition.Constraints), func(constraint schema.Constraint) bool {
			if constraint.Domain != 0 {
				return table.IndexTypes()[constraint.Domain] == nil
			}
			return t.hasColumnList && (len(constraint.Columns) == 0 || slices.ContainsFunc(constraint.Columns, isUnpublished))
		}),
		NotNullColumns: slices.DeleteFunc(slices.Clone(definition.NotNullColumns), func(number int16) bool {
			return isUnpublished(number) && !slices.ContainsFunc(generatedColumns, func(generated schema.GeneratedColumn) bool { return generated.Number == number })
		}),
		Indexes: slices.DeleteFunc(slices.Clone(definition.Indexes), func(index schema.Index) bool {
			return slices.ContainsFunc(index.Columns, isUnpublished)
		}),
		Enums: slices.DeleteFunc(slices.Clone(definition.Enums), func(enum schema.Enum) bool {
			return table.IndexTypes()[enum.Type] == nil
		}),
	}}
}

// HasSameFilters reports whether another version of the target has the same row filters.
func (t *Target) HasSameFilters(other *Target) bool {
	return areFiltersEqual(t.CopyFilters, other.CopyFilters)
}

// listMembers returns the target's relation and the partitions below it, sorted by OID.
func (t *Target) listMembers() []schema.Relation {
	return slices.SortedFunc(maps.Values(t.members), func(a, b schema.Relation) int { return cmp.Compare(a.Table.OID, b.Table.OID) })
}

// newTableChange compares two versions of a target. previous may be nil.
func newTableChange(previous, target *Target) schema.TableChange {
	change := schema.TableChange{After: target.Describe(), IsFullyPublished: target.IsFullyPublished, IsListed: target.isListed, IsPartitioned: target.IsPartitioned}
	if previous != nil {
		change.Before = previous.Describe()
		change.HasNewParent = previous.members[target.Table.OID].GetVisibleParent() != target.members[target.Table.OID].GetVisibleParent()
		change.DroppedColumns = listDroppedColumns(change.Before, target.relation)
		removeHiddenConstraints(&change, target.members[target.Table.OID].Definition)
	}
	return change
}

// removeHiddenConstraints removes from Before the constraints that complete still has, and that a column list hides from After.
// The subscriber would take them for dropped.
func removeHiddenConstraints(change *schema.TableChange, complete *schema.Definition) {
	if before := change.Before.Definition; before != nil && complete != nil {
		before.Constraints = slices.DeleteFunc(before.Constraints, func(constraint schema.Constraint) bool {
			isSame := func(other schema.Constraint) bool { return other.OID == constraint.OID }
			return slices.ContainsFunc(complete.Constraints, isSame) && !slices.ContainsFunc(change.After.Definition.Constraints, isSame)
		})
	}
}

// listDroppedColumns returns the numbers of the columns of earlier that relation, which has all columns, lacks.
func listDroppedColumns(earlier *schema.SliceTable, relation *schema.Table) (numbers []int16) {
	addIfDropped := func(number int16) {
		if relation.FindColumnByNumber(number) < 0 {
			numbers = append(numbers, number)
		}
	}
	for _, column := range earlier.Table.Columns {
		addIfDropped(column.Number)
	}
	for _, column := range cmp.Or(earlier.Definition, &schema.Definition{}).GeneratedColumns {
		addIfDropped(column.Number)
	}
	return numbers
}

// describePartition returns a partition without its bound.
func describePartition(parent, child schema.Relation) schema.Partition {
	partition := schema.Partition{OID: child.Table.OID, Name: child.Table.Name, Parent: parent.Table.Name}
	if parent.Definition == nil {
		return partition
	}
	partition.KeyColumns = make([]string, len(parent.Definition.PartitionKey.Columns))
	for position, column := range parent.Definition.PartitionKey.Columns {
		if index := parent.Table.FindColumnByNumber(column.Number); index >= 0 {
			partition.KeyColumns[position] = parent.Table.Columns[index].Name
		}
	}
	return partition
}

// publishesKey reports whether the bound of a partition consists of values of published columns.
func (t *Target) publishesKey(partition schema.Partition) bool {
	return !slices.ContainsFunc(partition.KeyColumns, func(name string) bool { return t.Table.FindColumn(name) < 0 && (name != "" || t.hasColumnList) })
}

// listChangedPartitions returns the partitions below target that are new to the slice, or whose name or bound
// differs from that in previous, which may be nil.
func listChangedPartitions(previous, target *Target) (partitions []schema.Partition) {
	hasSameFilters := previous != nil && areFiltersEqual(previous.CopyFilters, target.CopyFilters)
	for _, member := range target.listMembers() {
		oid := member.Table.OID
		var earlier schema.Relation
		if previous != nil {
			earlier = previous.members[oid]
		}
		hasSameDefinition := earlier.Table != nil && earlier.Table.Name == member.Table.Name && hasSameBound(earlier, member)
		if oid == target.Table.OID || hasSameDefinition && hasSameFilters || target.isOutsideSlice(oid) {
			continue
		}
		values, err := target.parseBound(member)
		if err != nil {
			continue
		}
		partition := describePartition(target.members[member.Parent], member)
		partition.Values = values
		if earlier.Table != nil && !previous.isOutsideSlice(oid) {
			earlierValues, _ := previous.parseBound(earlier) // the zero value differs from every bound
			partition.HasNewBound = earlier.Parent == member.Parent && !reflect.DeepEqual(earlierValues, values)
			if hasSameDefinition && !partition.HasNewBound {
				continue
			}
			if earlier.Table.Name != partition.Name {
				partition.FormerName = earlier.Table.Name
			}
		}
		if target.publishesKey(partition) {
			partition.Bound = target.findBound(oid)
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// listRemovedPartitions returns a removal for each member of previous that has left its parent, the sources first.
func (d *changeDescriber) listRemovedPartitions(previous, target *Target) (removals []schema.Removal) {
	candidates := slices.Clone(previous.Sources)
	commonActions := previous.Actions
	for _, source := range previous.Sources {
		commonActions &= source.Actions
	}
	for _, member := range previous.listMembers() {
		if member.IsPartitioned {
			candidates = append(candidates, Source{Table: member.Table, Actions: commonActions})
		}
	}
	for _, source := range candidates {
		oid := source.Table.OID
		isInPlace := oid == target.Table.OID || target.members[oid].Parent == previous.members[oid].Parent
		if isInPlace || previous.isOutsideSlice(oid) {
			continue
		}
		removal := schema.Removal{
			OID: oid, Partition: source.Table.Name, Bound: renameBound(previous.findBound(oid), previous.Table, target.Table),
			IsUnpublished: source.Actions&schema.ActionDelete == 0, FormerName: source.Table.Name,
			IsWithdrawn: slices.Contains(d.details.change.Withdrawn, oid),
		}
		if _, exists := d.state.Relations.Find(oid); exists {
			removal.Kind = schema.RemovalDetached
		}
		if detached := d.slice.byOID[oid]; detached != nil {
			removal.Partition = detached.Table.Name
		}
		removals = append(removals, removal)
	}
	return removals
}

// renameBound converts a bound to the column names of a later descriptor. It returns nil if that lacks a column,
// or if the bound may contain an enum label that was renamed.
func renameBound(bound *schema.Bound, earlier, later *schema.Table) *schema.Bound {
	if bound == nil {
		return nil
	}
	for termIndex := range bound.Terms {
		columns := slices.Clone(bound.Terms[termIndex].Columns)
		for index, column := range columns {
			before := earlier.Columns[earlier.FindColumn(column.Name)]
			laterIndex := later.FindColumnByNumber(before.Number)
			if laterIndex < 0 || len(before.Type.GetBaseType().ListRenamedLabels(later.Columns[laterIndex].Type.GetBaseType())) > 0 {
				return nil
			}
			columns[index].Name = later.Columns[laterIndex].Name
		}
		bound.Terms[termIndex].Columns = columns
	}
	return bound
}

// haveSamePartitions reports whether two versions of a target route every row to the same leaf.
func haveSamePartitions(previous, target *Target) bool {
	return previous != nil && maps.EqualFunc(previous.members, target.members, func(a, b schema.Relation) bool {
		return a.Table.OID == target.Table.OID ||
			a.Parent == b.Parent && a.Definition != nil && b.Definition != nil && a.Definition.PartitionBound == b.Definition.PartitionBound
	})
}

// removeAddedColumns returns the target's descriptor without the columns for which a AddedColumnValue message will follow.
func removeAddedColumns(previous, target *Target) *schema.Table {
	columns := slices.DeleteFunc(slices.Clone(target.Table.Columns), func(column schema.Column) bool {
		return column.Generated == 0 && previous.relation.FindColumnByNumber(column.Number) < 0
	})
	if len(columns) == len(target.Table.Columns) {
		return target.Table
	}
	return target.newDescriptor(columns, target.Table)
}

// identifyColumns returns an ID that depends on neither the name nor the replica identity of table.
func identifyColumns(table *schema.Table) schema.TableID {
	columns := slices.Clone(table.Columns)
	for index := range columns {
		columns[index].IsKey = false
	}
	return (&schema.Table{Columns: columns}).Seal().ID
}

// canMoveRows reports whether a subscriber can take the rows of a detached partition from its former target.
func canMoveRows(former, formerNow, detached *Target, change *schema.Change) bool {
	oid := detached.Table.OID
	if former == nil || formerNow == nil || detached.IsPartitioned || slices.Contains(change.Rewritten, oid) {
		return false
	}
	hasSameColumns := len(former.Table.Columns) == len(detached.Table.Columns) && identifyColumns(former.members[oid].Table) == identifyColumns(detached.relation) &&
		!slices.ContainsFunc(detached.Table.Columns, func(column schema.Column) bool { return former.Table.FindColumn(column.Name) < 0 })
	return hasSameColumns && former.IsFullyPublished && detached.IsFullyPublished && former.CopyFilters == nil && detached.CopyFilters == nil &&
		former.Table.ID == formerNow.Table.ID && findCopyReason(former, formerNow, change) == "" && !isRewritten(formerNow, change) &&
		former.findBound(oid) != nil
}
