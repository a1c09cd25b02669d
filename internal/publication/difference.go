package publication

import (
	"regexp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// findCopyReason tells why change, which turned previous into target, makes a copy necessary. It
// returns "" if the row changes suffice. previous is nil if the target is new to the slice.
func findCopyReason(previous, target *Target, change *schema.Change) string {
	existingOIDs := listExistingOIDs(target, change)
	switch {
	case target.findNonHeapSource() != nil:
		// No row change would report the table. Table.Check refuses the copy until the cause is removed.
		return "its rows are not stored in a heap"
	case previous == nil && len(existingOIDs) == 0:
		return ""
	case previous == nil:
		return "it was added to the publication"
	case previous.Table.OID != target.Table.OID:
		return "its rows belonged to another published table"
	case slices.ContainsFunc(existingOIDs, func(oid pg.OID) bool { return previous.members[oid].Table == nil }):
		return "a partition was attached"
	case hasReattachedPartition(target, change):
		return "a partition was detached and attached again"
	case slices.ContainsFunc(change.Rewritten, func(oid pg.OID) bool {
		_, isRewritten := findTableRewrite(change, oid)
		return slices.Contains(existingOIDs, oid) && (!isRewritten || !target.IsFullyPublished)
	}):
		return "a schema change modified its values, or a large transaction wrote rows before it was published"
	case previous.findNonHeapSource() != nil:
		return "its rows were not stored in a heap"
	case !areFiltersEqual(previous.CopyFilters, target.CopyFilters),
		previous.Actions&target.Actions&schema.ActionInsert != 0 && !coversFilters(previous.actionFilters[schema.ActionInsert], target.actionFilters[schema.ActionInsert]):
		return "its row filter changed"
	case haveColumnsChanged(previous, target):
		return "its published columns changed"
	case previous.Table.HasChangedType(target.Table, hasReplacedField):
		return "a field of a composite type was renamed or replaced"
	case target.IsFullyPublished && !previous.IsFullyPublished:
		return "changes that were not published before are now"
	}
	return ""
}

func hasReattachedPartition(target *Target, change *schema.Change) bool {
	return slices.ContainsFunc(change.Reattached, func(oid pg.OID) bool { return oid != target.Table.OID && target.members[oid].Table != nil })
}

// listExistingOIDs returns the sources of target that may have had rows before change.
func listExistingOIDs(target *Target, change *schema.Change) []pg.OID {
	return slices.DeleteFunc(target.GetSourceOIDs(), func(oid pg.OID) bool { return slices.Contains(change.Created, oid) })
}

// GetSourceOIDs returns the OIDs of Sources.
func (t *Target) GetSourceOIDs() []pg.OID {
	oids := make([]pg.OID, len(t.Sources))
	for index, source := range t.Sources {
		oids[index] = source.Table.OID
	}
	return oids
}

// haveColumnsChanged reports whether the published columns differ by more than DROP COLUMN, RENAME
// COLUMN, and ADD COLUMN without a column list, which has a AddedColumnValue message.
func haveColumnsChanged(previous, target *Target) bool {
	return slices.ContainsFunc(target.relation.Columns, func(column schema.Column) bool {
		isPublished := target.Table.FindColumnByNumber(column.Number) >= 0
		if previous.relation.FindColumnByNumber(column.Number) < 0 {
			return isPublished != previous.isNewColumnPublished(column)
		}
		return isPublished != (previous.Table.FindColumnByNumber(column.Number) >= 0)
	})
}

// hasOutdatedValues reports whether a value of the earlier version of a table can differ from the same
// stored value under the later version, in a way that the subscriber would accept.
func hasOutdatedValues(earlier, later *schema.Table) bool {
	return earlier.HasChangedType(later, func(earlier, later *schema.Type) bool {
		return len(earlier.ListRenamedLabels(later)) > 0 || hasReplacedField(earlier, later)
	})
}

// hasReplacedField reports whether a field was renamed, or one was added that may take the position and
// the name of a dropped one.
func hasReplacedField(earlier, later *schema.Type) bool {
	for index, field := range later.Fields[:min(len(earlier.Fields), len(later.Fields))] {
		before := earlier.Fields[index]
		isRenamed := field.Type != nil && before.Type != nil && field.Name != before.Name
		if isRenamed || field.Type == nil && len(later.Fields) > len(earlier.Fields) {
			return true
		}
	}
	return false
}

func areFiltersEqual(a, b []RowFilter) bool {
	return slices.Equal(getDistinctTrees(a), getDistinctTrees(b))
}

func getDistinctTrees(filters []RowFilter) []string {
	trees := make([]string, len(filters))
	for index, filter := range filters {
		trees[index] = removeLocations(filter.Tree)
	}
	slices.Sort(trees)
	return slices.Compact(trees)
}

var locationPattern = regexp.MustCompile(` :location -?\d+`)

// removeLocations removes the offsets into the SQL statement, which PostgreSQL 15 and 16 store.
func removeLocations(tree string) string { return locationPattern.ReplaceAllLiteralString(tree, "") }
