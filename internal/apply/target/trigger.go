package target

import (
	"regexp"
	"slices"
	"strings"
)

// insertedNamesSQL is an array of the unqualified names of the tables into which the function text source inserts.
const insertedNamesSQL = `ARRAY(SELECT (pg_catalog.regexp_matches(lower(source), 'into\s+(?:\w+\.)?(\w+)', 'g'))[1]::name)`

// triggersSQL takes relationRow.MemberOIDs, and selects the triggers that fire on replicated rows.
const triggersSQL = `
SELECT DISTINCT CASE WHEN ` + hasOnlyKnownCallsSQL + ` THEN source ELSE '' END,
  tgtype & 1 = 0, tgtype & 11 = 3, tgtype & 3 = 1 AND tgoldtable IS NULL AND tgnewtable IS NULL,
  (SELECT bool_and(relkind = 'r' AND NOT relhasrules AND NOT relrowsecurity AND oid <> ALL ($1::oid[])
      AND (SELECT count(*) = 0 FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('R', 'A')))
    FROM pg_catalog.pg_class c
    WHERE relname = ANY (` + insertedNamesSQL + `)) IS TRUE
FROM pg_catalog.pg_trigger, LATERAL (SELECT coalesce((SELECT prosrc FROM pg_catalog.pg_proc WHERE oid = tgfoid
  AND prolang = (SELECT oid FROM pg_catalog.pg_language WHERE lanname = 'plpgsql')
  AND tgattr::text = '' AND concat(tgqual) NOT LIKE '%FUNCEXPR%'), '') OFFSET 0) function(source)
WHERE tgrelid = ANY ($1::oid[]) AND tgenabled IN ('R', 'A')`

type triggerRow struct {
	// Source is empty unless the function is in PL/pgSQL and satisfies hasOnlyKnownCallsSQL, and the trigger
	// has no column list or function in WHEN.
	Source         string
	IsForStatement bool
	IsBeforeWrite  bool // runs before each inserted or updated row
	IsAfterRow     bool
	// InsertsPlainly reports that Source inserts only into other tables, which have no triggers, rules or row security.
	InsertsPlainly bool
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
	`new|old|to_jsonb|to_json|row_to_json|jsonb_build_object|json|jsonb|tg_table_name|tg_table_schema|` +
	`current_user|session_user|tg_op|lower|upper|trim|btrim|left|md5|concat|concat_ws|to_tsvector|setweight|coalesce|nullif|greatest|least|` +
	`case|when|then|else|end|and|or|not|is|null|true|false|at|time|zone|text|date|timestamp|timestamptz|int|integer|bigint|numeric)\b`

var (
	functionPattern     = regexp.MustCompile(`^\s*begin\s((?s).*?)\breturn\s+new\s*;\s*end\s*;?\s*$`)
	logStatementPattern = regexp.MustCompile(`^(?:\s*(?:begin|else|(?:els)?if\b(?:` + operandPattern + `)+?then)\b)*\s*(?:` +
		`insert\s+into\s+(?:\w+\.)?\w+\b\s*(?:\([\w\s,]+\))?\s*values(?:` + operandPattern + `)+|return\s+(?:null|new|old)|end(?:\s+if)?|)\s*$`)
	assignmentPattern = regexp.MustCompile(`^\s*new\.(\w+)\s*:?=(?:` + operandPattern + `)+$`)
)

func mayHaveComment(source string) bool {
	return strings.Contains(source, "--") || strings.Contains(source, "/*")
}

// isLogFunction recognizes a function that only inserts values which it computes from the row and the time.
func isLogFunction(source string) bool {
	return source != "" && !mayHaveComment(source) &&
		!slices.ContainsFunc(strings.Split(strings.ToLower(source), ";"), func(statement string) bool { return !logStatementPattern.MatchString(statement) })
}

// hasOnlyLogTriggers implements Table.HasLogTriggers. The writer would reorder the rows of different partitions.
func (t *Table) hasOnlyLogTriggers(d *definition) bool {
	return t.HasTriggers && t.Key != nil && !d.relation.IsPartitioned && !d.relation.HasRules &&
		!slices.ContainsFunc(d.triggers, func(row triggerRow) bool { return !row.IsAfterRow || !row.InsertsPlainly || !isLogFunction(row.Source) })
}

// findAssignedColumns recognizes a function that only computes columns of NEW from the row and the time.
func findAssignedColumns(source string) (columns []string, isRecognized bool) {
	body := functionPattern.FindStringSubmatch(strings.ToLower(source))
	if body == nil || mayHaveComment(source) {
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
		if !isRecognized || !trigger.IsBeforeWrite || t.Key == nil && t.HasIdentity() {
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
