package adopt

import (
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// planTestHandover plans the adoption at a position where the XIDs 701 and 702 are prepared on the publisher.
func planTestHandover(isTwoPhase bool, localXIDs map[pg.XID]pg.XID) (*handover, error) {
	a := &adopter{Maintenance: &admin.Maintenance{State: &order.State{}}}
	return a.planHandover(protocol.Adoption{
		Generation: 3, Encoding: "LATIN1", IsTwoPhase: isTwoPhase, Position: pg.Position{LSN: 30},
		Unresolved: []protocol.UnresolvedPrepare{{LSN: 10, XID: 701, Time: 1}, {LSN: 20, XID: 702, Time: 2}},
	}, localXIDs)
}

func TestHandoverRequestsOnlyThePreparesThatTheSubscriberLacks(t *testing.T) {
	planned, err := planTestHandover(true, map[pg.XID]pg.XID{702: 55})
	if err != nil {
		t.Fatal(err)
	}
	if expected := []order.Adopted{{LSN: 20, Time: 2, PublisherXID: 702, LocalXID: 55}}; !slices.Equal(planned.adopted, expected) {
		t.Errorf("adopted: expected %+v, actual %+v", expected, planned.adopted)
	}
	state := planned.state
	if !slices.Equal(state.PreparesToResend, []pg.LSN{10}) || state.Generation != 3 || state.Encoding != "LATIN1" || state.Position.LSN != 30 {
		t.Errorf("state %+v", state)
	}
}

func TestHandoverWithoutTwoPhaseRequestsNoPrepare(t *testing.T) {
	planned, err := planTestHandover(false, nil)
	if err != nil || len(planned.adopted)+len(planned.state.PreparesToResend) > 0 {
		t.Errorf("handover %+v, error %v", planned, err)
	}
}

func TestHandoverRefusesAPreparedTransactionThatWouldGetNoVerdict(t *testing.T) {
	if _, err := planTestHandover(false, map[pg.XID]pg.XID{701: 55}); err == nil || !strings.Contains(err.Error(), "two_phase is false") {
		t.Errorf("without two_phase: error %v", err)
	}
	if _, err := planTestHandover(true, map[pg.XID]pg.XID{701: 55, 703: 56}); err == nil || !strings.Contains(err.Error(), "[703]") {
		t.Errorf("unknown XID: error %v", err)
	}
}
