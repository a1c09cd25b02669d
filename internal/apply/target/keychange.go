package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// ListTrackedColumns returns the key by which a merge keeps the unpublished columns of destination, or nil if it has no
// such columns or no key. definition is the publisher's. It and destination are nil if they are unknown.
func ListTrackedColumns(source *schema.Table, definition *schema.Definition, destination *Table) (indexes []int) {
	indexes = listPublisherKey(source, definition)
	switch {
	case destination == nil:
		return indexes
	case len(destination.unpublishedColumns) == 0:
		return nil
	case indexes == nil:
		return destination.Key
	}
	return indexes
}

// GetKeyChangeSQL returns a statement that gives a stored row its new key, if the row exists, so that a merge pairs it
// with its later version. Any row that has that key is outdated. If columns is empty or the subscriber rejects the key,
// the statement fails unless isForced is true or all unpublished values are NULL. It is "" if there is nothing to do.
func (t *Table) GetKeyChangeSQL(columns []entry.KeyColumn, isForced bool) string {
	if len(t.unpublishedColumns) == 0 {
		return ""
	}
	cause := failure.New(failure.CodeCopyRequired, "it has no key by which its rows could keep the values of its subscriber-only columns, because key values may have "+
		"changed on the publisher; a requested copy pairs the rows by their present keys").WithTable(t.Source.Name)
	refusal := fmt.Sprintf("SELECT %s FROM %s WHERE NOT %t AND num_nonnulls(%s) > 0",
		GetRaiseSQL(cause), t.name, isForced, strings.Join(t.unpublishedColumns, ") + num_nonnulls("))
	if len(columns) == 0 {
		return refusal
	}
	var hasOldKey, hasNewKey, assignments []string
	for _, value := range columns {
		index := t.Source.FindColumn(value.Name)
		if index < 0 {
			return refusal
		}
		column := &t.Columns[index]
		formatComparison := func(text string) string {
			return column.name + " " + column.equalityOperator + " " + pg.QuoteLiteral(text) + "::" + column.storedType
		}
		hasOldKey = append(hasOldKey, formatComparison(value.Old))
		hasNewKey = append(hasNewKey, formatComparison(value.New))
		if value.Old != value.New {
			assignments = append(assignments, column.name+" = "+pg.QuoteLiteral(value.New))
		}
	}
	oldCondition := strings.Join(hasOldKey, " AND ")
	change := fmt.Sprintf("DELETE FROM %s WHERE %s AND NOT (%s); UPDATE %[1]s SET %[4]s WHERE %[3]s",
		t.name, strings.Join(hasNewKey, " AND "), oldCondition, strings.Join(assignments, ", "))
	return "SELECT pgfanout.change_key(" + pg.QuoteLiteral(change) + ", " + pg.QuoteLiteral(refusal) + ")"
}
