package apply

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/status"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const (
	// relayCheckInterval is the interval at which an applier compares the relays, and the timeout of each request.
	relayCheckInterval = 2 * time.Second
	// minLeadCheckCount is the number of consecutive comparisons that must find a leading relay. A relay that
	// reaches its peers has ended the stream by then.
	minLeadCheckCount = 3
)

// relayWatcher detects a relay that reaches neither the publisher's primary nor a peer. Such a relay still sends
// keepalives, and cannot know that it has fallen behind.
type relayWatcher struct {
	config           *config.Config
	subscriptionName string
	client           *protocol.Client // of the stream's relay
	clients          *protocol.ClientCache
	statusTracker    *status.Tracker
}

func (a *applier) newRelayWatcher() relayWatcher {
	return relayWatcher{config: a.config, subscriptionName: a.subscription.Name, client: a.relay.GetClient(), clients: &a.clients, statusTracker: a.statusTracker}
}

// waitForLeadingRelay returns the name of a relay that should replace that of the stream, or "" when ctx is done.
// It compares none during a copy, whose interruption costs more than waiting.
func (w relayWatcher) waitForLeadingRelay(ctx context.Context) string {
	for leadCount := 0; w.statusTracker.Idle.Sleep(ctx, relayCheckInterval) == nil; {
		if w.statusTracker.IsCopying() || w.reachesAllPeers() {
			leadCount = 0
		} else if name := w.findLeadingRelay(ctx); name == "" {
			leadCount = 0
		} else if leadCount++; leadCount >= minLeadCheckCount {
			return name
		} else {
			w.statusTracker.Idle.RecordActivity()
		}
	}
	return ""
}

// reloadConfig returns the present file, in which relays come and go.
func (w relayWatcher) reloadConfig() *config.Config {
	if current, err := w.config.Reload(); err == nil {
		return current
	}
	return w.config
}

// reachesAllPeers reports whether the stream's relay compares itself with all others.
func (w relayWatcher) reachesAllPeers() bool {
	return !slices.ContainsFunc(w.reloadConfig().Relays, func(relay config.Relay) bool {
		return relay.Name != w.client.GetRelayName() && !w.statusTracker.IsPeerReached(relay.Name)
	})
}

func (w relayWatcher) findLeadingRelay(ctx context.Context) string {
	cfg := w.reloadConfig()
	if len(cfg.Relays) < 2 {
		return ""
	}
	current, err := readRelayStatus(ctx, w.client)
	if err != nil {
		return "" // the stream detects an unreachable relay
	}
	for index := range cfg.Relays {
		relay := &cfg.Relays[index]
		if relay.Name == current.Relay.Name {
			continue
		}
		client, err := w.clients.GetClient(cfg, relay)
		if err != nil {
			continue
		}
		other, err := readRelayStatus(ctx, client)
		if err == nil && isRelayLeading(other, current, w.subscriptionName) {
			return relay.Name
		}
	}
	return ""
}

func readRelayStatus(ctx context.Context, client *protocol.Client) (*protocol.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, relayCheckInterval)
	defer cancel()
	return client.GetStatus(ctx)
}

// isRelayLeading reports whether other can serve the slot, and has a higher rank than current or WAL that current does not receive.
func isRelayLeading(other, current *protocol.Status, slotName string) bool {
	if other.Relay.State != protocol.RelayStreaming || other.Relay.BootstrapID != current.Relay.BootstrapID {
		return false
	}
	// The slots of current are outdated while it cannot reach the publisher.
	canServeSlot := slices.ContainsFunc(other.Slots, func(slot protocol.SlotStatus) bool {
		return slot.Name == slotName && (other.Relay.FloorLSN <= slot.RestartLSN || slot.RestartLSN == 0)
	})
	if order := other.Relay.GetRank().Compare(current.Relay.GetRank()); order != 0 {
		return canServeSlot && order > 0
	}
	return canServeSlot && current.Relay.State == protocol.RelayStalled && other.Relay.EndLSN > current.Relay.EndLSN
}
