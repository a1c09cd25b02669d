package apply

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"fmt"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/protocol"
)

// openAdmittedStore is openStore that creates a store only after admitNewSubscriber.
func (s *session) openAdmittedStore(ctx context.Context, conn *pgx.Conn) (*store.Store, error) {
	if err := admin.CheckDownstreamSlots(ctx, conn, s.subscription); err != nil {
		return nil, err
	}
	found, err := store.Find(ctx, conn, s.subscription.Name)
	if err == nil && found == nil {
		err = s.admitNewSubscriber(ctx, conn)
	}
	if err != nil {
		return nil, err
	}
	if found.IsCurrent() {
		return found, nil
	}
	return store.Open(ctx, conn, s.subscription.Name)
}

// admitNewSubscriber returns the relay's refusal of a database that has no store. Such a database must stay unchanged,
// because it may be the wrong one, or about to receive a dump that has the schema pgfanout.
func (s *session) admitNewSubscriber(ctx context.Context, conn *pgx.Conn) error {
	client := s.relay.GetClient()
	// A stream request would create the slot, which must not retain log for a subscriber whose store cannot be created.
	awaitsCopy := func(slot protocol.SlotStatus) bool {
		return slot.Name == s.subscription.Name && slot.ConfirmedLSN == 0 && slot.LostReason == ""
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		s.hasRelayFailed.Store(true)
		return err
	}
	if status.Relay.State == protocol.RelayStreaming && slices.ContainsFunc(status.Slots, awaitsCopy) {
		return nil
	}
	// The refusal would end an applier that only has to wait for the successor of a former primary.
	if err = s.subscriberTimeline.CheckConnection(ctx, conn); err != nil {
		return err
	}
	s.statusTracker.StartSession(&order.State{}, nil)
	stream, err := s.awaitAdmission(ctx, newStreamRequest(s.subscription, &order.State{}, order.Request{}, s.statusTracker.GetSessionID()))
	if err != nil {
		s.hasRelayFailed.Store(true)
		return err
	}
	stream.Close()
	return nil
}

// awaitAdmission opens a stream of the current relay, as a step of the startupWatcher.
func (a *applier) awaitAdmission(ctx context.Context, request protocol.StreamRequest) (*protocol.Stream, error) {
	client := a.relay.GetClient()
	a.statusTracker.Startup.EnterStep(a.logger, fmt.Sprintf("relay %s to admit its request; check the log and the disk of that relay", client.GetRelayName()))
	defer a.statusTracker.Startup.EnterStep(a.logger, status.StepRecovery)
	return client.OpenStream(ctx, request)
}
