package apply

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// checkCopiedExpressions calls recordExpressions for the tables of a Copy entry, whose DDL may never have been in the stream.
func (w *entryWriter) checkCopiedExpressions() error {
	if w.copy.staged == nil {
		return nil // finishCopy reports that
	}
	for _, message := range w.copy.staged.ListDefinitions(true) {
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			if change := &changes[index]; len(listGeneratedColumns(change.After)) > 0 {
				err = w.queryTransaction(func() error { return columnEditor{newDDLRunner(w, change)}.recordExpressions(change) })
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func listGeneratedColumns(version *schema.SliceTable) []schema.GeneratedColumn {
	if version == nil || version.Definition == nil {
		return nil
	}
	return version.Definition.GeneratedColumns
}

// recordLastExpressions is recordExpressions for a table that leaves the slice. One that was adopted, or copied by an earlier release, has no record yet.
func (e columnEditor) recordLastExpressions(change *schema.TableChange) error {
	if !change.StillExists || !e.catalog.Tables[change.Before.Table.Name].Follows(change.GetTableOID()) {
		return nil
	}
	return e.recordExpressions(&schema.TableChange{Before: change.Before, After: change.Before})
}

// recordExpressions stores which expressions the unpublished generated columns stand for. If the change has no Before
// that would show a new expression, it refuses one that differs from the last record.
func (e columnEditor) recordExpressions(change *schema.TableChange) error {
	for _, source := range listGeneratedColumns(change.After) {
		table, err := e.readTable(change)
		if table == nil {
			return err
		}
		column := table.FindColumn(source.Name)
		if column == nil || !column.IsGenerated || source.ExpressionDigest == 0 {
			continue
		}
		hasChanged, err := e.store.RecordExpression(e.sessionContext, table.OID, change.GetTableOID(), source)
		if err != nil {
			return err
		}
		if hasChanged && change.Before == nil && column.NeedsConfirmation(source) {
			return failure.New(failure.CodeSubscriberSchema, "it is not published, and the publisher has changed its expression since the table was last replicated; "+
				"replace it by one with the same expression if that differs, and then confirm it").
				WithTable(table.Name).WithColumn(column.Name).WithRepairSQL(e.getExpressionConsentSQL(column, source))
		}
	}
	return nil
}
