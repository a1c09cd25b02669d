package ddl

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// PostgreSQL's own rewrite of a table fires no trigger and tests no NOT VALID constraint. The DELETE and the INSERT
// that replace the rows on a subscriber would.

// Suspension has the statements that surround such a write. They are empty if the table needs none.
type Suspension struct {
	StartSQL, EndSQL string
	Columns          []string // that the constraints read, or that the UPDATE and DELETE triggers may read
	MayChangeRows    bool     // one of the triggers precedes the INSERT or DELETE of a row, or may access any column through a query or a call
}

const memberSQL = `WITH RECURSIVE members (member) AS (
	SELECT $1::oid UNION SELECT inhrelid FROM members JOIN pg_partitioned_table ON partrelid = member JOIN pg_inherits ON inhparent = member)`

// indirectAccessSQL is the condition that the function p in language l may read or write the table $1 other than through NEW and OLD.
// It is false only for PL/pgSQL without EXECUTE that names no user-defined function, no table of the hierarchy, and no relation
// with a rule or a trigger that fires. The server records no dependencies of such a function.
const indirectAccessSQL = `(lanname <> 'plpgsql' OR (SELECT 'execute' = ANY (words) OR prosrc ~* 'u&"' OR EXISTS (SELECT FROM (
		SELECT proname FROM pg_proc WHERE oid >= 16384 AND prorettype <> 'trigger'::regtype AND NOT (prolang IN (12, 13) AND provolatile = 'i')
		UNION ALL SELECT relname FROM pg_class WHERE oid = ANY (ARRAY(TABLE members UNION SELECT pg_partition_ancestors($1::oid)::oid
			UNION SELECT inhparent FROM pg_inherits WHERE inhrelid = $1 UNION SELECT ev_class FROM pg_rewrite WHERE ev_class >= 16384
			UNION SELECT tgrelid FROM pg_trigger WHERE tgenabled IN ('R', 'A')))) objects (name)
		WHERE array_remove(regexp_split_to_array(lower(name), '\W+'), '') <@ words) FROM regexp_split_to_array(lower(prosrc), '\W+') words))`

// The bits 1, 2, 4, 8 and 16 of tgtype are FOR EACH ROW, BEFORE, INSERT, DELETE and UPDATE.
const triggerSuspensionSQL = memberSQL + `
SELECT coalesce(string_agg(format('ALTER TABLE ONLY %s.%I DISABLE TRIGGER %I', relnamespace::regnamespace, relname, tgname), '; '), ''),
	coalesce(string_agg(format('ALTER TABLE ONLY %s.%I ENABLE %s TRIGGER %I', relnamespace::regnamespace, relname,
		CASE tgenabled WHEN 'R' THEN 'REPLICA' ELSE 'ALWAYS' END, tgname), '; '), ''),
	ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = $1 AND (strpos(lower(string_agg(prosrc, ' ') FILTER (WHERE tgtype::int & 24 <> 0)), lower(attname)) > 0
		OR bool_or(lanname <> 'plpgsql' OR prosrc ~* '(?<!return\s+)\m(new|old)\M(?!\.[^*])' OR num_nonnulls(tgoldtable, tgnewtable, tgqual) > 0)
			FILTER (WHERE tgtype::int & 24 <> 0))),
	bool_or(tgtype::int & 3 = 3 AND tgtype::int & 12 <> 0 OR ` + indirectAccessSQL + `) IS TRUE
FROM members JOIN pg_class c ON c.oid = member JOIN pg_trigger ON tgrelid = member JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
WHERE tgenabled IN ('R', 'A') AND tgtype::int & 28 <> 0`

// An inherited constraint is dropped in the ancestor that defines it.
const constraintSuspensionSQL = memberSQL + `,
holders (holder, name) AS (
	SELECT conrelid, conname FROM members JOIN pg_constraint ON conrelid = member WHERE contype IN ('c', 'n') AND NOT convalidated
	UNION SELECT inhparent, name FROM holders JOIN pg_inherits ON inhrelid = holder),
unvalidated AS (SELECT n.*, format('%s.%I', relnamespace::regnamespace, relname) AS table_name
	FROM holders JOIN pg_constraint n ON (conrelid, conname) = (holder, name) JOIN pg_class c ON c.oid = holder WHERE coninhcount = 0)
SELECT coalesce(string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I', table_name, conname), '; '), ''),
	coalesce(string_agg(concat(format('ALTER TABLE %s ADD CONSTRAINT %I %s', table_name, conname, pg_get_constraintdef(oid)),
		format('; COMMENT ON CONSTRAINT %I ON %s IS ', conname, table_name) || quote_literal(obj_description(oid, 'pg_constraint'))), '; '), ''),
	ARRAY(SELECT attname::text FROM unvalidated JOIN pg_attribute ON attrelid = conrelid AND (attnum = ANY (conkey) OR 0::int2 = ANY (conkey))), false
FROM unvalidated`

