package target

import (
	"cmp"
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

// NewUnknownKeyError reports that the stored rows cannot follow the changes of their keys.
func NewUnknownKeyError() *failure.Error {
	return failure.New(failure.CodeCopyRequired, "it has no key by which its rows could keep the values of its subscriber-only columns, because key values may have "+
		"changed on the publisher; a requested copy pairs the rows by their present keys")
}

// GetKeyChangeSQL returns a statement that repeats a change on the stored rows, so that a merge pairs each with its own
// later version. It also deletes any row that has an updated row's new key, and saver receives the deleted rows. If the subscriber rejects the
// key, the statement fails unless isForced is true or all unpublished values are NULL. It is "" if there is nothing to do.
func (t CopyGenerator) GetKeyChangeSQL(change entry.KeyChange, isForced bool, saver Saver) string {
	if len(t.unpublishedColumns) == 0 {
		return ""
	}
	refusal := t.formatRefusal(NewUnknownKeyError(), fmt.Sprintf("NOT %t AND %s", isForced, pg.FormatAnyNotNull(t.unpublishedColumns)))
	hasOldKey, hasNewKey := "true", "true"
	var assignments []string
	for _, value := range change.Columns {
		index := t.Source.FindColumn(value.Name)
		if index < 0 {
			return refusal
		}
		column := &t.Columns[index]
		formatComparison := func(text string) string {
			return " AND " + column.name + "::" + column.baseType + " " + column.equalityOperator + " " + column.formatTextConversion(pg.QuoteLiteral(text)) + "::" + column.storedType
		}
		hasOldKey += formatComparison(value.Old)
		hasNewKey += formatComparison(value.New)
		if value.Old != value.New {
			assignments = append(assignments, column.name+" = "+column.formatTextConversion(pg.QuoteLiteral(value.New)))
		}
	}
	whereClause := cmp.Or(t.formatContextClause(), " WHERE true") + " AND " + change.Bound.FormatCondition("") + " AND "
	quoteStatement := func(sql string) string {
		return pg.QuoteLiteral(t.ConfineBulkStatement(func(...string) string { return sql }))
	}
	quoteDeletion := func(condition string) string {
		sql := "DELETE FROM " + t.name + " t" + whereClause + condition
		if saver.SubscriptionID == 0 {
			return quoteStatement(sql)
		}
		return pg.QuoteLiteral(strings.Join(t.ShareRows(func(...string) []string {
			return saver.ListWriteStatements(t.Table, sql+" RETURNING "+RowTextSQL, SaveDeleted)
		}), ";"))
	}
	statements := quoteDeletion(hasOldKey)
	if change.Kind == entry.KeyUpdated {
		statements = quoteDeletion(hasNewKey+" AND NOT ("+hasOldKey+")") + ", " +
			quoteStatement("UPDATE "+t.name+" SET "+strings.Join(assignments, ", ")+whereClause+hasOldKey)
	}
	return "SELECT pgfanout.change_key(ARRAY[" + statements + "], " + pg.QuoteLiteral(refusal) + ")"
}
