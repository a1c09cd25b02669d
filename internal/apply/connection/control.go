package connection

import (
	"context"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// ControlTimeout bounds a query on a connection that writes no rows.
const ControlTimeout = 30 * time.Second

// Control is the connection that recovered the session's state. Only the goroutine that reads
// the stream uses it.
type Control struct {
	Store            *store.Store
	SubscriptionName string
	ProcessContext   context.Context
	SessionContext   context.Context
	Activity         *Activity
	// LastSliceRemovalLSN is above the Prepare entries that can have rows of a retired table.
	LastSliceRemovalLSN pg.LSN
	IsDeparted          map[pg.OID]bool // the publisher's OIDs of such tables
	// MayGetPreparedRows has those of IsDeparted whose slice removal follows a PREPARE and precedes its verdict.
	MayGetPreparedRows map[pg.OID]bool
	IsForgotten        map[pg.OID]bool          // by ForgetSliceRemoval
	TablePositions     []protocol.TablePosition // at the start of the session
}

// RunWithTimeout runs queries on the connection. They outlast the session's cancellation, which would
// close the connection that recordStop needs.
func (c *Control) RunWithTimeout(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.ProcessContext, ControlTimeout)
	defer cancel()
	return run(ctx)
}
