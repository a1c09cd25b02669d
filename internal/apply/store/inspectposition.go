package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
)

// InspectPosition returns the visible state of the named subscription, and the epoch of the last applier that has started in
// conn's database. Both are zero if that has no such subscription. It changes nothing.
func InspectPosition(ctx context.Context, conn *pgx.Conn, name string) (state *order.State, epoch Epoch, err error) {
	found, err := Inspect(ctx, conn, name)
	if found == nil {
		return &order.State{}, 0, err
	}
	// The epoch is read last, so no later applier has written the state.
	if state, err = found.ReadVisibleState(ctx); err == nil {
		epoch, err = found.readEpoch(ctx)
	}
	return state, epoch, err
}

// InspectEpoch returns the epoch of the subscription's last applier, or 0 if there has been none. It changes nothing.
func InspectEpoch(ctx context.Context, conn *pgx.Conn, name string) (Epoch, error) {
	found, err := Inspect(ctx, conn, name)
	if found == nil {
		return 0, err
	}
	return found.readEpoch(ctx)
}

func (s *Store) readEpoch(ctx context.Context) (epoch Epoch, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT epoch FROM pgfanout.subscriptions WHERE id = $1", s.ID).Scan(&epoch)
	return epoch, err
}
