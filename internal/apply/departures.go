package apply

import (
	"context"
	"maps"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// loadTablePositions returns the records that concern the unresolved Prepare entries of sequencer.
func (c *controlConnection) loadTablePositions(ctx context.Context, sequencer *order.Sequencer) ([]protocol.TablePosition, error) {
	positions, err := c.store.ListTablePositions(ctx, sequencer.GetState().GetRestartLSN(sequencer.ListAdopted()))
	c.isDeparted, c.isForgotten = map[pg.OID]bool{}, map[pg.OID]bool{}
	for _, position := range positions {
		c.isDeparted[position.OID] = position.DepartureLSN != 0
		c.lastDepartureLSN = max(c.lastDepartureLSN, position.DepartureLSN)
	}
	c.tablePositions, c.mayGetPreparedRows = positions, maps.Clone(c.isDeparted)
	return positions, err
}

// forgetDeparture records that the subscriber no longer has the rows of a retired table.
func (c *controlConnection) forgetDeparture(publisherOID pg.OID) error {
	if !c.mayGetPreparedRows[publisherOID] {
		return nil
	}
	c.isForgotten[publisherOID] = true
	return c.store.RecordDeparture(c.sessionContext, entry.Departure{Table: publisherOID})
}
