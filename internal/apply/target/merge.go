package target

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// The statements of this file replace the contents of a table. A parameter named rows is a table or a
// parenthesized query with the published columns.

// formatColumns joins format over the given columns. Its arguments are a column's name, index, equality operator and base type.
func (t *Table) formatColumns(indexes []int, format, separator string) string {
	items := make([]string, len(indexes))
	for position, index := range indexes {
		items[position] = fmt.Sprintf(format, t.Columns[index].name, index, t.Columns[index].equalityOperator, t.Columns[index].baseType)
	}
	return strings.Join(items, separator)
}

func (t *Table) formatAllColumns(format string) string {
	indexes := make([]int, len(t.Columns))
	for index := range indexes {
		indexes[index] = index
	}
	return t.formatColumns(indexes, format, ", ")
}

// joinList joins the items that are not empty with commas.
func joinList(items ...string) string {
	return strings.Join(slices.DeleteFunc(items, func(item string) bool { return item == "" }), ", ")
}

// GetStagingSQL returns the statement that creates an empty table with the published columns.
func (t *Table) GetStagingSQL(name string) string {
	return fmt.Sprintf("CREATE TABLE %s AS SELECT %s FROM %s WITH NO DATA", name, t.formatAllColumns("%[1]s"), t.name)
}

// GetUnmappedStagingSQL is GetStagingSQL for a table whose columns or types the subscriber may lack so far.
// It stages timestamptz as text in UTC, because GetConversionSQL would print it in the session's TimeZone.
func GetUnmappedStagingSQL(source *schema.Table, name string) string {
	columns := make([]string, len(source.Columns))
	for index, column := range source.Columns {
		typeName := "text"
		baseType := column.Type.GetBaseType()
		if baseType.OID < pg.FirstNormalOID && datum.CheckSupported(baseType) == nil && !containsTimestamptz(baseType) {
			typeName = baseType.Name
		}
		columns[index] = pg.QuoteIdentifier(column.Name) + " " + pg.QuoteIdentifier("pg_catalog", typeName)
	}
	return "CREATE TABLE " + name + " (" + strings.Join(columns, ", ") + ")"
}

// containsTimestamptz reports whether a built-in type is timestamptz, or an array, range or multirange over it.
func containsTimestamptz(builtIn *schema.Type) bool {
	return builtIn.OID == datum.TimestamptzOID || builtIn.Element != nil && containsTimestamptz(builtIn.Element)
}

// GetConversionSQL returns the rows of a table from GetUnmappedStagingSQL with the subscriber's types.
func (t *Table) GetConversionSQL(name string) string {
	values := make([]string, len(t.Columns))
	for index := range t.Columns {
		column := &t.Columns[index]
		value := column.name
		// Like the stream, it converts through the output function: a cast to text would strip a char(n).
		if t.Source.Columns[index].Type.GetBaseType().OID != column.columnType.OID {
			value = fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN concat(%[1]s) END", value)
		}
		values[index] = value + "::" + column.baseType + " AS " + column.name
	}
	return "(SELECT " + strings.Join(values, ", ") + " FROM " + name + ")"
}

// GetKeyTableSQL returns the statement that creates a table for values of the given columns.
func (t *Table) GetKeyTableSQL(name string, keyColumns []int) string {
	return fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s AS SELECT %s FROM %s WITH NO DATA", name, t.formatColumns(keyColumns, "%[1]s", ", "), t.name)
}

// GetKeyDeletionSQL returns the statement that deletes the rows whose keys are in a table from GetKeyTableSQL.
// It also compares bytes, because the subscriber's operator can equate keys that the publisher's does not.
func (t *Table) GetKeyDeletionSQL(name string, keyColumns []int) string {
	return fmt.Sprintf("DELETE FROM %s t USING %s s WHERE %s AND record_image_eq(ROW(%s), ROW(%s))", t.name, name,
		t.formatColumns(keyColumns, "t.%[1]s %[3]s s.%[1]s", " AND "), t.formatColumns(keyColumns, "t.%[1]s", ", "), t.formatColumns(keyColumns, "s.%[1]s", ", "))
}

