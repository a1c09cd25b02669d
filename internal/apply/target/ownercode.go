package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// ownerCodeSQL finds the functions that a write of the table can call, also through its partitions, ancestors and types,
// and that could use the privileges of their caller. It has
// the parameters of columnsSQL. It follows the node trees of all expressions, and writes types and trigger functions like
// the fields of such a tree. A function is harmless if it is built in or written in C, anybody may call it, and it can neither
// run a statement nor convert a value to a type that it is given.
const ownerCodeSQL = codeSearchStartSQL + `
  SELECT default_column, (SELECT relowner FROM pg_catalog.pg_class WHERE oid = member),
    CASE WHEN is_member THEN 'partition' ELSE 'parent' END, is_column_type, tree COLLATE "C"
  FROM (SELECT pg_catalog.unnest($2), true UNION ALL SELECT relid::oid, false FROM pg_catalog.pg_partition_ancestors($1) WHERE relid::oid <> $1) related(member, is_member), LATERAL (
    SELECT (SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum = adnum AND attgenerated = ''), false, adbin::text
      FROM pg_catalog.pg_attrdef WHERE adrelid = member AND is_member
    UNION ALL SELECT NULL, true, pg_catalog.concat(':resulttype ', atttypid) FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum > 0 AND atttypid >= 16384 AND member = $1
    UNION ALL SELECT NULL, false, pg_catalog.concat('funcid ', tgfoid, tgqual) FROM pg_catalog.pg_trigger
      WHERE tgrelid = member AND tgenabled IN ('R', 'A') AND (is_member OR tgtype & 1 = 1)
    UNION ALL SELECT NULL, false, conbin::text FROM pg_catalog.pg_constraint WHERE conrelid = member
    UNION ALL SELECT NULL, false, pg_catalog.concat(indexprs, indpred) FROM pg_catalog.pg_index WHERE indrelid = member
    UNION ALL SELECT NULL, false, partexprs::text FROM pg_catalog.pg_partitioned_table WHERE partrelid = member
    UNION ALL SELECT NULL, false, stxexprs::text FROM pg_catalog.pg_statistic_ext WHERE stxrelid = member AND is_member) own(default_column, is_column_type, tree)` + codeSearchEndSQL + `
UNION ALL SELECT '', 0, '', '` + kindControllingRole + `', pg_catalog.pg_get_userbyid(owner)::text, false FROM (SELECT owner FROM expression
  UNION SELECT relowner FROM pg_catalog.pg_class WHERE oid = ANY ($2 || ARRAY(SELECT relid::oid FROM pg_catalog.pg_partition_ancestors($1)))) owners
WHERE NOT pg_catalog.pg_has_role(owner, current_user, 'USAGE')`

// typeCodeSQL is ownerCodeSQL for new columns of the table $1, whose types $2 are given as SQL. DDL has no confinement role, so the domain of
// a less privileged role counts as a function, which it can get at any time.
const typeCodeSQL = codeSearchStartSQL + `
  SELECT NULL::name, 0::oid, 'type', true, pg_catalog.concat(':resulttype ', pg_catalog.to_regtype(pg_catalog.unnest($2::text[]))::oid) COLLATE "C"` + codeSearchEndSQL + `
UNION ALL SELECT '', 0, 'of any constraint of domain ' || type::regtype, 'type',
    CASE WHEN pg_catalog.pg_has_role(typowner, (SELECT relowner FROM pg_catalog.pg_class WHERE oid = $1), 'USAGE') THEN '' ELSE pg_catalog.pg_get_userbyid(typowner)::text END, false
  FROM expression, LATERAL (SELECT (pg_catalog.regexp_matches(tree, ':resulttype (\d{5,})', 'g'))[1]::oid) used(type),
    LATERAL (SELECT typowner FROM pg_catalog.pg_type WHERE oid = type AND typtype = 'd' OFFSET 0) domains
  WHERE NOT pg_catalog.pg_has_role(typowner, current_user, 'USAGE')`

