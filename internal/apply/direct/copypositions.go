package direct

import (
	"slices"

	"pgfanout/internal/format/entry"
)

func (w *copyWriter) queueTablePositions() {
	if w.sequencer.GetSettings().Generation == 0 {
		w.Store.ID.QueueTablePositionReset(w.writer.Conn)
	}
	if w.LastDepartureLSN != 0 { // the copy has the rows of the transactions whose verdicts it passes
		w.Store.ID.QueueResentTransaction(w.writer.Conn, 0)
	}
	if w.header.PrepareLSN == 0 {
		return
	}
	for _, position := range w.TablePositions { // an operator's request gives up the rows of a retired table
		isRequested := func(pending entry.PendingCopy) bool {
			return pending.IsRequested && pending.Table == position.RetiredName.ToSchema()
		}
		if position.DepartureLSN != 0 && slices.ContainsFunc(w.Settings.CopyTables, isRequested) {
			w.Store.ID.QueueDeparture(w.writer.Conn, entry.Departure{Table: position.OID})
		}
	}
	for _, departure := range w.editor.Copy.Departures {
		if !w.IsForgotten[departure.Table] {
			w.Store.ID.QueueDeparture(w.writer.Conn, departure)
		}
	}
	for _, source := range w.Staged.ListSources() {
		w.Store.ID.QueueTableCopy(w.writer.Conn, source.OID, w.header.EndLSN)
	}
}
