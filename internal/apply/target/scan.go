package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

const (
	// minScanRowCount is the number of rows from which a statement chooses between its index and a scan. Fewer
	// searches cost at most a few scans.
	minScanRowCount = 16
	// probeRowCount is the number of rows whose index entries buildAdaptiveSource counts.
	probeRowCount = 4
	// minProbeMatchCount is the number of entries for all of them, up to which an index is selective in any table.
	minProbeMatchCount = 256
	// scanBytesPerMatch is the part of a table that a scan reads in the time that a search needs for one index entry.
	scanBytesPerMatch = 64
)

func (t *Table) matchesAllColumns() bool {
	return t.Key == nil && t.Source.Identity == schema.IdentityFull
}

// needsScan reports whether the table is matched by all its columns, and no index can find a row.
func (t *Table) needsScan() bool {
	return t.matchesAllColumns() && !slices.ContainsFunc(t.Columns, func(column Column) bool { return column.isIndexed })
}

// buildAdaptiveSource is buildScanSource for a table with an index, which may be unselective. Statistics can be missing, and do not tell
// which values the rows have. So the statement counts the entries of its first rows, and scans only if those of all rows would cost more.
func (b *builder) buildAdaptiveSource() string {
	rows, conditions := b.getSource(), []string{"true"}
	if b.shape.kinds&Insert != 0 {
		rows += fmt.Sprintf(" WHERE %s <> %d", b.tag, Insert)
	}
	for _, index := range b.matchColumns {
		if column := &b.Columns[index]; strings.ContainsRune(b.shape.nullMatches, rune(index)) {
			conditions = append(conditions, "t."+column.name+" IS NULL")
		} else if column.isSearchable() {
			conditions = append(conditions, column.compareEqual(b.oldValues[index]))
		}
	}
	matches := fmt.Sprintf("SELECT FROM (SELECT * FROM %s LIMIT %d) u, LATERAL (SELECT FROM %s t WHERE %s OFFSET 0) m", rows, probeRowCount, b.name, strings.Join(conditions, " AND "))
	size := "pg_catalog.pg_relation_size(" + pg.QuoteLiteral(b.shape.partition.name) + ")"
	if !b.shape.partition.isLeaf {
		size = "(SELECT pg_catalog.sum(pg_catalog.pg_relation_size(relid)) FROM pg_catalog.pg_partition_tree(" + pg.QuoteLiteral(b.shape.partition.name) + "))"
	}
	return fmt.Sprintf(`(WITH pgfanout_choice AS MATERIALIZED (SELECT CASE WHEN EXISTS (%[1]s OFFSET %[2]d)
			THEN EXISTS (%[1]s OFFSET (SELECT %[3]s * %[4]d / %[5]d / pg_catalog.count(*) FROM %[6]s)) ELSE false END)
		SELECT * FROM %[7]s WHERE (TABLE pgfanout_choice) UNION ALL SELECT * FROM %[8]s WHERE NOT (TABLE pgfanout_choice)) u`,
		matches, minProbeMatchCount, size, probeRowCount, scanBytesPerMatch, rows, b.buildScanSource(), b.buildSearchSource())
}

func (c *Column) isHashable() bool {
	return c.isBytewise && !c.columnType.isExtension("ltree") && !slices.Contains([]pg.OID{datum.MoneyOID, datum.BitOID, datum.VarbitOID}, c.columnType.OID)
}

// buildScanSource returns the row source u with the further columns table_oid and tid. It finds all rows in
// one scan: a hash selects the candidates, which are then sorted together with the old tuples by their text.
// The preference among identical rows is that of buildKeylessLookup, except that any xmax counts as a lock.
func (b *builder) buildScanSource() string {
	var columns, values, hashedColumns, hashedValues []string
	for _, index := range b.matchColumns {
		column := &b.Columns[index]
		columns = append(columns, column.formatPublishedValue())
		values = append(values, b.oldValues[index]+"::"+column.storedType)
		if column.isHashable() {
			hashedColumns = append(hashedColumns, "t."+column.name)
			hashedValues = append(hashedValues, b.oldValues[index])
		}
	}
	formatRow := func(fields []string) string { return "ROW(" + strings.Join(fields, ", ") + ")" }
	return fmt.Sprintf(`(SELECT %[1]s, pg_catalog.unnest(table_oids) AS table_oid, pg_catalog.unnest(tids) AS tid FROM (
		SELECT pg_catalog.array_agg(table_oid ORDER BY number), pg_catalog.array_agg(tid ORDER BY number) FROM (
			SELECT number, pg_catalog.first_value(table_oid) OVER identical, pg_catalog.first_value(tid) OVER identical FROM (
				SELECT pg_catalog.row_number() OVER (), NULL::pg_catalog.oid, NULL::pg_catalog.tid, 4, %[3]s::pg_catalog.text FROM %[2]s
				UNION ALL SELECT NULL, t.tableoid, t.ctid, CASE WHEN `+isOwnRow+` THEN 0 WHEN `+isLockedRow+` THEN 1 WHEN t.xmax = '0' THEN 2 ELSE 3 END,
					%[4]s::pg_catalog.text
				FROM %[5]s t WHERE (pg_catalog.hash_record(%[6]s) IN (SELECT pg_catalog.hash_record(%[7]s) FROM %[2]s)) IS TRUE
			) candidates(number, table_oid, tid, preference, image) WINDOW identical AS (PARTITION BY image COLLATE pg_catalog."C" ORDER BY preference)
		) matches(number, table_oid, tid) WHERE number IS NOT NULL) arrays(table_oids, tids)) u`,
		strings.Join(b.inputs, ", "), b.getSource(), formatRow(values), formatRow(columns), b.name, formatRow(hashedColumns), formatRow(hashedValues))
}
