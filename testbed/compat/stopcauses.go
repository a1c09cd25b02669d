package compat

import (
	"regexp"
	"slices"
	"strings"

	"pgfanout/testbed/topology"
)

// stopCause is what a case must have for a stop whose error contains fragment.
type stopCause struct {
	fragment string
	// hasObject tests for the subscriber's object that the stop protects. It is nil if there is none.
	hasObject func(s *script, subscription string) bool
	// statementPatterns must each match a statement of the case.
	statementPatterns []string
}

const (
	// departurePattern matches the statements that remove a table from a slice. DROP TABLE is also a clause of ALTER PUBLICATION.
	departurePattern  = "DROP TABLE|SET UNLOGGED|SET SCHEMA"
	rewritePattern    = `" TYPE |random\(\) < 2`
	columnListPattern = `ADD TABLE .*" \("`
	resyncFragment    = "a resync cannot tell whether their keys"
	filteredName      = "filtered" // the subscription that has column lists
)

var stopCauses = []stopCause{
	{"TOAST", nil, []string{`ALTER PUBLICATION .* WHERE \(`, "UPDATE "}},
	{"is not empty on the subscriber", nil, []string{"TACH PARTITION"}},
	{"has no key by which", (*script).hasUnpublishedValues, []string{departurePattern + "|" + rewritePattern + "|TACH PARTITION"}},
	{"would lose the values", (*script).hasOwnTables, []string{"DETACH PARTITION|SET UNLOGGED"}},
	{"has also changed keys", (*script).hasUnpublishedValues, []string{rewritePattern + "|SET LOGGED", "UPDATE "}},
	{"subscriber's own type", (*script).hasOwnTables, []string{"ALTER TYPE"}}, // of a table or column that is prepared, but not published
	{"may have exchanged the keys", (*script).hasOwnTables, []string{rewritePattern}},
	{"keys may have changed while it was unlogged", (*script).hasOwnTables, []string{"SET UNLOGGED"}},
	{"another table of the publisher has taken its name", (*script).hasDepartedWithValues, nil},
	{"let them fire for every row", (*script).hasReplicaTrigger, []string{rewritePattern + "|SET LOGGED"}},
	{resyncFragment, (*script).hasLocalValues, []string{"UPDATE |DELETE |TRUNCATE "}},
}

func (s *script) hasOwnTables(string) bool { return s.hasOwnSubscriberTables }

func (s *script) hasReplicaTrigger(subscription string) bool {
	return strings.Contains(s.subscriberSchemas[slices.Index(subscriptionNames[:], subscription)], "REPLICA TRIGGER")
}

// hasLocalValues reports whether the subscriber's own tables have a default that fills a column which is not published.
func (s *script) hasLocalValues(subscription string) bool {
	return strings.Contains(s.subscriberSchemas[slices.Index(subscriptionNames[:], subscription)], "received_at") ||
		s.hasOwnSubscriberTables && subscription == filteredName && s.hasStatement(columnListPattern)
}

func (s *script) hasUnpublishedValues(subscription string) bool {
	return s.hasLocalValues(subscription) || s.findColumnRetirement(subscription) >= 0
}

// hasDepartedWithValues reports whether a table can have left the slice after it had got unpublished values.
func (s *script) hasDepartedWithValues(subscription string) bool {
	index := s.findColumnRetirement(subscription)
	if s.hasLocalValues(subscription) {
		index = 0
	}
	return index >= 0 && slices.ContainsFunc(s.log[index:], regexp.MustCompile(departurePattern).MatchString)
}

// findColumnRetirement returns the index in log of the first statement that can retire a column, or -1. The first creates the schema.
func (s *script) findColumnRetirement(subscription string) int {
	pattern := "DROP COLUMN"
	if subscription == filteredName {
		pattern += "|" + columnListPattern
	}
	if index := slices.IndexFunc(s.log[1:], regexp.MustCompile(pattern).MatchString); index >= 0 {
		return index + 1
	}
	return -1
}

func (s *script) hasStatement(pattern string) bool {
	return slices.ContainsFunc(s.log, regexp.MustCompile(pattern).MatchString)
}

// isExplainedByCase reports whether stop is one of stopCauses, and names a case that has its cause.
func (r *round) isExplainedByCase(stop topology.SubscriptionStatus) bool {
	if strings.Contains(stop.Error, resyncFragment) && !r.hasPendingResync {
		return false
	}
	return slices.ContainsFunc(stopCauses, func(cause stopCause) bool {
		return strings.Contains(stop.Error, cause.fragment) && slices.ContainsFunc(r.scripts, func(s *script) bool {
			return caseIndexPattern.FindString(s.namespace) == caseIndexPattern.FindString(stop.Error) && (cause.hasObject == nil || cause.hasObject(s, stop.Name)) &&
				!slices.ContainsFunc(cause.statementPatterns, func(pattern string) bool { return !s.hasStatement(pattern) })
		})
	})
}
