package config

import "slices"

// HasPublications reports whether names is the set of the subscription's publications.
func (s *Subscription) HasPublications(names []string) bool {
	sortNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	return slices.Equal(sortNames(names), sortNames(s.Publications))
}
