package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/protocol"
)

// applierSet has the processes that any relay lists, by their subscription.
type applierSet map[string][]protocol.Applier

func (s applierSet) addSlot(slot *protocol.SlotStatus) {
	for _, applier := range slot.Appliers {
		if !slices.ContainsFunc(s[slot.Name], func(other protocol.Applier) bool { return other.ID == applier.ID }) {
			s[slot.Name] = append(s[slot.Name], applier)
		}
	}
}

// listAppliers never returns nil, so that JSON has an array.
func (s applierSet) listAppliers(subscription string) []protocol.Applier {
	list := append([]protocol.Applier{}, s[subscription]...)
	slices.SortStableFunc(list, func(a, b protocol.Applier) int { return cmp.Compare(a.Host, b.Host) })
	return list
}

// writeAppliers names the hosts of a subscription that has or should have a standby applier.
func (s *Subscription) writeAppliers(text *strings.Builder) {
	if len(s.Appliers) == 0 && s.machineCount < 2 {
		return
	}
	var descriptions []string
	for _, applier := range s.Appliers {
		switch {
		case applier.IsActive:
			descriptions = append(descriptions, "active on "+applier.Host)
		case applier.Error == "":
			descriptions = append(descriptions, "standby on "+applier.Host)
		default:
			descriptions = append(descriptions, fmt.Sprintf("standby on %s cannot take over (%s)", applier.Host, applier.Error))
		}
	}
	if protocol.CountReadyStandbys(s.Appliers) == 0 {
		descriptions = append(descriptions, "no standby is ready")
	}
	fmt.Fprintf(text, "\n%s: appliers: %s\n", s.Name, strings.Join(descriptions, ", "))
}
