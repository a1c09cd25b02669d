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
		err = conn.QueryRow(ctx, "SELECT epoch FROM pgfanout.subscriptions WHERE id = $1", found.ID).Scan(&epoch)
	}
	return state, epoch, err
}
