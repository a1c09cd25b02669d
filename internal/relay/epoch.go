package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/peers"
)

// An operator abandons a promoted publisher by a resync that only a former primary answers. The relay then gives that
// primary an epoch above every known one. A relay that was down learns it from the chosen host or from a peer, and a
// subscriber keeps it, in case the relay reaches neither. Package hosts chooses the primary by pg.PrimaryRank.

// abandonmentNotice ends the description of a slot that only a resync on a former primary can continue.
const abandonmentNotice = "its successor continues the slot if it returns before a resync, which abandons the successor's commits"

func (r *relay) pollPeers(ctx context.Context) error {
	var problems []error
	for _, peer := range r.peers.Poll(ctx) {
		problems = append(problems, peer.Err)
		if metadata := r.store.GetMetadata(); peer.Status.SystemID == metadata.SystemID && peer.Status.Database == metadata.Database {
			r.store.RecordEpoch(peer.Status.MaxEpoch, pg.Incarnation{})
		}
	}
	return errors.Join(problems...)
}

// checkEpoch refuses a subscriber while the relay's data is that of a primary which an operator has abandoned.
func (r *relay) checkEpoch(followed protocol.FollowedEpoch) error {
	metadata := r.store.GetMetadata()
	if metadata.Epoch < metadata.MaxEpoch {
		return fmt.Errorf("relay %s has the change log of an abandoned primary: expected epoch %d, actual %d", r.name, metadata.MaxEpoch, metadata.Epoch)
	}
	if epoch := followed.GetRank(metadata.SystemID, pg.Position{}).Epoch; epoch > metadata.Epoch {
		return r.newRankError(fmt.Sprintf("in epoch %d", epoch), fmt.Sprintf("in epoch %d", metadata.Epoch))
	}
	return nil
}

// newRankError refuses a subscriber that has followed a successor of the relay's primary.
func (r *relay) newRankError(subscriberRank, relayRank string) error {
	err := fmt.Errorf("the subscriber is %s, but the primary of relay %s is %s; %s", subscriberRank, r.name, relayRank, abandonmentNotice)
	if log := r.store.GetLog(); log != nil && r.isCurrent(log) {
		return unknownTimelineError{err}
	}
	return err
}

// choosePrimary returns when the relay has the primary on which it may reset a slot.
func (a slotAdministrator) choosePrimary(ctx context.Context, request *protocol.ResetRequest, sender caller) error {
	subscriberRank := request.FollowedEpoch.GetRank(a.store.GetMetadata().SystemID, request.Position)
	if former := a.findSoleFormerPrimary(); former != nil {
		if err := a.abandonSuccessor(ctx, former.Primary, subscriberRank.Epoch, sender); err != nil {
			return err
		}
	}
	if err := a.waitForCurrentPrimary(ctx); err != nil {
		return err
	}
	if err := a.checkStandby(ctx, request.Subscription, sender); err != nil {
		return err
	}
	// This relay may have missed the successor. A resync also follows the restore of a publisher to an earlier
	// timeline, so the subscriber's timeline alone does not require the operator's credential.
	primary := a.hosts.GetLastPrimary()
	rank := primary.Status.GetRank()
	hasSuccessor := slices.ContainsFunc(a.peers.ListPeers(), func(peer peers.Peer) bool { return peer.Status.GetRank().IsAbove(rank) })
	if hasSuccessor || subscriberRank.Epoch > rank.Epoch || subscriberRank.IsAbove(rank) && sender.requireRole(credential.RoleOperator) == nil {
		return a.abandonSuccessor(ctx, primary, subscriberRank.Epoch, sender)
	}
	return nil
}

// abandonSuccessor follows a former primary. That affects every subscription, so the credential of one does not permit it.
func (a slotAdministrator) abandonSuccessor(ctx context.Context, former hosts.Primary, subscriberEpoch pg.PublisherEpoch, sender caller) error {
	if sender.requireRole(credential.RoleOperator) != nil {
		return protocol.NewError(protocol.CodeForbidden, "publisher %s is a former primary, and a resync would abandon the commits of its successor for all subscriptions; "+
			"start the successor, or run resync with the operator's credential", former.Host)
	}
	var epoch pg.PublisherEpoch
	err := a.hosts.UseFormerPrimary(ctx, former, func(ctx context.Context, conn *pgx.Conn) (err error) {
		// The epoch is durable, so a refusal must precede it.
		if err = sqlconn.RequireSynchronousStandby(ctx, conn, "publisher"); err == nil {
			epoch, err = publisher.RaiseEpoch(ctx, conn, max(a.store.GetMetadata().MaxEpoch, subscriberEpoch)+1)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("publisher %s is a former primary: %w", former.Host, err)
	}
	a.logger.Warn("following a former primary, as resync requested", "host", former.Host.String(), "timeline", former.Status.Timeline, "epoch", epoch)
	a.store.RecordEpoch(epoch, former.Status.GetIncarnation())
	return nil
}
