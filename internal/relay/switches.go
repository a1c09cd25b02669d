package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/stream"
)

// switchTimeout limits the search for the LSN of a switch.
const switchTimeout = 5 * time.Second

// followPublications precedes the admission of a subscriber that has a position. It gives the slot the configured publications if the
// applier's file has them too. Otherwise two relays whose files differ would switch the slot back and forth.
func (s *subscriptionStream) followPublications(ctx context.Context) error {
	name, request := s.subscription.Name, &s.request
	isRequested := (&config.Subscription{Publications: request.Publications}).HasPublications
	current := s.slots.GetSlot(name)
	// Another relay may have switched the slot, and the subscriber must not pass that LSN without the entry.
	if !slices.Equal(request.Switches, current.ListSwitchIDs()) || request.Publications != nil && !isRequested(current.Publications) {
		refreshCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		if _, err := s.slots.ReadSlots(refreshCtx); err != nil {
			return fmt.Errorf("the publications of slot %q may have changed: %w", name, err)
		}
		_ = s.config.reloadFile() // the periodic reload logs a failure
		var err error
		if s.subscription, err = s.config.findSubscription(name); err != nil {
			return err
		}
		current = s.slots.GetSlot(name)
	}
	if err := cmp.Or(current.CheckGeneration(s.generation), current.CheckSwitches(request.Switches, request.Position.LSN)); err != nil {
		return err
	}
	switch {
	case s.subscription.HasPublications(current.Publications) || s.subscription.IsTwoPhase() != current.IsTwoPhase:
		return nil
	case !isRequested(s.subscription.Publications):
		return s.newSwitchRefusal(fmt.Errorf("the applier's file has %q", request.Publications))
	}
	return s.switchPublications(ctx, current)
}

func (s *subscriptionStream) newSwitchRefusal(cause error) error {
	return protocol.NewBlockedError(failure.New(failure.CodePublicationChange, "the slot cannot change to publications = %q of relay %s: %s",
		s.subscription.Publications, s.name, cause.Error()), s.subscription.Name)
}

func (s *subscriptionStream) switchPublications(ctx context.Context, previous slot.Slot) error {
	position := s.request.Position
	// A position that is of another history must not become that of the switch.
	options, err := s.buildOptionsFor(previous)
	if err == nil {
		err = s.checkHistory(ctx, options)
	}
	if protocol.HasCode(err, protocol.CodeRewind) {
		return cmp.Or(s.recordRewind(ctx), err)
	} else if err != nil {
		return err
	}
	names, err := publication.EncodeNames(s.log.GetState(), s.subscription.Publications)
	if err != nil {
		return s.newSwitchRefusal(err)
	}
	searchCtx, cancel := context.WithTimeout(ctx, switchTimeout)
	defer cancel()
	if publication.CheckPublications(s.log.GetState(), names) != nil { // it may have just been created
		if err = s.waitForFlushedWAL(searchCtx); err != nil {
			return err
		}
		if err = publication.CheckPublications(s.log.GetState(), names); err != nil {
			return s.newSwitchRefusal(errors.New(datum.DecodeText(s.log.GetState(), err.Error())))
		}
	}
	lsn, err := stream.FindSwitchLSN(searchCtx, s.log, names, max(position.LSN, position.Anchor.LSN), s.FlushWAL)
	if err != nil {
		return fmt.Errorf("find the position for the change of publications: %w", err)
	}
	next := slot.Switch{SwitchID: entry.SwitchID{LSN: lsn, Time: pg.NewTimestamp(time.Now())}, Timeline: s.store.GetMetadata().History.FindTimeline(lsn)}
	_, err = s.slots.Update(ctx, previous.Name, func(current slot.Slot) (slot.Slot, error) {
		if !s.isCurrent(s.log) || !current.HasSameDefinition(previous) {
			return current, errors.New("the slot or the publisher has changed during the change of publications")
		}
		switched, err := current.Switch(s.subscription.Publications, next, position.LSN)
		if err != nil {
			return current, s.newSwitchRefusal(err)
		}
		return switched, current.CheckGeneration(s.generation)
	})
	if err == nil {
		s.logger.Info("publications changed", "subscription", previous.Name, "publications", s.subscription.Publications, "lsn", lsn)
		_ = s.waitForFlushedWAL(ctx) // the standbys then have the slot, unless the relay does not wait for them
	}
	return err
}

// setPublications gives options the slice of a slot.
func (s *subscriptionStream) setPublications(options *stream.Sender, current slot.Slot) (err error) {
	state := s.log.GetState()
	options.Publications, err = publication.EncodeNames(state, current.Publications)
	switches := make([]stream.Switch, len(current.Switches))
	for index := 0; err == nil && index < len(switches); index++ {
		stored := current.Switches[index]
		switches[index] = stream.Switch{SwitchID: stored.SwitchID, Timeline: stored.Timeline}
		switches[index].Previous, err = publication.EncodeNames(state, stored.Previous)
	}
	if err != nil {
		return protocol.NewError(protocol.CodeBlocked, "%v", err)
	}
	options.SetSwitches(switches)
	return nil
}

// getPublicationsAt returns those of the subscription's stream at lsn.
func (o operation) getPublicationsAt(lsn pg.LSN) []string {
	if current := o.slots.GetSlot(o.subscription.Name); len(current.Switches) > 0 && o.subscription.HasPublications(current.Publications) {
		return current.GetPublicationsAt(lsn)
	}
	return o.subscription.Publications
}
