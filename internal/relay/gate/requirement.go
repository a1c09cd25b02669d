package gate

import (
	"math"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
)

const (
	// defaultTimeout leaves 2 s of the documented 10 s for the polls and the applier.
	defaultTimeout = 8 * time.Second
	// resumeLag is the lag at which a suspended requirement applies again. Its distance from defaultTimeout prevents flapping.
	resumeLag = defaultTimeout / 2
	// slotLimitDivisor divides max_slot_wal_keep_size into the most WAL that is withheld. The rest is the margin for
	// the relay's checkpoint and for the segment of its slot.
	slotLimitDivisor = 2
	// maxSampleCount bounds requirement.unconfirmed. It exceeds the samples of defaultTimeout.
	maxSampleCount = 1024

	unlimitedLSN pg.LSN = math.MaxUint64
)

// uptime counts the time during which the relay has seen the primary running.
type uptime time.Duration

// flushSample is the end of the primary's WAL at a time.
type flushSample struct {
	lsn  pg.LSN
	time uptime
}

// suspension is the reason for which a requirement does not limit the release of WAL.
type suspension string

const (
	notSuspended        suspension = ""
	suspendedByTimeout  suspension = "they were behind for 8s"
	suspendedBySlot     suspension = "the withheld WAL reached half of max_slot_wal_keep_size"
	suspendedByNoMember suspension = "none was running as a standby"
)

// requirement is the state of one setting that names standbys. It has no I/O and no clock.
//
//	            timeout, slot limit, or no standby
//	withholding ----------------------------------> suspended
//	            <----------------------------------
//	            the standbys are within resumeLag
type requirement struct {
	confirmedLSN pg.LSN
	suspension   suspension
	resumeLSN    pg.LSN // the end of the primary's WAL at the suspension
	// unconfirmed holds the first sample of each LSN above confirmedLSN, in ascending order.
	unconfirmed []flushSample
}

// requirementInput is what requirement.update needs.
type requirementInput struct {
	confirmedLSN pg.LSN      // unlimitedLSN if the setting requires nothing
	latest       flushSample // it stays the same while the primary does not answer
	releasedLSN  pg.LSN
	slotLimit    int64 // max_slot_wal_keep_size, or 0 if it is not set
	hasTimeout   bool
	hasNoMember  bool // no standby is known for which waiting could succeed
	// isDisconnected is true if no standby streams. A standby that reads only the archive catches up with each
	// segment, and would then cause another timeout.
	isDisconnected bool
}

func (r *requirement) update(input requirementInput) {
	r.confirmedLSN = input.confirmedLSN
	if count := len(r.unconfirmed); count == 0 || input.latest.lsn > r.unconfirmed[count-1].lsn {
		r.unconfirmed = append(r.unconfirmed, input.latest)
	}
	if len(r.unconfirmed) > maxSampleCount {
		r.unconfirmed = slices.Delete(r.unconfirmed, 1, 2)
	}
	for len(r.unconfirmed) > 0 && r.unconfirmed[0].lsn <= r.confirmedLSN {
		r.unconfirmed = r.unconfirmed[1:]
	}
	var lag time.Duration
	if len(r.unconfirmed) > 0 {
		lag = time.Duration(input.latest.time - r.unconfirmed[0].time)
	}
	exceedsSlotShare := func(lsn pg.LSN, divisor int64) bool {
		return input.slotLimit > 0 && input.latest.lsn > lsn && int64(input.latest.lsn-lsn) > input.slotLimit/divisor
	}
	switch {
	case input.hasNoMember:
		r.suspension = suspendedByNoMember
	case r.suspension != notSuspended:
		hasCaughtUp := len(r.unconfirmed) == 0 || r.confirmedLSN >= r.resumeLSN && lag < resumeLag && !exceedsSlotShare(r.confirmedLSN, 2*slotLimitDivisor)
		if hasCaughtUp && (!input.hasTimeout || !input.isDisconnected) {
			r.suspension = notSuspended
		}
		return
	case input.hasTimeout && lag >= defaultTimeout:
		r.suspension = suspendedByTimeout
	// Without a lag, the standbys may merely not have been polled yet.
	case lag > 0 && input.releasedLSN >= r.confirmedLSN && exceedsSlotShare(input.releasedLSN, slotLimitDivisor):
		r.suspension = suspendedBySlot
	}
	r.resumeLSN = input.latest.lsn
}

// getLimit returns the position up to which the requirement permits the release of WAL.
func (r *requirement) getLimit() pg.LSN {
	if r.suspension != notSuspended {
		return unlimitedLSN
	}
	return r.confirmedLSN
}
