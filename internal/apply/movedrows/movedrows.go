// Package movedrows keeps the subscriber-only values of a row that an UPDATE moves from the earlier filter of a widening into the later one.
//
// Until the copy commits, readers must see the earlier slice, so the stream deletes such a row (entry.MovedRow). The same transaction
// stores its text in pgfanout.moved_rows under its new key, and later transactions follow that key. The values return to the table when the
// stream or the copy inserts the row again. Each Copy entry empties the table, and moves the rows that it cannot restore to pgfanout.saved_rows.
package movedrows

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Rows generates the statements for the moved rows of one table.
type Rows struct {
	StoreID store.ID
	Table   *target.Table
}

// formatKey returns a value of pgfanout.moved_rows.key.
func formatKey(columns []entry.KeyColumn, isNew bool) string {
	var items []string
	for _, column := range columns {
		items = append(items, pg.QuoteLiteral(column.Name), pg.QuoteLiteral(getValue(column, isNew)))
	}
	return "pg_catalog.jsonb_object(ARRAY[" + strings.Join(items, ", ") + "])"
}

func getValue(column entry.KeyColumn, isNew bool) string {
	if isNew {
		return column.New
	}
	return column.Old
}

func formatKeys(moves []entry.MovedRow, isNew bool) string {
	keys := make([]string, len(moves))
	for index, moved := range moves {
		keys[index] = formatKey(moved.Columns, isNew)
	}
	return "ARRAY[" + strings.Join(keys, ", ") + "]"
}

func listNames(columns []entry.KeyColumn) (names []string) {
	for _, column := range columns {
		names = append(names, column.Name)
	}
	return names
}

func formatBlock(body string) string { return "DO " + pg.QuoteLiteral("BEGIN "+body+" END") }

func formatExecution(statements ...string) string {
	return "EXECUTE " + pg.QuoteLiteral(target.FormatBulkExecution(statements)) + ";"
}

// formatSelection returns the condition for the table's rows in pgfanout.moved_rows.
func (r Rows) formatSelection() string {
	return fmt.Sprintf("subscription_id = %d AND publisher_oid = %d AND row_text IS NOT NULL", r.StoreID, r.Table.Source.OID)
}

func (r Rows) formatColumnNames() string {
	return fmt.Sprintf("ARRAY(SELECT attname::pg_catalog.text FROM pg_catalog.pg_attribute WHERE attrelid = %d AND attnum > 0 AND NOT attisdropped ORDER BY attnum)", r.Table.OID)
}

// GetCaptureSQL returns the statement that precedes the deletions of moves, which are of the kind entry.MoveHidden.
func (r Rows) GetCaptureSQL(moves []entry.MovedRow) string {
	return formatBlock(formatExecution(r.Table.GetCaptureSQL(formatKeys(moves, false), listNames(moves[0].Columns))) + fmt.Sprintf(
		`INSERT INTO pgfanout.moved_rows SELECT %d, %d, key, pg_catalog.format('%%I.%%I', %s, %s), %s, row_text
		FROM ROWS FROM (pg_catalog.unnest(%s), pg_catalog.unnest(pg_catalog.current_setting('%s')::pg_catalog.text[])) captured (key, row_text);`,
		r.StoreID, r.Table.Source.OID, pg.QuoteLiteral(r.Table.Source.Name.Namespace), pg.QuoteLiteral(r.Table.Source.Name.Name),
		r.formatColumnNames(), formatKeys(moves, true), target.MovedRowSetting))
}

// GetKeyRecordSQL returns the statement that lets later sessions find the new keys of moves while their transaction is prepared. It must commit before that.
func (r Rows) GetKeyRecordSQL(moves []entry.MovedRow) string {
	return fmt.Sprintf("INSERT INTO pgfanout.moved_rows SELECT %d, %d, pg_catalog.unnest(%s)", r.StoreID, r.Table.Source.OID, formatKeys(moves, true))
}

// GetDeletionSQL returns the statement that discards the row with the old values of columns.
func (r Rows) GetDeletionSQL(columns []entry.KeyColumn) string {
	return "DELETE FROM pgfanout.moved_rows WHERE " + r.formatSelection() + " AND key = " + formatKey(columns, false)
}

// GetUpdateSQL returns the statement that gives the row with the old values of columns the new ones. A paused stream does not report
// every deletion, so the statement discards any row that has the new values already.
func (r Rows) GetUpdateSQL(columns []entry.KeyColumn) string {
	return fmt.Sprintf(`WITH deleted AS (DELETE FROM pgfanout.moved_rows WHERE %s AND key = %s AND key <> %s)
		UPDATE pgfanout.moved_rows SET key = %[2]s WHERE %[1]s AND key = %[3]s`, r.formatSelection(), formatKey(columns, true), formatKey(columns, false))
}

