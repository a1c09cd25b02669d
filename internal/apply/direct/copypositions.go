package direct

import (
	"slices"

	"pgfanout/internal/format/entry"
)

func (w *copyWriter) queueTablePositions() {
	if w.sequencer.GetSettings().Generation == 0 {
		w.Store.ID.QueueTablePositionReset(w.writer.Conn)
	}
	if w.LastSliceRemovalLSN != 0 { // the copy has the rows of the transactions whose verdicts it passes
		w.Store.ID.QueueResentTransaction(w.writer.Conn, 0)
	}
	if w.header.PrepareLSN == 0 {
		return
	}
	for _, position := range w.TablePositions { // an operator's request gives up the rows of a retired table
		isRequested := func(pending entry.PendingCopy) bool {
			return pending.IsRequested && pending.Table == position.RetiredName.ToSchema()
		}
		if position.SliceRemovalLSN != 0 && slices.ContainsFunc(w.Settings.CopyTables, isRequested) {
			w.Store.ID.QueueSliceRemoval(w.writer.Conn, entry.SliceRemoval{Table: position.OID})
		}
	}
	for _, sliceRemoval := range w.editor.Copy.SliceRemovals {
		if !w.IsForgotten[sliceRemoval.Table] {
			w.Store.ID.QueueSliceRemoval(w.writer.Conn, sliceRemoval)
		}
	}
	for _, source := range w.Staged.ListSources() {
		w.Store.ID.QueueTableCopy(w.writer.Conn, source.OID, w.header.EndLSN)
	}
}
