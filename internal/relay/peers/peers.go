// Package peers polls the status of the other relays of a topology.
package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/relay/transfer"
)

// Peer is an observation of another relay. Status is valid only if Err is nil.
type Peer struct {
	Name   string
	Status protocol.RelayStatus
	Err    error
	// Lead is the time for which the peer, while streaming, has had a position that the local log lacks.
	Lead time.Duration
	// IsLocalCutOff is true if the peer leads, the local log has not grown since the previous observation,
	// and only the peer has recently reached the publisher.
	IsLocalCutOff bool

	client *protocol.Client
	slots  map[string]*protocol.SlotStatus // by name
	// leadStatus is the oldest status of the peer that was ahead of the local log at leadStartedAt.
	leadStatus    protocol.RelayStatus
	leadStartedAt time.Time
	localEndLSN   pg.LSN
}

// maxPublisherAge is the age of a relay's last poll of the publisher above which it has missed one.
const maxPublisherAge = 450 * time.Millisecond

func isAhead(status, other protocol.RelayStatus) bool {
	return cmp.Or(status.GetRank().Compare(other.GetRank()), cmp.Compare(status.EndLSN, other.EndLSN)) > 0
}

// measureLead sets Lead from the previous observation of the same peer.
func (p *Peer) measureLead(previous Peer, local protocol.RelayStatus) {
	switch {
	case !p.IsStreaming(local.BootstrapID) || p.Status.IsOtherRelease(): // it could not take over the appliers
	case isAhead(previous.leadStatus, local):
		p.leadStatus = previous.leadStatus
		p.leadStartedAt = previous.leadStartedAt
		p.Lead = time.Since(previous.leadStartedAt)
	default:
		p.leadStatus = p.Status
		p.leadStartedAt = time.Now()
	}
	p.localEndLSN = local.EndLSN
	p.IsLocalCutOff = p.Lead > 0 && local.EndLSN == previous.localEndLSN && local.PublisherAge > maxPublisherAge && p.Status.PublisherAge <= maxPublisherAge
}

// HasLog reports whether the peer answered and has a change log of the given bootstrap.
func (p Peer) HasLog(bootstrapID int64) bool {
	return p.Err == nil && p.Status.EndLSN != 0 && p.Status.BootstrapID == bootstrapID
}

// IsStreaming reports whether the peer extends a change log of the given bootstrap.
func (p Peer) IsStreaming(bootstrapID int64) bool {
	return p.HasLog(bootstrapID) && p.Status.State == protocol.RelayStreaming
}

// IsFollowing reports whether the peer's change log is part of the WAL of a primary.
func (p Peer) IsFollowing(primary pg.Incarnation) bool {
	return p.Status.Timeline == primary.Timeline && p.Status.Incarnation == primary
}

// CanSupplyData reports whether the peer extends a change log of the given bootstrap and primary, whose files this release can open.
func (p Peer) CanSupplyData(bootstrapID int64, primary pg.Incarnation) bool {
	return p.IsStreaming(bootstrapID) && p.IsFollowing(primary) && p.Status.GetDataPath() != ""
}

// FindSlot returns the peer's view of one generation of a slot, or zero.
func (p Peer) FindSlot(name string, generation int64) protocol.SlotStatus {
	if current := p.slots[name]; current != nil && int64(current.Generation) == generation {
		return *current
	}
	return protocol.SlotStatus{}
}

// OpenData requests the peer's checkpoint and log in the format of package transfer. A peer that may store more than
// maxLogSize keeps the older part to itself, as retention would leave it there.
func (p Peer) OpenData(ctx context.Context, maxLogSize int64) (io.ReadCloser, error) {
	path := p.Status.GetDataPath()
	if maxLogSize < p.Status.MaxLogSize {
		path += fmt.Sprint("?", transfer.MaxSizeParameter, "=", maxLogSize)
	}
	return p.client.OpenBody(ctx, path)
}

// Set holds the relays of a configuration other than the local one. It is safe for concurrent use.
type Set struct {
	localName      string
	getConfig      func() *config.Config
	getLocalStatus func() protocol.RelayStatus

	pollMutex sync.Mutex // serializes Poll and guards clients
	clients   map[config.Relay]*protocol.Client

	mutex    sync.Mutex // guards observed
	observed []Peer
}

// NewSet returns a set whose members follow the result of getConfig.
func NewSet(localName string, getConfig func() *config.Config, getLocalStatus func() protocol.RelayStatus) *Set {
	return &Set{localName: localName, getConfig: getConfig, getLocalStatus: getLocalStatus, clients: map[config.Relay]*protocol.Client{}}
}

func (s *Set) listRelays(cfg *config.Config) []config.Relay {
	return slices.DeleteFunc(slices.Clone(cfg.Relays), func(relay config.Relay) bool { return relay.Name == s.localName })
}

var errNotPolled = errors.New("not contacted yet")

// ListPeers returns the last observation of each configured peer.
func (s *Set) ListPeers() []Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var peers []Peer
	for _, relay := range s.listRelays(s.getConfig()) {
		peers = append(peers, s.findObserved(relay.Name))
	}
	return peers
}

// ListReachedNames implements protocol.ReportReceipt.ReachedPeers.
func (s *Set) ListReachedNames() (names []string) {
	for _, peer := range s.ListPeers() {
		if peer.Err == nil {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (s *Set) findObserved(name string) Peer {
	if index := slices.IndexFunc(s.observed, func(observed Peer) bool { return observed.Name == name }); index >= 0 {
		return s.observed[index]
	}
	return Peer{Name: name, Err: errNotPolled}
}

// Poll observes all peers at once.
func (s *Set) Poll(ctx context.Context) []Peer {
	s.pollMutex.Lock()
	defer s.pollMutex.Unlock()
	cfg := s.getConfig()
	relays := s.listRelays(cfg)
	peers := make([]Peer, len(relays))
	var goroutines sync.WaitGroup
	for index, relay := range relays {
		peer := &peers[index]
		peer.Name = relay.Name
		peer.client = s.clients[relay]
		if peer.client == nil {
			identity := credential.Identity{Role: credential.RoleRelay, Name: s.localName}
			peer.client, peer.Err = protocol.NewClient(cfg, &relay, identity)
			if peer.Err != nil {
				continue
			}
			s.clients[relay] = peer.client
		}
		goroutines.Go(func() {
			var status *protocol.Status
			status, peer.Err = peer.client.GetCommonStatus(ctx)
			if peer.Err == nil {
				peer.Status = status.Relay
				peer.slots = make(map[string]*protocol.SlotStatus, len(status.Slots))
				for index := range status.Slots {
					peer.slots[status.Slots[index].Name] = &status.Slots[index]
				}
			}
		})
	}
	goroutines.Wait()
	local := s.getLocalStatus()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range peers {
		peers[index].measureLead(s.findObserved(peers[index].Name), local)
	}
	s.observed = peers
	return peers
}

// Close closes the idle connections.
func (s *Set) Close() {
	s.pollMutex.Lock()
	defer s.pollMutex.Unlock()
	for _, client := range s.clients {
		client.Close()
	}
}
