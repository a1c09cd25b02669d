package schemadiff

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// requirement is a function, extension, collation, operator or text search object that a default, constraint or index uses.
type requirement struct {
	TableOID  pg.OID // or that of a domain
	User      string // the name of the column, constraint or index
	Name      string // its kind and name, as in ALTER
	Namespace string
	SQL       string
	// The other fields are those of a function outside extensions.
	Owner                    string
	IsDefiner, HasSearchPath bool
	Executors                []string // the roles with the privilege EXECUTE
	Signature                []string // the types of its arguments and its result

	isNamed bool // a function's body needs it; see namedfunctions.go
}

// requirementsSQL lists an object after those that it is known to use. $1 has the OIDs of tables, $2 those of domains,
// and $3 those of functions, which are listed themselves.
const requirementsSQL = `WITH RECURSIVE used (table_oid, user_name, class, id, depth) AS (
		SELECT *, (class = 'pg_proc'::regclass)::int FROM (
			SELECT adrelid, (SELECT attname FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum), tableoid, oid FROM pg_attrdef WHERE adrelid = ANY ($1)
			UNION ALL SELECT conrelid, conname, tableoid, oid FROM pg_constraint WHERE conrelid = ANY ($1)
			UNION ALL SELECT indrelid, (SELECT relname FROM pg_class WHERE oid = indexrelid), 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = ANY ($1)
			UNION ALL SELECT oid, typname, tableoid, oid FROM pg_type WHERE oid = ANY ($2)
			UNION ALL SELECT contypid, conname, tableoid, oid FROM pg_constraint WHERE contypid = ANY ($2)
			UNION ALL SELECT oid, proname, tableoid, oid FROM pg_proc WHERE oid = ANY ($3)
		) part (table_oid, user_name, class, id)
		UNION ALL SELECT table_oid, user_name, refclassid, refobjid, depth + 1
		FROM used CROSS JOIN LATERAL (SELECT refclassid, refobjid FROM pg_depend WHERE classid = class AND objid = id OFFSET 0) dependency
		WHERE depth = 0 OR class = ANY ('{pg_proc,pg_ts_config,pg_ts_dict,pg_operator}'::regclass[])
	) CYCLE class, id SET is_cycle USING path
	SELECT table_oid, quote_ident(user_name), coalesce('extension ' || quote_ident(extname), 'function ' || p.oid::regprocedure, other.name),
		coalesce(extnamespace, pronamespace, other.namespace)::regnamespace::text,
		CASE WHEN extname IS NULL THEN coalesce(rtrim(pg_get_functiondef(p.oid), E'\n'), other.definition)
			ELSE format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %s CASCADE', extname, extnamespace::regnamespace) END,
		coalesce(proowner::regrole::text, ''), coalesce(prosecdef, false), coalesce(proconfig::text ~ '[{,]"?search_path=', false), executors,
		signature
	FROM used LEFT JOIN LATERAL (SELECT refobjid, deptype FROM pg_depend WHERE classid = class AND objid = id OFFSET 0) member ON deptype = 'e'
	LEFT JOIN pg_extension e ON e.oid = member.refobjid
	LEFT JOIN pg_proc p ON p.oid = id AND class = 'pg_proc'::regclass AND extname IS NULL AND prokind <> 'a'
	LEFT JOIN (` + otherObjectsSQL + `) other (class_oid, oid, name, namespace, definition) ON other.class_oid = class AND other.oid = id
	CROSS JOIN LATERAL (SELECT ARRAY(SELECT DISTINCT ` + granteeSQL + ` FROM aclexplode(nullif(coalesce(proacl, acldefault('f', proowner)), '{}')) ORDER BY 1)) acl (executors)
	CROSS JOIN LATERAL (SELECT ARRAY(SELECT format_type(type, NULL) FROM unnest(coalesce(proallargtypes, proargtypes::oid[]) || prorettype) type WHERE type IS NOT NULL)) types (signature)
	WHERE depth > 0 AND NOT is_cycle AND (extname IS NOT NULL OR p.oid IS NOT NULL OR other.oid IS NOT NULL)
	GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9, 10 ORDER BY max(depth) DESC, 3`

// otherObjectsSQL has the text search objects and the users' operators. The server cannot print their definitions.
const otherObjectsSQL = `SELECT tableoid, oid, 'text search dictionary ' || oid::regdictionary, dictnamespace,
		format('CREATE TEXT SEARCH DICTIONARY %s (TEMPLATE = %s%s)', oid::regdictionary,
			(SELECT format('%s.%I', tmplnamespace::regnamespace, tmplname) FROM pg_ts_template WHERE oid = dicttemplate), ', ' || dictinitoption)
	FROM pg_ts_dict
	UNION ALL SELECT tableoid, oid, 'text search configuration ' || oid::regconfig, cfgnamespace,
		format('CREATE TEXT SEARCH CONFIGURATION %s (PARSER = %s)%s', oid::regconfig,
			(SELECT format('%s.%I', prsnamespace::regnamespace, prsname) FROM pg_ts_parser WHERE oid = cfgparser),
			(SELECT string_agg(format(E';\nALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s', c.oid::regconfig, alias, dictionaries), '' ORDER BY tokid)
				FROM ts_token_type(cfgparser), LATERAL (SELECT string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno)
					FROM pg_ts_config_map WHERE mapcfg = c.oid AND maptokentype = tokid) mapping (dictionaries) WHERE dictionaries IS NOT NULL))
	FROM pg_ts_config c
	UNION ALL SELECT tableoid, oid, 'operator ' || oid::regoperator, oprnamespace,
		format('CREATE OPERATOR %s.%s (FUNCTION = %s, RIGHTARG = %s%s)', oprnamespace::regnamespace, oprname,
			(SELECT format('%s.%I', pronamespace::regnamespace, proname) FROM pg_proc WHERE oid = oprcode), oprright::regtype, ', LEFTARG = ' || nullif(oprleft, 0)::regtype)
	FROM pg_operator WHERE oprnamespace <> 'pg_catalog'::regnamespace`

