package target

// The expressions of this file refer to a row of pg_trigger, and to source, the text of its function.

// reachableExpressionsSQL selects the stored expressions that the trigger may evaluate: its WHEN condition,
// those of the tables into which it inserts, and those of any domain.
const reachableExpressionsSQL = `SELECT tgqual::text
  UNION ALL SELECT conbin::text FROM pg_catalog.pg_constraint WHERE contypid >= 16384
  UNION ALL SELECT concat(ARRAY(SELECT adbin::text FROM pg_catalog.pg_attrdef WHERE adrelid = inserted.oid),
      ARRAY(SELECT conbin::text FROM pg_catalog.pg_constraint WHERE conrelid = inserted.oid),
      ARRAY(SELECT concat(indexprs, indpred) FROM pg_catalog.pg_index WHERE indrelid = inserted.oid),
      ARRAY(SELECT (SELECT typdefaultbin::text FROM pg_catalog.pg_type WHERE oid = atttypid) FROM pg_catalog.pg_attribute WHERE attrelid = inserted.oid))
    FROM pg_catalog.pg_class inserted WHERE relname = ANY (` + insertedNamesSQL + `)`

// reachableFunctionsSQL selects a superset of the functions that the trigger calls. The types of the operands are
// unknown, so it includes every overload of a name, and every user-defined cast. CASE and NULLIF imply the operator =.
const reachableFunctionsSQL = `SELECT oid FROM pg_catalog.pg_proc WHERE prorettype <> 'pg_catalog.trigger'::regtype
    AND proname = ANY (ARRAY(SELECT (pg_catalog.regexp_matches(lower(source), '(\w+)\s*\(', 'g'))[1]::name))
  UNION ALL SELECT oprcode::oid FROM pg_catalog.pg_operator WHERE oid >= 16384 AND pg_catalog.strpos(source || ' =', oprname::text) > 0
  UNION ALL SELECT castfunc FROM pg_catalog.pg_cast WHERE oid >= 16384
  UNION ALL SELECT (pg_catalog.regexp_matches(nodes, 'funcid (\d+)', 'g'))[1]::oid FROM (` + reachableExpressionsSQL + `) stored(nodes)`

// hasOnlyKnownCallsSQL is the condition that no name or operator in source can run a query. NEW.f is the call f(NEW)
// unless f is a column. Of the user-defined functions it accepts only immutable ones in C, such as those of citext.
const hasOnlyKnownCallsSQL = `(ARRAY(SELECT (pg_catalog.regexp_matches(lower(source), '\m(?:new|old)\.(\w+)', 'g'))[1]::name)
    OPERATOR(pg_catalog.<@) ARRAY(SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = tgrelid AND attnum > 0)
  AND (SELECT bool_and(CASE WHEN oid < 16384 THEN proname !~ '_to_xml|^ts_(stat|rewrite)$' ELSE provolatile = 'i' AND prolang IN (` + compiledLanguageOIDs + `) END)
    FROM pg_catalog.pg_proc WHERE oid = ANY (ARRAY(` + reachableFunctionsSQL + `))) IS NOT FALSE)`

// compiledLanguageOIDs lists the languages internal and c, whose OIDs are the same in every cluster.
const compiledLanguageOIDs = "12, 13"
