package appliers

import (
	"slices"
	"testing"
	"time"

	"pgfanout/internal/protocol"
)

func newRequest(id protocol.ApplierID, epoch int64) *protocol.ApplierRequest {
	return &protocol.ApplierRequest{SlotRequest: protocol.SlotRequest{Subscription: "depot"}, Applier: protocol.Applier{ID: id, IsActive: epoch != 0}, Epoch: epoch}
}

func TestLeaseBelongsOnlyToTheLatestEpoch(t *testing.T) {
	now := time.Unix(1, 0)
	registry := NewRegistry(now)
	requireResponse := func(request *protocol.ApplierRequest, expected protocol.ApplierResponse) {
		t.Helper()
		if actual, err := registry.RecordApplier(request, now); actual != expected || err != nil {
			t.Fatalf("response: expected %+v, actual %+v (%v)", expected, actual, err)
		}
	}
	requireResponse(newRequest(1, 10), protocol.ApplierResponse{Epoch: 10, HasLease: true})
	if registry.RecordReport(&protocol.Report{Subscription: "depot", Epoch: 20, State: protocol.StateStreaming}, now) {
		t.Fatal("expected no standby beside an active applier")
	}
	requireResponse(newRequest(1, 10), protocol.ApplierResponse{Epoch: 20})

	now = now.Add(time.Minute)
	requireResponse(newRequest(2, 0), protocol.ApplierResponse{Epoch: 20, Silence: time.Minute})
	if !registry.RecordReport(&protocol.Report{Subscription: "depot", Epoch: 5, State: protocol.StateDisconnected}, now) {
		t.Fatal("expected a standby")
	}
	requireResponse(newRequest(2, 0), protocol.ApplierResponse{Epoch: 5, Silence: time.Minute})
}

func TestListOmitsSupersededApplier(t *testing.T) {
	now := time.Unix(1, 0)
	registry := NewRegistry(now)
	for _, request := range []*protocol.ApplierRequest{newRequest(1, 10), newRequest(2, 20), newRequest(3, 0)} {
		if _, err := registry.RecordApplier(request, now); err != nil {
			t.Fatal(err)
		}
	}
	expected := []protocol.Applier{{ID: 2, IsActive: true}, {ID: 3}}
	if actual := registry.ListAppliers("depot", now); !slices.Equal(actual, expected) {
		t.Fatalf("appliers: expected %+v, actual %+v", expected, actual)
	}
}

func TestRegistryLimitsTheProcessesOfOneSubscription(t *testing.T) {
	now := time.Unix(1, 0)
	registry := NewRegistry(now)
	for id := range protocol.ApplierID(MaxApplierCount + 1) {
		if _, err := registry.RecordApplier(newRequest(id, 0), now); protocol.HasCode(err, protocol.CodeInvalid) != (id == MaxApplierCount) {
			t.Fatalf("process %d: unexpected result %v", id, err)
		}
	}
	if list := registry.ListAppliers("depot", now.Add(protocol.MaxApplierSilence+1)); len(list) != 0 {
		t.Fatalf("silent processes: expected 0, actual %d", len(list))
	}
}