// IsSwappable reports whether the table is empty, and can be dropped for another with the same definition.
// The default of an unpublished column prevents that if it may depend on the transaction that inserts the row.
func (t *Table) IsSwappable(ctx context.Context, conn *pgx.Conn) (isSwappable bool, err error) {
	publishedNumbers := make([]int16, len(t.Columns))
	for index := range t.Columns {
		publishedNumbers[index] = t.Columns[index].Number
	}
	err = conn.QueryRow(ctx, `SELECT pgfanout.is_swappable($1) AND NOT EXISTS (SELECT FROM `+t.name+`)
		AND NOT EXISTS (SELECT FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = $1 AND adnum <> ALL ($2)
			AND attgenerated = '' AND adbin NOT LIKE '{CONST%' AND pg_get_expr(adbin, adrelid) NOT LIKE 'nextval(%')`, t.OID, publishedNumbers).Scan(&isSwappable)
	return isSwappable, err
}

// getInsertPrefix returns an INSERT without its query.
func (t *Table) getInsertPrefix(otherColumns ...string) string {
	columns := joinList(t.formatAllColumns("%[1]s"), strings.Join(otherColumns, ", "))
	if columns == "" {
		return "INSERT INTO " + t.Source.Name.Quote()
	}
	return "INSERT INTO " + t.Source.Name.Quote() + " (" + columns + ") OVERRIDING SYSTEM VALUE"
}

// GetInsertSQL returns the statement that inserts all of rows.
func (t *Table) GetInsertSQL(rows string) string {
	return t.getInsertPrefix() + " SELECT " + t.formatAllColumns("%[1]s") + " FROM " + rows + " s"
}

// GetMergeSQL returns statements for WriteBulk after which the table's rows that satisfy condition, or all
// if that is empty, equal rows. They write only the rows that differ, and keep the unpublished columns of
// those that remain. They fail if the table has such columns and no key tells which row remains.
func (t *Table) GetMergeSQL(rows, condition string) []string {
	return t.buildMerge(rows, condition, false)
}

// GetForcedMergeSQL is GetMergeSQL for all rows, but treats a changed row without a key as a new one.
func (t *Table) GetForcedMergeSQL(rows string) []string { return t.buildMerge(rows, "", true) }

func (t *Table) buildMerge(rows, condition string, isForced bool) []string {
	if condition == "" {
		condition = "true"
	}
	// Other column names keep those in condition unambiguous.
	source := "(SELECT " + t.formatAllColumns("%[1]s AS pgfanout_%[2]d") + " FROM " + rows + " s) s"
	// UPDATE can neither exchange two unique values nor assign to an identity column.
	if t.Key == nil || t.HasOtherUniqueIndex || slices.ContainsFunc(t.Columns, func(column Column) bool { return column.isIdentityAlways }) {
		return []string{t.buildReinsertion(source, condition, isForced)}
	}
	isSameKey := t.formatColumns(t.Key, "t.%[1]s %[3]s s.pgfanout_%[2]d", " AND ")
	return []string{
		fmt.Sprintf("DELETE FROM %s t WHERE (%s) AND NOT EXISTS (SELECT FROM %s WHERE %s)", t.name, condition, source, isSameKey),
		fmt.Sprintf(`UPDATE %s t SET %s FROM %s WHERE (%s) AND %s AND NOT record_image_eq(ROW(%s), ROW(%s))`, t.name,
			t.formatAllColumns("%[1]s = s.pgfanout_%[2]d"), source, condition, isSameKey,
			t.formatAllColumns("t.%[1]s::%[4]s"), t.formatAllColumns("s.pgfanout_%[2]d::%[4]s")),
		fmt.Sprintf("%s SELECT * FROM %s WHERE NOT EXISTS (SELECT FROM %s t WHERE (%s) AND %s)", t.getInsertPrefix(), source, t.name, condition, isSameKey),
	}
}

