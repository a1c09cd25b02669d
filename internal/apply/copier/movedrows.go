package copier

import (
	"pgfanout/internal/apply/movedrows"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

func (r *Result) getMovedRows(destination *target.Table) movedrows.Rows {
	return movedrows.Rows{StoreID: r.policy.StoreID, Table: destination}
}

// GetMovedKeySQL is GetKeyChangeSQL for the rows of package movedrows. It follows GetClaimSQL.
func (r *Result) GetMovedKeySQL(index int, destination *target.Table, change entry.KeyChange) string {
	table := r.tables[index]
	switch {
	case !table.hasMovedRows, change.Kind == entry.KeyReplaced, change.Kind == entry.KeyReleased:
	case change.Kind == entry.KeyUpdated:
		return r.getMovedRows(destination).GetUpdateSQL(change.Columns)
	case change.Kind == entry.KeyDeleted && !change.IsTruncation():
		return r.getMovedRows(destination).GetDeletionSQL(change.Columns)
	default: // the Copy entry saves them
		table.hasMovedRows = false
	}
	return ""
}

// formatRestoration returns the PL/pgSQL statements that give the installed rows of a table the values of its moved rows.
func (r *Result) formatRestoration(table *stagedTable, destination *target.Table) string {
	if isProven, _ := r.checkPairing(table, table.newGenerator(destination)); !isProven {
		return ""
	}
	return r.getMovedRows(destination).FormatFinalRestoration(parseDefinition(table.plan))
}
