package target

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// The statements of this file precede a merge after the publisher has replaced a table or a partition, or after a table
// has been outside the slice. The same key then does not prove that two rows are versions of one row.

// GetLocalValueCheckSQL returns a statement that fails with cause if a stored row has a value in a local column, or "".
func (t CopyGenerator) GetLocalValueCheckSQL(cause *failure.Error) string {
	if len(t.localColumns) == 0 {
		return ""
	}
	return t.formatRefusal(cause, t.formatValueCondition(t.localColumns))
}

// GetRecreationSQL is GetKeyChangeSQL for entry.KeyRecreated. It deletes and saves all stored rows if they can have unpublished values.
func (t CopyGenerator) GetRecreationSQL(saver Saver) string {
	if len(t.unpublishedColumns) == 0 {
		return ""
	}
	return FormatBulkExecution(t.ShareRows(func(...string) []string {
		return saver.ListWriteStatements(t.Table, "DELETE FROM "+t.name+" t"+cmp.Or(t.formatContextClause(), " WHERE true")+" RETURNING "+RowTextSQL, SaveDeleted)
	}))
}

// GetKeyReuseSQL is GetKeyChangeSQL for entry.KeyReused. If the columns are unique on the subscriber, a stored row with
// their values is from the removed partition. Otherwise it may be from another one, so the statement fails if that row
// has an unpublished value, unless isForced is true.
func (t CopyGenerator) GetKeyReuseSQL(change entry.KeyChange, isForced bool) string {
	lacksColumn := func(index int) bool {
		return !slices.ContainsFunc(change.Columns, func(column entry.KeyColumn) bool { return column.Name == t.Source.Columns[index].Name })
	}
	if t.Key != nil && !slices.ContainsFunc(t.Key, lacksColumn) {
		change.Kind = entry.KeyDeleted
		return t.GetKeyChangeSQL(change, isForced, Saver{})
	}
	if isForced || len(t.unpublishedColumns) == 0 {
		return ""
	}
	condition := pg.FormatAnyNotNull(t.unpublishedColumns)
	for _, value := range change.Columns {
		if index := t.Source.FindColumn(value.Name); index >= 0 {
			condition += t.formatColumns([]int{index}, " AND t.%[1]s::%[4]s %[3]s ", "") + pg.QuoteLiteral(value.Old) + "::" + t.Columns[index].storedType
		}
	}
	cause := failure.New(failure.CodeCopyRequired, "a new row has the key of one that may be from a removed partition, and would receive the values of its "+
		"subscriber-only columns; delete the subscriber's rows of that partition, and request a copy")
	return t.formatRefusal(cause, condition)
}

// formatRefusal returns a statement that fails with cause if a row t satisfies condition.
func (t CopyGenerator) formatRefusal(cause *failure.Error, condition string) string {
	return "SELECT " + GetRaiseSQL(cause.WithTable(t.Source.Name)) + " WHERE " + t.ConfineCondition("EXISTS (SELECT FROM "+t.name+" t WHERE "+condition+")")
}

// WithDefaults returns a generator whose checks ignore an unpublished value that any new row would have too. values are SQL constants.
func (t CopyGenerator) WithDefaults(columns, values []string) CopyGenerator {
	t.constantDefaults = map[string]string{}
	for index, name := range columns {
		t.constantDefaults[pg.QuoteIdentifier(name)] = values[index]
	}
	return t
}

// WithLocalColumns returns a generator for which only the named unpublished columns are local. The publisher has had the values
// of the others, so no check stops at them.
func (t CopyGenerator) WithLocalColumns(names []string) CopyGenerator {
	t.localColumns = slices.DeleteFunc(slices.Clone(t.unpublishedColumns), func(quoted string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return pg.QuoteIdentifier(name) == quoted })
	})
	return t
}

// formatValueCondition returns the condition that one of columns, which are quoted, has a value that a new row would lack.
func (t CopyGenerator) formatValueCondition(columns []string) string {
	values := slices.Clone(columns)
	for index, name := range values {
		if constant := t.constantDefaults[name]; constant != "" {
			values[index] = fmt.Sprintf(`CASE WHEN pg_catalog.concat(%s) COLLATE pg_catalog."C" <> pg_catalog.concat(%s) THEN %[1]s END`, name, constant)
		}
	}
	return pg.FormatAnyNotNull(values)
}
