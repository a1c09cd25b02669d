package slotstore

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher/slot"
)

// ConfirmedAnchor is the anchor of a position that is durable on a subscriber.
type ConfirmedAnchor struct {
	Generation int64     `json:"generation"`
	Anchor     pg.Anchor `json:"anchor"`
	// IsErased is true once the log is known to lack Anchor.
	IsErased bool `json:"is_erased,omitzero"`
}

// recoverErasedProgress reconciles a slot with its last value on an earlier incarnation of the primary.
// The table is replicated like any other, so a failover can move a slot back, below a floor that the
// former value had permitted. The log has been checked against the primary, so both histories are equal up
// to the floor.
func recoverErasedProgress(current, former slot.Slot, floor pg.LSN) slot.Slot {
	if !current.IsRetainingLog() || current.RestartLSN >= floor {
		return current
	}
	confirmed := pg.Position{LSN: min(former.ConfirmedLSN, floor)}
	if former.AnchorLSN <= floor {
		confirmed.Anchor.LSN = former.AnchorLSN
	}
	next, _ := current.Advance(former.Generation, min(former.RestartLSN, floor), confirmed) // another generation is unchanged
	if next.Generation == former.Generation {
		next.ReleasedLSN = max(next.ReleasedLSN, former.ReleasedLSN)
		next.RewoundLSN = max(next.RewoundLSN, former.RewoundLSN)
	}
	return next
}

// updateAnchors removes the anchors that Slots has made obsolete.
func (c *localCopy) updateAnchors(isNewIncarnation bool) {
	if isNewIncarnation {
		maps.Copy(c.UncheckedAnchors, c.Anchors)
	}
	findCurrent := newSlotFinder(c.Slots)
	isObsolete := func(name string, confirmed ConfirmedAnchor) bool {
		current := findCurrent(name)
		return current.Generation != confirmed.Generation || !current.IsRetainingLog()
	}
	maps.DeleteFunc(c.Anchors, isObsolete)
	maps.DeleteFunc(c.UncheckedAnchors, func(name string, confirmed ConfirmedAnchor) bool {
		return isObsolete(name, confirmed) || findCurrent(name).ConfirmedLSN >= confirmed.Anchor.LSN
	})
}

// maxDroppedNameCount bounds localCopy.DroppedNames, of which the latest are kept.
const maxDroppedNameCount = 1024

// updateDroppedNames adds the slots that have disappeared within one incarnation of the primary.
func (c *localCopy) updateDroppedNames(previous *localCopy) {
	names := slices.Clone(c.DroppedNames)
	if previous.Incarnation == c.Incarnation {
		for _, current := range previous.Slots {
			names = append(names, current.Name)
		}
	}
	findCurrent := newSlotFinder(c.Slots)
	names = slices.DeleteFunc(names, func(name string) bool { return findCurrent(name).Generation != 0 })
	c.DroppedNames = names[max(0, len(names)-maxDroppedNameCount):]
}

// WasDropped reports whether a slot is absent because a command has removed it.
func (s *Store) WasDropped(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.local.DroppedNames, name)
}

// ListUncheckedAnchors returns, by slot name, the anchors that a change of the primary may have erased.
func (s *Store) ListUncheckedAnchors() map[string]ConfirmedAnchor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.local.UncheckedAnchors)
}

// RemoveUncheckedAnchor removes a slot from the result of ListUncheckedAnchors.
func (s *Store) RemoveUncheckedAnchor(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.local.removeAnchor(name)
}

func (c *localCopy) removeAnchor(name string) {
	if unchecked := c.UncheckedAnchors[name]; unchecked.IsErased && unchecked.Anchor == c.Anchors[name].Anchor {
		delete(c.Anchors, name)
	}
	delete(c.UncheckedAnchors, name)
}

// MarkAnchorErased sets IsErased in an element of ListUncheckedAnchors.
func (s *Store) MarkAnchorErased(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if unchecked, exists := s.local.UncheckedAnchors[name]; exists {
		unchecked.IsErased = true
		s.local.UncheckedAnchors[name] = unchecked
	}
}

// GetIncarnation returns that of the primary from which the slots were read. It is zero until their erased
// progress is recovered.
func (s *Store) GetIncarnation() pg.Incarnation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.local.FormerSlots) > 0 {
		return pg.Incarnation{}
	}
	return s.local.Incarnation
}

// GetReadLSN returns a position that the publisher had reached before the slots were read.
func (s *Store) GetReadLSN() pg.LSN {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.local.ReadLSN
}