// formatAttempt takes PL/pgSQL statements. They fail if DDL has changed the type or the constraints of a column since the capture.
func formatAttempt(body string) string {
	return store.FormatExceptionBlock(body, "data_exception OR integrity_constraint_violation OR generated_always", "")
}

// GetRevealSQL returns the statement that follows the insertion of an entry.MoveRevealed.
func (r Rows) GetRevealSQL(columns []entry.KeyColumn) string {
	isOldKey := r.formatSelection() + " AND key = " + formatKey(columns, false)
	restoration := ""
	if target.NewCopyGenerator(r.Table).HasUnpublishedColumns() {
		moved := fmt.Sprintf("(SELECT %s AS key, pg_catalog.current_setting('%s') AS row_text)", formatKey(columns, true), target.MovedRowSetting)
		restoration = formatAttempt(fmt.Sprintf(`PERFORM pg_catalog.set_config('%s', row_text, true) FROM pgfanout.moved_rows WHERE %s AND column_names = %s;
			IF FOUND THEN %s %s; END IF;`, target.MovedRowSetting, isOldKey, r.formatColumnNames(),
			formatExecution(r.Table.GetRestorationSQL(moved, listNames(columns), false)), r.GetDeletionSQL(columns)))
	}
	return formatBlock(restoration + "UPDATE pgfanout.moved_rows SET key = '{}' WHERE " + isOldKey + ";")
}

// formatRestorable returns the condition for the rows that have the table's present columns, and a key of keyNames.
func (r Rows) formatRestorable(keyNames []string) string {
	literals := make([]string, len(keyNames))
	for index, name := range keyNames {
		literals[index] = pg.QuoteLiteral(name)
	}
	names := "ARRAY[" + strings.Join(literals, ", ") + "]"
	return fmt.Sprintf("%s AND column_names = %s AND key ?& %s AND key - %[3]s = '{}'", r.formatSelection(), r.formatColumnNames(), names)
}

// formatRestoration returns PL/pgSQL statements that restore the rows of formatRestorable, or "" if no row can be one.
func (r Rows) formatRestoration(definition *schema.Definition, isOwnOnly bool) (body, restorable string) {
	var keyColumns []entry.KeyColumn
	for _, index := range target.ListTrackedColumns(r.Table.Source, definition, r.Table) {
		keyColumns = append(keyColumns, entry.KeyColumn{Name: r.Table.Source.Columns[index].Name})
	}
	if keyColumns == nil || !r.Table.CanRestoreRows(keyColumns) {
		return "", ""
	}
	keyNames := listNames(keyColumns)
	restorable = r.formatRestorable(keyNames)
	statements := r.Table.ShareRows(func(shared ...string) []string {
		return []string{r.Table.GetRestorationSQL(shared[0], keyNames, isOwnOnly)}
	},
		"(SELECT key, row_text FROM pgfanout.moved_rows WHERE "+restorable+")")
	return formatExecution(statements...), restorable
}

// GetEarlyRestorationSQL returns the statement that restores the values of the rows which the current transaction has inserted, or "".
// It starts no subtransaction. definition is the publisher's.
func (r Rows) GetEarlyRestorationSQL(definition *schema.Definition) string {
	body, restorable := r.formatRestoration(definition, true)
	if body == "" {
		return ""
	}
	return formatBlock("IF EXISTS (SELECT FROM pgfanout.moved_rows WHERE " + restorable + ") THEN " + body + " END IF;")
}

// FormatFinalRestoration returns the PL/pgSQL statements that follow the installation of the table, if its keys have been followed up to the Copy entry.
func (r Rows) FormatFinalRestoration(definition *schema.Definition) string {
	body, restorable := r.formatRestoration(definition, false)
	if body == "" {
		return ""
	}
	return formatAttempt(body + "DELETE FROM pgfanout.moved_rows WHERE " + restorable + ";")
}

// HasRows reports whether the table has a moved row.
func (r Rows) HasRows(ctx context.Context, conn *pgx.Conn) (hasRows bool, err error) {
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgfanout.moved_rows WHERE subscription_id = $1 AND publisher_oid = $2 AND row_text IS NOT NULL)",
		r.StoreID, int64(r.Table.Source.OID)).Scan(&hasRows)
	return hasRows, err
}

// GetSavingSQL returns the statement that ends a Copy entry.
func GetSavingSQL(id store.ID) string {
	return fmt.Sprintf(`WITH removed AS (DELETE FROM pgfanout.moved_rows WHERE subscription_id = %d RETURNING *)
		INSERT INTO pgfanout.saved_rows (subscription, table_name, cause, column_names, row_text)
		SELECT (SELECT name FROM pgfanout.subscriptions WHERE id = %[1]d), table_name, '%s', column_names, row_text
		FROM removed WHERE row_text IS NOT NULL`, id, target.SaveUnpaired)
}
