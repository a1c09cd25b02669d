package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
)

// The server does not enforce DeferrableKeys on replicated rows, so the statements of this file do. The rows
// of a prepared transaction are invisible to them. Each transaction therefore claims the keys that it has
// added, which waits for a prepared one that has claimed them.

func (b *builder) formatDuplicateRaise(key *UniqueKey) string {
	return b.formatRaise(fmt.Sprintf("duplicate key value violates deferrable unique constraint \"%s\"", key.Name))
}

// getClaimSQL returns an aggregate expression that claims the key of each row of alias, and is true. In an
// executor it collects them for pgfanout.claim_collected_keys.
func (b *builder) getClaimSQL(key *UniqueKey, alias string) string {
	var texts []string
	for _, index := range key.Columns {
		texts = append(texts, b.Columns[index].columnType.getCanonicalText(alias+"."+b.Columns[index].name))
	}
	keys := fmt.Sprintf("pg_catalog.array_agg(ROW(%d, %s, %s)::pg_catalog.text)", b.OID, pg.QuoteLiteral(key.Name), strings.Join(texts, ", "))
	if b.IsConfined() {
		return `(pg_catalog.set_config('pgfanout.collected_keys', pg_catalog.concat(pg_catalog.array_cat(
			nullif(pg_catalog.current_setting('pgfanout.collected_keys', true), '')::pg_catalog.text[], ` + keys + ")), true) IS NOT NULL)"
	}
	return "pgfanout.claim_keys(" + keys + ")"
}

// getDuplicateCondition matches the rows t that have the key of values, or any key that can conflict if values is nil.
func (t *Table) getDuplicateCondition(key *UniqueKey, values []string) string {
	conditions := []string{"true"}
	for _, index := range key.Columns {
		column := &t.Columns[index]
		switch {
		case key.AreNullsDistinct && values == nil:
			conditions = append(conditions, "t."+column.name+" IS DISTINCT FROM NULL") // IS NOT NULL tests the fields of a composite value
		case key.AreNullsDistinct:
			conditions = append(conditions, column.compareEqual(values[index]))
		case values != nil:
			conditions = append(conditions, fmt.Sprintf("(%s OR t.%s IS NULL AND %s IS NULL)", column.compareEqual(values[index]), column.name, values[index]))
		}
	}
	return strings.Join(conditions, " AND ")
}

// listKeptKeyConditions implements Operation.KeepsDeferrableKeys.
func (b *builder) listKeptKeyConditions() (conditions []string) {
	if !b.shape.keepsDeferrableKeys {
		return nil
	}
	for _, key := range b.DeferrableKeys {
		for _, index := range key.Columns {
			column := &b.Columns[index]
			value := b.getUpdatedValue(index)
			conditions = append(conditions, fmt.Sprintf("coalesce(%s, pg_catalog.num_nulls(t.%s, %s) = 2)", column.compareEqual(value), column.name, value))
		}
	}
	return conditions
}

// buildDuplicateSearch implements VerifyUnique for the given values, or for all rows if those are nil.
func (b *builder) buildDuplicateSearch(values []string) string {
	var queries []string
	negation := "NOT "
	if b.IsConfined() {
		negation = "" // the rows advance the cursor of buildTableDuplicateSearch
	}
	for _, key := range b.DeferrableKeys {
		matches := "FROM " + b.Table.name + " t WHERE " + b.getDuplicateCondition(&key, values)
		queries = append(queries,
			fmt.Sprintf("SELECT %s %s GROUP BY %s HAVING count(*) > 1", b.formatDuplicateRaise(&key), matches, b.formatColumns(key.Columns, "t.%[1]s", ", ")),
			fmt.Sprintf("SELECT false %s AND %s GROUP BY t.ctid HAVING %s", matches, isOwnRow, negation+b.getClaimSQL(&key, "t")))
	}
	return strings.Join(queries, " UNION ALL ")
}

// buildTableDuplicateSearch implements VerifyUnique for all rows. An executor collects a bounded number of keys in each call.
func (t *Table) buildTableDuplicateSearch() string {
	query := (&builder{Table: t, shape: &shape{}}).buildDuplicateSearch(nil)
	if !t.IsConfined() {
		return t.ConfineRead(query)
	}
	return "DO " + pg.QuoteLiteral(fmt.Sprintf("BEGIN EXECUTE %s; LOOP EXECUTE %s; EXIT WHEN NOT pgfanout.claim_collected_keys(); END LOOP; EXECUTE 'CLOSE pgfanout_keys'; END",
		pg.QuoteLiteral(t.ConfineRead("DECLARE pgfanout_keys NO SCROLL CURSOR FOR "+query)), pg.QuoteLiteral(t.ConfineRead("MOVE 50 IN pgfanout_keys"))))
}

// buildKeyCount implements CountKey. For each key, it adds the rows that have it now to the highest sum of
// the changes at the end of a transaction.
func (b *builder) buildKeyCount() string {
	source, condition := b.getMergeJoin()
	if b.shape.hasUnchanged {
		source += fmt.Sprintf(` LEFT JOIN LATERAL (SELECT * FROM %s t WHERE pg_catalog.btrim(%s, '\x00') <> '' AND %s OFFSET 0) t ON true`, b.name, b.mask, condition)
	}
	var queries []string
	for _, key := range b.DeferrableKeys {
		var changedValues []string
		addedValues := make([]string, len(b.Columns))
		for _, index := range key.Columns {
			column := &b.Columns[index]
			changedValues = append(changedValues, fmt.Sprintf("(%s)::%s%s AS %s", b.getUpdatedValue(index), column.storedType, column.collation, column.name))
			addedValues[index] = "added." + column.name
		}
		// No column of a table can be named xmin or cmin, so those hold the transaction and the count.
		queries = append(queries, fmt.Sprintf(`SELECT FROM (
			SELECT %[1]s, pg_catalog.max(cmin) AS cmin FROM (
				SELECT %[1]s, pg_catalog.sum(pg_catalog.sum(cmin)::pg_catalog.int4) OVER (PARTITION BY %[1]s ORDER BY xmin) AS cmin
				FROM (SELECT %[2]s, pg_catalog.abs(%[3]s) AS xmin, CASE WHEN %[3]s > 0 THEN 1 ELSE -1 END AS cmin FROM %[4]s OFFSET 0) t
				WHERE %[5]s GROUP BY %[1]s, xmin HAVING pg_catalog.sum(cmin) <> 0
			) sums WHERE cmin > 0 GROUP BY %[1]s OFFSET 0) added
			WHERE CASE WHEN added.cmin + (SELECT pg_catalog.count(*) FROM %[6]s t WHERE %[7]s) > 1 THEN %[8]s ELSE true END HAVING NOT %[9]s`,
			b.formatColumns(key.Columns, "%[1]s", ", "), strings.Join(changedValues, ", "), b.tag, source, b.getDuplicateCondition(&key, nil),
			b.name, b.getDuplicateCondition(&key, addedValues), b.formatDuplicateRaise(&key), b.getClaimSQL(&key, "added")))
	}
	return strings.Join(queries, " UNION ALL ")
}
