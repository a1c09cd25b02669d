package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/format/schema"
)

const (
	isOwnRow = "t.xmin = pg_catalog.pg_current_xact_id()::pg_catalog.xid"

	raiseMissingRow   = "pgfanout.raise_conflict('the row does not exist')"
	raiseAmbiguousRow = "pgfanout.raise_conflict('several rows have this replica identity; if they belong to different partitions " +
		"of the publisher, give those a replica identity that includes the partition key')"
)

func (b *builder) getKeyCondition() string {
	conditions := make([]string, len(b.matchColumns))
	for position, index := range b.matchColumns {
		conditions[position] = b.Columns[index].compareEqual(b.oldValues[index])
	}
	if bound := b.Source.Bound; bound != nil {
		conditions = append(conditions, bound.FormatCondition("t.")+" IS TRUE") // selects no index
	}
	return strings.Join(conditions, " AND ")
}

// getNewestVersionCondition matches the same row as getKeyCondition, but visits the versions of a key
// from the highest ctid, which is usually the newest, and stops at the visible one. ANY keeps the
// planner from discarding the ORDER BY, as it does for a column that equals a value.
func (b *builder) getNewestVersionCondition() string {
	first := &b.Columns[b.Key[0]]
	conditions := make([]string, len(b.matchColumns))
	for position, index := range b.matchColumns {
		value := b.oldValues[index]
		if index == b.Key[0] {
			value = "ANY (ARRAY[" + value + "])"
		}
		conditions[position] = b.Columns[index].compareEqual(value)
	}
	condition := fmt.Sprintf("t.ctid = (SELECT t.ctid FROM %s t WHERE %s ORDER BY t.%s DESC LIMIT 1)", b.name, strings.Join(conditions, " AND "), first.name)
	if b.definition.relation.IsPartitioned || b.Source.Bound != nil {
		// Each partition has its own ctids. The key contains the partition key, and so selects one.
		return b.getKeyCondition() + " AND " + condition
	}
	return condition
}

// getIdenticalCondition matches the rows t whose match columns are identical to the old values. Equality
// does not suffice, because the subscriber's operator can equate values that the publisher's does not.
// It rejects most rows, though, before their text is computed.
func (b *builder) getIdenticalCondition() string {
	conditions := []string{"true"}
	if b.shape.kinds&Insert != 0 {
		conditions[0] = fmt.Sprintf("%s <> %d", b.kind, Insert)
	}
	if bound := b.Source.Bound; bound != nil {
		conditions = append(conditions, bound.FormatCondition("t."))
	}
	var textConditions []string
	for _, index := range b.matchColumns {
		column := &b.Columns[index]
		value := b.oldValues[index]
		switch {
		case slices.Contains(b.shape.nullMatches, index):
			conditions = append(conditions, "t."+column.name+" IS NULL")
		case !column.columnType.hasEquality():
		case column.isIndexed || b.Source.Identity == schema.IdentityKey:
			conditions = append(conditions, column.compareEqual(value))
		default:
			conditions = append(conditions, fmt.Sprintf("coalesce(%s, t.%s IS NULL AND %s IS NULL)", column.compareEqual(value), column.name, value))
		}
		if !column.isBytewise {
			textConditions = append(textConditions, column.compareText(value))
		}
	}
	return strings.Join(append(conditions, textConditions...), " AND ")
}

// buildKeylessLookup returns a query for the tableoid and ctid of the row to change in a table without Key.
func (b *builder) buildKeylessLookup() string {
	matches := fmt.Sprintf("FROM %s t WHERE %s", b.name, b.getIdenticalCondition())
	if b.Source.Identity == schema.IdentityKey {
		// The key is unique only within a partition whose bound is unknown, or the subscriber has a row of its own.
		return "SELECT pg_catalog.min(t.tableoid), pg_catalog.min(t.ctid) " + matches +
			" HAVING CASE WHEN pg_catalog.count(*) > 1 THEN " + raiseAmbiguousRow + " ELSE true END"
	}
	// Identical rows are interchangeable, except for their locks. If this transaction is prepared, it must
	// lock no more committed rows than on the publisher, so its own rows come first. Another prepared
	// transaction can have locked some rows, so a wait for a lock comes last.
	candidates := "SELECT t.tableoid, t.ctid " + matches
	var queries []string
	if b.shape.mayMatchOwnRow {
		queries = append(queries, candidates+" AND "+isOwnRow+" LIMIT 1")
	}
	queries = append(queries, "SELECT * FROM ("+candidates+" LIMIT 1 FOR UPDATE SKIP LOCKED) unlocked")
	if b.shape.isRowByRow {
		queries = append(queries, candidates+" LIMIT 1")
	}
	return "SELECT * FROM ((" + strings.Join(queries, ") UNION ALL (") + ")) candidate LIMIT 1"
}

// getRowCondition matches one row t, or none, in a statement for a single row.
func (b *builder) getRowCondition() string {
	if b.Key != nil {
		return b.getKeyCondition()
	}
	return "(t.tableoid, t.ctid) = (" + b.buildKeylessLookup() + ")"
}

// getMergeJoin returns the source of a MERGE and its join condition.
func (b *builder) getMergeJoin() (source, condition string) {
	switch {
	case b.Key == nil:
		return b.getSource() + " LEFT JOIN LATERAL (" + b.buildKeylessLookup() + ") m(table_oid, tid) ON true", "t.ctid = m.tid AND t.tableoid = m.table_oid"
	case b.shape.isBackward:
		return b.getSource(), b.getNewestVersionCondition()
	default:
		return b.getSource(), b.getKeyCondition()
	}
}
