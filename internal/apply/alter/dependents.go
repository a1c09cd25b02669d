package alter

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// explainRefusal is describeRefusal for the failure of one statement. If objects of the subscriber's own prevent that,
// it rolls back the entry, and returns a failure whose repair SQL creates them anew.
func (e *ddlRunner) explainRefusal(err error, refused ddl.Statement, statements []ddl.Statement) error {
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure && cause.RepairSQL != "" { // the statement has not run
		return err
	}
	if sqlconn.HasErrorCode(err, codeWrongObjectType) {
		return cmp.Or(e.requireNoTypedTable(), describeRefusal(err, statements))
	}
	const codeDependentObjects = "2BP01"
	if refused.DroppedTables != nil && sqlconn.HasErrorCode(err, codeDependentObjects) {
		return e.explainDropRefusal(err, refused)
	}
	if !isRefusal(err) || refused.Subject.Relation == 0 || sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return describeRefusal(err, statements)
	}
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	dependents, readErr := ddl.ReadDependents(e.SessionContext, e.Store.Conn, refused.Subject, sqlconn.GetErrorCode(err))
	if readErr != nil {
		return readErr
	}
	if len(dependents) == 0 { // an operator's attempt would fail in the same way
		return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; the statement was: %s", sessionerror.DescribeCause(err), refused.SQL)
	}
	cause := store.DropCause{Subscription: e.Store.ID, Table: cmp.Or(refused.Subject.IndexedTable, refused.Subject.Relation)}
	if e.header.Kind != entry.Copy {
		cause.LSN = e.header.LSN
	}
	statements = slices.Concat(e.typeStatements, statements)
	// The applier can run the statements itself where an operator must not (repairsql.go).
	if settings := e.getSettings(); e.isInDoubt || e.header.Kind == entry.Copy && settings.Generation != 0 && settings.IsPaused() {
		statements = nil
		e.schema.isRepairHarmless = true
	}
	descriptions := make([]string, len(dependents))
	for index, dependent := range dependents {
		descriptions[index] = dependent.Description
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; drop and create again: %s", sessionerror.DescribeCause(err), strings.Join(descriptions, ", ")).
		WithRepairSQL(ddl.FormatRebuildScript(cause, dependents, statements))
}

// hasDependentDataSQL reports whether CASCADE would drop, with the tables $1, an inheritance child, or a column or a type that contains their rows.
var hasDependentDataSQL = sqlconn.FormatTreeClause("unnest($1::oid[])") + `
SELECT EXISTS (SELECT FROM tree JOIN pg_class ON oid = member WHERE member <> ALL ($1) AND NOT relispartition
	UNION ALL SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'
		AND refobjid = ANY (ARRAY(SELECT unnest(ARRAY[oid, typarray]) FROM pg_type WHERE typrelid IN (TABLE tree)))
		AND (classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objid NOT IN (TABLE tree) AND (SELECT relkind <> 'v' FROM pg_class WHERE oid = objid)))`

// explainDropRefusal returns a failure for the objects that prevent a DROP TABLE. Its repair SQL drops them too, unless one stores data of its own.
func (e *ddlRunner) explainDropRefusal(refusal error, refused ddl.Statement) error {
	var hasDependentData bool
	if err := e.outerConnection.RunWithTimeout(func(ctx context.Context) error {
		return e.outerConnection.Store.Conn.QueryRow(ctx, hasDependentDataSQL, refused.DroppedTables).Scan(&hasDependentData)
	}); err != nil {
		return err
	}
	if hasDependentData {
		return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; CASCADE would erase data, "+
			"so give those columns another type, or run NO INHERIT for those tables", sessionerror.DescribeCause(refusal))
	}
	return describeRefusal(refusal, []ddl.Statement{{SQL: refused.SQL + " CASCADE"}})
}

// executeConversion runs ALTER COLUMN TYPE. If that is refused, it drops the constraints and indexes that the
// publisher's transaction has dropped too, and tries again. restoreSuspended creates those that still fit.
func (e *ddlRunner) executeConversion(statement ddl.Statement) error {
	refusal, err := e.tryScan(statement)
	if refusal == nil || err != nil || sqlconn.HasErrorCode(refusal, statement.IgnoredStates...) {
		return err
	}
	dependents, err := ddl.ReadReplacedDependents(e.SessionContext, e.Store, statement.Subject, e.messageChanges)
	if len(dependents) == 0 || err != nil {
		return cmp.Or(err, refusal)
	}
	for _, dependent := range dependents {
		if dropRefusal, err := e.tryStatement(dependent.DropSQL); dropRefusal != nil || err != nil {
			return cmp.Or(err, refusal)
		}
	}
	e.schema.suspendedDependents = append(e.schema.suspendedDependents, dependents...)
	statement.IsConversion = false
	return e.executeStatement(statement)
}

