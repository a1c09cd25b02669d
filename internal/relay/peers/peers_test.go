package peers

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

func newStatus(endLSN pg.LSN, publisherAge time.Duration) protocol.RelayStatus {
	return protocol.RelayStatus{State: protocol.RelayStreaming, BootstrapID: 1, Timeline: 1, EndLSN: endLSN, PublisherAge: publisherAge}
}

func TestLeadIsTheAgeOfAPositionThatTheLocalLogLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var previous Peer
		for _, poll := range []struct {
			name         string
			local, peer  protocol.RelayStatus
			err          error
			expectedLead time.Duration
			isCutOff     bool
		}{
			{name: "first observation", local: newStatus(10, 0), peer: newStatus(20, 0)},
			{name: "reached the previous position", local: newStatus(20, 0), peer: newStatus(30, 0)},
			{name: "slow", local: newStatus(25, time.Second), peer: newStatus(40, 0), expectedLead: time.Second},
			{name: "cut off", local: newStatus(25, time.Second), peer: newStatus(50, 0), expectedLead: 2 * time.Second, isCutOff: true},
			{name: "both cut off", local: newStatus(25, time.Second), peer: newStatus(50, time.Second), expectedLead: 3 * time.Second},
			{name: "peer unreachable", local: newStatus(25, time.Second), peer: newStatus(50, 0), err: errors.New("refused")},
			{name: "peer reachable again", local: newStatus(25, time.Second), peer: newStatus(60, 0)},
		} {
			peer := Peer{Status: poll.peer, Err: poll.err}
			peer.measureLead(previous, poll.local)
			if peer.Lead != poll.expectedLead || peer.IsLocalCutOff != poll.isCutOff {
				t.Errorf("%s: expected %s and %t, actual %s and %t", poll.name, poll.expectedLead, poll.isCutOff, peer.Lead, peer.IsLocalCutOff)
			}
			previous = peer
			time.Sleep(time.Second)
		}
	})
}

func TestHigherTimelineIsAheadOfHigherLSN(t *testing.T) {
	promoted := protocol.RelayStatus{Timeline: 2, EndLSN: 10}
	former := protocol.RelayStatus{Timeline: 1, EndLSN: 20}
	if !isAhead(promoted, former) || isAhead(former, promoted) || isAhead(former, former) {
		t.Error("statuses are not ordered by timeline and then by LSN")
	}
}

func TestLogOfAnotherBootstrapDoesNotCount(t *testing.T) {
	peer := Peer{Status: newStatus(10, 0)}
	if !peer.HasLog(1) || peer.HasLog(2) || (Peer{Status: newStatus(0, 0)}).HasLog(1) {
		t.Error("HasLog must require the bootstrap ID and an end LSN")
	}
}

func TestSetFollowsTheConfiguration(t *testing.T) {
	cfg := &config.Config{Relays: []config.Relay{{Name: "a"}}}
	set := NewSet("a", func() *config.Config { return cfg }, nil)
	if peers := set.ListPeers(); len(peers) != 0 {
		t.Errorf("a single relay has the peers %+v", peers)
	}
	cfg = &config.Config{Relays: []config.Relay{{Name: "a"}, {Name: "b"}}}
	if peers := set.ListPeers(); len(peers) != 1 || peers[0].Name != "b" || !errors.Is(peers[0].Err, errNotPolled) {
		t.Errorf("expected b without a status, actual %+v", peers)
	}
}
