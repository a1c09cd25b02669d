package slot

import (
	"errors"
	"strings"

	"pgfanout/internal/base/pg"
)

// ErasureCause ends the LostReason of a slot whose subscriber has a transaction that the publisher's history lacks.
const ErasureCause = "a failover or a restore of the publisher erased it"

// HasErasedAnchor reports whether the slot is lost because of such a transaction, which ends at LostLSN.
func (s Slot) HasErasedAnchor() bool { return isErasure(s.LostReason, s.LostLSN) }

func isErasure(reason string, lsn pg.LSN) bool {
	return lsn != 0 && strings.HasSuffix(reason, ErasureCause)
}

// Rewind returns the slot for a subscriber of the given generation that moves back to position, and needs the log from oldestLSN.
// The caller has found that log, which starts at floor.
//
// The next generation follows from the subscriber's, so that an interrupted rewind can be repeated. So can one that a failover has erased.
func (s Slot) Rewind(generation int64, floor, oldestLSN pg.LSN, position pg.Position) (Slot, error) {
	if s.RestartLSN == 0 || s.Generation < generation-1 || s.Generation > generation+1 {
		return s, errors.New("the subscriber's slot was dropped or replaced, or a failover or a restore of the publisher erased its creation")
	}
	return Slot{
		Name: s.Name, Generation: generation + 1, Publications: s.Publications, Switches: s.Switches, IsTwoPhase: s.IsTwoPhase, State: StateActive,
		RestartLSN: max(min(s.RestartLSN, oldestLSN), floor), ConfirmedLSN: position.LSN, AnchorLSN: position.Anchor.LSN,
	}, nil
}
