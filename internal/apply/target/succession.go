package target

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// The statements of this file precede a merge after the publisher has replaced a table or a partition, or after a table
// has been outside the slice. The same key then does not prove that two rows are versions of one row.

// GetSuccessionCheckSQL returns a statement that fails unless rows, which no known changes connect with
// the stored ones, include every stored row that has an unpublished value. It is "" if there is nothing to check.
func (t CopyGenerator) GetSuccessionCheckSQL(rows string) string {
	return t.formatDifferenceCheck(rows, failure.New(failure.CodeCopyRequired, "another table of the publisher has taken its name, or it has been unpublished, "+
		"and its rows differ from those that have values in subscriber-only columns; "+pairingRemedy))
}

const pairingRemedy = "delete the subscriber's rows to discard these values, or request a copy, which pairs the rows by their keys"

// GetResyncCheckSQL is GetSuccessionCheckSQL for a resync of all tables, which an operator confirms with consentSQL.
func (t CopyGenerator) GetResyncCheckSQL(rows, consentSQL string) string {
	return t.formatDifferenceCheck(rows, failure.New(failure.CodeSubscriberSchema, "its rows differ from those that have values in subscriber-only columns, and a resync "+
		"cannot tell whether their keys were changed or reused; repeat such changes on the subscriber, and then confirm that all tables pair their rows by the present keys").
		WithRepairSQL(consentSQL))
}

// GetReturnCheckSQL returns a statement that fails if a table whose key changes are unknown has an unpublished value, or "".
func (t CopyGenerator) GetReturnCheckSQL() string {
	if len(t.unpublishedColumns) == 0 {
		return ""
	}
	cause := failure.New(failure.CodeCopyRequired, "it has been unpublished, so it has no key by which its rows could keep the values of its subscriber-only columns; "+pairingRemedy)
	return t.formatRefusal(cause, t.formatLocalValueCondition())
}

func (t CopyGenerator) formatDifferenceCheck(rows string, cause *failure.Error) string {
	if len(t.checkedColumns) == 0 {
		return ""
	}
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s t WHERE %s EXCEPT SELECT %s FROM %s s) missing", t.GetRaiseSQL(cause.WithTable(t.Source.Name)),
			pg.FormatRowDigest(t.formatAllColumns("t.%[1]s")), t.name, t.formatLocalValueCondition(), pg.FormatRowDigest(t.formatAllColumns("s.%[1]s::%[5]s")), rows[0])
	}, rows)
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
		return t.GetKeyChangeSQL(change, isForced)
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

// WithoutColumns returns a generator whose checks ignore the named columns.
func (t CopyGenerator) WithoutColumns(names []string) CopyGenerator {
	return t.selectUnpublishedColumns(names, false)
}

func (t CopyGenerator) selectUnpublishedColumns(names []string, isNamed bool) CopyGenerator {
	t.checkedColumns = slices.DeleteFunc(slices.Clone(t.checkedColumns), func(quoted string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return pg.QuoteIdentifier(name) == quoted }) != isNamed
	})
	return t
}

// GetSavedRowDeletionSQL returns the statement that keeps the values of savedColumns, which another table also has, from passing
// to other rows with the same keys, or "". It deletes the stored rows that have such a value and differ from all of rows.
func (t CopyGenerator) GetSavedRowDeletionSQL(rows string, savedColumns []string) string {
	if t = t.selectUnpublishedColumns(savedColumns, true); len(t.checkedColumns) == 0 {
		return ""
	}
	return t.ConfineBulkStatement(func(rows ...string) string {
		return fmt.Sprintf("DELETE FROM %s t WHERE %s AND NOT EXISTS (SELECT FROM %s s WHERE %s = %s)", t.name, t.formatLocalValueCondition(), rows[0],
			pg.FormatRowDigest(t.formatAllColumns("t.%[1]s")), pg.FormatRowDigest(t.formatAllColumns("s.%[1]s::%[5]s")))
	}, rows)
}

// formatLocalValueCondition returns the condition that a row has an unpublished value.
func (t CopyGenerator) formatLocalValueCondition() string {
	return t.formatValueCondition(t.checkedColumns)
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
