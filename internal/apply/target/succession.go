package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// The statements of this file precede a merge after the publisher has replaced a table or a partition, or after a table
// has been outside the slice. The same key then does not prove that two rows are versions of one row.

// formatLocalValueCondition selects the rows t that have an unpublished value.
func (t *Table) formatLocalValueCondition() string {
	return "num_nonnulls(t." + strings.Join(t.unpublishedColumns, ") + num_nonnulls(t.") + ") > 0"
}

// GetSuccessionCheckSQL returns a statement that fails unless rows, which are from another table of the publisher than
// the stored ones, include every stored row that has an unpublished value. It is "" if there is nothing to check.
func (t *Table) GetSuccessionCheckSQL(rows string) string {
	if len(t.unpublishedColumns) == 0 {
		return ""
	}
	cause := failure.New(failure.CodeCopyRequired, "another table of the publisher has taken its name, and its rows differ from those that have "+
		"values in subscriber-only columns; delete the subscriber's rows to discard these values, or request a copy, which pairs the rows by their keys")
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s t WHERE %s EXCEPT SELECT %s FROM %s s) missing", t.GetRaiseSQL(cause.WithTable(t.Source.Name)),
			formatDigest(t.formatAllColumns("t.%[1]s")), t.name, t.formatLocalValueCondition(), formatDigest(t.formatAllColumns("s.%[1]s::%[5]s")), rows[0])
	}, rows)
}

// GetReturnCheckSQL is GetSuccessionCheckSQL for a table that returns to the slice, whose rows may have been updated meanwhile. The
// statement fails if a stored row with an unpublished value has another key in rows, as its other columns show by being unique.
func (t *Table) GetReturnCheckSQL(rows string, definition *schema.Definition) string {
	keyColumns := ListTrackedColumns(t.Source, definition, t)
	var otherColumns []int
	for index := range t.Columns {
		if !slices.Contains(keyColumns, index) {
			otherColumns = append(otherColumns, index)
		}
	}
	if keyColumns == nil || otherColumns == nil {
		return ""
	}
	formatDigests := func(format string) string {
		return formatDigest(t.formatColumns(keyColumns, format, ", ")) + ", " + formatDigest(t.formatColumns(otherColumns, format, ", "))
	}
	cause := failure.New(failure.CodeCopyRequired, "rows that have values in subscriber-only columns seem to have changed their keys while the table was not "+
		"published; give the subscriber's rows their new keys, and request a copy, which pairs the rows by their present keys")
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf(`SELECT %s FROM (SELECT %s, %s FROM %s t UNION ALL SELECT %s, NULL FROM %s s) versions (key, content, has_local_value)
			GROUP BY content HAVING count(*) = 2 AND count(has_local_value) = 1 AND bool_or(has_local_value) AND count(DISTINCT key) = 2`,
			t.GetRaiseSQL(cause.WithTable(t.Source.Name)), formatDigests("t.%[1]s"), t.formatLocalValueCondition(), t.name, formatDigests("s.%[1]s::%[5]s"), rows[0])
	}, rows)
}

// GetKeyReuseSQL is GetKeyChangeSQL for entry.KeyReused. If the columns are unique on the subscriber, a stored row with
// their values is from the removed partition. Otherwise it may be from another one, so the statement fails if that row
// has an unpublished value, unless isForced is true.
func (t *Table) GetKeyReuseSQL(change entry.KeyChange, isForced bool) string {
	lacksColumn := func(index int) bool {
		return !slices.ContainsFunc(change.Columns, func(column entry.KeyColumn) bool { return column.Name == t.Source.Columns[index].Name })
	}
	if t.Key != nil && !slices.ContainsFunc(t.Key, lacksColumn) {
		change.Kind = entry.KeyDeleted
		return t.GetKeyChangeSQL(change, isForced)
	}
	if isForced || len(t.unpublishedColumns) == 0 {
		return ""
	}
	condition := t.formatLocalValueCondition()
	for _, value := range change.Columns {
		if index := t.Source.FindColumn(value.Name); index >= 0 {
			condition += t.formatColumns([]int{index}, " AND t.%[1]s %[3]s ", "") + pg.QuoteLiteral(value.Old) + "::" + t.Columns[index].storedType
		}
	}
	cause := failure.New(failure.CodeCopyRequired, "a new row has the key of one that may be from a removed partition, and would receive the values of its "+
		"subscriber-only columns; delete the subscriber's rows of that partition, and request a copy")
	return "SELECT " + GetRaiseSQL(cause.WithTable(t.Source.Name)) + " FROM " + t.name + " t WHERE " + condition
}
