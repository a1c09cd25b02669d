package alter

import (
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// CheckCopiedExpressions calls recordCopiedExpressions for the tables of a Copy entry, whose DDL may never have been in the stream.
func (e *Editor) CheckCopiedExpressions() error {
	if e.Copy.Staged == nil {
		return nil // FinishCopy reports that
	}
	for _, message := range e.Copy.Staged.ListDefinitions(true) {
		changes, err := entry.ParseSchemaChange(message)
		for index := 0; err == nil && index < len(changes); index++ {
			if change := &changes[index]; len(listGeneratedColumns(change.After)) > 0 {
				hashes, hasMissedChanges := e.Copy.Staged.GetExpressionHashes(change.After.Table.Name)
				err = e.tx.RunQueries(func() error {
					return columnEditor{newDDLRunner(e, change)}.recordCopiedExpressions(change, hashes, hasMissedChanges)
				})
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

// recordExpressions stores which expressions the unpublished generated columns stand for. A change that
// announces a copy leaves the first record of a column to recordCopiedExpressions.
func (e columnEditor) recordExpressions(change *schema.TableChange) error {
	return e.visitGeneratedColumns(change, func(table *ddl.Table, source schema.GeneratedColumn, isRecorded bool) error {
		if !isRecorded && change.Before == nil && change.Rows == schema.RowsCopied {
			return nil
		}
		return e.recordExpression(change, table, source)
	})
}

// recordCopiedExpressions is recordExpressions at the end of a copy. publisherHashes and hasMissedChanges are the results of copier.Result.GetExpressionHashes.
// Without a record of the former expression, only an equal one on the subscriber proves that it has missed no SET EXPRESSION.
func (e columnEditor) recordCopiedExpressions(change *schema.TableChange, publisherHashes sqlconn.ExpressionHashes, hasMissedChanges bool) error {
	return e.visitGeneratedColumns(change, func(table *ddl.Table, source schema.GeneratedColumn, isRecorded bool) error {
		if column := table.FindColumn(source.Name); publisherHashes != nil && (hasMissedChanges || isRecorded) && column.NeedsConfirmation(source) {
			hashes, err := sqlconn.ReadExpressionHashes(e.SessionContext, e.Store.Conn, table.OID)
			switch {
			case err != nil:
				return err
			case hashes[column.Number] == publisherHashes[source.Number]: // also if pg_upgrade has changed the recorded digest
				_, err = e.Store.RecordExpression(e.SessionContext, table.OID, change.GetTableOID(), source)
				return err
			case !isRecorded:
				return e.newExpressionError(table, source, "has another expression on the publisher, which may have changed")
			}
		}
		return e.recordExpression(change, table, source)
	})
}

// visitGeneratedColumns calls visit for each unpublished generated column that the subscriber's table generates too.
func (e columnEditor) visitGeneratedColumns(change *schema.TableChange, visit func(table *ddl.Table, source schema.GeneratedColumn, isRecorded bool) error) error {
	for _, source := range listGeneratedColumns(change.After) {
		table, err := e.readTable(change)
		if table == nil {
			return err
		}
		if column := table.FindColumn(source.Name); column == nil || !column.IsGenerated || source.ExpressionDigest == 0 {
			continue
		}
		isRecorded, err := e.Store.HasExpression(e.SessionContext, table.OID, source.Name)
		if err == nil {
			err = visit(table, source, isRecorded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordExpression refuses an expression that differs from the last record, if change has no Before that would show a new one.
func (e columnEditor) recordExpression(change *schema.TableChange, table *ddl.Table, source schema.GeneratedColumn) error {
	hasChanged, err := e.Store.RecordExpression(e.SessionContext, table.OID, change.GetTableOID(), source)
	if hasChanged && change.Before == nil && table.FindColumn(source.Name).NeedsConfirmation(source) {
		return e.newExpressionError(table, source, "the publisher has changed its expression")
	}
	return err
}

func (e columnEditor) newExpressionError(table *ddl.Table, source schema.GeneratedColumn, reason string) error {
	return failure.New(failure.CodeSubscriberSchema, "it is not published, and %s since the table was last replicated; "+
		"replace it by one with the same expression if that differs, and then confirm it", reason).
		WithTable(table.Name).WithColumn(source.Name).WithRepairSQL(e.getExpressionConfirmationSQL(table.FindColumn(source.Name), source))
}
