package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/sqlconn"
)

// checkRow is a condition that is false, or raises an error, for a row that the subscriber rejects.
type checkRow struct {
	Expression string
	Columns    []string // has an empty name if the expression reads the whole row or a system column
	IsIndexRow bool     // belongs to ValidateIndexRow
}

// isValidatedDefaultSQL is the condition that checksSQL covers the row d of pg_attrdef: that it generates a stored column
// of the table $1 which no index reads, and whose type rejects in a cast what it rejects in an assignment.
var isValidatedDefaultSQL = `d.adrelid = $1 AND (SELECT attgenerated = 's' AND atttypid < 16384 AND (atttypmod < 0 OR atttypid = 'pg_catalog.numeric'::regtype)
    FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum = d.adnum)
  AND (SELECT bool_or(d.adnum = ANY (indkey) OR ARRAY[0, d.adnum]::int2[] && ` + formatReadNumbers("concat(indexprs, indpred)") + `)
    FROM pg_catalog.pg_index WHERE indrelid = $1) IS NOT TRUE`

// isValidatedIndexSQL is the condition that checksSQL covers the predicate and the expressions of a row of pg_index.
const isValidatedIndexSQL = `indrelid = $1 AND (indexprs IS NULL OR (SELECT relam = ` + btreeOID + ` FROM pg_catalog.pg_class WHERE oid = indexrelid))`

// maxValidatedIndexRowSize is below the 2,704 bytes that a B-tree accepts without compression.
const maxValidatedIndexRowSize = "2600"

// formatReadNumbers returns an array of the attnums that a node tree reads, with 0 for the whole row.
func formatReadNumbers(tree string) string {
	return "ARRAY(SELECT (pg_catalog.regexp_matches(" + tree + ", ':varattno (-?[0-9]+)', 'g'))[1]::int2)"
}

// checksSQL selects the enforced CHECK constraints of the table $1, and conditions that evaluate its generated columns,
// indexes and domains. The column conenforced exists from PostgreSQL 18.
var checksSQL = `
SELECT ` + sqlconn.FormatUnicodeEscapes("expression") + `, ARRAY(SELECT coalesce(
  (SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum = k AND k > 0), '') FROM unnest(numbers) k), is_index_row
FROM (
  SELECT pg_catalog.pg_get_expr(conbin, conrelid), conkey, false FROM pg_catalog.pg_constraint k
    WHERE conrelid = $1 AND CASE WHEN contype = 'c' THEN pg_catalog.to_jsonb(k) ->> 'conenforced' IS DISTINCT FROM 'false' END
  UNION ALL
  SELECT (SELECT pg_catalog.format('pg_catalog.num_nonnulls((%s)::%s) >= %s', pg_catalog.pg_get_expr(adbin, adrelid),
      pg_catalog.format_type(atttypid, atttypmod), attnotnull::int) FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum = adnum),
    ` + formatReadNumbers("adbin") + `, false FROM pg_catalog.pg_attrdef d WHERE ` + isValidatedDefaultSQL + `
  UNION ALL
  SELECT pg_catalog.format('pg_catalog.num_nonnulls(%s) >= 0', pg_catalog.pg_get_expr(indpred, indrelid)), ` + formatReadNumbers("indpred") + `, false
    FROM pg_catalog.pg_index WHERE indpred IS NOT NULL AND ` + isValidatedIndexSQL + `
  UNION ALL
  SELECT (SELECT pg_catalog.format('pg_catalog.pg_column_size(ROW(%s)) <= ` + maxValidatedIndexRowSize + `',
      string_agg(pg_catalog.pg_get_indexdef(indexrelid, k, false), ', ')) FROM generate_series(1, indnatts) k),
    ` + formatReadNumbers("indexprs") + ` || ARRAY(SELECT k FROM unnest(indkey) k WHERE k <> 0), true
    FROM pg_catalog.pg_index WHERE indexprs IS NOT NULL AND ` + isValidatedIndexSQL + `
  UNION ALL
  SELECT pg_catalog.format('pg_catalog.num_nonnulls(%I::%s) >= 0', attname, atttypid::regtype), ARRAY[attnum], false FROM pg_catalog.pg_attribute
    WHERE attrelid = $1 AND attnum > 0 AND (SELECT typtype = 'd' FROM pg_catalog.pg_type WHERE oid = atttypid)
) checks(expression, numbers, is_index_row)`

// addChecks follows addSubscriberCode. The statements of a table with code run with the user's search_path, in which
// the text of a check can denote other operators and functions, so only a write tests its rows.
func (t tableBuilder) addChecks(d *definition) {
	for _, row := range d.checks {
		columns, areAllPublished := t.findColumns(row.Columns)
		if !areAllPublished || t.hasCode {
			if len(row.Columns) == 0 {
				t.preventMerging()
			}
			for _, index := range t.findDependencies(row.Columns, d) {
				t.Columns[index].IsRestricted = true
			}
			continue
		}
		kind := Validate
		if row.IsIndexRow {
			kind = ValidateIndexRow
		}
		if t.checks == nil {
			t.checks = map[OperationKind][]string{}
		}
		t.checks[kind] = append(t.checks[kind], row.Expression)
		for _, index := range columns {
			t.Columns[index].Validations |= kind
		}
	}
}

// HasChecks reports whether Validate evaluates anything. A constraint such as CHECK (false) reads no column.
func (t *Table) HasChecks() bool { return len(t.checks[Validate]) > 0 }

// buildValidate evaluates the CHECK constraints on values with the scale and collation of their columns.
func (b *builder) buildValidate() string {
	values := make([]string, len(b.Columns))
	for index, column := range b.Columns {
		values[index] = b.newValues[index] + "::" + column.storedType + column.collation + " AS " + column.name
	}
	cause := "a row violates a CHECK constraint"
	if b.shape.kinds == ValidateIndexRow {
		cause = "an index row may be too large"
	}
	return fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s) t WHERE NOT (%s)",
		b.formatRaise(cause), strings.Join(values, ", "), b.getSource(), strings.Join(b.checks[b.shape.kinds], " AND "))
}

func (b *builder) buildUniqueProbe() string {
	var conditions []string
	for _, key := range b.OtherUniqueKeys {
		conditions = append(conditions, fmt.Sprintf("EXISTS (SELECT FROM %s t WHERE %s AND (%s) IS NOT TRUE OFFSET 0)",
			b.name, b.getDuplicateCondition(&key, b.newValues), b.getKeyCondition()))
	}
	return "SELECT " + b.formatRaise("another row has a unique value") + " FROM " + b.getSource() + " WHERE " + strings.Join(conditions, " OR ")
}
