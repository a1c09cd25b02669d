package target

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/pg"
	"pgfanout/internal/schema"
)

// HasRows reports whether the subscriber's table has a row.
func (t *Table) HasRows(ctx context.Context, conn *pgx.Conn) (hasRows bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.name+")", pgx.QueryExecModeExec).Scan(&hasRows)
	return hasRows, err
}

// LocateRows returns the subscriber's table with the given name, without its columns, or nil if it
// does not exist or is empty.
func LocateRows(ctx context.Context, conn *pgx.Conn, name schema.TableName) (*Table, error) {
	relation, err := queryRelation(ctx, conn, name)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	table := newTable(&schema.Table{Name: name}, &relation)
	if hasRows, err := table.HasRows(ctx, conn); err != nil || !hasRows {
		return nil, err
	}
	return table, nil
}

// maxSampledRowCount bounds the search for two different values of a column.
const maxSampledRowCount = 1000000

// renamedColumnSQL tells whether the table $1 has a dropped column, and whether ADD COLUMN would
// have given each row its own value of the column $2.
const renamedColumnSQL = `
SELECT EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attisdropped),
  attidentity <> '' OR EXISTS (SELECT FROM pg_catalog.pg_attrdef, pg_catalog.regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') called
    JOIN pg_catalog.pg_proc p ON p.oid = called[1]::oid WHERE adrelid = attrelid AND adnum = attnum AND provolatile = 'v')
FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attname = $2`

// CheckRenamedColumn reports whether the subscriber's column newName has the values that were
// replicated under oldName. It requires that no change has been applied under newName. If the table
// has rows and lacks the column, the error is a *SchemaError.
func CheckRenamedColumn(ctx context.Context, conn *pgx.Conn, source *schema.Table, oldName, newName string) (isComplete bool, err error) {
	table, err := LocateRows(ctx, conn, source.Name)
	if table == nil {
		return err == nil, err
	}
	table.Source = source
	columns, err := queryRows[columnRow](ctx, conn, columnsSQL, table.OID)
	if err != nil {
		return false, err
	}
	hasColumn := func(name string) bool {
		return slices.ContainsFunc(columns, func(row columnRow) bool { return row.Name == name })
	}
	switch {
	case !hasColumn(newName):
		return false, newSchemaError("column %q of table %s does not exist on the subscriber, because the publisher renamed it; "+
			"run ALTER TABLE %s RENAME COLUMN %s TO %s", newName, source.Name, source.Name.Quote(), pg.QuoteIdentifier(oldName), pg.QuoteIdentifier(newName))
	case hasColumn(oldName):
		return false, nil
	}
	var hasDroppedColumn, hasVolatileDefault bool
	if err = conn.QueryRow(ctx, renamedColumnSQL, table.OID, newName).Scan(&hasDroppedColumn, &hasVolatileDefault); err != nil {
		return false, err
	}
	// The column that had oldName still exists under a published name, or it is dropped or unpublished.
	isUnpublished := func(row columnRow) bool { return !row.IsGenerated && table.findColumn(row.Name) < 0 }
	if !hasDroppedColumn && !slices.ContainsFunc(columns, isUnpublished) {
		return true, nil
	}
	if hasVolatileDefault {
		return false, nil
	}
	// A column that was just added has the same value in every row.
	err = conn.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM (SELECT %[1]s::text FROM %[2]s LIMIT %[3]d) sample(value)
		WHERE value IS DISTINCT FROM (SELECT %[1]s::text FROM %[2]s LIMIT 1))`, pg.QuoteIdentifier(newName), table.name, maxSampledRowCount),
		pgx.QueryExecModeExec).Scan(&isComplete)
	return isComplete, err
}
