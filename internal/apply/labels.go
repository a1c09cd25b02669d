package apply

import (
	"cmp"
	"context"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
)

// commitLabels adds enum labels outside the entry's transaction, which could not use them otherwise.
func (e *schemaEditor) commitLabels() error {
	if e.mode == config.SchemaChangesNone {
		return nil
	}
	generator, err := e.generateStatements(func(g *ddl.Generator) { g.AddLabels(e.changes...) })
	if err != nil {
		return err
	}
	// An earlier transaction of a Copy entry may have created the type, or locked it by renaming a label.
	followsDDL := e.header.Kind == entry.Copy && len(e.schema.changedTables) > 0
	for _, statement := range generator.Statements {
		sql := statement.SQL
		if followsDDL {
			sql = "SET LOCAL lock_timeout = '100ms'; " + sql
		}
		err = e.commitSQL(sql)
		isUncommitted := sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedObject, sqlconn.CodeInvalidSchemaName)
		switch {
		case followsDDL && (isUncommitted || sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable)):
			return e.restartWithLabel(statement, isUncommitted)
		case err != nil && !isUncommitted:
			return describeRefusal(err, generator.Statements)
		}
	}
	return nil
}

// restartWithLabel rolls back the entry, commits a label or its whole type, and returns errRestart.
func (e *schemaEditor) restartWithLabel(addition ddl.Statement, isTypeUncommitted bool) error {
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	statements := []ddl.Statement{addition}
	if isTypeUncommitted {
		generator, err := e.generateStatements(func(g *ddl.Generator) { g.CreateEnums(e.changes...) })
		if err != nil {
			return err
		}
		statements = append(generator.Statements, addition)
	}
	return cmp.Or(describeRefusal(e.commitSQL(ddl.FormatScript(statements)), statements), errRestart)
}

// commitSQL runs statements in a transaction of their own.
func (e *schemaEditor) commitSQL(sql string) error {
	control := e.outerConnection
	return control.runWithTimeout(func(ctx context.Context) error {
		_, err := control.store.Conn.Exec(ctx, sql)
		return err
	})
}