// buildReinsertion deletes the rows that have no equal in source, and then inserts those of source that
// had none. Rows are compared by a digest of their text, and duplicates are paired by their ordinals.
func (t *Table) buildReinsertion(source, condition string, isForced bool) string {
	keyColumns := t.Key
	if keyColumns == nil && t.Source.Identity == schema.IdentityKey {
		keyColumns = t.matchColumns
	}
	digest := func(values string) string { return "sha256(textsend(ROW(" + values + ")::text))" }
	number := func(column, query string) string {
		return fmt.Sprintf("MATERIALIZED (SELECT *, row_number() OVER (PARTITION BY %s) AS %[1]s_ordinal FROM (%s) q)", column, query)
	}
	var returned, restored []string
	for index, name := range t.unpublishedColumns {
		returned = append(returned, fmt.Sprintf("t.%s AS local_%d", name, index))
		restored = append(restored, fmt.Sprintf("local_%d", index))
	}
	values := t.formatAllColumns("pgfanout_%[2]d")
	const isSameRow = "stored.digest = staged.digest AND stored.digest_ordinal = staged.digest_ordinal"
	sql := "WITH stored AS " + number("digest", fmt.Sprintf("SELECT tableoid AS member, ctid AS location, %s AS digest FROM %s t WHERE %s",
		digest(t.formatAllColumns("t.%[1]s")), t.name, condition)) +
		", staged AS " + number("digest", "SELECT "+joinList(values, digest(values))+" AS digest FROM "+source) +
		", removed AS (DELETE FROM " + t.name + " t USING stored WHERE t.tableoid = stored.member AND t.ctid = stored.location" +
		" AND NOT EXISTS (SELECT FROM staged WHERE " + isSameRow + ") RETURNING " +
		joinList(digest(t.formatColumns(keyColumns, "t.%[1]s", ", "))+" AS key", strings.Join(returned, ", ")) + ")" +
		// Counting completes the DELETE before the first INSERT.
		", missing AS " + number("key", "SELECT *, "+digest(t.formatColumns(keyColumns, "pgfanout_%[2]d", ", "))+" AS key FROM staged"+
		" WHERE (SELECT count(*) FROM removed) >= 0 AND NOT EXISTS (SELECT FROM stored WHERE "+isSameRow+")")
	insert := " " + t.getInsertPrefix() + " SELECT " + values + " FROM missing"
	switch {
	case len(restored) == 0 || len(keyColumns) == 0 && isForced:
		return sql + insert
	case len(keyColumns) == 0:
		cause := failure.New(failure.CodeCopyRequired, "it has no key by which its changed rows could keep the values of its subscriber-only columns")
		return sql + insert + fmt.Sprintf(" WHERE CASE WHEN key_ordinal = 1 AND EXISTS (SELECT FROM removed WHERE num_nonnulls(%s) > 0) THEN %s ELSE true END",
			strings.Join(restored, ") + num_nonnulls("), GetRaiseSQL(cause.WithTable(t.Source.Name)))
	default:
		return sql + ", replaced AS " + number("key", "TABLE removed") +
			", restored AS (" + t.getInsertPrefix(t.unpublishedColumns...) + " SELECT " + joinList(values, strings.Join(restored, ", ")) +
			" FROM missing JOIN replaced USING (key, key_ordinal))" +
			insert + " WHERE NOT EXISTS (SELECT FROM replaced WHERE key = missing.key AND key_ordinal = missing.key_ordinal)"
	}
}

// WriteBulk queues a statement that may scan and join whole tables.
func (w *Writer) WriteBulk(sql string) {
	w.Conn.ParseUnnamed("SELECT pgfanout.execute_bulk(" + pg.QuoteLiteral(sql) + ")")
	w.Conn.QueueUnnamed()
}
