package protocol

import (
	"fmt"
	"slices"
)

// CheckPublications returns an error unless the slot delivers the slice of the configured publications.
func (s *SlotStatus) CheckPublications(configured []string) error {
	sortNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	switch {
	case s.Generation == 0:
	case !slices.Equal(sortNames(s.Publications), sortNames(configured)):
		return fmt.Errorf("slot %q has the publications %q, but the configuration has %q; restore the configuration, or wait until the applier has followed it",
			s.Name, s.Publications, configured)
	case s.AppliedLSN < s.SwitchLSN:
		return fmt.Errorf("slot %q changes to the publications %q at LSN %s, which the subscriber has yet to apply", s.Name, s.Publications, s.SwitchLSN)
	}
	return nil
}
