package alter

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A query of a table, and DDL that validates or converts its rows, evaluate expressions of its owner. They run as that role.

func (e *ddlRunner) readTableName(table pg.OID) (name schema.TableName, err error) {
	err = sqlconn.RunInTransaction(e.SessionContext, e.Store.Conn, "", func() error {
		return e.Store.Conn.QueryRow(e.SessionContext, "SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text FROM pg_class WHERE oid = $1", table).
			Scan(&name.Namespace, &name.Name)
	})
	return name, err
}

func (e *ddlRunner) loadOwner(table pg.OID) (*target.Table, error) {
	name, err := e.readTableName(table)
	if err != nil {
		return nil, err
	}
	return target.LoadOwner(e.SessionContext, e.Store.Conn, name)
}

func (e *ddlRunner) loadOwnerForDDL(table pg.OID) (*target.Table, error) {
	name, err := e.readTableName(table)
	if err != nil {
		return nil, err
	}
	return target.LoadOwnerForDDL(e.SessionContext, e.Store.Conn, name)
}

// loadOwnerForTypes returns nil unless a less privileged role controls code of statement.NewTypes.
func (e *ddlRunner) loadOwnerForTypes(statement ddl.Statement) (*target.Table, error) {
	if statement.NewTypes == nil {
		return nil, nil
	}
	name, err := e.readTableName(statement.AlteredTable)
	if err != nil {
		return nil, err
	}
	return target.LoadOwnerForTypes(e.SessionContext, e.Store.Conn, statement.AlteredTable, name, statement.NewTypes)
}

// executeScan is ddl.Execute as the owner of statement.ScannedTable. If neither the table nor a new type calls a function and that role lacks a
// privilege, such as the ownership of a partition, the applier's role runs the statement.
func (e *ddlRunner) executeScan(statement ddl.Statement) (ignoredErr, err error) {
	execute := func(sql string, ignoredStates ...string) (error, error) {
		return ddl.Execute(e.SessionContext, e.Store.Conn, ddl.Statement{SQL: sql, IgnoredStates: slices.Concat(statement.IgnoredStates, ignoredStates)})
	}
	executeAsApplier := func(sql string) (error, error) {
		if ignoredErr, err := e.guardUntrustedTypes(statement); ignoredErr != nil || err != nil {
			return ignoredErr, err
		}
		return execute(sql)
	}
	if statement.DeparsedTable != 0 && statement.ScannedTable == 0 && typeCastPattern.MatchString(statement.SQL) {
		var hasUntrustedType bool
		if err := e.Store.Conn.QueryRow(e.SessionContext, namedTypesSQL, statement.DeparsedTable, statement.SQL).Scan(&hasUntrustedType); err != nil {
			return nil, err
		} else if hasUntrustedType { // the parser calls the input function of a literal's type
			statement.ScannedTable, statement.AddsCode = statement.DeparsedTable, true
		}
	}
	if owner, err := e.loadOwnerForTypes(statement); err != nil {
		return nil, err
	} else if owner != nil {
		return execute(owner.ConfineStatement(statement.SQL, false))
	}
	if statement.NewTypes != nil && statement.ScannedTable == 0 { // the owner of an enum can give its name to a domain
		owner, err := e.loadOwnerForDDL(statement.AlteredTable)
		if err != nil {
			return nil, err
		}
		if owner.AssumeCode(); owner.IsConfined() {
			ignoredErr, err = execute(owner.ConfineStatement(statement.SQL, false), sqlconn.CodeInsufficientPrivilege)
			if err != nil || !sqlconn.HasErrorCode(ignoredErr, sqlconn.CodeInsufficientPrivilege) {
				return ignoredErr, err
			}
		}
	}
	if statement.ScannedTable == 0 && statement.AddsCode {
		return executeAsApplier("SELECT pgfanout.execute_with_user_search_path(" + pg.QuoteLiteral(statement.SQL) + ", false)")
	}
	if statement.ScannedTable == 0 {
		return executeAsApplier(statement.SQL)
	}
	owner, err := e.loadOwnerForDDL(statement.ScannedTable)
	if err != nil {
		return nil, err
	}
	if statement.AddsCode {
		owner.AssumeCode()
	}
	if !owner.IsConfined() {
		return executeAsApplier(owner.ConfineStatement(statement.SQL, false))
	}
	if owner.HasCode() {
		return execute(owner.ConfineStatement(statement.SQL, false))
	}
	ignoredErr, err = execute(owner.ConfineStatement(statement.SQL, false), sqlconn.CodeInsufficientPrivilege)
	if err != nil || !sqlconn.HasErrorCode(ignoredErr, sqlconn.CodeInsufficientPrivilege) {
		return ignoredErr, err
	}
	// The lock prevents the owner from adding a call.
	if _, err = e.Store.Conn.Exec(e.SessionContext, "LOCK TABLE "+owner.Source.Name.Quote()+" IN SHARE UPDATE EXCLUSIVE MODE"); err != nil {
		return nil, err
	}
	if owner, err = e.loadOwnerForDDL(statement.ScannedTable); err != nil {
		return nil, err
	}
	if owner.HasCode() {
		return execute(owner.ConfineStatement(statement.SQL, false))
	}
	return executeAsApplier(owner.FormatUnconfined(statement.SQL))
}

