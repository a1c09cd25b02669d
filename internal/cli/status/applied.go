package status

import (
	"errors"
	"fmt"
	"math"
	"time"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

var (
	errNoReport      = errors.New("the applier has not reported")
	errRelayStarting = errors.New("its relay is starting")
	errOtherHistory  = errors.New("the relay's change log is not known to be that of the current publisher")
	errPendingCopy   = errors.New("a copy is outstanding")
	errStaleReport   = errors.New("the applier has not checked the subscriber since the wait began")
)

// waitPosition is a position to wait for.
type waitPosition struct {
	lsn pg.LSN
	// primary describes the publisher. If it is zero, the relay's last observation counts.
	primary publisher.HostStatus
	// requiresCurrentPrimary requires that observation to have been valid at since or later.
	requiresCurrentPrimary bool
	// maxRank is the highest of a primary that any relay has seen.
	maxRank pg.PrimaryRank
	// since follows every command, such as resync, whose effect the wait must include.
	since time.Time
}

// checkApplied is the definition of "has applied". It returns nil if the subscriber durably holds
// its whole slice as of expected, and otherwise the condition that is not met.
func (s *Subscription) checkApplied(expected waitPosition) error {
	switch {
	case s.State == protocol.StateLost:
		return sessionerror.ErrLost
	case s.view.SlotStatus == nil || s.view.Report == nil:
		return errNoReport
	case !s.view.hasHistory(expected):
		return errOtherHistory
	case s.view.relay.State == protocol.RelayStarting: // after an upgrade, it has yet to read the definitions that later DDL needs
		return errRelayStarting
	case s.view.Report.ConfirmedLSN < max(expected.lsn, 1):
		return fmt.Errorf("applied_lsn is %s and confirmed_lsn is %s, expected at least %s", s.AppliedLSN, s.view.Report.ConfirmedLSN, expected.lsn)
	case s.HasPendingCopy:
		return errPendingCopy
	case s.checkTime.Before(expected.since):
		return errStaleReport
	default:
		return nil
	}
}

// followsFormerPrimary reports whether the slot's relay has a primary below maxRank.
func (s relaySlot) followsFormerPrimary(maxRank pg.PrimaryRank) bool {
	return maxRank.IsAbove(s.relay.GetIncarnationRank())
}

// hasHistory reports whether the slot's LSNs are those of the expected primary, and that is not a former one.
func (s relaySlot) hasHistory(expected waitPosition) bool {
	relay := s.relay
	switch {
	case s.followsFormerPrimary(expected.maxRank):
		return false
	case expected.primary.IsPrimary:
		return relay.Incarnation == expected.primary.GetIncarnation() && relay.Database == expected.primary.Database
	default:
		return relay.Incarnation == relay.PublisherIncarnation && (!expected.requiresCurrentPrimary || s.primaryCheckTime.After(expected.since))
	}
}

// getCheck returns the age of the applier's last check of its subscriber, and whether a copy was outstanding.
func (s relaySlot) getCheck() (age time.Duration, hasPendingCopy bool) {
	if s.Report.Check == nil {
		return math.MaxInt64, s.Report.State != protocol.StateStreaming
	}
	return s.CheckAge, s.Report.Check.HasPendingCopy
}
