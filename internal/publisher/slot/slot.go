// Package slot decides how replication slots change and which log they retain. It is deterministic
// and has no I/O: each function returns the next value of a slot, and the caller stores it by
// compare-and-set on the previous Generation and RestartLSN before it acts on it.
//
//	            StartCopy              Advance
//	(absent) -------------> copying -------------> active
//	                         ^   |                   |
//	                   Reset |   +----> lost <-------+  MarkLost, PlanRetention
//	                         +-----------+
//
// Reset applies to every state. The only other way out of lost is Rewind, which leads to active.
package slot

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
)

// State is the durable state of a slot.
type State string

// The states of a slot.
const (
	StateCopying State = "copying" // the subscriber has confirmed no position
	StateActive  State = "active"
	StateLost    State = "lost"
)

// Slot is the durable record of one subscription. The zero value with a Name is an absent slot.
type Slot struct {
	Name         string   `json:"name"`
	Generation   int64    `json:"generation"` // 0 if the slot is absent
	Publications []string `json:"publications"`
	IsTwoPhase   bool     `json:"two_phase"`
	State        State    `json:"state"`
	// RestartLSN is the oldest position that the subscriber may request. It is 0, which retains no
	// log, between Reset and StartCopy. In StateActive, RestartLSN <= ConfirmedLSN.
	RestartLSN   pg.LSN `json:"restart_lsn"`
	ConfirmedLSN pg.LSN `json:"confirmed_lsn"` // durable on the subscriber
	// AnchorLSN is the end of the subscriber's last transaction at ConfirmedLSN, so the slice has no entry
	// between the two. It is 0 if it is unknown.
	AnchorLSN pg.LSN `json:"anchor_lsn"`
	// RewoundLSN is the highest position of an erased history that the subscriber has had, or 0. Its backups
	// and standbys may still have such a position.
	RewoundLSN pg.LSN `json:"rewound_lsn"`
	// ReleasedLSN is the highest RestartLSN that PlanRetention has set, or 0.
	ReleasedLSN pg.LSN `json:"released_lsn"`
	LostReason  string `json:"lost_reason"`
	LostLSN     pg.LSN `json:"lost_lsn"`
	// Switches has the latest changes of Publications, in ascending order.
	Switches []Switch `json:"switches,omitzero"`
	// Consumer is zero in a subscription's slot, and in a lost slot.
	Consumer ConsumerState `json:"consumer,omitzero"`
}

// LostError reports that a subscriber cannot continue without a new copy.
type LostError struct {
	Name   string
	Reason string
	LSN    pg.LSN
}

func (e *LostError) Error() string {
	text := fmt.Sprintf("slot %q is lost: %s; run `pgfanout resync %s`", e.Name, e.Reason, e.Name)
	if isErasure(e.Reason, e.LSN) {
		text += ", or first try it with --rewind, which copies only the affected rows"
	}
	return text
}

// CheckGeneration returns a *LostError unless a subscriber of the given generation may use the slot.
func (s Slot) CheckGeneration(generation int64) error {
	switch {
	case s.Generation == 0:
		return &LostError{Name: s.Name, Reason: "the slot was dropped, or a failover or a restore of the publisher erased it"}
	case s.State == StateLost:
		return &LostError{Name: s.Name, Reason: s.LostReason, LSN: s.LostLSN}
	case generation != s.Generation:
		reason := fmt.Sprintf("the subscriber has generation %d, but the slot has generation %d", generation, s.Generation)
		return &LostError{Name: s.Name, Reason: reason}
	}
	return nil
}

// CheckStarted is CheckGeneration for a subscriber that has a stream or a position, which a slot
// between Reset and StartCopy cannot serve.
func (s Slot) CheckStarted(generation int64) error {
	if err := s.CheckGeneration(generation); err != nil || s.RestartLSN != 0 {
		return err
	}
	return &LostError{Name: s.Name, Reason: "the slot awaits a new copy"}
}

