package target

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// The statements of this file save rows in pgfanout.saved_rows; store/functions/saved_rows.sql describes the cursor that they use.

// SaveCause is a value of pgfanout.saved_rows.cause.
type SaveCause string

// The causes for which a row is saved.
const (
	// SaveDeleted means that the row was deleted.
	SaveDeleted SaveCause = "deleted"
	// SaveOverwritten means that some of its values were replaced.
	SaveOverwritten SaveCause = "overwritten"
	// SaveUnpaired means that it has lost the values of unpublished columns, because its later version is unknown.
	SaveUnpaired SaveCause = "unpaired"
	// SaveErased means that a failover or a restore of the publisher has erased the commit which wrote it.
	SaveErased SaveCause = "erased"
)

// RowTextSQL is the value that is saved for the row t. Unlike to_jsonb, it calls no cast of a column's type.
const RowTextSQL = "ROW(t.*)::pg_catalog.text"

// Saver generates the statements that save rows for one subscription. Those of the zero value save nothing.
type Saver struct {
	SubscriptionID int64
	// ColumnTable is the quoted name of a table with the columns of the rows, if those are not the present columns of their own table.
	ColumnTable string
}

// formatWriteCapture returns a statement that runs sql, which writes the table and returns one text column, to its end in the cursor.
func formatWriteCapture(sql string) string {
	return "DO " + pg.QuoteLiteral("DECLARE pgfanout_cursor pg_catalog.refcursor := 'pgfanout_saved_rows'; BEGIN SET LOCAL cursor_tuple_fraction = 1; "+
		"OPEN pgfanout_cursor NO SCROLL FOR EXECUTE "+pg.QuoteLiteral(sql)+"; MOVE FORWARD 0 FROM pgfanout_cursor; END")
}

// formatReadCapture is formatWriteCapture for a SELECT. Rewinding keeps the stored rows of a WITH query.
func formatReadCapture(query string) string {
	return "DECLARE pgfanout_saved_rows SCROLL CURSOR FOR WITH captured AS MATERIALIZED (" + query + ") TABLE captured; " +
		"MOVE ALL IN pgfanout_saved_rows; MOVE ABSOLUTE 0 IN pgfanout_saved_rows"
}

// formatCursorSaving returns the statement that follows a capture of rows of table.
func (s Saver) formatCursorSaving(table pg.OID, cause SaveCause) string {
	if s.SubscriptionID == 0 {
		return "CLOSE pgfanout_saved_rows"
	}
	return fmt.Sprintf("SELECT pgfanout.save_cursor_rows(%d, %d::oid, '%s', nullif(%s, '')::pg_catalog.regclass)", s.SubscriptionID, table, cause, pg.QuoteLiteral(s.ColumnTable))
}

// ListWriteStatements returns statements for pgfanout.execute_bulk that run sql, which writes table, and save the rows that it returns as RowTextSQL.
func (s Saver) ListWriteStatements(table *Table, sql string, cause SaveCause) []string {
	return []string{table.ConfineStatement(formatWriteCapture(sql), false), s.formatCursorSaving(table.OID, cause)}
}

// ListReadStatements returns statements for pgfanout.execute_bulk that save each row t of table in rowsSQL, which is the text after FROM.
func (s Saver) ListReadStatements(table *Table, rowsSQL string, cause SaveCause) []string {
	if s.SubscriptionID == 0 {
		return nil
	}
	return []string{table.ConfineStatement(formatReadCapture("SELECT "+RowTextSQL+" FROM "+rowsSQL), false), s.formatCursorSaving(table.OID, cause)}
}

// ListStagedReadStatements is ListReadStatements for rows of table that are in ColumnTable, which belongs to the applier's role.
func (s Saver) ListStagedReadStatements(table pg.OID, rowsSQL string, cause SaveCause) []string {
	return []string{formatReadCapture("SELECT " + RowTextSQL + " FROM " + rowsSQL), s.formatCursorSaving(table, cause)}
}

