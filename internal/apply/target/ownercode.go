package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// ownerCodeSQL finds the functions that a write of the table can call, and that could use the privileges of their caller. It has
// the parameters of columnsSQL. It follows the node trees of all expressions, and writes types and trigger functions like
// the fields of such a tree. A function is harmless if it is built in or written in C, anybody may call it, and it can neither
// run a statement nor convert a value to a type that it is given.
const ownerCodeSQL = `
WITH RECURSIVE expression(default_column, tree) AS (
  SELECT default_column, tree COLLATE "C" FROM pg_catalog.unnest($2) member, LATERAL (
    SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum = adnum AND attgenerated = ''), adbin::text
      FROM pg_catalog.pg_attrdef WHERE adrelid = member
    UNION ALL SELECT NULL, pg_catalog.concat(':resulttype ', atttypid) FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0 AND atttypid >= 16384
    UNION ALL SELECT NULL, pg_catalog.concat('funcid ', tgfoid, tgqual) FROM pg_catalog.pg_trigger WHERE tgrelid = member AND tgenabled IN ('R', 'A')
    UNION ALL SELECT NULL, conbin::text FROM pg_catalog.pg_constraint WHERE conrelid = member
    UNION ALL SELECT NULL, pg_catalog.concat(indexprs, indpred) FROM pg_catalog.pg_index WHERE indrelid = member
    UNION ALL SELECT NULL, partexprs::text FROM pg_catalog.pg_partitioned_table WHERE partrelid = member
    UNION ALL SELECT NULL, stxexprs::text FROM pg_catalog.pg_statistic_ext WHERE stxrelid = member) own(default_column, tree)
  UNION
  SELECT default_column, part COLLATE "C" FROM expression,
    LATERAL (SELECT (pg_catalog.regexp_matches(tree, ':(?:resulttype|funcresulttype|consttype) (\d{5,})', 'g'))[1]::oid) used(type), LATERAL (
    SELECT pg_catalog.concat(':resulttype ', greatest(typelem, typbasetype), typdefaultbin) FROM pg_catalog.pg_type WHERE oid = type
    UNION ALL SELECT conbin::text FROM pg_catalog.pg_constraint WHERE contypid = type
    UNION ALL SELECT pg_catalog.concat('funcid ', castfunc) FROM pg_catalog.pg_cast WHERE castsource = 'pg_catalog.text'::regtype AND casttarget = type
    UNION ALL SELECT pg_catalog.concat('funcid ', castfunc) FROM pg_catalog.pg_cast WHERE castsource = type AND casttarget IN (type, 'pg_catalog.text'::regtype)
    UNION ALL SELECT pg_catalog.concat(':resulttype ', rngsubtype, ' funcid ', rngsubdiff::oid) FROM pg_catalog.pg_range WHERE rngtypid = type
    UNION ALL SELECT pg_catalog.concat(':resulttype ', rngtypid) FROM pg_catalog.pg_range WHERE rngmultitypid = type
    UNION ALL SELECT pg_catalog.concat(':resulttype ', atttypid) FROM pg_catalog.pg_attribute
      WHERE attrelid = (SELECT typrelid FROM pg_catalog.pg_type WHERE oid = type) AND attnum > 0) parts(part)
)
SELECT coalesce(default_column::text, ''), function_name
FROM expression, LATERAL (SELECT (pg_catalog.regexp_matches(tree, 'funcid (\d+)', 'g'))[1]::oid) called(function_oid), LATERAL (
  SELECT proname::text FROM pg_catalog.pg_proc WHERE oid = function_oid AND NOT (CASE
    WHEN oid >= 16384 THEN prolang IN (12, 13) AND (provolatile = 'i' OR pronargs = 0 AND prorettype <> 'pg_catalog.trigger'::regtype OR prosrc = 'moddatetime')
    WHEN provolatile = 'v' THEN pronargs = 0 OR proname = ANY (` + transactionIndependentFunctions + `)
    ELSE provolatile = 'i' OR proname !~ '_to_xml|^pg_(stat|input)_|_in$' END AND proacl IS NULL) OFFSET 0) functions(function_name)`

type ownerCodeRow struct {
	DefaultColumn string // whose default calls the function, or empty
	FunctionName  string
}

// findOwnerCode returns the name of a function that a less privileged owner lets the table's writes call, or "".
func (t tableBuilder) findOwnerCode() string {
	index := slices.IndexFunc(t.definition.ownerCode, func(row ownerCodeRow) bool { return t.Source.FindColumn(row.DefaultColumn) < 0 })
	if index < 0 {
		return ""
	}
	return t.definition.ownerCode[index].FunctionName
}

// confineToOwner also prevents merging, whose validations would pass the owner's expressions to the applier's role.
func (t tableBuilder) confineToOwner(function string) error {
	relation := &t.definition.relation
	if relation.AssumableOwner == "" {
		return failure.New(failure.CodeSubscriberPrivilege, "writing it calls the function %s, which must run as the table's owner %s, but the subscriber's role cannot SET ROLE to that",
			function, relation.UnprivilegedOwner).WithTable(t.Source.Name).
			WithRepairSQL("GRANT " + pg.QuoteIdentifier(relation.UnprivilegedOwner) + " TO " + pg.QuoteIdentifier(relation.Role))
	}
	t.executor = &t.definition.executor
	t.IsSequential = true
	t.canCopy = false
	for index := range t.Columns {
		t.Columns[index].IsRestricted = true
	}
	return t.chooseRole(t.definition)
}

// chooseRole lets the subscriber's code run as the table's owner, if the connection's role may assume that role.
func (t tableBuilder) chooseRole(d *definition) error {
	relation := &d.relation
	if relation.AssumableOwner == "" {
		return nil
	}
	name := t.Source.Name
	owner := pg.QuoteIdentifier(relation.AssumableOwner)
	namespaces := []string{name.Namespace} // and those of the types that the statements name, if the owner cannot use them
	for _, row := range d.columns {
		if !row.CanOwnerNameType && t.Source.FindColumn(row.Name) >= 0 {
			namespaces = append(namespaces, row.TypeNamespace)
		}
	}
	switch {
	case relation.IsWritableByOwner && len(namespaces) == 1 && !relation.HasRowSecurityForOwner:
		t.ownerRole = owner
	case t.QueryKinds == 0 && !t.IsConfined(): // only built-in functions run
	case relation.HasRowSecurityForOwner:
		return failure.New(failure.CodeSubscriberPrivilege, "row-level security applies to its owner, as whom its functions run; "+
			"NO FORCE shows all rows to that role, so if applications connect as it, give the table another owner instead").WithTable(name).
			WithRepairSQL("ALTER TABLE " + name.Quote() + " NO FORCE ROW LEVEL SECURITY")
	default:
		var grants string
		for _, namespace := range slices.Compact(namespaces) { // the stop rolls back a schema that the entry has created
			grants += fmt.Sprintf("CREATE SCHEMA IF NOT EXISTS %s AUTHORIZATION %s; GRANT USAGE ON SCHEMA %[1]s TO %[3]s; ",
				pg.QuoteIdentifier(namespace), pg.QuoteIdentifier(relation.Role), owner)
		}
		if !relation.HasOwnerPrivileges {
			grants += "GRANT ALL ON " + name.Quote() + " TO " + owner
		}
		return failure.New(failure.CodeSubscriberPrivilege, "its owner, as whom its triggers and defaults run, lacks privileges on it").WithTable(name).
			WithRepairSQL(strings.TrimSuffix(grants, "; "))
	}
	return nil
}
