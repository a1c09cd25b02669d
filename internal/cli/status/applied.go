package status

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

var (
	errNoReport     = errors.New("the applier has not reported")
	errOtherHistory = errors.New("the relay's change log is not known to be that of the current publisher")
	errPendingCopy  = errors.New("a copy is outstanding")
	errStaleReport  = errors.New("the applier has not checked the subscriber since the wait began")
)

// waitPosition is a position to wait for.
type waitPosition struct {
	lsn pg.LSN
	// incarnation is that of the publisher's primary. If it is zero, the relay's last observation counts.
	incarnation pg.Incarnation
	// since follows every command, such as resync, whose effect the wait must include.
	since time.Time
}

// checkApplied is the definition of "has applied". It returns nil if the subscriber durably holds
// its whole slice as of expected, and otherwise the condition that is not met.
func (s *Subscription) checkApplied(expected waitPosition) error {
	switch {
	case s.State == protocol.StateLost:
		return apply.ErrLost
	case s.view.SlotStatus == nil || s.view.Report == nil:
		return errNoReport
	case !s.view.hasHistory(expected.incarnation):
		return errOtherHistory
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

// hasHistory reports whether the slot's LSNs are those of the given primary, or with a zero incarnation
// of the last primary that the relay has seen.
func (s relaySlot) hasHistory(incarnation pg.Incarnation) bool {
	return s.relay.Incarnation == cmp.Or(incarnation, s.relay.PublisherIncarnation)
}

// getCheck returns the age of the applier's last check of its subscriber, and whether a copy was outstanding.
func (s relaySlot) getCheck() (age time.Duration, hasPendingCopy bool) {
	if s.Report.Check == nil {
		return math.MaxInt64, s.Report.State != protocol.StateStreaming
	}
	return s.CheckAge, s.Report.Check.HasPendingCopy
}
