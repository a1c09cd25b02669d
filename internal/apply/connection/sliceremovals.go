package connection

import (
	"context"
	"maps"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// LoadTablePositions returns the records that concern the unresolved Prepare entries of sequencer.
func (c *Control) LoadTablePositions(ctx context.Context, sequencer *order.Sequencer) ([]protocol.TablePosition, error) {
	positions, err := c.Store.ListTablePositions(ctx, sequencer.GetState().GetRestartLSN(sequencer.ListAdopted()))
	c.IsDeparted, c.IsForgotten = map[pg.OID]bool{}, map[pg.OID]bool{}
	for _, position := range positions {
		c.IsDeparted[position.OID] = position.SliceRemovalLSN != 0
		c.LastSliceRemovalLSN = max(c.LastSliceRemovalLSN, position.SliceRemovalLSN)
	}
	c.TablePositions, c.MayGetPreparedRows = positions, maps.Clone(c.IsDeparted)
	return positions, err
}

// ForgetSliceRemoval records that the subscriber no longer has the rows of a retired table.
func (c *Control) ForgetSliceRemoval(publisherOID pg.OID) error {
	if !c.MayGetPreparedRows[publisherOID] {
		return nil
	}
	c.IsForgotten[publisherOID] = true
	return c.Store.RecordSliceRemoval(c.SessionContext, entry.SliceRemoval{Table: publisherOID})
}
