package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// needsScan reports whether the table is matched by all its columns, and no index can find a row.
func (t *Table) needsScan() bool {
	return t.Key == nil && t.Source.Identity == schema.IdentityFull && !slices.ContainsFunc(t.Columns, func(column Column) bool { return column.isIndexed })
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
