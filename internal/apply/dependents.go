package apply

import (
	"cmp"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// explainRefusal is describeRefusal for the failure of one statement. If objects of the subscriber's own prevent that,
// it rolls back the entry, and returns a failure whose repair SQL creates them anew.
func (e *ddlRunner) explainRefusal(err error, refused ddl.Statement, statements []ddl.Statement) error {
	if !isRefusal(err) || refused.Subject.Relation == 0 || sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return describeRefusal(err, statements)
	}
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	dependents, readErr := ddl.ReadDependents(e.sessionContext, e.store.Conn, refused.Subject, sqlconn.GetErrorCode(err))
	if readErr != nil {
		return readErr
	}
	if len(dependents) == 0 { // an operator's attempt would fail in the same way
		return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; the statement was: %s", describeCause(err), refused.SQL)
	}
	descriptions := make([]string, len(dependents))
	for index, dependent := range dependents {
		descriptions[index] = dependent.Description
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; drop and create again: %s", describeCause(err), strings.Join(descriptions, ", ")).
		WithRepairSQL(ddl.FormatRebuildScript(cmp.Or(refused.Subject.IndexedTable, refused.Subject.Relation), dependents, slices.Concat(e.typeStatements, statements)))
}

// dependentEditor creates the indexes, constraints and saved objects that depend on a table.
type dependentEditor struct{ *ddlRunner }

// finishDependents follows the last row of a table, when its columns have their final names, types and values.
func (e dependentEditor) finishDependents(changed *changedTable) error {
	objects, err := e.store.LockDroppedObjects(e.sessionContext, changed.change.After.Table.Name)
	for _, object := range objects {
		if err == nil {
			err = e.restoreObject(object)
		}
	}
	if err != nil {
		return err
	}
	return e.requireNoReaders(changed)
}

// requireNoReaders refuses the objects that read a column which the entry has retired.
func (e dependentEditor) requireNoReaders(changed *changedTable) error {
	for _, column := range changed.retiredColumns {
		name, readers, err := e.store.ListColumnReaders(e.sessionContext, column)
		if err != nil {
			return err
		}
		if len(readers) > 0 {
			return failure.New(failure.CodeSubscriberSchema, "the publisher has dropped it, so these objects would read outdated values, and NULL in new rows: %s; "+
				"change or drop them, or let them read the retired column", strings.Join(readers, ", ")).
				WithTable(changed.change.After.Table.Name).WithColumn(name).WithRepairSQL(store.GetReaderConsentSQL(column))
		}
	}
	return nil
}

func (e dependentEditor) restoreObject(object store.DroppedObject) error {
	ignoredErr, err := ddl.Execute(e.sessionContext, e.store.Conn, ddl.NewRestoration(object))
	if isRefusal(err) {
		return failure.New(failure.CodeSubscriberSchema, "the subscriber refused to create %s again: %s; change or delete its row in pgfanout.dropped_objects",
			object.Description, describeCause(err))
	} else if err != nil {
		return err
	}
	e.logStatement(object.CreateSQL, ignoredErr)
	cause := ""
	if ignoredErr != nil {
		cause = describeCause(ignoredErr)
	}
	return e.store.FinishDroppedObject(e.sessionContext, object.ID, cause)
}
