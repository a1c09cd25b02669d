package apply

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
)

func (e *schemaEditor) generateStatements(generate func(*ddl.Generator)) (*ddl.Generator, error) {
	if err := e.readCatalog(); err != nil {
		return nil, err
	}
	generator := &ddl.Generator{Catalog: e.catalog, LocksParents: true, FollowsAll: e.mode == config.SchemaChangesAll}
	generate(generator)
	if len(generator.Statements) > 0 {
		e.catalog = nil
	}
	return generator, nil
}

// runOptional does nothing under schema_changes = "none", where the first row that needs a statement stops.
func (e *schemaEditor) runOptional(generate func(*ddl.Generator)) error {
	if e.mode == config.SchemaChangesNone {
		return nil
	}
	return e.runRequired(generate)
}

// runRequired executes statements without which later rows could reach the wrong table or column.
func (e *schemaEditor) runRequired(generate func(*ddl.Generator)) error {
	generator, err := e.generateStatements(generate)
	if err != nil {
		return err
	}
	if len(generator.Obstacles) > 0 {
		return e.reportObstacle(generator.Obstacles[0])
	}
	if len(generator.ConflictingDomains) > 0 {
		name := generator.ConflictingDomains[0]
		return failure.New(failure.CodeSubscriberSchema, "a column needs domain %s, which has another base type on the subscriber", name).
			WithRepairSQL(fmt.Sprintf("ALTER DOMAIN %s RENAME TO %s", name.Quote(), pg.QuoteIdentifier("former_"+name.Name)))
	}
	if e.mode == config.SchemaChangesNone && len(generator.Statements) > 0 {
		err = failure.New(failure.CodeSubscriberSchema, `the publisher changed the schema, and schema_changes is "none"`).
			WithRepairSQL(ddl.FormatScript(generator.Statements))
	}
	for _, statement := range generator.Statements {
		if err == nil && statement.HierarchyRoot != "" {
			err = e.requireWholeHierarchy(statement.HierarchyRoot)
		}
		if err == nil {
			err = describeRefusal(e.executeStatement(statement), generator.Statements)
		}
	}
	if refusal, isRefusal := errors.AsType[*failure.Error](err); isRefusal && len(e.changes) == 1 && e.changes[0].After != nil {
		return refusal.WithTable(e.changes[0].After.Table.Name)
	}
	return err
}

func (e *schemaEditor) executeStatement(statement ddl.Statement) error {
	if statement.ConcurrentIndex != "" {
		return e.executeSQL("INSERT INTO pgfanout.pending_statements (subscription_id, index_name, statement) VALUES ($1, $2, $3)",
			e.store.ID, statement.ConcurrentIndex, statement.SQL)
	}
	ignoredErr, err := ddl.Execute(e.sessionContext, e.store.Conn, statement)
	if ignoredErr != nil {
		e.logger.Warn("omitted a schema change", "statement", toUTF8(e.info.Encoding, statement.SQL), "cause", toUTF8(e.info.Encoding, describeCause(ignoredErr)))
	} else if err == nil {
		e.logger.Info("changed the schema", "statement", toUTF8(e.info.Encoding, statement.SQL), "lsn", e.header.LSN)
	}
	return err
}

// describeRefusal turns the subscriber's rejection of one of statements into a failure with all of them.
func describeRefusal(err error, statements []ddl.Statement) error {
	if err == nil || !isRejection(err) || sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s", describeCause(err)).WithRepairSQL(ddl.FormatScript(statements))
}

// reportObstacle requests a copy, unless that would overwrite the subscriber's own values.
func (e *schemaEditor) reportObstacle(obstacle ddl.Obstacle) error {
	if obstacle.LocalColumn != "" {
		table, err := e.readTable(obstacle.Change)
		if err == nil {
			err = e.requireNoLocalValues(table, obstacle.LocalColumn, nil)
		}
		if err != nil {
			return err
		}
	}
	return e.requestCopy(obstacle.Change, obstacle.Reason)
}

func (e *schemaEditor) hasMatchingRows(table *ddl.Table, condition string, arguments ...any) (hasRows bool, err error) {
	arguments = slices.Insert(arguments, 0, any(pgx.QueryExecModeDescribeExec))
	err = e.store.Conn.QueryRow(e.sessionContext, "SELECT EXISTS (SELECT FROM "+table.GetSQLName()+" WHERE "+condition+")", arguments...).Scan(&hasRows)
	return hasRows, err
}

func (e *schemaEditor) executeSQL(sql string, arguments ...any) error {
	_, err := e.store.Conn.Exec(e.sessionContext, sql, arguments...)
	return err
}
