package slotstore

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/hosts"
)

// MarkAllLost durably marks every slot that retains log as lost. Unlike WriteLosses, it needs no log that the primary continues.
func (s *Store) MarkAllLost(ctx context.Context, reason string) error {
	return s.hosts.UsePrimary(ctx, func(ctx context.Context, conn *pgx.Conn, primary hosts.Primary) error {
		for hasRetainingSlot := true; hasRetainingSlot; {
			if err := s.readTable(ctx, conn, primary); err != nil {
				return err
			}
			hasRetainingSlot = false
			_, err := applyTransition(ctx, conn, s.ListSlots(), func(current slot.Slot) slot.Slot {
				if !current.IsRetainingLog() {
					return current
				}
				hasRetainingSlot = true
				return current.MarkLost(reason, current.RestartLSN)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
