package ddl

import (
	"regexp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// conditionTokenPattern matches the literals and the quoted, possibly qualified names of schema.Bound.FormatCondition.
var conditionTokenPattern = regexp.MustCompile(`E?(?:'(?:[^'\\]|\\.)*')+|(?:\.?"[^"]*")+`)

// TranslateCondition returns a condition that selects, after a change, at least the rows that a formatted bound selected before.
func TranslateCondition(change *schema.TableChange, condition string) string {
	newNames := map[string]string{}
	var outdated []string
	for _, before := range change.Before.Table.Columns {
		after := findElement(change.After.Table.Columns, func(after schema.Column) bool { return after.Number == before.Number })
		if after == nil || after.Type.OID != before.Type.OID {
			outdated = append(outdated, pg.QuoteIdentifier(before.Name))
		} else {
			newNames[pg.QuoteIdentifier(before.Name)] = pg.QuoteIdentifier(after.Name)
		}
	}
	// A literal does not show to which column it belongs, so a label is not replaced.
	visitKeptTypes(change, func(before, after *schema.Type) {
		for _, rename := range before.ListRenamedLabels(after) {
			outdated = append(outdated, pg.QuoteLiteral(rename[0]), pg.QuoteLiteral(rename[1]))
		}
	})
	isOutdated := false
	condition = conditionTokenPattern.ReplaceAllStringFunc(condition, func(token string) string {
		isOutdated = isOutdated || slices.Contains(outdated, token)
		if name, isColumn := newNames[token]; isColumn {
			return name
		}
		return token
	})
	if isOutdated {
		return "true"
	}
	return condition
}
