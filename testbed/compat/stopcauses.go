package compat

import (
	"regexp"
	"slices"
	"strings"

	"pgfanout/testbed/topology"
)

// stopCause is what a table must have for a stop whose error contains fragment.
type stopCause struct {
	fragment string
	// hasObject tests for the subscriber's object that the stop protects. It is nil if there is none.
	hasObject func(*stoppedTable) bool
	// statementPatterns must each match a statement of the current phase. The subscribers have applied all earlier ones.
	statementPatterns []string
}

const (
	// sliceRemovalPattern matches the statements that remove a table from a slice. DROP TABLE is also a clause of ALTER PUBLICATION.
	sliceRemovalPattern = "DROP TABLE|SET UNLOGGED"
	arrivalPattern      = "ADD TABLE|CREATE TABLE|SET LOGGED|ATTACH PARTITION"
	rewritePattern      = `" TYPE |random\(\) < 2`
	columnListPattern   = `ADD TABLE .*" \("`
	resyncFragment      = "a resync cannot tell whether their keys"
	filteredIndex       = 1 // of the subscription that has column lists and row filters
)

var stopCauses = []stopCause{
	{"TOAST", (*stoppedTable).hasRowFilter, []string{"UPDATE "}},
	{"is not empty on the subscriber", (*stoppedTable).hasPartitions, []string{"TACH PARTITION"}},
	{"it has been unpublished, so it has no key by which", (*stoppedTable).hasDepartedWithValues, []string{arrivalPattern}},
	{"has no key by which", (*stoppedTable).hasUnpublishedValues, []string{sliceRemovalPattern + "|" + rewritePattern + "|TACH PARTITION"}},
	{"would lose the values", (*stoppedTable).isSubscriberOwned, []string{"DETACH PARTITION|SET UNLOGGED"}},
	{"has also changed keys", (*stoppedTable).hasUnpublishedValues, []string{rewritePattern + "|SET LOGGED", "UPDATE "}},
	{"subscriber's own type", (*stoppedTable).hasChangedOwnType, nil},
	{"may have exchanged the keys", (*stoppedTable).isSubscriberOwned, []string{rewritePattern}},
	{"keys may have changed while it was unlogged", (*stoppedTable).isSubscriberOwned, []string{"SET UNLOGGED"}},
	{"another table of the publisher has taken its name", (*stoppedTable).hasDepartedWithValues, []string{arrivalPattern}},
	{"has no key by which its changed rows", (*stoppedTable).hasLocalValues, []string{"RENAME VALUE"}}, // a copy replaces labels that are stored as text
	{"let them fire for every row", (*stoppedTable).hasReplicaTrigger, []string{rewritePattern + "|SET LOGGED"}},
	{resyncFragment, (*stoppedTable).hasLocalValues, nil},
}

// executedStatement is a statement that has succeeded on the publisher.
type executedStatement struct {
	sql   string
	table *table // nil if it can affect every table of its case
	phase int    // 0 for the creation of the schema
}

var multiTablePattern = regexp.MustCompile(`^(TRUNCATE .*, |ALTER PUBLICATION schemas |ALTER TYPE )`)

// stoppedTable is a table of a case at which a subscription has stopped.
type stoppedTable struct {
	script          *script
	table           *table
	subscriberIndex int
}

func (t *stoppedTable) isSubscriberOwned() bool { return t.script.hasOwnSubscriberTables }

func (t *stoppedTable) hasPartitions() bool { return t.table.isPartitioned }

func (t *stoppedTable) hasChangedOwnType() bool {
	return t.isSubscriberOwned() && t.findStatement("ALTER TYPE", 0, 0) >= 0
}

func (t *stoppedTable) hasRowFilter() bool {
	return t.subscriberIndex == filteredIndex && t.findStatement(`ALTER PUBLICATION .* WHERE \(`, 0, 0) >= 0
}

func (t *stoppedTable) hasReplicaTrigger() bool {
	return strings.Contains(t.table.subscriberSQL[t.subscriberIndex], "REPLICA TRIGGER")
}

// hasLocalValues reports whether the subscriber's own table has a default that fills a column which is not published.
func (t *stoppedTable) hasLocalValues() bool {
	return strings.Contains(t.table.subscriberSQL[t.subscriberIndex], "received_at")
}

func (t *stoppedTable) hasUnpublishedValues() bool {
	return t.hasLocalValues() || t.findColumnRetirement() >= 0
}

// hasDepartedWithValues reports whether the table can have left the slice after it had got unpublished values.
func (t *stoppedTable) hasDepartedWithValues() bool {
	index := t.findColumnRetirement()
	if t.hasLocalValues() {
		index = 0
	}
	return index >= 0 && t.findStatement(sliceRemovalPattern, index, 0) >= 0
}

// findColumnRetirement returns the index of the first statement that can retire a column, or -1.
func (t *stoppedTable) findColumnRetirement() int {
	pattern := "DROP COLUMN"
	if t.subscriberIndex == filteredIndex {
		pattern += "|" + columnListPattern
	}
	return t.findStatement(pattern, 0, 1)
}

// findStatement returns the index of the table's first statement from minIndex and minPhase on that matches pattern, or -1.
func (t *stoppedTable) findStatement(pattern string, minIndex, minPhase int) int {
	compiled := regexp.MustCompile(pattern)
	for index, statement := range t.script.statements {
		if index >= minIndex && statement.phase >= minPhase && (statement.table == nil || statement.table == t.table) && compiled.MatchString(statement.sql) {
			return index
		}
	}
	return -1
}

func (t *stoppedTable) hasCause(cause stopCause) bool {
	return (cause.hasObject == nil || cause.hasObject(t)) &&
		!slices.ContainsFunc(cause.statementPatterns, func(pattern string) bool { return t.findStatement(pattern, 0, t.script.phase) < 0 })
}

// listStoppedTables returns the table that stop names, or all tables of its case if it names only a type.
func (r *round) listStoppedTables(stop topology.SubscriptionStatus) (tables []*stoppedTable) {
	name := stop.Failure.Table.Name
	for _, s := range r.scripts {
		for _, t := range s.tables {
			if caseIndexPattern.FindString(s.namespace) == caseIndexPattern.FindString(stop.Error) &&
				(name == "" || strings.HasPrefix(name, t.names[0]) || strings.HasPrefix(name, t.names[1])) {
				tables = append(tables, &stoppedTable{s, t, slices.Index(subscriptionNames[:], stop.Name)})
			}
		}
	}
	return tables
}

// isExplainedByCase reports whether stop is one of stopCauses, and names a table that has its cause.
func (r *round) isExplainedByCase(stop topology.SubscriptionStatus) bool {
	if strings.Contains(stop.Error, resyncFragment) && !r.hasPendingResync {
		return false
	}
	return slices.ContainsFunc(stopCauses, func(cause stopCause) bool {
		return strings.Contains(stop.Error, cause.fragment) && slices.ContainsFunc(r.listStoppedTables(stop), func(t *stoppedTable) bool { return t.hasCause(cause) })
	})
}
