package target

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// ListErasedRowStatements returns statements for pgfanout.execute_bulk that save rows, and perform their Action. They fail with
// failure.CodeCopyRequired if a table without a key lacks one of those rows, because it may then have another version of it.
func (t CopyGenerator) ListErasedRowStatements(rows entry.ErasedRows, saver Saver) ([]string, error) {
	var indexes []int
	var arrays, values []string
	for position, name := range rows.ColumnNames {
		index := t.Source.FindColumn(name)
		if index < 0 {
			return nil, failure.New(failure.CodeUnclassified, "its erased rows have the unpublished column %q", name).WithTable(t.Source.Name)
		}
		column := &t.Columns[index]
		indexes = append(indexes, index)
		arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest(%s::pg_catalog.text[]) AS pgfanout_%d", formatColumnArray(rows.Rows, position), index))
		text := fmt.Sprint("k.pgfanout_", index)
		values = append(values, fmt.Sprintf("(CASE WHEN %s IS NOT NULL THEN %s END)::%s AS pgfanout_%d", text, column.formatTextConversion(text), column.storedType, index))
	}
	source := "(SELECT " + strings.Join(values, ", ") + " FROM (SELECT " + strings.Join(arrays, ", ") + ") k OFFSET 0) s"
	whereClause := cmp.Or(t.formatContextClause(), " WHERE true")
	rowsSQL := fmt.Sprintf("%s t%s AND EXISTS (SELECT FROM %s WHERE %s)", t.name, whereClause, source,
		t.formatColumns(indexes, "t.%[1]s::%[4]s %[3]s s.pgfanout_%[2]d::%[4]s", " AND "))
	return t.ShareRows(func(...string) (statements []string) {
		switch {
		case rows.IsKeyless:
			return saver.ListWriteStatements(t.Table, t.formatEqualRowDeletion(indexes, source, whereClause, len(rows.Rows)), SaveErased)
		case rows.Action == entry.ErasedKeep:
			statements = saver.ListReadStatements(t.Table, rowsSQL, SaveErased)
		default:
			statements = saver.ListWriteStatements(t.Table, "DELETE FROM "+rowsSQL+" RETURNING "+RowTextSQL, SaveErased)
		}
		if len(statements) > 0 && t.Key != nil && !slices.ContainsFunc(t.Key, func(index int) bool { return !slices.Contains(indexes, index) }) {
			statements[0] = useLookupsSQL + statements[0]
		}
		return statements
	}), nil
}

// formatEqualRowDeletion returns a statement that scans the table once, and deletes the newest equal row for each of the rowCount rows s of source.
func (t CopyGenerator) formatEqualRowDeletion(indexes []int, source, whereClause string, rowCount int) string {
	cause := failure.New(failure.CodeCopyRequired, "it lacks a row that an erased transaction has inserted").WithTable(t.Source.Name)
	return fmt.Sprintf(`WITH erased AS MATERIALIZED (SELECT %s AS digest, pg_catalog.count(*) AS row_count FROM %s GROUP BY 1),
		stored AS MATERIALIZED (SELECT member, location, pg_catalog.row_number() OVER (PARTITION BY digest ORDER BY age) <= row_count AS is_erased
			FROM (SELECT tableoid AS member, ctid AS location, pg_catalog.age(xmin) AS age, %s AS digest FROM %s t OFFSET 0) q JOIN erased USING (digest)),
		removed AS (DELETE FROM %[4]s t USING stored%s AND stored.is_erased AND t.tableoid = stored.member AND t.ctid = stored.location RETURNING %s AS row_text)
		SELECT row_text FROM removed UNION ALL SELECT NULL FROM (SELECT pg_catalog.count(*) FROM removed) q (row_count) WHERE CASE WHEN row_count <> %d THEN %s ELSE false END`,
		pg.FormatRowDigest(t.formatColumns(indexes, "s.pgfanout_%[2]d", ", ")), source, pg.FormatRowDigest(t.formatColumns(indexes, "t.%[1]s", ", ")), t.name,
		whereClause, RowTextSQL, rowCount, t.GetRaiseSQL(cause))
}

// formatColumnArray returns the literal of an array with one column of rows.
func formatColumnArray(rows [][]entry.TextValue, position int) string {
	elements := make([]string, len(rows))
	for index, row := range rows {
		if elements[index] = "NULL"; !row[position].IsNull {
			elements[index] = `"` + arrayElementEscaper.Replace(row[position].Text) + `"`
		}
	}
	return pg.QuoteLiteral("{" + strings.Join(elements, ",") + "}")
}

// formatTextConversion takes an expression for the publisher's text of a value. The result can be cast to the column's type.
func (c *Column) formatTextConversion(text string) string {
	if c.intermediateType == "" {
		return text
	}
	return "pg_catalog.concat(" + text + "::" + c.intermediateType + ")::" + c.baseType
}

// ListRewindStatements is ListKeyedMergeStatements for a table whose erased rows are saved already. insertedKeys, a table like Keys, has the keys that
// the publisher has given to rows since. A stored row at another pending key is one that the publisher has updated or deleted, and needs no saving.
func (m KeyedMerge) ListRewindStatements(insertedKeys string, options MergeOptions) []string {
	inserted := m
	inserted.Keys = insertedKeys
	saving := inserted.formatScript(options, func(s keyedStatements) []string {
		return forceLookups(s.Saver.ListReadStatements(s.Table, fmt.Sprintf("%s t WHERE %s AND %s AND NOT EXISTS (SELECT FROM %s WHERE %s AND %s OFFSET 0)", s.name,
			s.formatPendingCondition("t"), s.formatUnreplacedCondition(), s.plainSource, s.formatKeyCondition("t", "s"), s.formatRowEquality()), SaveOverwritten))
	})
	options.Replaced = ReplacedRows{isTruncated: true}
	// The triggers would take a reinsertion for the deletion of a row and the insertion of another.
	if _, fixed := newMerge(m.CopyGenerator, "", options).splitColumns(true); !m.HasOtherUniqueIndex && fixed == nil || m.triggerKinds&(Insert|Delete) != 0 {
		return append(saving, m.ListKeyedMergeStatements(options)...)
	}
	return append(saving, m.formatScript(options, keyedStatements.listReinsertingStatements)...)
}

// listReinsertingStatements is a keyed merge that deletes and inserts the rows whose unique or identity values differ, with their unpublished values.
func (s keyedStatements) listReinsertingStatements() []string {
	isPaired := s.formatKeyCondition("t", "s") + " AND " + s.formatPendingCondition("t")
	values := []string{"s.*"}
	for index, name := range s.unpublishedColumns {
		values = append(values, fmt.Sprintf("t.%s AS local_%d", name, index))
	}
	// Counting completes the DELETE before the first INSERT.
	reinsertion := fmt.Sprintf(`WITH removed AS (DELETE FROM %s t USING %s WHERE %s AND NOT %s RETURNING %s)
		%s SELECT * FROM removed WHERE (SELECT pg_catalog.count(*) FROM removed) > 0`,
		s.name, s.source, isPaired, s.formatRowEquality(), strings.Join(values, ", "), s.getInsertPrefix(s.unpublishedColumns...))
	return append(s.listKeyedRemovals(), s.confineLookups(s.buildUpdate(isPaired, false)), s.confineLookups(reinsertion),
		s.buildInsertion(s.formatPendingCondition("s")), s.buildReduction())
}
