package relay

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/copysource"
	"pgfanout/internal/relay/hosts"
)

// getOldestActiveLSN returns the oldest active LSN if a slot may start there.
func (s *subscriptionStream) getOldestActiveLSN(timeline pg.TimelineID) (pg.LSN, error) {
	return s.getOldestActiveLSNForSlot(timeline, slot.Slot{})
}

// getOldestActiveLSNForSlot returns the oldest active LSN if candidate may retain the log from there.
func (s *subscriptionStream) getOldestActiveLSNForSlot(timeline pg.TimelineID, candidate slot.Slot) (pg.LSN, error) {
	metadata := s.store.GetMetadata()
	endLSN := s.log.GetEnd().LSN
	oldestActiveLSN := metadata.OldestActive.LSN
	candidate.RestartLSN = oldestActiveLSN
	switch startLSN := candidate.GetLagStartLSN(); {
	case metadata.History.GetTimeline() != timeline || !s.isCurrent(s.log) || s.health.getState().needsRebuild:
		return 0, s.health.newNotReadyError()
	case oldestActiveLSN < s.log.GetFloor() || (startLSN < endLSN && uint64(endLSN-startLSN) > uint64(s.config.getConfig().MaxSlotLag)):
		return 0, copysource.ErrOldestActiveLSNNotRetained
	default:
		return oldestActiveLSN, nil
	}
}

// GetPrimary implements stream.Relay.
func (s *subscriptionStream) GetPrimary() (*publisher.Host, error) {
	primary, err := s.hosts.GetPrimary()
	return primary.Host, err
}

// GetCopyDSN implements stream.Relay.
func (s *subscriptionStream) GetCopyDSN() string { return s.config.getConfig().Publisher.CopyDSN }

// FlushWAL implements stream.Relay.
func (s *subscriptionStream) FlushWAL(ctx context.Context) error {
	return s.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
		return publisher.RegisterRelay(ctx, conn, s.name)
	})
}

// PinOldestActiveLSN implements stream.Relay.
func (s *subscriptionStream) PinOldestActiveLSN(ctx context.Context, timeline pg.TimelineID) (oldestActiveLSN pg.LSN, err error) {
	_, err = s.slots.Update(ctx, s.subscription.Name, func(current slot.Slot) (slot.Slot, error) {
		if oldestActiveLSN, err = s.getOldestActiveLSNForSlot(timeline, current); err != nil {
			return current, err
		}
		s.slots.DiscardRestartLSN(current.Name)
		current.RestartLSN = min(current.RestartLSN, oldestActiveLSN)
		return current, current.CheckGeneration(s.generation)
	})
	return oldestActiveLSN, err
}