const codeSearchStartSQL = "WITH RECURSIVE expression(default_column, owner, object_kind, is_column_type, tree) AS ("

const codeSearchEndSQL = `
  UNION
  SELECT default_column, (SELECT typowner FROM pg_catalog.pg_type WHERE oid = type), 'type', is_column_type AND is_type, part COLLATE "C" FROM expression,
    LATERAL (SELECT (pg_catalog.regexp_matches(tree, ':\w*typ\w* (\d{5,})', 'gi'))[1]::oid) used(type), LATERAL (
    SELECT typdefaultbin IS NULL, pg_catalog.concat(':resulttype ', greatest(typelem, typbasetype), typdefaultbin) FROM pg_catalog.pg_type WHERE oid = type
    UNION ALL SELECT false, conbin::text FROM pg_catalog.pg_constraint WHERE contypid = type
    UNION ALL SELECT true, pg_catalog.concat('funcid ', castfunc) FROM pg_catalog.pg_cast WHERE castsource = 'pg_catalog.text'::regtype AND casttarget = type
    UNION ALL SELECT true, pg_catalog.concat('funcid ', castfunc) FROM pg_catalog.pg_cast
      WHERE castsource = type AND (casttarget IN (type, 'pg_catalog.text'::regtype) OR castcontext = 'i' OR NOT is_column_type)
    UNION ALL SELECT true, pg_catalog.concat(':resulttype ', rngsubtype, ' funcid ', rngsubdiff::oid) FROM pg_catalog.pg_range WHERE rngtypid = type
    UNION ALL SELECT true, pg_catalog.concat(':resulttype ', rngtypid) FROM pg_catalog.pg_range WHERE rngmultitypid = type
    UNION ALL SELECT true, pg_catalog.concat(':resulttype ', atttypid) FROM pg_catalog.pg_attribute
      WHERE attrelid = (SELECT typrelid FROM pg_catalog.pg_type WHERE oid = type) AND attnum > 0) parts(is_type, part)
)
SELECT coalesce(default_column::text, ''), function_oid, function_name, object_kind,
  CASE WHEN pg_catalog.pg_has_role(owner, current_user, 'USAGE') OR pg_catalog.pg_has_role(owner, (SELECT relowner FROM pg_catalog.pg_class WHERE oid = $1), 'USAGE')
    THEN '' ELSE pg_catalog.pg_get_userbyid(owner)::text END,
  pg_catalog.pg_has_role(owner, current_user, 'USAGE') AND pg_catalog.pg_has_role(proowner, current_user, 'USAGE')
FROM expression, LATERAL (SELECT (pg_catalog.regexp_matches(tree, 'funcid (\d+)', 'g'))[1]::oid) called(function_oid), LATERAL (
  SELECT proname::text, proowner FROM pg_catalog.pg_proc WHERE oid = function_oid AND NOT (CASE
    WHEN oid >= 16384 THEN prolang IN (12, 13) AND (provolatile = 'i' OR pronargs = 0 AND prorettype <> 'pg_catalog.trigger'::regtype OR prosrc = 'moddatetime')
    WHEN provolatile = 'v' THEN pronargs = 0 OR proname = ANY (` + transactionIndependentFunctions + `)
    ELSE provolatile = 'i' OR proname !~ '_to_xml|^pg_(stat|input)_|_in$' END AND proacl IS NULL) OFFSET 0) functions(function_name)
UNION ALL SELECT '', 0, '', '` + kindUnqualifiedOperator + `', '', true WHERE EXISTS (
  SELECT FROM expression WHERE tree ~ '\{(DISTINCTEXPR|NULLIFEXPR) :opno \d{5}' OR tree ~ '\{CASETESTEXPR' AND tree ~ '\{OPEXPR :opno \d{5}')`

// kindUnqualifiedOperator marks the row of ownerCodeSQL that is no function. It reports IS DISTINCT FROM, NULLIF or CASE with
// an operator that is not built in. The text of such an expression cannot qualify it, and so depends on search_path.
const kindUnqualifiedOperator = "operator"

