package publication

import (
	"cmp"
	"regexp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// findCopyReason tells why change, which turned previous into target, makes a copy necessary. It
// returns "" if the row changes suffice. previous is nil if the target is new to the slice.
func findCopyReason(previous, target *Target, change *schema.Change) string {
	existingOIDs := slices.DeleteFunc(target.GetSourceOIDs(), func(oid pg.OID) bool { return slices.Contains(change.Created, oid) })
	switch {
	case target.findNonHeapSource() != nil:
		// No row change would report the table. Target.Check refuses the copy until the cause is removed.
		return "its table access method is not heap"
	case previous == nil && len(existingOIDs) == 0:
		return ""
	case previous == nil:
		return "it was added to the publication"
	case previous.Table.OID != target.Table.OID:
		return "its name or its rows belonged to another published table"
	case previous.Table.Name != target.Table.Name:
		return "it was renamed from " + previous.Table.Name.String()
	case !slices.Equal(previous.GetSourceOIDs(), existingOIDs):
		return "a partition was attached, detached or dropped"
	case slices.ContainsFunc(change.Rewritten, func(oid pg.OID) bool { return slices.Contains(existingOIDs, oid) }):
		return "a schema change modified its values"
	case previous.findNonHeapSource() != nil:
		return "its table access method was not heap"
	case !areFiltersEqual(previous.CopyFilters, target.CopyFilters):
		return "its row filter changed"
	case haveColumnsChanged(previous, target):
		return "its published columns changed"
	case hasOutdatedValues(previous.Table, target.Table):
		return "a field of a composite type was renamed or replaced"
	case target.IsExact && !previous.IsExact:
		return "changes that were not published before are now"
	}
	return ""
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
// COLUMN to an unused name, and ADD COLUMN without a column list, which has a Fill message.
func haveColumnsChanged(previous, target *Target) bool {
	return slices.ContainsFunc(target.relation.Columns, func(column schema.Column) bool {
		isPublished := findColumnByNumber(target.Table, column.Number) >= 0
		if findColumnByNumber(previous.relation, column.Number) < 0 {
			return isPublished != previous.isNewColumnPublished(column)
		}
		// The subscriber's column of this name holds the values of another column.
		index := previous.Table.FindColumn(column.Name)
		hasTakenName := isPublished && index >= 0 && previous.Table.Columns[index].Number != column.Number
		return hasTakenName || isPublished != (findColumnByNumber(previous.Table, column.Number) >= 0)
	})
}

// hasOutdatedValues reports whether a column of both versions of a table has an outdated type in earlier.
func hasOutdatedValues(earlier, later *schema.Table) bool {
	return slices.ContainsFunc(earlier.Columns, func(column schema.Column) bool {
		index := findColumnByNumber(later, column.Number)
		return index >= 0 && isTypeOutdated(column.Type, later.Columns[index].Type)
	})
}

// isTypeOutdated reports whether a value of the earlier version of a type can differ from the same
// stored value under the later version, in a way that the subscriber would accept: a label or a field
// was renamed, or a field was added that may take the position and the name of a dropped one.
func isTypeOutdated(earlier, later *schema.Type) bool {
	if earlier == nil || later == nil || earlier.OID != later.OID {
		return false
	}
	for _, label := range earlier.Labels {
		index, exists := slices.BinarySearchFunc(later.Labels, label.OID,
			func(candidate schema.EnumLabel, oid pg.OID) int { return cmp.Compare(candidate.OID, oid) })
		if exists && later.Labels[index].Name != label.Name {
			return true
		}
	}
	for index, field := range later.Fields[:min(len(earlier.Fields), len(later.Fields))] {
		before := earlier.Fields[index]
		isRenamed := field.Type != nil && before.Type != nil && field.Name != before.Name
		mayBeReplaced := field.Type == nil && len(later.Fields) > len(earlier.Fields)
		if isRenamed || mayBeReplaced || isTypeOutdated(before.Type, field.Type) {
			return true
		}
	}
	return isTypeOutdated(earlier.Element, later.Element)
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
