package publication

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/format/schema"
)

// Describe returns the target as a subscriber may see it.
func (t *Table) Describe() *schema.SliceTable { return t.describeColumns(t.Table) }

// describeColumns is Describe for another descriptor of the target.
func (t *Table) describeColumns(table *schema.Table) *schema.SliceTable {
	definition := t.members[t.Table.OID].Definition
	if definition == nil {
		return &schema.SliceTable{Table: table}
	}
	isUnpublished := func(number int16) bool { return table.FindColumnByNumber(number) < 0 }
	return &schema.SliceTable{Table: table, Definition: &schema.Definition{
		NotNullColumns: slices.DeleteFunc(slices.Clone(definition.NotNullColumns), isUnpublished),
		Indexes: slices.DeleteFunc(slices.Clone(definition.Indexes), func(index schema.Index) bool {
			return slices.ContainsFunc(index.Columns, isUnpublished)
		}),
		Enums: slices.DeleteFunc(slices.Clone(definition.Enums), func(enum schema.Enum) bool {
			return table.IndexTypes()[enum.Type] == nil
		}),
	}}
}

// listMembers returns the target's relation and the partitions below it, sorted by OID.
func (t *Table) listMembers() []schema.Relation {
	return slices.SortedFunc(maps.Values(t.members), func(a, b schema.Relation) int { return cmp.Compare(a.Table.OID, b.Table.OID) })
}

// newTableChange compares two versions of a target. previous may be nil.
func newTableChange(previous, target *Table) schema.TableChange {
	change := schema.TableChange{After: target.Describe(), IsFullyPublished: target.IsFullyPublished}
	if previous == nil {
		return change
	}
	change.Before = previous.Describe()
	for _, column := range previous.Table.Columns {
		if target.relation.FindColumnByNumber(column.Number) < 0 {
			change.DroppedColumns = append(change.DroppedColumns, column.Number)
		}
	}
	return change
}

// listNewPartitions returns the members of target, including itself, that are partitions and that previous lacks.
func listNewPartitions(state *schema.State, previous, target *Table) (partitions []schema.Partition) {
	for _, member := range target.listMembers() {
		if previous != nil && previous.members[member.Table.OID].Table != nil {
			continue
		}
		parent := state.Relations.Get(member.Parent)
		values, err := parsePartitionValues(parent, member)
		if err != nil {
			continue
		}
		partition := schema.Partition{Name: member.Table.Name, Parent: parent.Table.Name, Values: values}
		for _, column := range listPartitionColumns(parent) {
			partition.KeyColumns = append(partition.KeyColumns, column.Name)
		}
		if !slices.ContainsFunc(partition.KeyColumns, func(name string) bool { return target.Table.FindColumn(name) < 0 }) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// listRemovedPartitions returns a removal for each source of previous that target lacks.
func listRemovedPartitions(state *schema.State, previous, target *Table) (removals []schema.Removal) {
	for _, source := range previous.Sources {
		if target.members[source.Table.OID].Table != nil {
			continue
		}
		removal := schema.Removal{
			Partition: source.Table.Name, Bound: renameBound(previous.findBound(source.Table.OID), previous.Table, target.Table),
			IsUnpublished: source.Actions&schema.ActionDelete == 0,
		}
		if detached, exists := state.Relations.Find(source.Table.OID); exists {
			removal.Kind = schema.RemovalDetached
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
func haveSamePartitions(previous, target *Table) bool {
	return previous != nil && maps.EqualFunc(previous.members, target.members, func(a, b schema.Relation) bool {
		return a.Table.OID == target.Table.OID ||
			a.Parent == b.Parent && a.Definition != nil && b.Definition != nil && a.Definition.PartitionBound == b.Definition.PartitionBound
	})
}

// removeAddedColumns returns the target's descriptor without the columns for which a Fill message will follow.
func removeAddedColumns(previous, target *Table) *schema.Table {
	columns := slices.DeleteFunc(slices.Clone(target.Table.Columns), func(column schema.Column) bool {
		return column.Generated == 0 && previous.relation.FindColumnByNumber(column.Number) < 0
	})
	if len(columns) == len(target.Table.Columns) {
		return target.Table
	}
	return target.newDescriptor(columns, target.Table)
}

// canMoveRows reports whether a subscriber can take the rows of a detached partition from its former target.
func canMoveRows(former, formerNow, detached *Table, change *schema.Change) bool {
	oid := detached.Table.OID
	if former == nil || formerNow == nil || detached.IsPartitioned || slices.Contains(change.Rewritten, oid) {
		return false
	}
	hasSameColumns := len(former.Table.Columns) == len(detached.Table.Columns) && former.members[oid].Table.ID == detached.relation.ID &&
		!slices.ContainsFunc(detached.Table.Columns, func(column schema.Column) bool { return former.Table.FindColumn(column.Name) < 0 })
	return hasSameColumns && former.IsFullyPublished && detached.IsFullyPublished && former.CopyFilters == nil && detached.CopyFilters == nil &&
		former.Table.ID == formerNow.Table.ID && findCopyReason(former, formerNow, change) == "" && !isRewritten(formerNow, change) &&
		former.findBound(oid) != nil
}
