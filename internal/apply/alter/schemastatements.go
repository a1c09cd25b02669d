package alter

import (
	"cmp"
	"errors"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

func (e *ddlRunner) generateStatements(generate func(*ddl.Generator)) (*ddl.Generator, error) {
	if err := e.readCatalog(); err != nil {
		return nil, err
	}
	generator := &ddl.Generator{Catalog: e.catalog, FollowsAll: e.mode == config.SchemaChangesAll}
	generate(generator)
	if len(generator.Statements) > 0 {
		e.catalog = nil
	}
	return generator, nil
}

// runOptional does nothing under schema_changes = "none", where the first row that needs a statement stops.
func (e *ddlRunner) runOptional(generate func(*ddl.Generator)) error {
	if e.mode == config.SchemaChangesNone {
		return nil
	}
	return e.runRequired(generate)
}

// runRequired executes statements without which later rows could reach the wrong table or column.
func (e *ddlRunner) runRequired(generate func(*ddl.Generator)) error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	extensionSQL := e.getMissingExtensionSQL()
	generator, err := e.generateStatements(generate)
	if err != nil {
		return err
	}
	if err = e.requireOwnTypes(generator); err != nil {
		return e.addTableToRefusal(err)
	}
	if len(generator.CopyReasons) > 0 {
		return e.reportCopyReason(generator.CopyReasons[0])
	}
	if err = e.deferToCopy(generator.PendingCopyReasons...); err != nil {
		return err
	}
	if err = e.requireUnsharedTypes(generator); err != nil {
		return err
	}
	if generator.Statements, err = e.adaptToInheritance(generator.Statements); err != nil {
		return err
	}
	for _, check := range generator.Checks {
		if err = e.explainRefusal(e.executeSQL(check.SQL), check, generator.Statements); err != nil {
			return e.addTableToRefusal(err)
		}
	}
	if e.mode == config.SchemaChangesNone && ddl.FormatScript(generator.Statements) != "" {
		err = failure.New(failure.CodeSubscriberSchema, `the publisher changed the schema, and schema_changes is "none"`).
			WithRepairSQL(ddl.FormatScript(generator.Statements))
	}
	for _, statement := range generator.Statements {
		if err == nil && statement.HierarchyRoot != "" {
			err = e.requireWholeHierarchy(statement.HierarchyRoot, statement.RetiredColumn)
		}
		if err == nil && statement.NeedsNewRows {
			err = e.requireReplacedRows(statement.Subject.Relation)
		}
		if err == nil {
			err = e.explainRefusal(e.executeStatement(statement), statement, generator.Statements)
		}
	}
	if refusal, isFailure := errors.AsType[*failure.Error](err); isFailure && (refusal.RepairSQL != "" || refusal.Code == failure.CodeSubscriberSchema) {
		err = refusal.WithRepairSQL(extensionSQL + refusal.RepairSQL)
	}
	return e.addTableToRefusal(err)
}

// runSQL is runRequired for one statement.
func (e *ddlRunner) runSQL(sql string, ignoredStates ...string) error {
	return e.runRequired(func(g *ddl.Generator) { g.Statements = []ddl.Statement{{SQL: sql, IgnoredStates: ignoredStates}} })
}

// typeExtensions names the extensions of the supported types that are not named after theirs.
var typeExtensions = map[string]string{"geometry": "postgis", "geography": "postgis", "halfvec": "vector", "sparsevec": "vector"}

// getMissingExtensionSQL returns the start of a repair script, which creates the extensions whose types the catalog lacks.
func (e *ddlRunner) getMissingExtensionSQL() (sql string) {
	if len(e.changes) != 1 || e.changes[0].After == nil {
		return ""
	}
	for _, used := range e.changes[0].After.Table.ListTypes() {
		if used.Kind == schema.KindBase && used.OID >= pg.FirstNormalOID && e.catalog.Types[used.GetName()] == nil {
			sql += store.GetExtensionSQL(cmp.Or(typeExtensions[used.Name], used.Name), used.Namespace) + "; "
		}
	}
	return sql
}

// addTableToRefusal names the editor's table in a failure.
func (e *ddlRunner) addTableToRefusal(err error) error {
	if refusal, isFailure := errors.AsType[*failure.Error](err); isFailure && len(e.changes) == 1 && e.changes[0].After != nil {
		return refusal.WithTable(e.changes[0].After.Table.Name)
	}
	return err
}

func (e *ddlRunner) executeStatement(statement ddl.Statement) error {
	// ALTER COLUMN TYPE has a ScannedTable. A new column rewrites AlteredTable if its domain has a constraint.
	table := cmp.Or(statement.ScannedTable, statement.AlteredTable)
	return e.recordFileChanges(table, func() error { return e.dispatchStatement(statement) })
}