// StartCopy admits a subscriber that has no position, and retains the log from oldestActiveLSN. It creates
// an absent slot. It returns a *LostError if the slot is lost or has confirmed a position.
func (s Slot) StartCopy(publications []string, oldestActiveLSN pg.LSN, now time.Time) (Slot, error) {
	switch s.State {
	case StateLost:
		return s, s.CheckGeneration(s.Generation)
	case StateActive:
		reason := fmt.Sprintf("the subscriber has no position, but it had confirmed LSN %s (if its dsn was wrong or its restore incomplete, correct that and start the applier instead of a resync)", s.ConfirmedLSN)
		return s, &LostError{Name: s.Name, Reason: reason, LSN: s.ConfirmedLSN}
	default:
		return Slot{
			Name: s.Name, Generation: cmp.Or(s.Generation, s.getNextGeneration(now)), Publications: slices.Clone(publications),
			State: StateCopying, RestartLSN: oldestActiveLSN,
		}, nil
	}
}

// Resume admits a subscriber at position. oldestLSN is the oldest position that its request reads, which the
// caller has found in the log. After a restore or a failover of the subscriber, the slot moves back to them.
func (s Slot) Resume(generation int64, oldestLSN pg.LSN, position pg.Position) (Slot, error) {
	if err := s.CheckGeneration(generation); err != nil {
		return s, err
	}
	s.RestartLSN = min(s.RestartLSN, oldestLSN)
	if position.LSN < s.ConfirmedLSN {
		s.ConfirmedLSN = position.LSN
		s.AnchorLSN = position.Anchor.LSN
	}
	return s, nil
}

// Advance records a subscriber's report. Positions never move back, so reports may be repeated or
// reordered. A zero LSN leaves its field unchanged.
func (s Slot) Advance(generation int64, restartLSN pg.LSN, confirmed pg.Position) (Slot, error) {
	if err := s.CheckGeneration(generation); err != nil || confirmed.LSN == 0 {
		return s, err
	}
	s.State = StateActive
	if confirmed.LSN >= s.ConfirmedLSN {
		s.ConfirmedLSN = confirmed.LSN
		s.AnchorLSN = confirmed.Anchor.LSN
	}
	s.RestartLSN = min(max(s.RestartLSN, restartLSN), s.ConfirmedLSN)
	return s, nil
}

// Reset returns the next generation of the slot, which awaits a copy.
func (s Slot) Reset(now time.Time) Slot {
	return Slot{Name: s.Name, Generation: s.getNextGeneration(now), Publications: s.Publications, IsTwoPhase: s.IsTwoPhase, State: StateCopying}
}

// getNextGeneration uses the clock, because a counter repeats after drop, or after a failover that erased a resync.
func (s Slot) getNextGeneration(now time.Time) int64 { return max(s.Generation+1, now.UnixMicro()) }

// MarkLost returns the slot in StateLost. A slot that is already lost keeps its first reason.
func (s Slot) MarkLost(reason string, lsn pg.LSN) Slot {
	if s.State != StateLost {
		s.State = StateLost
		s.LostReason = reason
		s.LostLSN = lsn
		s.AnchorLSN = 0
		s.RewoundLSN = 0
		s.ReleasedLSN = 0
		s.Consumer = ConsumerState{}
	}
	return s
}

// IsEqual compares the fields of which every transition changes at least one.
func (s Slot) IsEqual(other Slot) bool {
	return s.HasSameState(other) && s.RestartLSN == other.RestartLSN && s.ConfirmedLSN == other.ConfirmedLSN && s.RewoundLSN == other.RewoundLSN &&
		s.Consumer.IsEqual(other.Consumer) && s.HasSameDefinition(other)
}

// HasSameDefinition compares the fields that select a subscriber's entries.
func (s Slot) HasSameDefinition(other Slot) bool {
	return s.IsTwoPhase == other.IsTwoPhase && slices.Equal(s.Publications, other.Publications) && slices.Equal(s.ListSwitchIDs(), other.ListSwitchIDs())
}

// HasSameState compares the name, the generation and the state.
func (s Slot) HasSameState(other Slot) bool {
	return s.Name == other.Name && s.Generation == other.Generation && s.State == other.State
}

// IsRetainingLog reports whether the log from RestartLSN must be kept for the slot.
func (s Slot) IsRetainingLog() bool { return s.State != StateLost && s.RestartLSN != 0 }

// GetLagStartLSN returns the position from which max_slot_lag counts. A slot without two-phase commit cannot release the
// PREPAREs below ConfirmedLSN, which its subscriber has not received, so only max_log_size limits that part of its log.
func (s Slot) GetLagStartLSN() pg.LSN {
	if s.IsTwoPhase {
		return s.RestartLSN
	}
	return max(s.RestartLSN, s.ConfirmedLSN)
}
