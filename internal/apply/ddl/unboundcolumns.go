package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// ListUnprovenColumns returns the elements of formerOrder that source may have under other names. formerOrder has the names of the publisher's
// columns at an earlier time, without their attnums. Only a rename or a replacement can move a name to a higher index or behind a later one.
// isExact is false if formerOrder can also have columns that the publisher lacked at that time.
func ListUnprovenColumns(formerOrder []string, isExact bool, source *schema.Table) (names []string) {
	sourceNames := listSourceNames(source)
	movedNames := listMovedNames(formerOrder, sourceNames)
	var unpublishedNames []string
	for formerIndex, name := range formerOrder {
		if index := slices.Index(sourceNames, name); index < 0 {
			unpublishedNames = append(unpublishedNames, name)
		} else if index > formerIndex || slices.Contains(movedNames, name) {
			names = append(names, name)
		}
	}
	// A column that is no longer published can have one of those names, a new name, or the name of a dropped column.
	if isExact || len(names) > 0 || len(sourceNames) > len(formerOrder)-len(unpublishedNames) {
		names = append(names, unpublishedNames...)
	}
	return names
}

// ListMovedOwnColumns is ListUnprovenColumns for the columns that t does not inherit, whose order among themselves a restore keeps.
func (t *Table) ListMovedOwnColumns(formerOrder []string, source *schema.Table) []string {
	return listMovedNames(slices.DeleteFunc(slices.Clone(formerOrder), func(name string) bool { return t.FindColumn(name).OwnerOID != t.OID }), listSourceNames(source))
}

func listSourceNames(source *schema.Table) (names []string) {
	for _, column := range source.Columns {
		names = append(names, column.Name)
	}
	return names
}

// listMovedNames returns the elements of formerOrder that precede another in one of the two orders, and follow it in the other.
func listMovedNames(formerOrder, presentOrder []string) (names []string) {
	var indexes []int
	for _, name := range formerOrder {
		if index := slices.Index(presentOrder, name); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	for position, index := range indexes {
		if slices.Max(indexes[:position+1]) > index || slices.Min(indexes[position:]) < index {
			names = append(names, presentOrder[index])
		}
	}
	return names
}
