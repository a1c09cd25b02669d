package publication

import (
	"cmp"
	"slices"
	"strings"

	"pgfanout/internal/format/schema"
)

// A subscription can switch to other publications at an LSN. Its filters then still have one list of names, and read an altered log in which the
// switch is an ALTER PUBLICATION: before the switch, each added publication is empty, and each removed one also exists under its alias.
// After the last switch the log is unaltered, and an alias names nothing.

// aliasPrefix starts an alias. No name of a publication has that byte.
const aliasPrefix = "\x00"

func isAlias(name string) bool { return strings.HasPrefix(name, aliasPrefix) }

// AddAliases returns the list for the filters of a subscription that has current, and has had earlier.
func AddAliases(current, earlier []string) []string {
	names := slices.Clone(current)
	for _, name := range earlier {
		if !slices.Contains(current, name) && !slices.Contains(names, aliasPrefix+name) {
			names = append(names, aliasPrefix+name)
		}
	}
	return names
}

// ViewPublications converts all publications of a state, so that names, a result of AddAliases, selects only the active ones.
func ViewPublications(all []schema.Publication, names, active []string) []schema.Publication {
	isInactive := func(name string) bool {
		return !isAlias(name) && slices.Contains(names, name) && !slices.Contains(active, name)
	}
	var view []schema.Publication
	for _, publication := range all {
		if !isInactive(publication.Name) {
			view = append(view, publication)
		}
		if slices.Contains(active, publication.Name) && slices.Contains(names, aliasPrefix+publication.Name) {
			publication.Name = aliasPrefix + publication.Name
			view = append(view, publication)
		}
	}
	for _, name := range names {
		if isInactive(name) {
			view = append(view, schema.Publication{Name: name})
		}
	}
	slices.SortFunc(view, func(left, right schema.Publication) int { return cmp.Compare(left.Name, right.Name) })
	return view
}
