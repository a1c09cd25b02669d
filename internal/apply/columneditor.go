package apply

import (
	"fmt"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// renameColumns retires the columns that have left the slice and gives the others their new names.
// It precedes the removal of rows, whose bounds use those names.
func (e *schemaEditor) renameColumns(change *schema.TableChange) error {
	if err := e.runOptional(func(g *ddl.Generator) { g.RetireColumns(change) }); err != nil {
		return err
	}
	return e.runRequired(func(g *ddl.Generator) { g.RenameColumns(change) })
}

// alterColumns adds and converts columns. It follows the removal of rows; isEmpty tells that none remain.
func (e *schemaEditor) alterColumns(change *schema.TableChange, changed *changedTable, isEmpty bool) error {
	if err := e.requireConvertibleKeys(change); err != nil {
		return err
	}
	return e.runOptional(func(g *ddl.Generator) {
		changed.relaxedColumns = append(changed.relaxedColumns, g.AlterColumns(change, isEmpty)...)
	})
}

// requireConvertibleKeys refuses a key conversion that depends on TimeZone if rows must keep their subscriber-only
// columns by that key. WAL does not record the TimeZone of the publisher's session.
func (e *schemaEditor) requireConvertibleKeys(change *schema.TableChange) error {
	if e.mode == config.SchemaChangesNone {
		return nil
	}
	table, err := e.readTable(change)
	if err != nil {
		return err
	}
	key := table.FindZoneDependentKey(change)
	if key == nil || !table.HasLocalValues(change) {
		return nil
	}
	if hasRows, err := e.hasMatchingRows(table, "true"); !hasRows {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "its conversion to %s depends on the publisher's TimeZone, and rows keep their subscriber-only "+
		"columns by this key; run the publisher's ALTER COLUMN TYPE on the subscriber, under the same TimeZone", ddl.FormatType(key.Type, key.TypeModifier)).
		WithTable(table.Name).WithColumn(key.Name)
}

// recordNewColumns records the columns that the change has added, and the table that it has created.
// previous is the subscriber's table before the change, or nil.
func (e *schemaEditor) recordNewColumns(change *schema.TableChange, previous *ddl.Table) error {
	table, err := e.readTable(change)
	// A partition has the columns of its parent.
	if err == nil && !table.IsPartition && table.GetLastColumnNumber() > previous.GetLastColumnNumber() {
		err = e.executeSQL("INSERT INTO pgfanout.created_columns SELECT $1, generate_series($2::int + 1, $3::int) ON CONFLICT DO NOTHING",
			table.OID, previous.GetLastColumnNumber(), table.GetLastColumnNumber())
	}
	if err != nil || change.Rows == schema.RowsCopied {
		return err
	}
	numbers := store.ColumnNumbers{}
	for _, after := range change.After.Table.Columns {
		if column := table.FindColumn(after.Name); column != nil && change.IsColumnNew(after.Number) {
			numbers[after.Number] = column.Number
		}
	}
	if change.Before == nil {
		err = e.store.AddTables(e.sessionContext, table.Name)
	}
	if err != nil || len(numbers) == 0 {
		return err
	}
	return e.executeSQL(e.store.ID.GetColumnNumbersSQL(table.OID, change.GetTableOID(), numbers))
}

// requireNoLocalValues refuses a column that has a value other than NULL and the given ones, which are in text form.
func (e *schemaEditor) requireNoLocalValues(table *ddl.Table, column string, expectedValues []string) error {
	name := pg.QuoteIdentifier(column)
	hasValues, err := e.hasMatchingRows(table, fmt.Sprintf(`%s IS DISTINCT FROM NULL AND concat(%[1]s) COLLATE "C" <> ALL ($1::text[])`, name), append([]string{}, expectedValues...))
	if !hasValues {
		return err
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher now has a column of this name, and the subscriber's has values of its own").
		WithTable(table.Name).WithColumn(column).
		WithRepairSQL(fmt.Sprintf("ALTER TABLE %s RENAME COLUMN %s TO %s", table.Name.Quote(), name, pg.QuoteIdentifier("local_"+column)))
}