// guardUntrustedTypes precedes a statement that runs as the applier's role; see store/functions/untrusted_types.sql.
func (e *ddlRunner) guardUntrustedTypes(statement ddl.Statement) (ignoredErr, err error) {
	typeNames := make([]string, len(statement.NewTypes))
	for index, name := range statement.NewTypes {
		typeNames[index] = pg.QuoteLiteral(name)
	}
	guard := ddl.Statement{IgnoredStates: statement.IgnoredStates}
	switch typeNamesSQL := "ARRAY[" + strings.Join(typeNames, ", ") + "]::text[]"; {
	case statement.ConvertedColumns != nil:
		guard.SQL = fmt.Sprintf("SELECT pgfanout.require_trusted_types('%d', '{%s}', %s, %t)", statement.ScannedTable,
			strings.Trim(strings.ReplaceAll(fmt.Sprint(statement.ConvertedColumns), " ", ","), "[]"), typeNamesSQL,
			slices.Contains(statement.IgnoredStates, sqlconn.CodeInsufficientPrivilege))
	case statement.NewTypes != nil:
		guard.SQL = fmt.Sprintf("SELECT pgfanout.lock_type_names('%d', %s)", statement.AlteredTable, typeNamesSQL)
	default:
		return nil, nil
	}
	ignoredErr, err = ddl.Execute(e.SessionContext, e.Store.Conn, guard)
	if stop, isStop := errors.AsType[*failure.Error](target.ConvertRaisedFailure(cmp.Or(err, ignoredErr))); isStop {
		return nil, stop
	}
	return ignoredErr, err
}

// typeCastPattern matches deparsed text that casts to a type outside pg_catalog.
var typeCastPattern = regexp.MustCompile(`::("([^"]|"")+"|\w+)\.`)

// namedTypesSQL tests for an untrusted type among those of the columns of table $1, and those to which the deparsed text $2 casts.
const namedTypesSQL = `SELECT pgfanout.find_untrusted_type(ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = $1
	UNION SELECT oid FROM pg_type WHERE oid >= 16384 AND strpos($2::text, '::' || format_type(oid, NULL)) > 0)) IS NOT NULL`

// expressionTypesSQL tests for an untrusted type in the constraints and indexes of table $1 whose names the text $2 contains.
const expressionTypesSQL = `SELECT pgfanout.find_untrusted_type(ARRAY(SELECT pgfanout.list_expression_types(class, id) FROM (
		SELECT tableoid, oid, conname FROM pg_constraint WHERE conrelid = ANY ($1::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree($1::oid)))
		UNION ALL SELECT c.tableoid, c.oid, relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = $1::oid) objects (class, id, name)
	WHERE strpos($2::text, ' ' || quote_ident(name) || ' ') > 0)) IS NOT NULL`

// canParseAgain reports whether createSQL can replace existing constraints or indexes of table. With an untrusted type, only a less privileged owner may run it.
func (e *ddlRunner) canParseAgain(table pg.OID, createSQL string) (bool, error) {
	var hasUntrustedType bool
	if err := e.Store.Conn.QueryRow(e.SessionContext, expressionTypesSQL, table, createSQL).Scan(&hasUntrustedType); !hasUntrustedType {
		return err == nil, err
	}
	owner, err := e.loadOwnerForDDL(table)
	return err == nil && owner.IsConfined(), err
}

// hasRowsIn reports whether rowsSQL, the text after FROM in a query of table, selects a row.
func (e *ddlRunner) hasRowsIn(table pg.OID, rowsSQL string) (hasRows bool, err error) {
	owner, err := e.loadOwner(table)
	if err == nil {
		err = e.Store.Conn.QueryRow(e.SessionContext, "SELECT "+owner.ConfineCondition("EXISTS (SELECT FROM "+rowsSQL+")"), pgx.QueryExecModeDescribeExec).Scan(&hasRows)
	}
	return hasRows, err
}

func (e *ddlRunner) hasMatchingRows(table *ddl.Table, condition string) (bool, error) {
	return e.hasRowsIn(table.OID, table.GetSQLName()+" WHERE "+condition)
}

// saveRows locks the rows of table that satisfy condition, and copies them to the new table destination.
func (e *ddlRunner) saveRows(table *ddl.Table, condition string, destination schema.TableName) error {
	owner, err := e.loadOwner(table.OID)
	if err != nil {
		return err
	}
	creation, query := "CREATE UNLOGGED TABLE "+destination.Quote()+" AS ", "SELECT * FROM "+table.GetSQLName()+" WHERE "+condition
	if !owner.IsConfined() {
		return e.executeSQL(owner.ConfineStatement(creation+query+" FOR UPDATE", false))
	}
	return e.executeSQL(creation + query + " WITH NO DATA; " + owner.ConfineRead("DECLARE pgfanout_rows NO SCROLL CURSOR FOR "+query+" FOR UPDATE") +
		"; INSERT INTO " + destination.Quote() + " SELECT * FROM pgfanout.fetch_rows('pgfanout_rows', NULL::" + destination.Quote() + ")")
}