func (e *ddlRunner) dispatchStatement(statement ddl.Statement) error {
	if statement.ConcurrentIndex != "" {
		return e.Store.AddPendingStatement(e.SessionContext, statement.ConcurrentIndex, statement.SQL)
	}
	if statement.NewTypes != nil {
		if err := e.transferAlteredTable(statement.AlteredTable, statement.NewTypes); err != nil {
			return err
		}
		if needsBaseType, err := e.needsBaseType(statement); err != nil {
			return err
		} else if needsBaseType {
			return e.executeStatement(*statement.WithoutDomains)
		}
		if err := e.grantSchemaUsage(statement.AlteredTable, statement.NewTypes); err != nil {
			return err
		}
	}
	if statement.IsConversion {
		return e.executeConversion(statement)
	}
	if err := e.commitSharedCreation(statement); err != nil {
		return err
	}
	ignoredErr, err := e.executeScan(statement)
	if err != nil {
		e.schema.failedCreationSQL = statement.CreationSQL
	}
	if err == nil && !statement.IsInternal {
		e.logStatement(statement.SQL, ignoredErr)
	}
	if err == nil && ignoredErr == nil {
		e.executedStatements = append(e.executedStatements, statement)
	}
	if err == nil && statement.Ancestor != 0 {
		err = e.transferToAncestorOwner(statement.Ancestor, statement.CreatedTable.After.Table.Name)
	}
	if err == nil && statement.CreatedTable != nil {
		err = e.transferToTypeOwner(statement.CreatedTable.After.Table)
	}
	return err
}

// tryStatement also logs a success.
func (e *ddlRunner) tryStatement(sql string) (refusal, err error) {
	return e.tryScan(ddl.Statement{SQL: sql})
}

// tryScan is tryStatement for a statement with a ddl.Statement.ScannedTable.
func (e *ddlRunner) tryScan(statement ddl.Statement) (refusal, err error) {
	statement.IgnoredStates = []string{ddl.AnyState}
	refusal, err = e.executeScan(statement)
	if refusal != nil && !isRefusal(refusal) {
		return nil, refusal
	}
	if refusal == nil && err == nil {
		e.logStatement(statement.SQL, nil)
	}
	return refusal, err
}

// logStatement reports a statement that has succeeded, or has failed with ignoredErr.
func (e *ddlRunner) logStatement(sql string, ignoredErr error) {
	if ignoredErr != nil {
		e.logger.Warn("omitted a schema change", "statement", sessionerror.ToUTF8(e.info.Encoding, sql), "cause", sessionerror.ToUTF8(e.info.Encoding, sessionerror.DescribeCause(ignoredErr)))
	} else {
		e.logger.Info("changed the schema", "statement", sessionerror.ToUTF8(e.info.Encoding, sql), "lsn", e.header.LSN)
	}
}

// isRefusal reports whether the subscriber has rejected a statement for another cause than a lock or a lack of memory.
func isRefusal(err error) bool {
	return err != nil && sessionerror.IsRejection(err) && !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable, sqlconn.CodeOutOfMemory)
}

// describeRefusal turns the subscriber's rejection of one of statements into a failure with all of them.
func describeRefusal(err error, statements []ddl.Statement) error {
	if !isRefusal(err) {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s", sessionerror.DescribeCause(err)).WithRepairSQL(ddl.FormatScript(statements))
}

// reportCopyReason requests a copy, unless that would overwrite the subscriber's own values.
func (e *ddlRunner) reportCopyReason(copyReason ddl.CopyReason) error {
	if copyReason.LocalColumn != "" {
		table, err := e.readTable(copyReason.Change)
		if err == nil {
			err = e.requireNoLocalValues(table, copyReason.LocalColumn, nil)
		}
		if err != nil {
			return err
		}
	}
	return e.requestCopy(copyReason.Change, copyReason.Text)
}

// executeWrite runs a statement that changes rows of table.
func (e *ddlRunner) executeWrite(table *ddl.Table, sql string) error {
	sql, err := e.formatWrite(table, sql)
	if err != nil {
		return err
	}
	return e.executeSQL(sql)
}

func (e *ddlRunner) formatWrite(table *ddl.Table, sql string) (string, error) {
	sql, err := target.ConfineWrite(e.SessionContext, e.Store.Conn, table.Name, sql)
	return store.GetExecutionWithIdentitySQL(table.OID, sql), err
}

func (e *ddlRunner) executeSQL(sql string, arguments ...any) error {
	_, err := e.Store.Conn.Exec(e.SessionContext, sql, arguments...)
	return err
}
