package target

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// The statements of this file read and write a table for package movedrows. Each is for pgfanout.execute_bulk. A key is a jsonb object with
// the text of each column of the replica identity. A setting passes rows between the roles, because a view would outlast a PREPARE.

// MovedRowSetting is the name of that setting.
const MovedRowSetting = "pgfanout.moved_rows"

// CanReinsertRows reports whether deleting a row and inserting it later leaves what an UPDATE would: the table has no value and no trigger of its own.
func (t *Table) CanReinsertRows() bool {
	return len(t.unpublishedColumns) == 0 && !t.observesReinsertion()
}

// observesReinsertion reports whether restoring the unpublished columns would not suffice for CanReinsertRows.
func (t *Table) observesReinsertion() bool {
	return t.definition.relation.HasTriggers || t.formatRetiredFieldCondition() != ""
}

// CanRestoreRows reports whether GetRestorationSQL can find a row by a key of keyColumns, and assign all its unpublished columns.
// The rows of a table with row security must not enter a table without.
func (t *Table) CanRestoreRows(keyColumns []entry.KeyColumn) bool {
	isKeyColumn := func(index int) bool {
		return slices.ContainsFunc(keyColumns, func(column entry.KeyColumn) bool { return column.Name == t.Source.Columns[index].Name })
	}
	return t.Key != nil && !slices.ContainsFunc(t.Key, func(index int) bool { return !isKeyColumn(index) }) &&
		!slices.ContainsFunc(keyColumns, func(column entry.KeyColumn) bool { return !t.HasSourceType(column.Name) }) &&
		!slices.ContainsFunc(t.definition.columns, func(row columnRow) bool { return row.IsIdentityAlways && t.Source.FindColumn(row.Name) < 0 }) &&
		!t.observesReinsertion() && !t.definition.relation.HasRowSecurity && !t.IsHypertable()
}

// formatMovedKeyCondition returns the condition that the row t has the key m.key, whose names are keyNames.
func (t *Table) formatMovedKeyCondition(keyNames []string) string {
	conditions := make([]string, len(keyNames))
	for position, name := range keyNames {
		column := &t.Columns[t.Source.FindColumn(name)]
		conditions[position] = fmt.Sprintf("t.%s::%s %s pg_catalog.jsonb_object_field_text(m.key, %s)::%[2]s", column.name, column.baseType, column.equalityOperator, pg.QuoteLiteral(name))
	}
	return strings.Join(conditions, " AND ")
}

// GetCaptureSQL returns the statement that locks the rows of keysSQL, an array of keys, and sets MovedRowSetting to an array of their RowTextSQL.
func (t *Table) GetCaptureSQL(keysSQL string, keyNames []string) string {
	return useLookupsSQL + t.ConfineStatement(fmt.Sprintf(`SELECT pg_catalog.set_config('%s', ARRAY(SELECT (SELECT %s FROM %s t WHERE %s FOR UPDATE)
		FROM pg_catalog.unnest(%s) WITH ORDINALITY m (key, ordinal) ORDER BY ordinal)::pg_catalog.text, true)`,
		MovedRowSetting, RowTextSQL, t.name, t.formatMovedKeyCondition(keyNames), keysSQL), false)
}

// GetRestorationSQL returns the statement that gives the row of each key in movedRows the unpublished values of its row_text. movedRows is
// a FROM item that the table's role can read. With isOwnOnly, it changes only rows that the current transaction has inserted.
func (t *Table) GetRestorationSQL(movedRows string, keyNames []string, isOwnOnly bool) string {
	var assignments, stored, restored []string
	for _, name := range t.unpublishedColumns {
		assignments = append(assignments, name+" = (m.moved)."+name)
		stored, restored = append(stored, "t."+name), append(restored, "(m.moved)."+name)
	}
	condition := t.formatMovedKeyCondition(keyNames)
	if isOwnOnly {
		condition += " AND " + isOwnRowSQL
	}
	return useLookupsSQL + t.ConfineStatement(fmt.Sprintf(
		"UPDATE %s t SET %s FROM (SELECT key, row_text::%s AS moved FROM %s m OFFSET 0) m %s AND %s AND NOT pg_catalog.record_image_eq(ROW(%s), ROW(%s))",
		t.name, strings.Join(assignments, ", "), t.Source.Name.Quote(), movedRows, cmp.Or(t.formatContextClause(), "WHERE true"), condition,
		strings.Join(stored, ", "), strings.Join(restored, ", ")), false)
}