// FormatBulkExecution returns one statement that passes statements to pgfanout.execute_bulk in their order.
func FormatBulkExecution(statements []string) string {
	var body strings.Builder
	for _, sql := range statements {
		body.WriteString("PERFORM pgfanout.execute_bulk(" + pg.QuoteLiteral(sql) + "); ")
	}
	return "DO " + pg.QuoteLiteral("BEGIN "+body.String()+"END")
}

// formatRetiredFieldCondition returns the condition that the row t has a value in a retired field, or "".
func (t *Table) formatRetiredFieldCondition() string {
	var values []string
	for _, column := range t.Columns {
		if mapping := column.columnType.retiredFields; mapping != nil {
			for index, name := range mapping.target.PartNames {
				if mapping.isRetired[index] {
					values = append(values, "(t."+column.name+")."+pg.QuoteIdentifier(name))
				}
			}
		}
	}
	if values == nil {
		return ""
	}
	return pg.FormatAnyNotNull(values)
}

// formatOverwriteCondition returns the condition that replacing the stored row t with s erases a value which only the subscriber
// may have, or "".
func (m *merge) formatOverwriteCondition() string {
	var conditions []string
	for _, index := range m.ForeignColumns {
		conditions = append(conditions, m.formatValueCondition([]string{m.Columns[index].name})+" AND NOT "+m.formatEquality([]int{index}))
	}
	if conditions != nil {
		conditions = []string{"(" + strings.Join(conditions, " OR ") + ") AND " + m.formatUnreplacedCondition()}
	}
	if condition := m.formatRetiredFieldCondition(); condition != "" {
		conditions = append(conditions, condition)
	}
	return strings.Join(conditions, " OR ")
}

// listOverwriteStatements precedes the writes of a merge. It saves the rows that remain but lose a value, and implements
// IsPairingUnproven. isSameKey pairs t with s, or is "".
func (m *merge) listOverwriteStatements(isSameKey string) (statements []string) {
	resetColumns := slices.DeleteFunc(slices.Clone(m.unpublishedColumns), func(name string) bool { return !m.IsPairingUnproven || slices.Contains(m.localColumns, name) })
	isReset := "false"
	if len(resetColumns) > 0 {
		isReset = m.formatValueCondition(resetColumns)
	}
	if isOverwritten := m.formatOverwriteCondition(); isSameKey != "" && isOverwritten != "" {
		rowsSQL := fmt.Sprintf("%s t, %s WHERE %s AND (%s) AND NOT %s", m.name, m.source, isSameKey, isOverwritten, isReset)
		statements = m.Saver.ListReadStatements(m.Table, rowsSQL, SaveOverwritten)
	}
	if len(resetColumns) == 0 {
		return statements
	}
	whereClause := cmp.Or(m.formatContextClause(), " WHERE true") + " AND " + isReset
	if m.Key != nil { // the deletion saves the other rows
		whereClause += fmt.Sprintf(" AND EXISTS (SELECT FROM %s WHERE %s)", m.source, isSameKey)
	}
	reset := "UPDATE " + m.name + " t SET " + strings.Join(resetColumns, " = DEFAULT, ") + " = DEFAULT" + whereClause
	return append(slices.Concat(statements, m.Saver.ListReadStatements(m.Table, m.name+" t"+whereClause, SaveUnpaired)), m.ConfineStatement(reset, false))
}

// formatUnreplacedCondition returns the condition that nothing proves the row t to be one of Replaced.
func (m *merge) formatUnreplacedCondition() string {
	if m.IsPairingUnproven {
		return "true"
	}
	return "(" + m.Replaced.formatCondition(m.Table) + ") IS NOT TRUE"
}

// formatDeletedRowText returns RowTextSQL, or NULL for a row of Replaced.
func (m *merge) formatDeletedRowText() string {
	return "CASE WHEN " + m.formatUnreplacedCondition() + " THEN " + RowTextSQL + " END"
}