// ReadTriggerSuspension returns the Suspension of the INSERT, UPDATE and DELETE triggers that the applier fires on a table or its partitions.
func ReadTriggerSuspension(ctx context.Context, conn *pgx.Conn, table pg.OID) (Suspension, error) {
	rows, _ := conn.Query(ctx, triggerSuspensionSQL, table) // CollectOneRow returns the error
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[Suspension])
}

// ReadConstraintSuspension returns the Suspension of the NOT VALID constraints that test a table's new rows.
func ReadConstraintSuspension(ctx context.Context, conn *pgx.Conn, table pg.OID) (Suspension, error) {
	rows, _ := conn.Query(ctx, constraintSuspensionSQL, table) // CollectOneRow returns the error
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[Suspension])
}

// ListRewrittenColumns returns the published columns that the rows have both before and after a rewrite.
func (t *Table) ListRewrittenColumns(change *schema.TableChange, includesConverted bool) (names []string) {
	for _, after := range change.After.Table.Columns {
		if !t.lacksPreviousValues(change, after) && (includesConverted || !isConverted(change, after)) {
			names = append(names, after.Name)
		}
	}
	return names
}

// SelectColumns returns those of names that s.Columns has.
func (s Suspension) SelectColumns(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(s.Columns, name) })
}

// CompareRows reports whether two versions of the table's rows, given as SQL, are equal in the named columns of change.
func (t *Table) CompareRows(ctx context.Context, conn *pgx.Conn, change *schema.TableChange, first, second string, columns []string) (areEqual bool, err error) {
	differences := formatCountComparison(t.formatComparedDigest(change, columns), first, second, "<>")
	err = conn.QueryRow(ctx, "SELECT NOT EXISTS ("+differences+")", pgx.QueryExecModeDescribeExec).Scan(&areEqual)
	return areEqual, err
}

func (t *Table) formatComparedDigest(change *schema.TableChange, columns []string) string {
	return pg.FormatRowDigest(joinFormatted(columns, ", ", func(name string) string {
		return formatComparedValue(t.FindColumn(name), change.After.Table.Columns[change.After.Table.FindColumn(name)])
	}))
}

// RowChanges describes the changes of a transaction that only the new rows of its rewrite show.
type RowChanges struct {
	UpdatedColumns []int16 // as in schema.TableChange
	HasInserts     bool
}

// listGroupColumns returns columns by whose values a transaction without inserts cannot have added a row to any group: the key if the
// transaction has kept that, and otherwise all columns that it has kept. The subscriber's triggers can have changed only other columns than the key.
func (t *Table) listGroupColumns(change *schema.TableChange, updatedColumns []int16, mayTriggersChangeRows bool) (names []string) {
	mayHaveChanged := func(column schema.Column) bool {
		return t.lacksPreviousValues(change, column) || mayBeConverted(change, column) || slices.Contains(updatedColumns, column.Number)
	}
	columns := t.listKeyColumns(change)
	if !mayTriggersChangeRows && (columns == nil || slices.ContainsFunc(columns, mayHaveChanged)) {
		columns = change.After.Table.Columns
	}
	for _, column := range columns {
		if !mayHaveChanged(column) {
			names = append(names, column.Name)
		}
	}
	return names
}

// FormatSurplusRows returns the text after FROM that selects each row t of previous which may have no later version in staged.
// Those are the rows without an equal new row, except in a group of listGroupColumns that has provably lost no row.
func (t *Table) FormatSurplusRows(change *schema.TableChange, previous, staged string, rowChanges RowChanges, mayTriggersChangeRows bool) string {
	content := t.formatComparedDigest(change, t.ListRewrittenColumns(change, true))
	hasNoEqualRow := content + " IN (" + formatCountComparison(content, previous, staged, ">") + ")"
	if rowChanges.HasInserts || change.Rewrite.WasUnlogged { // an inserted row can take the place of a local row in every count
		return previous + " t WHERE " + hasNoEqualRow
	}
	group := t.formatComparedDigest(change, t.listGroupColumns(change, rowChanges.UpdatedColumns, mayTriggersChangeRows))
	// EXISTS omits the second comparison if no group has lost a row.
	return "(WITH surplus AS MATERIALIZED (" + formatCountComparison(group, previous, staged, ">") + ") SELECT * FROM " + previous +
		" WHERE EXISTS (TABLE surplus) AND " + group + " IN (TABLE surplus) AND " + hasNoEqualRow + ") t"
}

// formatCountComparison returns a query for the values of digest whose row counts in first and in second satisfy operator.
func formatCountComparison(digest, first, second, operator string) string {
	return "SELECT digest FROM (SELECT " + digest + ", 1 FROM " + first + " UNION ALL SELECT " + digest + ", -1 FROM " + second +
		") versions (digest, sign) GROUP BY digest HAVING sum(sign) " + operator + " 0"
}
