package publication

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// describeMember is Describe for a partition below the target. Its columns keep their own numbers.
func (t *Target) describeMember(member schema.Relation) *schema.SliceTable {
	table := t.newDescriptor(slices.DeleteFunc(slices.Clone(member.Table.Columns), func(column schema.Column) bool {
		return t.Table.FindColumn(column.Name) < 0
	}), member.Table)
	return t.describeColumns((&schema.Table{OID: member.Table.OID, Name: member.Table.Name, Identity: table.Identity, Columns: table.Columns}).Seal())
}

// listMemberChanges returns schema.TableChange.Members. previous may be nil.
func listMemberChanges(previous, target *Target) (changes []schema.TableChange) {
	root := target.members[target.Table.OID].Definition
	if previous == nil || root == nil {
		return nil
	}
	isPrimary := func(index schema.Index) bool { return index.Has(schema.IndexPrimary) }
	for _, member := range target.listMembers() {
		oid := member.Table.OID
		earlier := previous.members[oid]
		isUnchanged := earlier.Table == member.Table && earlier.Definition == member.Definition
		if isUnchanged || oid == target.Table.OID || member.Definition == nil || target.isOutsideSlice(oid) ||
			!target.publishesKey(describePartition(target.members[member.Parent], member)) {
			continue
		}
		if _, err := target.parseBound(member); err != nil && target.CopyFilters != nil { // it may be outside the slice
			continue
		}
		change := schema.TableChange{After: target.describeMember(member), IsFullyPublished: target.IsFullyPublished}
		switch {
		case earlier.Table == nil || previous.isOutsideSlice(oid):
			inherited := new(*member.Table)
			inherited.Identity = schema.IdentityKey
			change.Rows, change.Before = schema.RowsCreated, target.describeMember(schema.Relation{Table: inherited})
			change.Before.Definition.Indexes = slices.DeleteFunc(change.Before.Definition.Indexes, func(index schema.Index) bool {
				return !isPrimary(index) || !slices.ContainsFunc(root.Indexes, isPrimary)
			})
		case earlier.Definition == nil:
			continue
		default:
			change.Before = previous.describeMember(earlier)
			removeHiddenConstraints(&change, member.Definition)
		}
		hasOwnExpression := false
		if change.Rows == schema.RowsCreated {
			_, hasOwnExpression = change.After.FindOwnExpression(target.Describe())
		}
		if hasOwnExpression || isMemberAffected(change.Before, change.After) {
			changes = append(changes, change)
		}
	}
	return changes
}

// isMemberAffected is false if a partition has only gained what no subscriber follows.
func isMemberAffected(before, after *schema.SliceTable) bool {
	hasOtherIndex := func(version, other *schema.SliceTable, properties schema.IndexProperties) bool {
		return slices.ContainsFunc(version.Definition.Indexes, func(index schema.Index) bool {
			return index.Has(properties) && !slices.ContainsFunc(other.Definition.Indexes, func(candidate schema.Index) bool {
				return candidate.Name == index.Name && candidate.Properties == index.Properties && slices.Equal(candidate.Columns, index.Columns)
			})
		})
	}
	return (before.Table.Identity == schema.IdentityFull) != (after.Table.Identity == schema.IdentityFull) ||
		hasOtherIndex(before, after, schema.IndexUnique) || hasOtherIndex(after, before, schema.IndexPrimary|schema.IndexIdentity) ||
		slices.ContainsFunc(before.Definition.NotNullColumns, func(number int16) bool { return !slices.Contains(after.Definition.NotNullColumns, number) }) ||
		slices.ContainsFunc(before.Definition.GeneratedColumns, func(column schema.GeneratedColumn) bool {
			return slices.ContainsFunc(after.Definition.GeneratedColumns, column.HasNewExpression)
		}) ||
		slices.ContainsFunc(before.Definition.Constraints, func(constraint schema.Constraint) bool {
			return constraint.Domain == 0 && !slices.ContainsFunc(after.Definition.Constraints, func(other schema.Constraint) bool {
				return other.OID == constraint.OID && other.Name == constraint.Name
			})
		})
}
