package apply

import (
	"testing"

	"pgfanout/internal/protocol"
)

func TestRelayLeadsOnlyStalledRelayOrEarlierTimeline(t *testing.T) {
	const streaming, stalled = protocol.RelayStreaming, protocol.RelayStalled
	for name, test := range map[string]struct {
		currentState protocol.RelayState
		other        protocol.RelayStatus
		expected     bool
	}{
		"current is stalled":    {stalled, protocol.RelayStatus{State: streaming, Timeline: 2, EndLSN: 300}, true},
		"later timeline":        {streaming, protocol.RelayStatus{State: streaming, Timeline: 3, EndLSN: 150}, true},
		"both are streaming":    {streaming, protocol.RelayStatus{State: streaming, Timeline: 2, EndLSN: 300}, false},
		"both are stalled":      {stalled, protocol.RelayStatus{State: stalled, Timeline: 2, EndLSN: 300}, false},
		"equal positions":       {stalled, protocol.RelayStatus{State: streaming, Timeline: 2, EndLSN: 200}, false},
		"earlier timeline":      {stalled, protocol.RelayStatus{State: streaming, Timeline: 1, EndLSN: 300}, false},
		"other bootstrap":       {stalled, protocol.RelayStatus{State: streaming, Timeline: 2, EndLSN: 300, BootstrapID: 1}, false},
		"log starts after slot": {stalled, protocol.RelayStatus{State: streaming, Timeline: 2, EndLSN: 300, FloorLSN: 101}, false},
	} {
		current := protocol.Status{Relay: protocol.RelayStatus{State: test.currentState, Timeline: 2, EndLSN: 200}}
		other := protocol.Status{Relay: test.other, Slots: []protocol.SlotStatus{{Name: "copy", RestartLSN: 100}, {Name: "other", RestartLSN: 200}}}
		if actual := isRelayLeading(&other, &current, "copy"); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