// kindControllingRole marks the rows of ownerCodeSQL whose OtherOwner is a controlling role of the table, whether or not that has code.
const kindControllingRole = "role"

type ownerCodeRow struct {
	DefaultColumn string // whose default calls the function, or empty
	FunctionOID   pg.OID
	FunctionName  string
	ObjectKind    string // of what names the function: "partition", which includes the table, "parent" or "type"
	// OtherOwner is the owner of that object, if it has the privileges of neither the table's owner nor the connection's role.
	OtherOwner string
	// IsTrusted reports that the owners of that object and of the function have the privileges of the connection's role.
	IsTrusted bool
}

func isUnqualifiedOperator(row ownerCodeRow) bool { return row.ObjectKind == kindUnqualifiedOperator }

// listWriteCode returns the functions that a write of the columns of source can call.
func (d *definition) listWriteCode(source *schema.Table) []ownerCodeRow {
	return slices.DeleteFunc(slices.Clone(d.ownerCode), func(row ownerCodeRow) bool { return source.FindColumn(row.DefaultColumn) >= 0 })
}

// partitionTransferBlock gives the role %[1]s the table %[2]s, and the other partitions of its root that have the same owner. If the
// stop has rolled back that table, it lets the role own tables in the schema %[3]s, which the applier's role %[4]s may have created with it.
const partitionTransferBlock = `BEGIN SET LOCAL search_path = pg_catalog; IF to_regclass(%[2]s) IS NULL THEN ` +
	`EXECUTE format('CREATE SCHEMA IF NOT EXISTS %%I AUTHORIZATION %%I; GRANT USAGE, CREATE ON SCHEMA %%1$I TO %%3$I', %[3]s, %[4]s, %[1]s); RETURN; END IF; ` +
	`EXECUTE (SELECT string_agg(format('ALTER TABLE %%s OWNER TO %%I', relid, %[1]s), '; ') ` +
	`FROM pg_class t, pg_partition_tree(pg_partition_root(t.oid)) JOIN pg_class c ON c.oid = relid WHERE t.oid = %[2]s::regclass AND c.relowner = t.relowner AND level > 0); END`

// refuseOtherOwners refuses code that would run with more privileges than the role that controls it has. A less privileged
// owner of the table has chosen its types and ancestors, whose code also runs in that owner's own statements.
func (t tableBuilder) refuseOtherOwners(code []ownerCodeRow) error {
	for _, row := range code {
		isInherited := func(own ownerCodeRow) bool { return own.OtherOwner == "" && own.FunctionOID == row.FunctionOID }
		isInPartition := row.ObjectKind == "partition"
		if row.OtherOwner == "" || isInPartition && slices.ContainsFunc(code, isInherited) || !isInPartition && t.definition.relation.UnprivilegedOwner != "" {
			continue
		}
		refusal := failure.New(failure.CodeSubscriberSchema, "writing it calls the function %s for a %s of the less privileged role %s, as whom it is not written; "+
			"give both the same owner", row.FunctionName, row.ObjectKind, row.OtherOwner).WithTable(t.Source.Name)
		if row.ObjectKind == "parent" { // its owner already has access to the rows
			return refusal.WithRepairSQL("DO " + pg.QuoteLiteral(fmt.Sprintf(partitionTransferBlock, pg.QuoteLiteral(row.OtherOwner), pg.QuoteLiteral(t.Source.Name.Quote()),
				pg.QuoteLiteral(t.Source.Name.Namespace), pg.QuoteLiteral(t.definition.relation.Role))))
		}
		if row.ObjectKind == "type" {
			return refusal.WithRepairSQL("ALTER TABLE " + t.Source.Name.Quote() + " OWNER TO " + pg.QuoteIdentifier(row.OtherOwner))
		}
		return refusal
	}
	return nil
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
			"give the table an owner with BYPASSRLS, as whom no application connects").WithTable(name)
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
