package apply

import (
	"context"
	"slices"
	"sync"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// A PREPARE that the relay sends again must have the rows that it had before. This file records the copies and the
// departures of tables from which the relay derives those; see protocol.TablePosition.

// loadTablePositions returns the records that concern the unresolved Prepare entries of sequencer.
func (c *controlConnection) loadTablePositions(ctx context.Context, sequencer *order.Sequencer) ([]protocol.TablePosition, error) {
	positions, err := c.store.ListTablePositions(ctx, sequencer.GetState().GetRestartLSN(sequencer.ListAdopted()))
	c.isDeparted = map[pg.OID]bool{}
	for _, position := range positions {
		c.isDeparted[position.OID] = position.DepartureLSN != 0
		c.lastDepartureLSN = max(c.lastDepartureLSN, position.DepartureLSN)
	}
	return positions, err
}

// recordDepartures disregards a table that awaits a copy, because the changes of a Prepare entry need not fit its rows.
func (w *entryWriter) recordDepartures(changes []*schema.TableChange) error {
	if w.header.Kind == entry.Prepare || w.sequencer.GetSettings().Generation == 0 {
		return nil
	}
	getPosition := sync.OnceValues(func() (lsn pg.LSN, hasUnresolvedPrepare bool) {
		state := w.sequencer.GetState()
		return state.Position.LSN, state.GetRestartLSN(w.sequencer.ListAdopted()) < state.Position.LSN
	})
	for _, change := range changes {
		isPending := func(pending entry.PendingCopy) bool { return pending.Table == change.Before.Table.Name }
		if change.After != nil || !change.StillExists || slices.ContainsFunc(w.sequencer.GetSettings().CopyTables, isPending) {
			continue
		}
		w.isDeparted[change.GetTableOID()] = true
		if lsn, hasUnresolvedPrepare := getPosition(); hasUnresolvedPrepare {
			if err := w.store.RecordDeparture(w.sessionContext, change.GetTableOID(), lsn); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *copyWriter) queueTablePositions() {
	if w.sequencer.GetSettings().Generation == 0 {
		w.store.ID.QueueTablePositionReset(w.writer.Conn)
	}
	if w.lastDepartureLSN != 0 { // the copy has the rows of the transactions whose verdicts it passes
		w.store.ID.QueueResentTransaction(w.writer.Conn, 0)
	}
	if w.header.PrepareLSN == 0 {
		return
	}
	for _, source := range w.staged.ListSources() {
		w.store.ID.QueueTableCopy(w.writer.Conn, source.OID, w.header.EndLSN)
	}
}
