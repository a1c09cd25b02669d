package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/rowfilter"
)

// A subscriber already has every row of a narrower filter. It needs no copy if it can select the other rows by a condition.

// listNarrowedRows returns entry.CopyRequired.RemovedRows if the open entry's change does nothing to a target but narrow its row filter.
// Otherwise it returns nil. previous may be nil.
func (f *Filter) listNarrowedRows(previous, target *Target, change *schema.Change) []schema.Bound {
	if !f.OffersAlternatives || f.getEntryKind() != entry.Commit || previous == nil || f.isAwaitingCopy(previous) || target.CopyFilters == nil ||
		!previous.IsFullyPublished || !target.IsFullyPublished || previous.Table.ID != target.Table.ID || !isWidened(target, previous) ||
		slices.ContainsFunc(target.GetSourceOIDs(), func(oid pg.OID) bool { return f.isAlteredByEntry(oid) || slices.Contains(change.Rewritten, oid) }) {
		return nil
	}
	bounds := rowfilter.ListRejectedBounds(getDistinctTrees(target.CopyFilters), target.database, target.relation)
	for _, bound := range bounds {
		if slices.ContainsFunc(bound.Terms, func(term schema.BoundTerm) bool { return target.Table.FindColumn(term.Columns[0].Name) < 0 }) {
			return nil
		}
	}
	return bounds
}

// appendAlternative appends a CopyRequired message that pauses the stream unless the applier chooses required.Alternative.
func (f *Filter) appendAlternative(dst []byte, descriptor *schema.Table, required entry.CopyRequired) []byte {
	required.Table, required.TableID, required.Mode = descriptor.Name, descriptor.ID, entry.CopyModePause
	return entry.AppendCopyRequired(entry.AppendTable(f.startEntry(dst), descriptor), required)
}
