package compat

import (
	"regexp"
	"slices"
	"strings"
)

// stopCause is what a case must have for a stop whose error contains fragment.
type stopCause struct {
	fragment string
	// hasObject tests for the subscriber's object that the stop protects. It is nil if there is none.
	hasObject func(*script) bool
	// statementPatterns must each match a statement of the case.
	statementPatterns []string
}

const (
	// departurePattern matches the statements that remove a table from a slice. DROP TABLE is also a clause of ALTER PUBLICATION.
	departurePattern = "DROP TABLE|SET UNLOGGED|SET SCHEMA"
	rewritePattern   = `" TYPE |random\(\) < 2`
)

var stopCauses = []stopCause{
	{"TOAST", nil, []string{`ALTER PUBLICATION .* WHERE \(`, "UPDATE "}},
	{"is not empty on the subscriber", nil, []string{"TACH PARTITION"}},
	{"has no key by which", (*script).hasUnpublishedColumns, []string{departurePattern + "|" + rewritePattern + "|TACH PARTITION"}},
	{"would lose the values", (*script).hasOwnTables, []string{"DETACH PARTITION|SET UNLOGGED"}},
	{"has also changed keys", (*script).hasUnpublishedColumns, []string{rewritePattern + "|SET LOGGED", "UPDATE "}},
	{"subscriber's own type", (*script).hasOwnTables, []string{"ALTER TYPE"}}, // of a table or column that is prepared, but not published
	{"may have exchanged the keys", (*script).hasOwnTables, []string{rewritePattern}},
	{"keys may have changed while it was unlogged", (*script).hasOwnTables, []string{"SET UNLOGGED"}},
	{"another table of the publisher has taken its name", (*script).hasUnpublishedColumns, []string{departurePattern}},
	{"a resync cannot tell whether their keys", (*script).hasOwnTables, nil},
}

func (s *script) hasOwnTables() bool { return s.hasOwnSubscriberTables }

// hasUnpublishedColumns reports whether a subscriber can have a column of its own, or one that was dropped or has left a column list.
func (s *script) hasUnpublishedColumns() bool {
	return s.hasOwnSubscriberTables || s.hasStatement(`DROP COLUMN|ADD TABLE .*" \("`)
}

func (s *script) hasStatement(pattern string) bool {
	return slices.ContainsFunc(s.log, regexp.MustCompile(pattern).MatchString)
}

// isExplainedByCase reports whether message is one of stopCauses, and names a case that has its cause.
func (r *round) isExplainedByCase(message string) bool {
	return slices.ContainsFunc(stopCauses, func(cause stopCause) bool {
		return strings.Contains(message, cause.fragment) && slices.ContainsFunc(r.scripts, func(s *script) bool {
			return caseIndexPattern.FindString(s.namespace) == caseIndexPattern.FindString(message) && (cause.hasObject == nil || cause.hasObject(s)) &&
				!slices.ContainsFunc(cause.statementPatterns, func(pattern string) bool { return !s.hasStatement(pattern) })
		})
	})
}
