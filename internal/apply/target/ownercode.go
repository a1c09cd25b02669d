package target

import "slices"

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
func (t *Table) findOwnerCode() string {
	index := slices.IndexFunc(t.definition.ownerCode, func(row ownerCodeRow) bool { return t.Source.FindColumn(row.DefaultColumn) < 0 })
	if index < 0 {
		return ""
	}
	return t.definition.ownerCode[index].FunctionName
}
