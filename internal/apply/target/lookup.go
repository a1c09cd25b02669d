package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/format/schema"
)

const (
	isOwnRow    = "t.xmin = pg_catalog.pg_current_xact_id()::pg_catalog.xid"
	isLockedRow = "t.xmax = pg_catalog.pg_current_xact_id()::pg_catalog.xid"
)

// isSearchable reports whether a plain condition on the column selects index entries or partitions.
func (c *Column) isSearchable() bool { return c.isIndexed || c.isPartitionKey }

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

// buildBackwardLookup returns an expression for the ctid of the row that getKeyCondition matches, by a backward scan of the index of Key.
// No other index yields that order, whatever the statistics say. The scan visits the versions of a key from
// the highest ctid, which is usually the newest, and stops at the visible one. The planner would drop a column
// that equals a value from ORDER BY, but not one that is compared by ANY or by a range.
func (b *builder) buildBackwardLookup() string {
	var conditions, order []string
	for position, index := range b.Key {
		column := &b.Columns[index]
		value := b.oldValues[index]
		switch {
		case position == 0 && !column.isArray:
			conditions = append(conditions, column.compareEqual("ANY (ARRAY["+value+"])"))
		case position > 0 && position < len(b.Key)-1 && !b.keyIndex.needsFullOrder:
			conditions = append(conditions, column.compareEqual(value))
			continue
		default:
			conditions = append(conditions, column.compareWith(">=", value), column.compareWith("<=", value))
		}
		direction := " DESC"
		if b.keyIndex.options[position]&optionDescending != 0 {
			direction = " ASC"
		}
		if b.keyIndex.options[position]&optionNullsFirst != 0 {
			direction += " NULLS LAST"
		} else {
			direction += " NULLS FIRST"
		}
		order = append(order, "t."+column.name+direction)
	}
	lookup := fmt.Sprintf("(SELECT t.ctid FROM %s t WHERE %s ORDER BY %s LIMIT 1)", b.name, strings.Join(conditions, " AND "), strings.Join(order, ", "))
	if b.shape.usesHints {
		return b.buildHintedLookup(lookup)
	}
	return lookup
}

// getTIDCondition matches the same row as getKeyCondition, given the result of buildBackwardLookup.
func (b *builder) getTIDCondition(tid string) string {
	condition := "t.ctid = " + tid
	switch {
	case !b.shape.partition.isLeaf:
		// Each partition has its own ctids. The key contains the partition key, and so selects one.
		return condition + " AND " + b.getKeyCondition()
	case b.Source.Bound != nil || len(b.Key) < len(b.matchColumns):
		return condition + " AND (" + b.getKeyCondition() + ") IS TRUE"
	default:
		return condition
	}
}

