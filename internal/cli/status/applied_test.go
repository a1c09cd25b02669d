package status

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

func TestFormerPrimaryHasAppliedNothingUntilItIsAccepted(t *testing.T) {
	former := publisher.HostStatus{IsPrimary: true, Timeline: 1}
	for _, test := range []struct {
		maxTimeline pg.TimelineID
		accepted    pg.Incarnation
		expected    bool
	}{{1, pg.Incarnation{}, true}, {2, pg.Incarnation{}, false}, {2, former.GetIncarnation(), true}} {
		view := relaySlot{relay: &protocol.RelayStatus{Incarnation: former.GetIncarnation(), AcceptedIncarnation: test.accepted}}
		if actual := view.hasHistory(waitPosition{primary: former, maxTimeline: test.maxTimeline}); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
}