// codePattern matches deparsed text that calls a function or casts to a type outside pg_catalog, or cannot qualify an operator.
var codePattern = regexp.MustCompile(`(?s)\(.*(DISTINCT FROM|NULLIF\(|CASE|[^\d\s]\d*\.)`)

// newRestoration returns the statement for the deparsed definition of a constraint or an index of table.
func newRestoration(createSQL string, table pg.OID) ddl.Statement {
	statement := ddl.Statement{SQL: createSQL, DeparsedTable: table, AddsCode: codePattern.MatchString(createSQL)}
	// The server itself builds an index and tests a foreign key as the owner.
	if strings.HasPrefix(createSQL, "ALTER TABLE ") && strings.Contains(createSQL, " CHECK (") {
		statement.ScannedTable = table
	}
	return statement
}

// restoreSuspended follows the rows and keys of all tables. A foreign key that the slice does not satisfy becomes NOT VALID.
func (e dependentEditor) restoreSuspended() error {
	for _, dependent := range e.schema.suspendedDependents {
		refusal, err := e.tryScan(newRestoration(dependent.CreateSQL, dependent.Subject.Relation))
		if err == nil && sqlconn.HasErrorCode(refusal, codeForeignKeyViolation) {
			refusal, err = e.tryStatement(dependent.CreateSQL + " NOT VALID")
		}
		if err != nil {
			return err
		}
		if refusal != nil && dependent.IsRequired {
			return e.explainLostDependent(dependent, refusal)
		} else if refusal != nil {
			e.logStatement(dependent.CreateSQL, refusal)
		}
	}
	e.schema.suspendedDependents = nil
	return nil
}

// explainLostDependent rolls back the entry, so that the failure names dependent as an operator sees it.
func (e dependentEditor) explainLostDependent(dependent ddl.ReplacedDependent, refusal error) error {
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	committed, err := ddl.ReadDependents(e.SessionContext, e.Store.Conn, dependent.Subject, ddl.AnyState)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(committed, func(other ddl.Dependent) bool { return other.OID == dependent.OID }); index >= 0 {
		dependent.Dependent = committed[index]
	}
	return failure.New(failure.CodeSubscriberSchema, "%s does not fit the new type of a column or the new rows (%s), although the publisher still has one of that name; "+
		"drop it, and create it for the new type after the change", dependent.Description, sessionerror.DescribeCause(refusal)).WithRepairSQL(dependent.DropSQL)
}

// dependentEditor creates the indexes, constraints and saved objects that depend on a table.
type dependentEditor struct{ *ddlRunner }

// finishDependents follows the last row of a table, when its columns have their final names, types and values.
func (e dependentEditor) finishDependents(changed *changedTable) error {
	if err := e.restoreSuspended(); err != nil {
		return err
	}
	objects, err := e.Store.LockDroppedObjects(e.SessionContext, changed.change.After.Table.Name)
	if err == nil {
		err = RestoreDroppedObjects(e.SessionContext, e.Store, objects)
	}
	if err != nil {
		return e.addTableToRefusal(err)
	}
	return e.requireNoReaders(changed)
}

// requireNoReaders refuses the objects that read a column which the entry has retired.
func (e dependentEditor) requireNoReaders(changed *changedTable) error {
	for _, column := range changed.retiredColumns {
		name, readers, err := e.Store.ListColumnReaders(e.SessionContext, column)
		if err != nil {
			return err
		}
		if len(readers) > 0 {
			return failure.New(failure.CodeSubscriberSchema, "the publisher has dropped it, so these objects would read outdated values, and NULL in new rows: %s; "+
				"change or drop them, or let them read the retired column", strings.Join(readers, ", ")).
				WithTable(changed.change.After.Table.Name).WithColumn(name).WithRepairSQL(store.GetReaderConfirmationSQL(column))
		}
	}
	return nil
}
