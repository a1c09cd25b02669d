package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/slotstore"
	"pgfanout/internal/relay/stream"
)

// errAnchorErased reports that the history of a change log lacks the transaction of an anchor.
var errAnchorErased = errors.New(slot.ErasureCause)

// historyChecker compares the positions of subscribers with the history of the change log.
type historyChecker struct {
	store  *datastore.Store
	slots  *slotstore.Store
	hosts  *hosts.Monitor
	health *health
}

// isCurrent reports whether log is open, and has been checked against the WAL of the reachable primary.
// Any other log may itself be of an erased history, so it proves nothing against a subscriber.
func (c historyChecker) isCurrent(log *changelog.Log) bool {
	primary, err := c.hosts.GetPrimary()
	return err == nil && c.store.IsFollowing(primary) && c.store.GetLog() == log
}

// isBeyondPrimary reports whether the primary's WAL ended below lsn after a subscriber had received that LSN.
func (c historyChecker) isBeyondPrimary(lsn pg.LSN, receivedAt time.Time) bool {
	primary := c.hosts.GetLastPrimary()
	return primary.ObservedAt.After(receivedAt) && primary.Status.FlushLSN < lsn
}

func (c historyChecker) newBehindError(log *changelog.Log, lsn pg.LSN) error {
	err := fmt.Errorf("the change log of relay %s ends at %s, before the subscriber's position %s", c.health.relayName, log.GetEnd().LSN, lsn)
	if current := c.health.getState(); current.err != nil && current.state != protocol.RelayStreaming {
		return fmt.Errorf("%w; the relay is %s: %s", err, current.state, current.err.Error())
	}
	return err
}

// checkAnchor returns nil if the history of log contains anchor, errAnchorErased if it does not, and
// another error if that is unknown.
//
// An anchor at or below the floor needs no entry. The floor does not pass a slot until a subscriber that
// was admitted to this history has confirmed that position.
func (c historyChecker) checkAnchor(ctx context.Context, log *changelog.Log, anchor pg.Anchor, receivedAt time.Time) error {
	position := pg.Position{Timeline: anchor.Timeline, LSN: anchor.LSN}
	switch history := c.store.GetMetadata().History; {
	case anchor.Timeline >= history[0].Timeline && !history.Contains(position), c.isBeyondPrimary(anchor.LSN, receivedAt):
		return errAnchorErased
	case anchor.LSN > log.GetEnd().LSN:
		return c.newBehindError(log, anchor.LSN)
	case anchor.Time == 0 || anchor.LSN <= log.GetFloor():
		return nil
	}
	actual, err := log.FindAnchor(ctx, position)
	switch {
	case errors.Is(err, changelog.ErrCorrupt):
		c.health.recordCorruption(err)
	case err == nil && actual != anchor && anchor.LSN > log.GetFloor():
		return errAnchorErased
	}
	return err
}

// markErased durably marks a slot as lost because log lacks anchor, and returns the *slot.LostError.
func (c historyChecker) markErased(ctx context.Context, log *changelog.Log, name string, generation int64, anchor pg.Anchor) error {
	lost, err := c.slots.Update(ctx, name, func(current slot.Slot) (slot.Slot, error) {
		if !c.isCurrent(log) {
			return current, c.health.newNotReadyError()
		}
		return current.MarkLost(describeErasure(anchor), anchor.LSN), current.CheckGeneration(generation)
	})
	if err != nil {
		return fmt.Errorf("the change log lacks the subscriber's LSN %s: %w", anchor.LSN, err)
	}
	return lost.CheckGeneration(generation)
}

// checkStoppedSubscribers finds the losses that a change of the primary has caused, without waiting for the appliers to
// connect. They are only displayed, because a failover of the subscriber may have erased the same transactions.
func (r *relay) checkStoppedSubscribers(ctx context.Context, log *changelog.Log) {
	for name, confirmed := range r.slots.ListUncheckedAnchors() {
		err := errAnchorErased
		if !confirmed.IsErased {
			err = r.checkAnchor(ctx, log, confirmed.Anchor, time.Time{})
		}
		isErased := errors.Is(err, errAnchorErased) && r.isCurrent(log)
		if isErased {
			r.slots.MarkAnchorErased(name)
		}
		if err == nil || isErased && r.isServed(r.slots.GetSlot(name)) {
			r.slots.RemoveUncheckedAnchor(name)
		}
	}
}

func describeErasure(anchor pg.Anchor) string {
	return fmt.Sprintf("the subscriber applied LSN %s of timeline %d, but %v", anchor.LSN, anchor.Timeline, errAnchorErased)
}

