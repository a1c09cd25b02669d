package alter

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/format/schema"
)

// FindChangedTable returns nil unless the entry has changed the schema of a descriptor's table.
func (e *Editor) FindChangedTable(id schema.TableID) *changedTable {
	if len(e.schema.changedTables) == 0 || e.Tables.GetSource(id) == nil {
		return nil
	}
	return e.schema.changedTables[e.Tables.GetSource(id).OID]
}

// ActivateChangedTable first adds the table's new key if the descriptor has it, so that its changes find their rows.
func (e *Editor) ActivateChangedTable(descriptor *tablecache.Descriptor, changed *changedTable) error {
	change := &changed.change
	if len(changed.addedColumns) > 0 {
		// The publisher may have set NOT NULL only after the rows that follow.
		err := newDDLRunner(e, change).runOptional(func(g *ddl.Generator) {
			changed.relaxedColumns = append(changed.relaxedColumns, g.RelaxColumns(change, changed.addedColumns)...)
		})
		if err != nil {
			return err
		}
		changed.addedColumns = nil
	}
	keyNumbers := descriptor.Source.ListKeyNumbers()
	if changed.isEditable && keyNumbers != nil && slices.Equal(keyNumbers, change.After.Table.ListKeyNumbers()) {
		if err := newDDLRunner(e, change).runOptional(func(g *ddl.Generator) { g.AddKeys(change) }); err != nil {
			return err
		}
	}
	return nil
}
