package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// ListUnprovenColumns returns the elements of formerOrder that source may have under other names. formerOrder has the names of the publisher's
// columns at an earlier time, without their attnums. Only a rename or a replacement can move a name to a higher index or behind a later one.
func ListUnprovenColumns(formerOrder []string, source *schema.Table) (names []string) {
	indexes := make([]int, len(formerOrder))
	for formerIndex, name := range formerOrder {
		indexes[formerIndex] = source.FindColumn(name)
	}
	var unpublishedNames []string
	for formerIndex, index := range indexes {
		switch {
		case index < 0:
			unpublishedNames = append(unpublishedNames, formerOrder[formerIndex])
		case index > formerIndex, slices.ContainsFunc(indexes[:formerIndex], func(other int) bool { return other > index }),
			slices.ContainsFunc(indexes[formerIndex:], func(other int) bool { return other >= 0 && other < index }):
			names = append(names, formerOrder[formerIndex])
		}
	}
	// A column that is no longer published can have one of those names, or a new name.
	if len(names) > 0 || len(source.Columns) > len(formerOrder)-len(unpublishedNames) {
		names = append(names, unpublishedNames...)
	}
	return names
}