// getIdenticalCondition matches the rows t whose match columns are identical to the old values. Equality
// does not suffice, because the subscriber's operator can equate values that the publisher's does not.
// It rejects most rows, though, before their text is computed.
func (b *builder) getIdenticalCondition() string {
	conditions := []string{"true"}
	if b.shape.kinds&Insert != 0 {
		conditions[0] = fmt.Sprintf("%s <> %d", b.tag, Insert)
	}
	if b.Source.Bound != nil {
		conditions = append(conditions, b.getBoundCondition())
	}
	var textConditions []string
	for _, index := range b.matchColumns {
		column := &b.Columns[index]
		value := b.oldValues[index]
		switch {
		case strings.ContainsRune(b.shape.nullMatches, rune(index)):
			conditions = append(conditions, "t."+column.name+" IS NULL")
		case !column.columnType.hasEquality():
		case column.isSearchable() || b.Source.Identity == schema.IdentityKey:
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
			" HAVING CASE WHEN pg_catalog.count(*) > 1 THEN " + b.formatRaise(causeAmbiguousRow) + " ELSE true END"
	}
	// Identical rows are interchangeable, except for their locks. If this transaction is prepared, it must
	// lock no more committed rows than on the publisher, so its own rows come first. Another prepared
	// transaction can have locked some rows, so a wait for a lock comes last.
	candidates := "SELECT t.tableoid, t.ctid " + matches
	var queries []string
	if b.shape.mayMatchOwnRow {
		queries = append(queries, candidates+" AND "+isOwnRow+" LIMIT 1")
	}
	if b.shape.isLocked {
		queries = append(queries, candidates+" AND "+isLockedRow+" LIMIT 1")
	}
	queries = append(queries, "SELECT * FROM ("+candidates+" LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED) unlocked")
	if b.shape.kinds == lockRow {
		queries = append(queries, candidates+" LIMIT 1")
	}
	return "SELECT * FROM ((" + strings.Join(queries, ") UNION ALL (") + ")) candidate LIMIT 1"
}

// getBoundCondition returns the bound of the publisher's partition. That compares text in the collation "C", which
// selects no partition of the subscriber, so a list is repeated in the column's own collation.
func (b *builder) getBoundCondition() string {
	condition := b.Source.Bound.FormatCondition("t.")
	for _, term := range b.Source.Bound.Terms {
		if term.Values.Strategy == schema.PartitionByList && !term.IsNegated && term.Columns[0].Encoding != "" {
			term.Columns = []schema.BoundColumn{{Name: term.Columns[0].Name, TypeName: term.Columns[0].TypeName}}
			condition += " AND " + (&schema.Bound{Terms: []schema.BoundTerm{term}}).FormatCondition("t.")
		}
	}
	return condition
}

// getPruningConditions returns the further conjuncts that select the partition of a row which is found by its ctid.
func (b *builder) getPruningConditions() (conditions string) {
	if b.Source.Bound != nil && !b.shape.partition.isLeaf {
		conditions = " AND " + b.getBoundCondition()
	}
	for _, index := range b.matchColumns {
		switch column := &b.Columns[index]; {
		case !column.isPartitionKey || b.shape.partition.isLeaf:
		case strings.ContainsRune(b.shape.nullMatches, rune(index)):
			conditions += " AND t." + column.name + " IS NULL"
		default:
			conditions += " AND " + column.compareEqual(b.oldValues[index])
		}
	}
	return conditions
}

// getRowCondition matches one row t, or none, in a statement for a single row.
func (b *builder) getRowCondition() string {
	switch {
	case b.Key == nil:
		return "(t.tableoid, t.ctid) = (" + b.buildKeylessLookup() + ")" + b.getPruningConditions()
	case b.shape.isBackward:
		return b.getTIDCondition(b.buildBackwardLookup())
	default:
		return b.getKeyCondition()
	}
}

// buildSearchSource returns the row source u, joined with the table_oid and tid that buildKeylessLookup finds for each row.
func (b *builder) buildSearchSource() string {
	return b.getSource() + " LEFT JOIN LATERAL (" + b.buildKeylessLookup() + ") m(table_oid, tid) ON true"
}

// getMergeJoin returns the source of a MERGE and its join condition.
func (b *builder) getMergeJoin() (source, condition string) {
	switch {
	case b.needsScan() && !b.shape.isSingleRow || b.shape.mayScan:
		condition = "t.ctid = u.tid AND t.tableoid = u.table_oid"
		if b.shape.kinds&Insert != 0 {
			condition += fmt.Sprintf(" AND %s <> %d", b.tag, Insert)
		}
		if b.needsScan() {
			return b.buildScanSource(), condition
		}
		return b.buildAdaptiveSource(), condition + b.getPruningConditions()
	case b.Key == nil:
		return b.buildSearchSource(), "t.ctid = m.tid AND t.tableoid = m.table_oid" + b.getPruningConditions()
	case b.shape.reportsTIDs:
		return b.buildReportingSource(b.buildBackwardLookup()), b.getTIDCondition("u.tid")
	default:
		return b.getSource(), b.getRowCondition()
	}
}
