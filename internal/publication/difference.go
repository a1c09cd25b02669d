package publication

import (
	"regexp"
	"slices"

	"pgfanout/internal/pg"
	"pgfanout/internal/schema"
)

// slice is the result of ResolveSlice with indexes.
type slice struct {
	targets    []Target
	missingErr error // names the publications that do not exist
	byName     map[schema.TableName]*Target
	bySource   map[pg.OID]member
}

// member is a source with its target.
type member struct {
	target *Target
	source Source
}

func newSlice(state *schema.State, publications []string) *slice {
	s := &slice{byName: map[schema.TableName]*Target{}, bySource: map[pg.OID]member{}}
	s.targets, s.missingErr = ResolveSlice(state, publications)
	for index := range s.targets {
		target := &s.targets[index]
		s.byName[target.Table.Name] = target
		for _, source := range target.Sources {
			s.bySource[source.Table.OID] = member{target, source}
		}
	}
	return s
}

// findPredecessor returns the target that has the name of a later target or one of its sources, or
// nil if the later target is new to the slice.
func (s *slice) findPredecessor(later *Target) *Target {
	if target := s.byName[later.Table.Name]; target != nil {
		return target
	}
	for _, source := range later.Sources {
		if member, exists := s.bySource[source.Table.OID]; exists {
			return member.target
		}
	}
	return nil
}

// findCopyReason tells why change, which turned previous into target, makes a copy necessary. It
// returns "" if the row changes suffice. previous is nil if the target is new to the slice.
func findCopyReason(previous, target *Target, change *schema.Change) string {
	existingOIDs := slices.DeleteFunc(target.getSourceOIDs(), func(oid pg.OID) bool { return slices.Contains(change.Created, oid) })
	switch {
	case previous == nil && len(existingOIDs) == 0:
		return ""
	case previous == nil:
		return "it was added to the publication"
	case previous.Table.OID != target.Table.OID:
		return "its name or its rows belonged to another published table"
	case previous.Table.Name != target.Table.Name:
		return "it was renamed from " + previous.Table.Name.String()
	case !slices.Equal(previous.getSourceOIDs(), existingOIDs):
		return "a partition was attached, detached or dropped"
	case slices.ContainsFunc(change.Rewritten, func(oid pg.OID) bool { return slices.Contains(existingOIDs, oid) }):
		return "a schema change modified its values"
	case !areFiltersEqual(previous.CopyFilters, target.CopyFilters):
		return "its row filter changed"
	case haveColumnsChanged(previous, target):
		return "its published columns changed"
	case target.IsExact && !previous.IsExact:
		return "changes that were not published before are now"
	}
	return ""
}

func (t *Target) getSourceOIDs() []pg.OID {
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
		index := findColumnByName(previous.Table, column.Name)
		hasTakenName := isPublished && index >= 0 && previous.Table.Columns[index].Number != column.Number
		return hasTakenName || isPublished != (findColumnByNumber(previous.Table, column.Number) >= 0)
	})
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
