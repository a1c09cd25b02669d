package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/datastore"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/peers"
	"pgfanout/internal/relay/slotstore"
	"pgfanout/internal/relay/stream"
)

// reportTimeout is the time without a report after which a stream is closed. An applier may block its
// stream indefinitely, so only reports show that it is alive; a copy holds a snapshot on the publisher.
const reportTimeout = time.Minute

// maxPeerLead is the time by which a relay may be behind a peer before it sends its appliers there.
const maxPeerLead = 1500 * time.Millisecond

// activeStream is a stream that is being admitted or served.
type activeStream struct {
	subscription *config.Subscription
	generation   atomic.Int64                  // 0 until the stream is admitted
	options      atomic.Pointer[stream.Sender] // nil until the stream is admitted
	snapshot     atomic.Pointer[heldSnapshot]
	startedAt    time.Time
	cancel       func(cause error)
	wake         func() // see protocol.WakeRequest
	done         chan struct{}
}

// streamRegistry holds at most one stream for each subscription.
type streamRegistry struct {
	mutex    sync.Mutex // guards the fields below
	streams  map[string]*activeStream
	failures *task.FailureLog
}

// registerStream ends the subscription's previous stream and waits for it.
func (r *streamRegistry) registerStream(subscription *config.Subscription, output *protocol.Sender) *activeStream {
	for {
		r.mutex.Lock()
		previous := r.streams[subscription.Name]
		if previous == nil {
			defer r.mutex.Unlock()
			r.streams[subscription.Name] = &activeStream{subscription: subscription, startedAt: time.Now(), cancel: output.Cancel, wake: output.Wake, done: make(chan struct{})}
			return r.streams[subscription.Name]
		}
		r.mutex.Unlock()
		previous.cancel(errors.New("another stream of this subscription has replaced this one"))
		<-previous.done
	}
}

func (r *streamRegistry) countStreams() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.streams)
}

func (r *streamRegistry) hasStream(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.streams[name] != nil
}

func (r *streamRegistry) wakeApplier(name string) {
	if active := r.findStream(name); active != nil {
		active.wake()
	}
}

func (r *streamRegistry) hasAdmittedStream(current slot.Slot) bool {
	active := r.findStream(current.Name)
	return active != nil && current.Generation != 0 && active.generation.Load() == current.Generation
}

func (r *streamRegistry) unregisterStream(active *activeStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.streams, active.subscription.Name)
	close(active.done)
}

func (r *streamRegistry) listStreams() []*activeStream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.streams))
}

// logEnd logs why a stream ended, without repeating the refusals of an applier that retries.
func (r *streamRegistry) logEnd(logger *slog.Logger, name string, cause error) {
	if errors.Is(cause, protocol.ErrClientDisconnected) || errors.Is(cause, context.Canceled) || errors.Is(cause, errNotReady) {
		logger.Debug("stream ended", "subscription", name, "reason", cause)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures.Record(fmt.Errorf("subscription %s: %w", name, cause))
}

// streamSupervisor ends the streams that must not continue.
type streamSupervisor struct {
	config  *configWatcher
	slots   *slotstore.Store
	peers   *peers.Set
	streams *streamRegistry
	health  *health
	hosts   *hosts.Monitor
	store   *datastore.Store
}

func (s streamSupervisor) superviseStreams(context.Context) error {
	for _, active := range s.streams.listStreams() {
		if err := s.checkStream(active); err != nil {
			active.cancel(convertLostError(err))
		}
	}
	return nil
}

func (s streamSupervisor) checkStream(active *activeStream) error {
	name := active.subscription.Name
	generation := active.generation.Load()
	if generation == 0 {
		return nil
	}
	current := s.slots.GetSlot(name)
	if err := cmp.Or(current.CheckGeneration(generation), s.findLossOnPeer(name, generation)); err != nil {
		return err
	}
	if !s.slots.HasAdmission(name) {
		return errors.New("the slot has been replaced")
	}
	if lsn := findReleasedPrepare(current, active.options.Load()); lsn != 0 {
		return fmt.Errorf("the slot has given up the transaction that was prepared at %s", lsn) // the next request shows whether it is still needed
	}
	subscription, err := s.config.findSubscription(name)
	if err != nil {
		return err
	}
	// The applier's next request decides whether it stops: without a position, it only starts its copy again.
	if checkDefinition(current, subscription) != nil {
		return errors.New("the configuration of the subscription has changed")
	}
	if time.Since(active.startedAt) > reportTimeout && time.Since(s.slots.GetReport(name).ReceivedAt) > reportTimeout {
		return fmt.Errorf("the applier has sent no report to relay %s for %s", s.config.relayName, reportTimeout)
	}
	// A held stream sends nothing, and another relay would need a new snapshot.
	if active.options.Load().IsPaused() && active.snapshot.Load() != nil {
		return nil
	}
	return s.checkPreferredRelay(name)
}

// checkPreferredRelay returns an error if this relay has fallen behind a peer that can serve the slot,
// because it cannot reach the publisher or its disk is slow or full. Such a relay still answers, so
// the applier would not leave it by itself.
func (s streamSupervisor) checkPreferredRelay(name string) error {
	current := s.slots.GetSlot(name)
	isStalled := s.health.getStall() != nil
	for _, peer := range s.peers.ListPeers() {
		// The local copy of the slots is outdated while the publisher is unreachable.
		restartLSN := max(current.RestartLSN, peer.FindSlot(name, current.Generation).RestartLSN)
		isBehind := peer.Lead > maxPeerLead || peer.IsLocalCutOff || isStalled && peer.Status.State == protocol.RelayStreaming && !peer.Status.IsOtherRelease()
		if isBehind && (peer.Status.FloorLSN <= restartLSN || restartLSN == 0) {
			return fmt.Errorf("relay %s has fallen behind relay %s", s.config.relayName, peer.Name)
		}
	}
	return nil
}

// findLossOnPeer returns the *slot.LostError that a peer has read, if this relay cannot read pgfanout.slots.
func (s streamSupervisor) findLossOnPeer(name string, generation int64) error {
	if _, err := s.hosts.GetPrimary(); err == nil {
		return nil
	}
	rank := pg.PrimaryRank{Epoch: s.store.GetMetadata().Epoch, Timeline: s.slots.GetIncarnation().Timeline}
	for _, peer := range s.peers.ListPeers() {
		if found := peer.FindSlot(name, generation); found.IsLossStored && !rank.IsAbove(peer.Status.GetIncarnationRank()) {
			return &slot.LostError{Name: name, Reason: found.LostReason, LSN: found.LostLSN}
		}
	}
	return nil
}