// checkPosition admits a subscriber only if its rows are those that this log produces at its position:
// the log has its anchor, and no entry of its slice between the anchor and the position. If only the
// latter fails, the subscriber received heartbeats of an erased history, and is told to rewind.
func (s *subscriptionStream) checkPosition(ctx context.Context, options stream.Sender) error {
	position := s.request.Position
	anchor := position.GetAnchor()
	requestedAt := time.Now()
	if err := s.checkTimeline(); err != nil {
		return err
	}
	if s.store.GetMetadata().History.Contains(position) {
		waitCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		_ = s.log.WaitForLSN(waitCtx, max(position.LSN, anchor.LSN)) // the following checks handle a log that is behind
	}
	if err := s.checkAnchor(ctx, s.log, anchor, requestedAt); errors.Is(err, errAnchorErased) {
		return s.markErased(ctx, s.log, s.subscription.Name, s.generation, anchor)
	} else if err != nil {
		return err
	}
	sharedLSN, err := s.findSharedLSN()
	if err != nil {
		return err
	}
	// The WAL beyond the log's end may yet be replaced by that of another history.
	endLSN := min(position.LSN, s.log.GetEnd().LSN)
	if endLSN < sharedLSN || endLSN < position.LSN && s.store.GetMetadata().History.Contains(position) && !s.isBeyondPrimary(position.LSN, requestedAt) {
		return s.newBehindError(s.log, position.LSN)
	}
	options.Position = sharedLSN
	rewindLSN, err := stream.SkipHeartbeats(ctx, options, endLSN)
	switch {
	case err != nil || rewindLSN == position.LSN:
		return err
	case !s.isCurrent(s.log):
		return s.health.newNotReadyError()
	}
	message := fmt.Sprintf("the publisher's history lacks position %s, but has all of the subscriber's transactions; it continues at %s", position.LSN, rewindLSN)
	return &protocol.Error{Code: protocol.CodeRewind, Message: message, LSN: rewindLSN}
}

// checkTimeline refuses a subscriber that has followed a later timeline, unless an operator has abandoned that.
func (s *subscriptionStream) checkTimeline() error {
	metadata := s.store.GetMetadata()
	rank := pg.PrimaryRank{Epoch: metadata.Epoch, Timeline: metadata.History.GetTimeline()}
	if subscriberRank := s.request.FollowedEpoch.GetRank(metadata.SystemID, s.request.Position); subscriberRank.IsAbove(rank) {
		return s.newRankError("on "+subscriberRank.String(), "on "+rank.String())
	}
	return nil
}

// getFollowedEpoch returns protocol.StreamInfo.FollowedEpoch. A position on an abandoned timeline keeps the epoch of that timeline.
func (s *subscriptionStream) getFollowedEpoch() protocol.FollowedEpoch {
	metadata := s.store.GetMetadata()
	if s.request.FollowedEpoch.GetRank(metadata.SystemID, s.request.Position).Timeline > metadata.History.GetTimeline() {
		return s.request.FollowedEpoch
	}
	return protocol.NewFollowedEpoch(metadata.SystemID, metadata.Epoch)
}

// findSharedLSN returns an LSN between the subscriber's anchor and its position, up to which this
// log is known to have no further entry of its slice.
func (s *subscriptionStream) findSharedLSN() (pg.LSN, error) {
	position := s.request.Position
	anchor := position.GetAnchor()
	metadata := s.store.GetMetadata()
	current := s.slots.GetSlot(s.subscription.Name)
	floor := s.log.GetFloor()
	if position.LSN < floor {
		return 0, &stream.ReadError{LSN: position.LSN, Cause: changelog.ErrBelowFloor}
	}
	if position.Anchor.LSN != 0 && anchor.LSN <= floor && max(current.RestartLSN, current.ConfirmedLSN) < floor {
		return 0, fmt.Errorf("relay %s cannot check the subscriber's position, because its change log starts at %s", s.name, floor)
	}
	// The slot's subscriber has passed the floor, but this is an earlier copy of it, possibly of an erased history.
	isErased := position.LSN <= current.RewoundLSN || metadata.History.GetEndLSN(position.Timeline) < floor
	if isErased && anchor.LSN < min(floor, current.AnchorLSN) {
		return 0, &stream.ReadError{LSN: anchor.LSN, Cause: changelog.ErrBelowFloor}
	}
	sharedLSN := max(anchor.LSN, floor)
	// A slot of another incarnation may be of another history.
	if s.slots.GetIncarnation() == metadata.Incarnation && current.AnchorLSN == anchor.LSN {
		sharedLSN = max(sharedLSN, current.ConfirmedLSN)
	}
	// The entry of a switch is no anchor. The subscriber has applied it, and the slot shows that this history has it.
	if switchLSN := s.definition.FindSwitchEndLSN(position.LSN); switchLSN > sharedLSN {
		if s.slots.GetIncarnation() != metadata.Incarnation || !current.HasSameDefinition(s.definition) {
			return 0, s.health.newNotReadyError()
		}
		sharedLSN = switchLSN
	}
	return min(sharedLSN, position.LSN), nil
}

// findMissingAnchor returns protocol.StreamInfo.Anchor. Without a record, a restore of the publisher would go unnoticed.
func (s *subscriptionStream) findMissingAnchor(ctx context.Context) pg.Anchor {
	anchor := s.request.Position.GetAnchor()
	if s.request.Generation == 0 || anchor.Time != 0 || anchor.LSN > s.request.Position.LSN || len(s.request.CopyTables) > 0 {
		return pg.Anchor{}
	}
	found, err := s.log.FindAnchor(ctx, pg.Position{Timeline: anchor.Timeline, LSN: anchor.LSN})
	if err != nil || found.Time == 0 { // the next request searches again
		return pg.Anchor{}
	}
	return found
}