// listFunctions returns the functions outside extensions that a part of the table uses.
func (t *table) listFunctions(partName string) []*requirement {
	return slices.DeleteFunc(slices.Clone(t.requirements), func(required *requirement) bool { return required.User != partName || required.Owner == "" })
}

// listUnprivilegedFunctions returns those of listFunctions that no superuser owns.
func (c *comparison) listUnprivilegedFunctions(expected *table, partName string) []*requirement {
	return slices.DeleteFunc(expected.listFunctions(partName), func(function *requirement) bool { return c.publisher.isSuperuser[function.Owner] })
}

// addRequirements creates the functions and extensions that a part of a table uses.
func (c *comparison) addRequirements(expected *table, partName string) {
	for _, required := range expected.requirements {
		if required.User == partName && !required.isNamed {
			c.addRequirement(required)
		}
	}
}

func (c *comparison) addRequirement(required *requirement) {
	if c.subscriber.requirements[required.Name] {
		return
	}
	c.subscriber.requirements[required.Name] = true
	if name := c.findUncreatableType(required.Signature); name != "" {
		c.addDifference(true, required.Name+" is missing, and needs the type "+name+"; create that, and run the command again")
		return
	}
	c.requireSignatureTypes(required.Signature)
	c.requireNamespace(required.Namespace)
	statements := []string{"SET check_function_bodies = off", required.SQL}
	if required.Owner != "" {
		c.isFunctionCreated[required.Name] = true
		statements = formatTransaction(append(statements, c.formatFunctionPrivileges(required)...))
	}
	c.addDifference(required.isNamed, required.Name+" is missing", statements...)
}

// formatRoutine returns the name of a function or procedure as in ALTER and GRANT.
func (r *requirement) formatRoutine() string {
	if strings.HasPrefix(r.SQL, "CREATE OR REPLACE PROCEDURE") {
		return "procedure" + strings.TrimPrefix(r.Name, "function")
	}
	return r.Name
}

func formatTransaction(statements []string) []string {
	return slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"})
}

// formatFunctionPrivileges returns the statements that give a new function its owner and privileges.
// That of a superuser stays with the role that runs them.
func (c *comparison) formatFunctionPrivileges(function *requirement) (statements []string) {
	if !slices.Contains(function.Executors, "PUBLIC") {
		statements = append(statements, "REVOKE ALL ON "+function.formatRoutine()+" FROM PUBLIC")
		for _, role := range function.Executors {
			if !c.publisher.isSuperuser[role] {
				c.requireRole(role, false)
				statements = append(statements, fmt.Sprintf("GRANT EXECUTE ON %s TO %s", function.formatRoutine(), role))
			}
		}
		if role := c.subscriber.role; !c.subscriber.isSuperuser[role] {
			statements = append(statements, fmt.Sprintf("GRANT EXECUTE ON %s TO %s", function.formatRoutine(), role))
		}
	}
	if !c.publisher.isSuperuser[function.Owner] {
		c.requireRole(function.Owner, false)
		statements = append(statements, fmt.Sprintf("ALTER %s OWNER TO %s", function.formatRoutine(), function.Owner))
	}
	return statements
}

// compareOwner takes a table from a superuser before it gets an ordinary role's function, because the
// applier and the server run a table's code with the role of its owner.
func (c *comparison) compareOwner(expected, actual *table) {
	isSuperuser := c.subscriber.isSuperuser
	if c.publisher.isSuperuser[expected.Owner] || actual.Owner == expected.Owner || !isSuperuser[c.subscriber.role] || actual.OID != 0 && !isSuperuser[actual.Owner] ||
		!slices.ContainsFunc(expected.requirements, func(required *requirement) bool { return len(c.listUnprivilegedFunctions(expected, required.User)) > 0 }) {
		return
	}
	c.requireRole(expected.Owner, false)
	actual.Owner = expected.Owner
	c.addDifference(false, "table "+actual.Name+" would run an ordinary role's function as a superuser", "ALTER TABLE "+actual.Name+" OWNER TO "+actual.Owner)
}

// confineEvaluation makes statement, which evaluates a part of the table for every row, run each function with
// its owner's role and the default search_path. It alters only the functions that the script's role is known to own.
// It first creates what their bodies call, and leaves a callee that the subscriber has unchanged.
func (c *comparison) confineEvaluation(expected *table, partName, statement string) []string {
	for _, required := range expected.requirements {
		if required.User == partName {
			c.addRequirement(required)
		}
	}
	c.grantCalleeSchemas(expected, partName)
	var before, after []string
	for _, function := range expected.listFunctions(partName) {
		if !c.isFunctionCreated[function.Name] && (function.isNamed || !c.subscriber.isSuperuser[c.subscriber.role]) {
			continue
		}
		if !function.IsDefiner && !c.publisher.isSuperuser[function.Owner] {
			before = append(before, "ALTER "+function.formatRoutine()+" SECURITY DEFINER")
			after = append(after, "ALTER "+function.formatRoutine()+" SECURITY INVOKER")
		}
		if !function.HasSearchPath {
			before = append(before, "ALTER "+function.formatRoutine()+" SET search_path FROM CURRENT")
			after = append(after, "ALTER "+function.formatRoutine()+" RESET search_path")
		}
	}
	if len(before) == 0 {
		return []string{statement}
	}
	return formatTransaction(slices.Concat([]string{"SET LOCAL search_path TO DEFAULT"}, before, []string{"SET LOCAL search_path = pg_catalog", statement}, after))
}
