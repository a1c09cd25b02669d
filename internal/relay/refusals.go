package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/peers"
)

const (
	// refusalTimeout is the time for which a subscriber must be refused before its slot counts as lost.
	// resync resets the slot before the subscriber, so a shorter refusal is normal.
	refusalTimeout = 1500 * time.Millisecond
	// maxTemporaryRefusalAge is the age at which a refusal that can end by itself is disregarded.
	maxTemporaryRefusalAge = 10 * time.Second
)

// unknownTimelineError reports a subscriber that is on a later timeline or epoch than the primary. Either the
// relay has yet to find a promoted standby, or the publisher was restored to an earlier timeline.
type unknownTimelineError struct{ error }

// refusal describes the consecutive refusals of a subscriber during which its slot did not change.
type refusal struct {
	slot            slot.Slot
	reason          string
	isTemporary     bool
	firstAt, lastAt time.Time
}

// refusalRegistry finds the losses that pgfanout.slots does not show, because a failover or a restore
// has left the slot and its subscriber in different generations or histories.
type refusalRegistry struct {
	mutex    sync.Mutex
	refusals map[string]refusal
}

func (r *refusalRegistry) addRefusal(current slot.Slot, reason string, isTemporary bool, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := refusal{slot: current, reason: reason, isTemporary: isTemporary, firstAt: now, lastAt: now}
	if previous := r.refusals[current.Name]; previous.slot.IsEqual(current) && now.Sub(previous.lastAt) < maxTemporaryRefusalAge {
		next.firstAt = previous.firstAt
	}
	if r.refusals == nil {
		r.refusals = map[string]refusal{}
	}
	r.refusals[current.Name] = next
}

func (r *refusalRegistry) removeRefusal(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.refusals, name)
}

// findLossReason returns an empty string unless the slot counts as lost.
func (r *refusalRegistry) findLossReason(current slot.Slot, now time.Time) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := r.refusals[current.Name]
	isExpired := found.isTemporary && now.Sub(found.lastAt) >= maxTemporaryRefusalAge
	if !found.slot.IsEqual(current) || found.lastAt.Sub(found.firstAt) < refusalTimeout || isExpired {
		return ""
	}
	return found.reason
}

// recordRefusal receives the error that ended a stream request, and stores a loss that persists.
func (a slotAdministrator) recordRefusal(ctx context.Context, request *protocol.StreamRequest, cause error) {
	name := request.Subscription
	current := a.slots.GetSlot(name)
	if unknown, isUnknown := errors.AsType[unknownTimelineError](cause); isUnknown {
		a.refusals.addRefusal(current, unknown.Error(), true, time.Now())
	}
	lost, isLost := errors.AsType[*slot.LostError](cause)
	if !isLost || current.State == slot.StateLost || a.streams.hasStream(name) || a.isServed(current) {
		return
	}
	a.refusals.addRefusal(current, lost.Reason, false, time.Now())
	if request.Generation == 0 {
		return // a database without a position, as under a wrong dsn, shows nothing about the slot's subscriber
	}
	// A slot that awaits its copy stays usable, because a slow resync may still reset the subscriber.
	subscription, err := a.config.findSubscription(name)
	if err != nil || !current.IsRetainingLog() && current.Generation != 0 || a.refusals.findLossReason(current, time.Now()) == "" {
		return
	}
	// The next refusal repeats a write that fails.
	_, _ = a.slots.Update(ctx, name, func(stored slot.Slot) (slot.Slot, error) {
		if stored.Generation != current.Generation || a.slots.WasDropped(name) {
			return stored, nil
		}
		if stored.Generation == 0 { // a failover or a restore has erased its creation
			stored.Publications = subscription.Publications
			stored = stored.Reset(time.Now())
		}
		return stored.MarkLost(lost.Reason, lost.LSN), nil
	})
}

// isServed reports whether any relay of this history has an admitted stream of the slot. A refused applier is then that of another database.
func (r *relay) isServed(current slot.Slot) bool {
	incarnation := r.store.GetMetadata().Incarnation
	return r.streams.hasAdmittedStream(current) || slices.ContainsFunc(r.peers.ListPeers(), func(peer peers.Peer) bool {
		return peer.Status.Incarnation == incarnation && peer.FindSlot(current.Name, current.Generation).HasStream
	})
}

// addUnrecordedLoss returns the slot as lost, for display, if nothing can be applied until resync.
func (r *relay) addUnrecordedLoss(current slot.Slot) slot.Slot {
	if former := r.findSoleFormerPrimary(); former != nil && current.IsRetainingLog() {
		return current.MarkLost(fmt.Sprintf("the only reachable primary is %s, a former primary on %s; %s", former.Host, former.Status.GetRank(), abandonmentNotice), 0)
	}
	if loss := r.findUnstoredLoss(); loss != nil && current.IsRetainingLog() {
		return current.MarkLost(loss.reason, 0)
	}
	if reason := r.refusals.findLossReason(current, time.Now()); reason != "" && !r.isServed(current) {
		return current.MarkLost(reason, 0)
	}
	if confirmed := r.slots.ListUncheckedAnchors()[current.Name]; confirmed.IsErased {
		return current.MarkLost(describeErasure(confirmed.Anchor), confirmed.Anchor.LSN)
	}
	return current
}

// findSoleFormerPrimary returns a former primary if neither this relay nor a peer reaches its successor.
func (r *relay) findSoleFormerPrimary() *hosts.FormerPrimaryError {
	former := r.hosts.FindFormerPrimary()
	for _, peer := range r.peers.ListPeers() {
		// The primary of a later epoch can have another bootstrap.
		bootstrapID := r.store.GetMetadata().BootstrapID
		if former != nil && peer.Status.Epoch > former.Status.Epoch {
			bootstrapID = peer.Status.BootstrapID
		}
		if former != nil && peer.IsStreaming(bootstrapID) && !peer.IsFollowing(former.Status.GetIncarnation()) {
			return nil
		}
	}
	return former
}
