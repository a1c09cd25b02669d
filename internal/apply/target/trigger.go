package target

import (
	"regexp"
	"slices"
	"strings"
)

// triggersSQL takes relationRow.MemberOIDs. It returns the source of each PL/pgSQL function that runs before
// each inserted or updated row, and an empty text for any other trigger that fires on replicated rows.
const triggersSQL = `
SELECT DISTINCT coalesce((SELECT prosrc FROM pg_catalog.pg_proc WHERE oid = tgfoid
  AND prolang = (SELECT oid FROM pg_catalog.pg_language WHERE lanname = 'plpgsql')
  AND tgtype & 11 = 3 AND tgattr::text = '' AND concat(tgqual) NOT LIKE '%FUNCEXPR%'), ''), tgtype & 1 = 0
FROM pg_catalog.pg_trigger WHERE tgrelid = ANY ($1::oid[]) AND tgenabled IN ('R', 'A')`

type triggerRow struct {
	Source         string
	IsForStatement bool
}

// AcceptsMerge reports whether a MERGE of one row has the effect of the plain statement. MERGE refuses a
// table with rules, and fires the statement triggers of all its actions.
func (t *Table) AcceptsMerge() bool {
	return !t.definition.relation.HasRules && !slices.ContainsFunc(t.definition.triggers, func(row triggerRow) bool { return row.IsForStatement })
}

// operandPattern matches the parts of an expression that can neither read a table nor have an effect.
// A name that it does not list, such as SELECT or that of a user's function, fails the match.
const operandPattern = `(?:new|old)\.\w+\b\s*(?:[),]|::|$|[-+*/|<>=]|(?:is|then|else|end|and|or|when|at)\b)|'[^'\\]*'|[0-9]+(?:\.[0-9]+)?|[-+*/|<>=(),\s]|::|` +
	`\b(?:now|clock_timestamp|statement_timestamp|transaction_timestamp|current_timestamp|current_date|localtimestamp|timezone|date_trunc|` +
	`current_user|session_user|tg_op|lower|upper|trim|btrim|left|md5|concat|concat_ws|to_tsvector|setweight|coalesce|nullif|greatest|least|` +
	`case|when|then|else|end|and|or|not|is|null|true|false|at|time|zone|text|date|timestamp|timestamptz|int|integer|bigint|numeric)\b`

var (
	functionPattern   = regexp.MustCompile(`^\s*begin\s((?s).*?)\breturn\s+new\s*;\s*end\s*;?\s*$`)
	assignmentPattern = regexp.MustCompile(`^\s*new\.(\w+)\s*:?=(?:` + operandPattern + `)+$`)
)

// findAssignedColumns recognizes a function that only computes columns of NEW from the row and the time.
func findAssignedColumns(source string) (columns []string, isRecognized bool) {
	body := functionPattern.FindStringSubmatch(strings.ToLower(source))
	if body == nil || strings.Contains(source, "--") || strings.Contains(source, "/*") {
		return nil, false
	}
	for statement := range strings.SplitSeq(body[1], ";") {
		if assignment := assignmentPattern.FindStringSubmatch(statement); assignment != nil {
			columns = append(columns, assignment[1])
		} else if strings.TrimSpace(statement) != "" {
			return nil, false
		}
	}
	return columns, true
}

// areTriggersRowLocal reports whether the table's triggers have the same result in any order of the rows.
func (t *Table) areTriggersRowLocal(d *definition) bool {
	var assignedColumns []string
	for _, trigger := range d.triggers {
		columns, isRecognized := findAssignedColumns(trigger.Source)
		if !isRecognized || t.Key == nil && t.HasIdentity() {
			return false
		}
		assignedColumns = append(assignedColumns, columns...)
	}
	if len(assignedColumns) == 0 {
		return true
	}
	for _, column := range d.columns {
		if column.IsGenerated {
			assignedColumns = append(assignedColumns, column.Name)
		}
	}
	return !slices.ContainsFunc(d.indexes, func(index indexRow) bool {
		return (index.IsUnique || index.IsExclusion) &&
			slices.ContainsFunc(index.ReadColumns, func(name string) bool { return slices.Contains(assignedColumns, name) })
	})
}
