package protocol

import (
	"fmt"
	"slices"
)

// CheckPublications returns an error unless the slot delivers the slice of the configured publications.
func (s *SlotStatus) CheckPublications(configured []string) error {
	sortNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	if s.Generation == 0 || slices.Equal(sortNames(s.Publications), sortNames(configured)) {
		return nil
	}
	return fmt.Errorf("slot %q has the publications %q, but the configuration has %q; restore the configuration", s.Name, s.Publications, configured)
}
