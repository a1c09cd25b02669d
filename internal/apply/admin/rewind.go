package admin

import (
	"cmp"
	"context"
	"fmt"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// Rewind stores the plan of a relay for State.Position. It then rolls back the erased prepared transactions, and returns their number.
// The applier would do the latter too.
func (m *Maintenance) Rewind(ctx context.Context, plan *protocol.RewindPlan) (rollbackCount int, err error) {
	var tables []entry.RewoundTable
	for _, table := range plan.Tables {
		tables = append(tables, entry.RewoundTable{Table: table.ToSchema(), Anchor: m.State.Position.GetAnchor(), Method: table.Method})
	}
	m.State.Rewind(plan.Generation, plan.Position, plan.UnresolvedLSNs, tables)
	gids, err := m.Store.StoreRewind(ctx, m.State)
	return len(gids), err
}

// NewRewindRequest fails unless the subscriber has exactly the commits up to its position, apart from skipped ones.
func (m *Maintenance) NewRewindRequest(ctx context.Context, name string) (request protocol.RewindRequest, err error) {
	if m.State.Generation == 0 {
		return request, cmp.Or(m.Store.RequireUnpromoted(ctx), errNotStarted)
	}
	// After StartMaintenance, a marker is that of a manual commit.
	committedLSNs, err := m.Store.ListCommitted(ctx)
	if len(committedLSNs) > 0 {
		return request, fmt.Errorf("the transaction that was prepared at %s was committed manually on the subscriber", committedLSNs[0])
	} else if err != nil {
		return request, err
	}
	request.PositionRequest = protocol.PositionRequest{SlotRequest: protocol.SlotRequest{Subscription: name}, Generation: m.State.Generation, Position: m.State.Position}
	request.Switches = m.State.Switches
	request.CopyLSN, request.SkipLSN, err = m.Store.ReadLastCopyAndSkip(ctx)
	return request, err
}
