package slot

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// MaxSwitchCount limits Slot.Switches.
const MaxSwitchCount = 8

// Switch is a change of a slot's publications, which its stream has as an entry from LSN to LSN + 1. The publisher's history has that LSN
// wherever it has the switch, because the slot is written later.
type Switch struct {
	entry.SwitchID
	Timeline pg.TimelineID `json:"timeline"`
	// Previous has the publications up to LSN. It is empty if earlier switches have been removed.
	Previous []string `json:"previous"`
}

// ListSwitchIDs returns those of Switches.
func (s Slot) ListSwitchIDs() (ids []entry.SwitchID) {
	for _, current := range s.Switches {
		ids = append(ids, current.SwitchID)
	}
	return ids
}

// countPassedSwitches returns the number of switches that a subscriber at lsn has applied.
func (s Slot) countPassedSwitches(lsn pg.LSN) (count int) {
	for count < len(s.Switches) && s.Switches[count].LSN < lsn {
		count++
	}
	return count
}

// FindSwitchEndLSN returns the end of the last switch at or below lsn, or 0.
func (s Slot) FindSwitchEndLSN(lsn pg.LSN) pg.LSN {
	if count := s.countPassedSwitches(lsn); count > 0 {
		return s.Switches[count-1].LSN + 1
	}
	return 0
}

// GetPublicationsAt returns the publications of a subscriber at lsn.
func (s Slot) GetPublicationsAt(lsn pg.LSN) []string {
	if count := s.countPassedSwitches(lsn); count < len(s.Switches) {
		return s.Switches[count].Previous
	}
	return s.Publications
}

// CheckSwitches returns a *LostError unless a subscriber at lsn, which knows the switches ids, has applied the same ones as the slot has up to there.
func (s Slot) CheckSwitches(ids []entry.SwitchID, lsn pg.LSN) error {
	findLastPassed := func(ids []entry.SwitchID) (last entry.SwitchID) {
		for _, id := range ids {
			if id.LSN < lsn {
				last = id
			}
		}
		return last
	}
	if findLastPassed(ids) != findLastPassed(s.ListSwitchIDs()) || len(s.GetPublicationsAt(lsn)) == 0 {
		return &LostError{Name: s.Name, Reason: "the subscriber and the slot have had different changes of publications, as after a failover or a restore"}
	}
	return nil
}

// Switch returns the slot with other publications from next on, for a subscriber at lsn. next.LSN is at least lsn. It replaces the switches that
// the subscriber has yet to apply, so that a change which has stopped the subscription can be withdrawn.
func (s Slot) Switch(publications []string, next Switch, lsn pg.LSN) (Slot, error) {
	next.Previous = s.GetPublicationsAt(lsn)
	s.Switches, s.Publications = slices.Clone(s.Switches[:s.countPassedSwitches(lsn)]), slices.Clone(publications)
	if slices.Equal(slices.Sorted(slices.Values(next.Previous)), slices.Sorted(slices.Values(publications))) {
		return s, nil
	}
	if s.Switches = append(s.Switches, next); len(s.Switches) <= MaxSwitchCount {
		return s, nil
	}
	if s.Switches = s.Switches[1:]; s.Switches[0].LSN >= s.RestartLSN {
		return s, fmt.Errorf("the slot's restart_lsn %s precedes its last %d changes of publications, as when a transaction stays prepared", s.RestartLSN, MaxSwitchCount-1)
	}
	s.Switches[0].Previous = nil
	return s, nil
}
