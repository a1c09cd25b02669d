package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// A statement finds its table and types by name. A schema is untrusted if its owner lacks the applier's privileges: that role can drop any
// object in it, or rename the schema, and give the name to an object with its own code. So a statement that runs outside an executor
// proves that its names denote the objects of the model, if any of those is in an untrusted schema (store/functions/names.sql):
//
//   - A query, a row change or a COPY ends with a name guard. The server evaluates that literal after it has resolved the names and locked the
//     table, and before it plans or executes anything. A prepared statement pays for it only when it is analyzed.
//   - Any other statement has no place for a literal, and follows pgfanout.lock_names.

// relationCatalogOID is the OID of pg_class.
const relationCatalogOID = 1259

// hasNameGuardSQL is false if a command examines a subscriber whose applier is of an earlier release.
const hasNameGuardSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_type WHERE typname = 'name_guard'
  AND typnamespace = (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = 'pgfanout' AND pg_catalog.has_schema_privilege(oid, 'USAGE')))`

// dependenciesSQL is a recursive CTE of the objects that the table $1, its defaults, its CHECK constraints and its indexes use.
const dependenciesSQL = `dependencies AS (
  SELECT refclassid, refobjid FROM (SELECT 'pg_class'::regclass::oid, $1::oid UNION ALL SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = $1
      UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = $1 AND contype = 'c' UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = $1) own (class, id),
    LATERAL (SELECT refclassid, refobjid FROM pg_depend WHERE classid = class AND objid = id OFFSET 0) referenced
  UNION SELECT referenced.* FROM dependencies d,
    LATERAL (SELECT refclassid, refobjid FROM pg_depend WHERE classid = d.refclassid AND objid = d.refobjid AND d.refclassid <> 'pg_class'::regclass OFFSET 0) referenced
)`

// nameDescriptionsSQL has the parameters of columnsSQL. It describes the untrusted schemas and, if there is one, the objects other than
// relations that a statement can name.
const nameDescriptionsSQL = `WITH RECURSIVE ` + dependenciesSQL + `, schemas (schema_oid) AS (
  SELECT refobjid FROM dependencies WHERE refclassid = 'pg_namespace'::regclass UNION SELECT relnamespace FROM pg_class WHERE oid = ANY ($2)
), untrusted AS MATERIALIZED (
  SELECT description FROM schemas, pgfanout.describe_untrusted_schema(schema_oid) description WHERE description IS NOT NULL
)
TABLE untrusted UNION ALL SELECT concat(refclassid, ' ', refobjid) FROM dependencies
WHERE refclassid IN ('pg_type'::regclass, 'pg_proc'::regclass, 'pg_operator'::regclass) AND EXISTS (TABLE untrusted)`

type nameDescriptionRow struct{ Description string }

// needsNameGuard reports whether a statement can name an object in an untrusted schema. The result of Locate has no definition.
func (t *Table) needsNameGuard() bool {
	return t.definition != nil && len(t.definition.nameDescriptions) > 0
}

// formatDescriptions returns an array literal with the table's nameDescriptions, and one for each of relations.
func (t *Table) formatDescriptions(relations ...pg.OID) string {
	var descriptions []string
	for _, row := range t.definition.nameDescriptions {
		descriptions = append(descriptions, row.Description)
	}
	for _, relation := range slices.Compact(relations) {
		descriptions = append(descriptions, fmt.Sprintf("%d %d", relationCatalogOID, relation))
	}
	return `'{"` + strings.Join(descriptions, `","`) + `"}'`
}

// formatNameGuard returns a condition that the planner reduces to true. relation is the table or the partition that the statement names.
func (t *Table) formatNameGuard(relation pg.OID) string {
	return "(" + t.formatDescriptions(t.OID, relation) + "::pgfanout.name_guard[] IS NOT NULL)"
}

// appendNameGuard puts the guard into the clause of sql that the server analyzes last. The planner removes that clause.
func (b *builder) appendNameGuard(sql string) string {
	switch {
	case b.IsConfined() || !b.needsNameGuard():
		return sql
	case strings.HasPrefix(sql, "MERGE "):
		return sql + " WHEN NOT MATCHED AND NOT " + b.formatNameGuard(b.shape.partition.oid) + " THEN DO NOTHING"
	default:
		return sql + " OFFSET CASE WHEN " + b.formatNameGuard(b.shape.partition.oid) + " THEN 0 END"
	}
}

// FormatUnconfined returns a statement that runs sql, which names the table, as the applier's role.
func (t *Table) FormatUnconfined(sql string) string { return t.formatWithLockedNames(sql, false) }

func (t *Table) formatWithLockedNames(sql string, hasResult bool) string {
	if !t.needsNameGuard() {
		return sql
	}
	return fmt.Sprintf("SELECT pgfanout.execute_with_locked_names('%d', %s, %s, %t)", t.OID, t.formatDescriptions(), pg.QuoteLiteral(sql), hasResult)
}

// formatNameLock returns the statement after which any statement of the transaction may name the table. It requires needsNameGuard.
func (t *Table) formatNameLock() string {
	return fmt.Sprintf("SELECT pgfanout.lock_names('%d', %s)", t.OID, t.formatDescriptions())
}

// lockNames precedes a statement without a name guard.
func (w *Writer) lockNames(t *Table) {
	if t.needsNameGuard() {
		w.Conn.Queue(t.formatNameLock())
	}
}
