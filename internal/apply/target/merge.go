package target

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// The statements of this file replace the contents of a table. A parameter named rows is a table or a
// parenthesized query with the published columns.

// CopyGenerator generates the statements that stage and install a copy of a table.
type CopyGenerator struct {
	*Table
	constantDefaults map[string]string // by the quoted name of the column; see WithDefaults
	localColumns     []string          // quoted; see WithLocalColumns
}

// NewCopyGenerator returns the generator for table.
func NewCopyGenerator(table *Table) CopyGenerator {
	return CopyGenerator{Table: table, localColumns: table.unpublishedColumns}
}

// HasTriggers reports whether a REPLICA or ALWAYS trigger of the table or of a partition is enabled.
func (t CopyGenerator) HasTriggers() bool { return t.definition.relation.HasTriggers }

// formatColumns joins format over the given columns. Its arguments are a column's name, index, equality operator,
// base type, stored type and collation. The server resolves no operator for a domain over an enum, so operands need the base type.
func (t *Table) formatColumns(indexes []int, format, separator string) string {
	items := make([]string, len(indexes))
	for position, index := range indexes {
		column := &t.Columns[index]
		items[position] = fmt.Sprintf(format, column.name, index, column.equalityOperator, column.baseType, column.storedType, column.collation)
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

// getInsertPrefix returns an INSERT without its query.
func (t CopyGenerator) getInsertPrefix(otherColumns ...string) string {
	columns := joinList(t.formatAllColumns("%[1]s"), strings.Join(otherColumns, ", "))
	if columns == "" {
		return "INSERT INTO " + t.Source.Name.Quote()
	}
	return "INSERT INTO " + t.Source.Name.Quote() + " (" + columns + ") OVERRIDING SYSTEM VALUE"
}

// GetInsertSQL returns the statement that inserts all of rows.
func (t CopyGenerator) GetInsertSQL(rows string) string {
	return t.ConfineBulkStatement(func(rows ...string) string {
		return t.getInsertPrefix() + " SELECT " + t.formatAllColumns("%[1]s") + " FROM " + rows[0] + " s" + t.formatContextClause()
	}, rows)
}

// MergeOptions describes the stored rows for ListMergeStatements.
type MergeOptions struct {
	Definition *schema.Definition // the publisher's, or nil
	IsForced   bool
	Saver      Saver
	// ForeignColumns lists the published columns whose stored values may not be from that column of the publisher's table.
	ForeignColumns []int
	// Replaced selects the rows that the publisher has updated or deleted. Their published values need no saving, unless IsPairingUnproven.
	Replaced ReplacedRows
	// IsPairingUnproven gives the unpublished columns that are not local their defaults, and saves their values.
	IsPairingUnproven bool
}

// ListMergeStatements returns statements for pgfanout.execute_bulk after which the table's rows equal rows. They write
// only the rows that differ, and keep the unpublished columns of those that remain. They fail if two of rows have the
// same Key. If no key tells which row keeps the value of a local column, they also fail, or with IsForced count the row as
// new. They save each row that has no later version, or that loses a value of ForeignColumns or of a retired field.
func (t CopyGenerator) ListMergeStatements(rows string, options MergeOptions) []string {
	return t.ShareRows(func(rows ...string) []string { return newMerge(t, rows[0], options).listStatements() }, rows)
}

// listPublisherKey returns the columns of the index that is the replica identity of source, or else of its primary key,
// or nil. definition may be nil.
func listPublisherKey(source *schema.Table, definition *schema.Definition) (indexes []int) {
	var numbers []int16
	if source.Identity == schema.IdentityKey {
		numbers = source.ListKeyNumbers()
	} else if definition != nil {
		for _, index := range definition.Indexes {
			if index.Has(schema.IndexPrimary) && isPlainUniqueIndex(index) {
				numbers = index.Columns
			}
		}
	}
	for _, number := range numbers {
		indexes = append(indexes, source.FindColumnByNumber(number))
	}
	return indexes
}

// IsKeyUnique reports whether the publisher's definition, which may be nil, lets no two rows have identical values of Key.
func (t CopyGenerator) IsKeyUnique(definition *schema.Definition) bool {
	return t.Key != nil && definition != nil && slices.ContainsFunc(definition.Indexes, t.impliesKey)
}

// impliesKey reports whether an index of the publisher makes Key unique there.
func (t CopyGenerator) impliesKey(index schema.Index) bool {
	return isPlainUniqueIndex(index) && !slices.ContainsFunc(index.Columns, func(number int16) bool { return !slices.Contains(t.Key, t.Source.FindColumnByNumber(number)) })
}

func isPlainUniqueIndex(index schema.Index) bool {
	return index.Has(schema.IndexPrimary|schema.IndexIdentity|schema.IndexUnique) && !index.Has(schema.IndexTemporal|schema.IndexInvalid)
}

// merge builds the statements of ListMergeStatements. They call the table t, and the new rows s.
type merge struct {
	CopyGenerator
	MergeOptions
	source string // the FROM item s, whose column names differ from any of t
	// A stored and a new row are versions of one row if they agree in keyColumns and in extraColumns. The latter are
	// the rest of the publisher's key. A stored NULL agrees with any value there, because the key has gained that column.
	keyColumns, extraColumns []int
}

func newMerge(table CopyGenerator, rows string, options MergeOptions) *merge {
	m := &merge{CopyGenerator: table, MergeOptions: options, keyColumns: table.Key}
	definition := options.Definition
	m.source = "(SELECT " + table.formatAllColumns("%[1]s AS pgfanout_%[2]d") + " FROM " + rows + " s" + table.formatContextClause() + ") s"
	switch publisherKey := listPublisherKey(table.Source, definition); {
	case table.Key == nil:
		m.keyColumns = publisherKey
	case !table.IsKeyUnique(definition):
		m.extraColumns = slices.DeleteFunc(publisherKey, func(index int) bool { return slices.Contains(table.Key, index) })
	}
	return m
}

func (m *merge) listStatements() (statements []string) {
	addStatement := func(sql string) { statements = append(statements, m.ConfineStatement(sql, false)) }
	var isSameKey string
	if m.Key != nil {
		addStatement(m.buildKeyCheck())
		isSameKey = m.formatKeyCondition("t", "s") + m.formatExtraCondition("t.%[1]s")
	} else if len(m.keyColumns) > 0 {
		isSameKey = m.formatUnenforcedKeyCondition()
	}
	statements = append(statements, m.listOverwriteStatements(isSameKey)...)
	deletion := m.Saver.ListWriteStatements(m.Table,
		fmt.Sprintf("DELETE FROM %s t WHERE NOT EXISTS (SELECT FROM %s WHERE %s) RETURNING %s", m.name, m.source, isSameKey, m.formatDeletedRowText()), SaveDeleted)
	insertion := fmt.Sprintf("%s SELECT * FROM %s WHERE NOT EXISTS (SELECT FROM %s t WHERE %s)", m.getInsertPrefix(), m.source, m.name, isSameKey)
	switch _, identityColumns := m.splitColumns(true); {
	case m.Key == nil:
	case !m.HasOtherUniqueIndex && identityColumns == nil:
		statements = append(statements, deletion...)
		addStatement(m.buildUpdate(isSameKey, true))
		addStatement(insertion)
		return statements
	// The triggers would take a reinsertion for the deletion of a row and the insertion of another.
	case m.triggerKinds&(Insert|Delete) != 0:
		cause := failure.New(failure.CodeCopyRequired, "rows have exchanged unique values or changed an identity column, so a copy must delete and insert them, "+
			"which fires the subscriber's DELETE and INSERT triggers").WithTable(m.Source.Name)
		statements = append(statements, deletion...)
		statements = append(statements, fmt.Sprintf("SELECT CASE WHEN pgfanout.try_update(%s) THEN true WHEN NOT %t THEN %s END",
			pg.QuoteLiteral(m.ConfineStatement(m.buildUpdate(isSameKey, true), false)), m.IsForced, GetRaiseSQL(cause)))
		if !m.IsForced {
			addStatement(fmt.Sprintf("SELECT %s FROM %s t, %s WHERE %s AND NOT %s", m.GetRaiseSQL(cause), m.name, m.source, isSameKey, m.formatEquality(identityColumns)))
			addStatement(insertion)
			return statements
		}
	}
	// A concurrent UPDATE of unpublished columns finds no row that is deleted and inserted again.
	if isSameKey != "" && (len(m.unpublishedColumns) > 0 || m.definition.relation.HasTriggers) {
		addStatement(m.buildUpdate(isSameKey, !m.HasOtherUniqueIndex))
	}
	return append(statements, m.buildReinsertion(), m.Saver.formatCursorSaving(m.OID, SaveDeleted))
}

// formatUnenforcedKeyCondition compares keyColumns, for the values that occur once on each side.
func (m *merge) formatUnenforcedKeyCondition() string {
	return fmt.Sprintf(`%[1]s = %[2]s AND NOT EXISTS (SELECT FROM (SELECT %[1]s FROM %[3]s t GROUP BY 1 HAVING pg_catalog.count(*) > 1
		UNION ALL SELECT %[2]s FROM %[4]s GROUP BY 1 HAVING pg_catalog.count(*) > 1) duplicates(pgfanout_key) WHERE pgfanout_key = %[2]s)`,
		pg.FormatRowBytes(m.formatColumns(m.keyColumns, "t.%[1]s", ", ")), pg.FormatRowBytes(m.formatColumns(m.keyColumns, "s.pgfanout_%[2]d::%[5]s", ", ")), m.name, m.source)
}

// splitColumns separates the columns that an UPDATE assigns from the others. It cannot assign to an identity column, and
// with assignsUnique it fails if two rows exchange unique values.
func (m *merge) splitColumns(assignsUnique bool) (assigned, fixed []int) {
	for index, column := range m.Columns {
		if column.isIdentityAlways || column.IsUnique && !assignsUnique {
			fixed = append(fixed, index)
		} else {
			assigned = append(assigned, index)
		}
	}
	return assigned, fixed
}

func (m *merge) formatEquality(indexes []int) string {
	return "pg_catalog.record_image_eq(ROW(" + m.formatColumns(indexes, "t.%[1]s::%[4]s", ", ") + "), ROW(" + m.formatColumns(indexes, "s.pgfanout_%[2]d::%[4]s", ", ") + "))"
}

// buildUpdate returns the statement that updates the rows that differ only in the columns that splitColumns assigns.
func (m *merge) buildUpdate(isSameKey string, assignsUnique bool) string {
	assigned, fixed := m.splitColumns(assignsUnique)
	if len(assigned) == 0 {
		return "SELECT"
	}
	return fmt.Sprintf("UPDATE %s t SET %s FROM %s WHERE %s AND NOT %s AND %s", m.name,
		m.formatColumns(assigned, "%[1]s = s.pgfanout_%[2]d", ", "), m.source, isSameKey, m.formatEquality(assigned), m.formatEquality(fixed))
}

// formatExtraCondition compares extraColumns, and starts with AND. storedFormat gives a stored value for formatColumns.
func (m *merge) formatExtraCondition(storedFormat string) string {
	return m.formatColumns(m.extraColumns, " AND (pg_catalog.num_nulls("+storedFormat+") = 1 OR pg_catalog.record_image_eq(ROW("+storedFormat+"::%[4]s), ROW(s.pgfanout_%[2]d::%[5]s)))", "")
}

// buildKeyCheck returns the statement that fails if two new rows have one Key, of which a join would keep only one.
func (m *merge) buildKeyCheck() string {
	columns := m.formatColumns(m.Key, "%[1]s", ", ")
	name := m.Source.Name
	cause := failure.New(failure.CodeSubscriberSchema, "several published rows have the same (%s), which is unique on the subscriber", columns).WithTable(name)
	for _, index := range m.definition.indexes {
		if keyColumns, areAllPublished := m.findColumns(index.KeyColumns); index.IsUnique && index.IsPlain && areAllPublished && slices.Equal(keyColumns, m.Key) {
			cause.RepairSQL += fmt.Sprintf("ALTER TABLE %s DROP CONSTRAINT IF EXISTS %s; DROP INDEX IF EXISTS %s; ",
				name.Quote(), pg.QuoteIdentifier(index.Name), pg.QuoteIdentifier(name.Namespace, index.Name))
		}
	}
	cause.RepairSQL += fmt.Sprintf("CREATE INDEX ON %s (%s)", name.Quote(), columns)
	return fmt.Sprintf("SELECT %s FROM %s GROUP BY %s HAVING pg_catalog.count(*) > 1", m.GetRaiseSQL(cause), m.source, m.formatColumns(m.Key, "s.pgfanout_%[2]d::%[5]s%[6]s", ", "))
}

// buildReinsertion deletes the rows that have no equal in source, and then inserts those of source that
// had none. Rows are compared by a digest of their text, and duplicates are paired by their ordinals. It captures
// the deleted rows that no key pairs with an inserted one.
func (m *merge) buildReinsertion() string {
	const numberedFormat = "MATERIALIZED (SELECT *, pg_catalog.row_number() OVER (PARTITION BY digest) AS ordinal FROM (SELECT %s AS digest FROM %s) q)"
	const isSameRow = "stored.digest = staged.digest AND stored.ordinal = staged.ordinal"
	values := m.formatAllColumns("pgfanout_%[2]d")
	comparison := fmt.Sprintf("WITH stored AS "+numberedFormat+", staged AS "+numberedFormat,
		"tableoid AS member, ctid AS location, "+pg.FormatRowDigest(m.formatAllColumns("t.%[1]s")), m.name+" t",
		joinList(values, pg.FormatRowDigest(m.formatAllColumns("pgfanout_%[2]d::%[5]s"))), m.source) +
		", surplus AS MATERIALIZED (SELECT * FROM stored WHERE NOT EXISTS (SELECT FROM staged WHERE " + isSameRow + "))"
	returned := []string{
		pg.FormatRowBytes(m.formatColumns(m.keyColumns, "t.%[1]s", ", ")) + " AS key",
		"pg_catalog.num_nulls(" + cmp.Or(m.formatColumns(m.keyColumns, "t.%[1]s", ", "), "NULL") + ") = 0 AS has_key",
		m.formatColumns(m.extraColumns, "t.%[1]s AS extra_%[2]d", ", "), m.formatDeletedRowText() + " AS row_text",
	}
	var localValues []string
	for index, name := range m.unpublishedColumns {
		returned = append(returned, fmt.Sprintf("t.%s AS local_%d", name, index))
		localValues = append(localValues, fmt.Sprintf("local_%d", index))
	}
	replacement := comparison +
		", removed AS (DELETE FROM " + m.name + " t USING surplus WHERE t.tableoid = surplus.member AND t.ctid = surplus.location RETURNING " + joinList(returned...) + ")" +
		// Counting completes the DELETE before the first INSERT.
		", missing AS MATERIALIZED (SELECT *, " + pg.FormatRowBytes(m.formatColumns(m.keyColumns, "pgfanout_%[2]d::%[5]s", ", ")) + " AS key FROM staged" +
		" WHERE (SELECT pg_catalog.count(*) FROM removed) >= 0 AND NOT EXISTS (SELECT FROM stored WHERE " + isSameRow + "))" +
		m.buildInsertions(values, localValues) + " SELECT row_text FROM removed WHERE NOT EXISTS (SELECT FROM paired WHERE key = removed.key AND removed.has_key)" +
		" UNION ALL SELECT NULL WHERE pg_catalog.set_config('pgfanout.missed_row_count'," +
		" ((SELECT pg_catalog.count(*) FROM surplus) - (SELECT pg_catalog.count(*) FROM removed))::pg_catalog.text, true) IS NULL"
	replacement = formatWriteCapture(replacement) + "; SELECT pg_catalog.current_setting('pgfanout.missed_row_count')::pg_catalog.int8"
	// Unlike a ctid, the digest also selects the version that a concurrent UPDATE of unpublished columns creates.
	lock := comparison + " SELECT pg_catalog.count(*) FROM (SELECT FROM " + m.name + " t WHERE " +
		pg.FormatRowDigest(m.formatAllColumns("t.%[1]s")) + " IN (SELECT digest FROM surplus) FOR UPDATE OF t) locked"
	return fmt.Sprintf("SELECT pgfanout.replace_rows(%s, %s, %t)",
		pg.QuoteLiteral(m.ConfineStatement(replacement, true)), pg.QuoteLiteral(m.ConfineStatement(lock, false)), m.hasBeforeRowTriggers)
}

// buildInsertions returns the WITH queries that insert the missing rows, each with the localValues of its removed version.
// The query paired has the rows with such a version.
func (m *merge) buildInsertions(values string, localValues []string) string {
	pairing := `, shared AS MATERIALIZED (SELECT key, pg_catalog.count(*) AS row_count
			FROM (SELECT key, true FROM removed WHERE has_key UNION ALL SELECT key, false FROM missing) sides(key, is_removed)
			GROUP BY key HAVING pg_catalog.bool_or(is_removed) AND NOT pg_catalog.bool_and(is_removed))
		, paired AS MATERIALIZED (SELECT * FROM (SELECT * FROM missing JOIN shared USING (key) WHERE row_count = 2 OFFSET 0) s
			JOIN removed USING (key) WHERE has_key` + m.formatExtraCondition("extra_%[2]d") + ")"
	insert := m.getInsertPrefix() + " SELECT " + values + " FROM missing"
	if len(localValues) == 0 {
		return pairing + ", inserted AS (" + insert + ")"
	}
	check := "true"
	var checkedValues []string
	for _, name := range m.localColumns {
		checkedValues = append(checkedValues, localValues[slices.Index(m.unpublishedColumns, name)])
	}
	if !m.IsForced && checkedValues != nil {
		cause := failure.New(failure.CodeCopyRequired, "it has no key by which its changed rows could keep the values of its subscriber-only columns")
		check = fmt.Sprintf(`NOT EXISTS (SELECT FROM (SELECT %s FROM removed LEFT JOIN shared USING (key)
			WHERE (NOT has_key OR row_count > 2) AND %s AND EXISTS (TABLE missing)) ambiguous)`,
			m.GetRaiseSQL(cause.WithTable(m.Source.Name)), pg.FormatAnyNotNull(checkedValues))
	}
	return pairing + ", restored AS (" + m.getInsertPrefix(m.unpublishedColumns...) + " SELECT " + joinList(values, strings.Join(localValues, ", ")) + " FROM paired)" +
		", inserted AS (" + insert + " WHERE " + check + " AND NOT EXISTS (SELECT FROM paired WHERE key = missing.key))"
}

// ListRemovalStatements returns statements for pgfanout.execute_bulk that delete and save the rows within any of bounds.
func (t CopyGenerator) ListRemovalStatements(bounds []schema.Bound, saver Saver) []string {
	conditions := make([]string, len(bounds))
	for index := range bounds {
		conditions[index] = bounds[index].FormatCondition("t.")
	}
	sql := fmt.Sprintf("DELETE FROM %s t%s AND (%s) RETURNING %s", t.name, cmp.Or(t.formatContextClause(), " WHERE true"), strings.Join(conditions, " OR "), RowTextSQL)
	return t.ShareRows(func(...string) []string { return saver.ListWriteStatements(t.Table, sql, SaveDeleted) })
}
