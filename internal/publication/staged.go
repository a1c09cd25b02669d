package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// TargetChange is the effect of a Schema message on the rows that a copy has read of a target.
type TargetChange struct {
	Name     schema.TableName
	Kind     TargetChangeKind
	Previous *Target // the target before the message; nil for TargetRedefined
	Target   *Target // the target after the message; nil like Previous
	// IsHiddenFromSnapshots reports for TargetRedefined that a query in an earlier snapshot either fails or has the same result.
	IsHiddenFromSnapshots bool
}

// TargetChangeKind is the kind of a TargetChange.
type TargetChangeKind uint8

// The kinds of TargetChange.
const (
	// TargetRedefined means that the rows are of no use.
	TargetRedefined TargetChangeKind = iota
	// PartitionsAdded means that the target has new empty partitions, which can narrow the bound of a default partition.
	PartitionsAdded
	// PartitionsRemoved means that it has lost the rows of some partitions, and may have new empty ones.
	PartitionsRemoved
	// ColumnsChanged means that it has another descriptor, in which each remaining column has kept its values.
	ColumnsChanged
)

// ListTargetChanges advances the filter by a Schema message, without output.
func (f *Filter) ListTargetChanges(message entry.Message) (changes []TargetChange, err error) {
	change, effect, err := f.applySchema(message)
	if err != nil {
		return nil, err
	}
	for name := range effect.replaced.byName {
		if f.slice.byName[name] == nil {
			changes = append(changes, TargetChange{Name: name})
		}
	}
	for index := range effect.targets {
		target := &effect.targets[index]
		name := target.Table.Name
		previous := effect.replaced.byName[name]
		switch {
		case previous != nil && previous.Table.ID != target.Table.ID && hasSameValues(previous, target, change):
			changes = append(changes, TargetChange{Name: name, Kind: ColumnsChanged, Previous: previous, Target: target})
		case previous == nil || !hasSameRows(omitRemovedSources(previous, target), target, change):
			changes = append(changes, TargetChange{Name: name, IsHiddenFromSnapshots: previous != nil && keepsStoredValues(previous, target, change)})
		case !hasSameRows(previous, target, change):
			changes = append(changes, TargetChange{Name: name, Kind: PartitionsRemoved, Previous: previous, Target: target})
		case len(previous.members) != len(target.members):
			changes = append(changes, TargetChange{Name: name, Kind: PartitionsAdded, Previous: previous, Target: target})
		}
	}
	return changes, nil
}

// keepsStoredValues reports whether the target has all sources of previous, and each remaining column has the same values.
func keepsStoredValues(previous, target *Target, change *schema.Change) bool {
	earlier, later := previous.Table, target.Table
	isText := func(columnType *schema.Type) bool {
		return columnType.OID == datum.TextOID || columnType.OID == datum.VarcharOID
	}
	hasOtherType := slices.ContainsFunc(later.Columns, func(column schema.Column) bool {
		index := earlier.FindColumnByNumber(column.Number)
		return index >= 0 && earlier.Columns[index].Type.OID != column.Type.OID && (!isText(earlier.Columns[index].Type) || !isText(column.Type))
	})
	hasOtherSource := slices.ContainsFunc(previous.GetSourceOIDs(), func(oid pg.OID) bool {
		return target.members[oid].Table == nil || slices.Contains(change.Rewritten, oid)
	})
	return earlier.OID == later.OID && !hasOtherType && !earlier.HasChangedType(later, hasOtherFields) &&
		!hasOutdatedValues(earlier, later) && !hasOtherSource && !hasReattachedPartition(target, change)
}

// hasSameValues reports whether change has only added, dropped or renamed columns, or extended their types.
func hasSameValues(previous, target *Target, change *schema.Change) bool {
	earlier, later := previous.Table, target.Table
	altered := *previous
	altered.Table = later
	return earlier.Identity == later.Identity && slices.Equal(earlier.ListKeyNumbers(), later.ListKeyNumbers()) &&
		keepsStoredValues(previous, target, change) && !haveColumnsChanged(previous, target) && hasSameRows(&altered, target, change)
}

// omitRemovedSources returns previous without the sources that target lacks.
func omitRemovedSources(previous, target *Target) *Target {
	remainder := *previous
	remainder.Sources = slices.DeleteFunc(slices.Clone(previous.Sources), func(source Source) bool { return target.members[source.Table.OID].Table == nil })
	return &remainder
}

// DescribeRemovals returns a change with the partitions that the target has lost since an earlier version, and the bounds
// that they had in that version.
func (t *Target) DescribeRemovals(earlier *Target) schema.TableChange {
	table := &schema.SliceTable{Table: t.Table}
	change := schema.TableChange{Before: table, After: table}
	for _, oid := range earlier.GetSourceOIDs() {
		if t.members[oid].Table == nil && !earlier.isOutsideSlice(oid) {
			change.Removals = append(change.Removals, schema.Removal{Bound: renameBound(earlier.findBound(oid), earlier.Table, t.Table)})
		}
	}
	return change
}
