package apply

import (
	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// A query of a table, and DDL that validates or converts its rows, evaluate expressions of its owner. They run as that role.

func (e *ddlRunner) loadOwner(table pg.OID) (*target.Table, error) {
	var name schema.TableName
	err := sqlconn.RunInTransaction(e.sessionContext, e.store.Conn, "", func() error {
		return e.store.Conn.QueryRow(e.sessionContext, "SELECT (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace), relname::text FROM pg_class WHERE oid = $1", table).
			Scan(&name.Namespace, &name.Name)
	})
	if err != nil {
		return nil, err
	}
	return target.LoadOwner(e.sessionContext, e.store.Conn, name)
}

// confineStatement returns sql itself if table is 0.
func (e *ddlRunner) confineStatement(table pg.OID, sql string) (string, error) {
	if table == 0 {
		return sql, nil
	}
	owner, err := e.loadOwner(table)
	if err != nil {
		return "", err
	}
	return owner.ConfineStatement(sql, false), nil
}

// hasRowsIn reports whether rowsSQL, the text after FROM in a query of table, selects a row.
func (e *ddlRunner) hasRowsIn(table pg.OID, rowsSQL string) (hasRows bool, err error) {
	owner, err := e.loadOwner(table)
	if err == nil {
		err = e.store.Conn.QueryRow(e.sessionContext, "SELECT "+owner.ConfineCondition("EXISTS (SELECT FROM "+rowsSQL+")"), pgx.QueryExecModeDescribeExec).Scan(&hasRows)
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
