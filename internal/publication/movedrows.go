package publication

import (
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// While the earlier filter of a widening is in force, an UPDATE can hide a row that the later filter still passes. The stream must delete that
// row, and the copy inserts it again. These messages let the applier keep its subscriber-only values meanwhile; see entry.MovedRow.

// hideRow takes an UPDATE that leaves only the earlier filter.
func (f *Filter) hideRow(dst []byte, r *route, row entry.Row) ([]byte, error) {
	if !f.OffersAlternatives {
		return f.holdForWidening(dst, r), nil
	}
	dst = f.defineOutput(dst, r)
	deletion, err := f.appendRow(nil, r, entry.MessageDelete, entry.Row{Old: row.Old})
	if err != nil || len(deletion) == 0 || entry.Message(deletion).GetKind() != entry.MessageDelete {
		return append(dst, deletion...), err // a value has failed
	}
	moved := entry.MovedRow{Kind: entry.MoveHidden, Table: r.output.ID, Deletion: deletion}
	if isMatch, err := r.matchesLaterFilter(row.New); isMatch && err == nil {
		moved.Columns = r.formatKeys(row)
	}
	return entry.AppendMovedRow(dst, moved), nil
}

// reportHiddenChange takes a DELETE, or an UPDATE with an old tuple, whose old tuple the route's filter rejects. isRevealed
// reports that the filter passes the new tuple.
func (f *Filter) reportHiddenChange(dst []byte, r *route, row entry.Row, isRevealed bool) []byte {
	if !f.OffersAlternatives || !f.hasEarlierFilter(r) {
		return dst
	}
	kind := entry.MoveUpdated
	wasHidden, err := r.matchesLaterFilter(row.Old)
	isHidden := false
	if wasHidden && err == nil && len(row.New) > 0 && !isRevealed {
		isHidden, err = r.matchesLaterFilter(row.New)
	}
	switch {
	case err != nil:
		return f.reportUnknownMoves(dst, r)
	case !wasHidden:
		return dst
	case isRevealed:
		kind = entry.MoveRevealed
	case !isHidden: // the new key is outside the slice
		kind, row.New = entry.MoveDeleted, row.Old
	}
	columns := r.formatKeys(row)
	if columns == nil {
		return f.reportUnknownMoves(dst, r)
	}
	return entry.AppendMovedRow(f.defineOutput(dst, r), entry.MovedRow{Kind: kind, Table: r.output.ID, Columns: columns})
}

// reportUnknownMoves takes a change that may affect any row of the route's target.
func (f *Filter) reportUnknownMoves(dst []byte, r *route) []byte {
	if !f.OffersAlternatives || !f.hasEarlierFilter(r) {
		return dst
	}
	return entry.AppendMovedRow(f.defineOutput(dst, r), entry.MovedRow{Kind: entry.MoveUnknown, Table: r.output.ID})
}

// offerDeletion ends the verdict of an UPDATE that leaves only the earlier filter, and that may have been prepared before the widening.
func (f *Filter) offerDeletion(dst []byte, r *route) []byte {
	if !f.OffersAlternatives {
		return f.holdForWidening(dst, r)
	}
	return f.appendAlternative(dst, r.output, entry.CopyRequired{Reason: "a prepared UPDATE leaves only its earlier row filter", Alternative: entry.AlternativeAcceptDelete})
}

// formatKeys returns the replica identity in both tuples of row, or nil unless that is a key whose values have a text.
func (r *route) formatKeys(row entry.Row) (columns []entry.KeyColumn) {
	newValues := make([]entry.Value, len(r.values))
	if r.output.Identity != schema.IdentityKey || row.Old.Split(r.values) != nil || row.New.Split(newValues) != nil {
		return nil
	}
	for index, column := range r.output.Columns {
		if !column.IsKey {
			continue
		}
		var texts [2]string
		for position, value := range [...]entry.Value{r.values[r.inputIndexes[index]], newValues[r.inputIndexes[index]]} {
			if value.IsNull() || value.IsUnchanged() {
				return nil
			}
			text, err := datum.AppendText(nil, column.Type, value.GetData())
			if err != nil {
				return nil
			}
			texts[position] = string(text)
		}
		columns = append(columns, entry.KeyColumn{Name: column.Name, Old: texts[0], New: texts[1]})
	}
	return columns
}
