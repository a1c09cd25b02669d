package slot

import (
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
)

// consumerSeparator divides the name of a consumer's slot. No subscription has it in its name.
const consumerSeparator = "/"

// LeaseID is a random identifier of one use of a consumer's slot by a connection.
type LeaseID uint64

// Holder identifies the connection that uses a consumer's slot. The connection may have ended with its relay.
type Holder struct {
	Relay   string  `json:"relay"`
	LeaseID LeaseID `json:"lease_id,string"`
}

// ConsumerState is what the slot of a pgoutput client has beyond that of a subscription. Such a slot never has
// Slot.IsTwoPhase, because each verdict needs its Prepare entry.
type ConsumerState struct {
	Holder Holder `json:"holder,omitzero"`
	// IsTemporary makes the slot end with its Holder.
	IsTemporary bool `json:"temporary,omitzero"`
	IsTwoPhase  bool `json:"two_phase,omitzero"`
	// TwoPhaseLSN is the position from which PREPAREs are sent. It is 0 until a stream with IsTwoPhase starts.
	TwoPhaseLSN pg.LSN `json:"two_phase_lsn,omitzero"`
	// Timeline is the latest one whose WAL the client can have received.
	Timeline pg.TimelineID `json:"timeline"`
	// RefusedPrepareLSNs lists the PREPAREs at which a stream has ended with an error, and which no later stream has sent.
	// A client that has passed one has skipped it, and must not receive its verdict.
	RefusedPrepareLSNs []pg.LSN `json:"refused_prepare_lsns,omitempty"`
	// Origins is empty unless a stream has used two-phase commit.
	Origins OriginHistory `json:"origins,omitempty"`
}

// IsEqual compares all fields.
func (c ConsumerState) IsEqual(other ConsumerState) bool {
	return c.Holder == other.Holder && c.IsTemporary == other.IsTemporary && c.IsTwoPhase == other.IsTwoPhase && c.TwoPhaseLSN == other.TwoPhaseLSN &&
		c.Timeline == other.Timeline && slices.Equal(c.RefusedPrepareLSNs, other.RefusedPrepareLSNs) && slices.Equal(c.Origins, other.Origins)
}

// IsConfigured reports whether cfg has the slot's subscription or consumer.
func (s Slot) IsConfigured(cfg *config.Config) bool {
	var err error
	if consumer, _, isConsumerSlot := SplitConsumerSlotName(s.Name); isConsumerSlot {
		_, err = cfg.GetConsumer(consumer)
	} else {
		_, err = cfg.GetSubscription(s.Name)
	}
	return err == nil
}

// JoinConsumerSlotName returns the Slot.Name of a slot that a consumer knows as slotName.
func JoinConsumerSlotName(consumer, slotName string) string {
	return consumer + consumerSeparator + slotName
}

// SplitConsumerSlotName reverses JoinConsumerSlotName. isConsumerSlot is false for the name of a subscription.
func SplitConsumerSlotName(name string) (consumer, slotName string, isConsumerSlot bool) {
	return strings.Cut(name, consumerSeparator)
}
