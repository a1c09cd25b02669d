package status

import (
	"errors"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

func TestFormerPrimaryHasAppliedNothingUntilItIsAccepted(t *testing.T) {
	former := publisher.HostStatus{IsPrimary: true, Timeline: 1}
	for _, test := range []struct {
		maxTimeline pg.TimelineID
		epoch       pg.PublisherEpoch
		expected    bool
	}{{1, 0, true}, {2, 0, false}, {2, 1, true}} {
		view := relaySlot{relay: &protocol.RelayStatus{Incarnation: former.GetIncarnation(), Epoch: test.epoch}}
		if actual := view.hasHistory(waitPosition{primary: former, maxRank: pg.PrimaryRank{Timeline: test.maxTimeline}}); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
}

func TestLaterApplierHidesReportOfFormerOne(t *testing.T) {
	former := relaySlot{SlotStatus: &protocol.SlotStatus{State: protocol.StateStreaming, Report: &protocol.Report{Epoch: 1, ConfirmedLSN: 20}}}
	for _, test := range []struct {
		state        protocol.State
		confirmedLSN pg.LSN
		expected     bool
	}{{protocol.StateConflict, 10, true}, {protocol.StateDisconnected, 10, false}, {protocol.StateBlocked, 0, false}} {
		later := relaySlot{SlotStatus: &protocol.SlotStatus{State: test.state, ReportAge: 1, Report: &protocol.Report{Epoch: 2, ConfirmedLSN: test.confirmedLSN}}}
		if later.isBetterThan(former) != test.expected || former.isBetterThan(later) == test.expected {
			t.Errorf("%+v: the other view is selected", test)
		}
	}
}

func TestWaitOutlastsTheStartOfTheRelay(t *testing.T) {
	primary := publisher.HostStatus{IsPrimary: true, Timeline: 1}
	for state, expected := range map[protocol.RelayState]error{protocol.RelayStarting: errRelayStarting, protocol.RelayStreaming: nil} {
		subscription := Subscription{view: relaySlot{
			SlotStatus: &protocol.SlotStatus{Report: &protocol.Report{ConfirmedLSN: 10}},
			relay:      &protocol.RelayStatus{State: state, Incarnation: primary.GetIncarnation()},
		}}
		if actual := subscription.checkApplied(waitPosition{lsn: 10, primary: primary}); !errors.Is(actual, expected) {
			t.Errorf("relay state %s: expected %v, actual %v", state, expected, actual)
		}
	}
}
