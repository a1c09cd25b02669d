package apply

import (
	"context"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

// controlTimeout bounds a query on a connection that writes no rows.
const controlTimeout = 30 * time.Second

// controlConnection is the connection that recovered the session's state. Only the goroutine that reads
// the stream uses it.
type controlConnection struct {
	store            *store.Store
	subscriptionName string
	processContext   context.Context
	sessionContext   context.Context
	activity         *activity
	// lastDepartureLSN is above the Prepare entries that can have rows of a retired table.
	lastDepartureLSN pg.LSN
	isDeparted       map[pg.OID]bool // the publisher's OIDs of such tables
	// mayGetPreparedRows has those of isDeparted whose departure follows a PREPARE and precedes its verdict.
	mayGetPreparedRows map[pg.OID]bool
	isForgotten        map[pg.OID]bool          // by forgetDeparture
	tablePositions     []protocol.TablePosition // at the start of the session
}

// runWithTimeout runs queries on the connection. They outlast the session's cancellation, which would
// close the connection that recordStop needs.
func (c *controlConnection) runWithTimeout(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(c.processContext, controlTimeout)
	defer cancel()
	return run(ctx)
}
