package apply

import (
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/failover"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// epochCheckInterval is the interval at which an applier sends its epoch to the relays.
const epochCheckInterval = time.Second

// watchEpochs returns ErrSuperseded once a relay knows a later applier of the subscription, or nil when ctx is done. The fence
// does not reach an applier that writes another database, as after a move of the subscriber.
func watchEpochs(ctx context.Context, cfg *config.Config, clients *protocol.ClientCache, tracker *status.Tracker, claimedEpochs <-chan store.Epoch) error {
	request := protocol.PrimaryRequest{SlotRequest: protocol.SlotRequest{Subscription: clients.Identity.Name}}
	select {
	case epoch := <-claimedEpochs:
		request.Epoch = int64(epoch)
	case <-ctx.Done():
		return nil
	}
	for claimTime := time.Now(); ctx.Err() == nil; _ = tracker.Idle.Sleep(ctx, tracker.ScaleInterval(epochCheckInterval)) {
		if tracker.Idle.IsIdle() {
			continue // the relay wakes the applier when it receives another epoch
		}
		request.EpochAge = time.Since(claimTime)
		responses, _ := failover.SendPrimaryRequest(ctx, cfg, clients, request) // repeated if it fails
		if slices.ContainsFunc(responses, func(response protocol.PrimaryResponse) bool { return response.HasLaterEpoch }) {
			return sessionerror.ErrSuperseded
		}
	}
	return nil
}

// refuseForeignApplier keeps the applier from fencing a running one whose position is not of this publisher's slot.
func (a *applier) refuseForeignApplier(ctx context.Context, subscriberStore *store.Store) error {
	if isRunning, err := subscriberStore.HasRunningApplier(ctx); !isRunning {
		return err
	}
	state, _, err := subscriberStore.ReadState(ctx)
	if err != nil || state.Generation == 0 {
		return err
	}
	status, err := a.relay.GetClient().GetStatus(ctx)
	isOwnSlot := func(slot protocol.SlotStatus) bool {
		return slot.Name == a.subscription.Name && slot.Generation == state.Generation
	}
	if err == nil && slices.ContainsFunc(status.Slots, isOwnSlot) {
		return nil
	}
	a.needsNextRelay = true
	if err != nil {
		return err
	} else if status.Relay.EndLSN == 0 {
		return protocol.NewError(protocol.CodeUnavailable, "relay %s is %s", status.Relay.Name, status.Relay.State)
	}
	return failure.New(failure.CodeSubscriberSchema, "another applier is running the subscription %q in this database with generation %d, which this publisher's slot does not have; "+
		"give the subscriptions of different publishers different names, or stop that applier", a.subscription.Name, state.Generation)
}
