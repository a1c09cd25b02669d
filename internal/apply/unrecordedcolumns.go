package apply

import "pgfanout/internal/config"

// recordUnrecordedColumns precedes all DDL of a message. After an adoption or a restore, only the first row change of a table would
// record its columns. The records commit at once, so that they also describe the result of repair SQL.
func (e columnEditor) recordUnrecordedColumns() error {
	err := e.readCatalog()
	for _, change := range e.changes {
		if err != nil || change.Before == nil || change.After == nil {
			continue
		}
		table := e.catalog.Tables[change.Before.Table.Name]
		if numbers := table.ListUnrecordedColumns(change, e.mode != config.SchemaChangesNone); len(numbers) > 0 {
			err = typeEditor(e).commitSQL(e.store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), numbers))
		}
	}
	return err
}
