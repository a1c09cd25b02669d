package schemadiff

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// The server resolves the names in a function's quoted body at each call, and records no dependency for them.

const sqlNamePattern = `(?:"[^"]*")+|(?:[\w$]|[^\x00-\x7f])+`

var (
	// bodyPattern captures the quoted body in a result of pg_get_functiondef.
	bodyPattern = regexp.MustCompile(`(?s)\nAS \$\w*\$(.*)`)
	// commentPattern matches a comment, or captures a quoted token, in which no comment starts.
	commentPattern = regexp.MustCompile(`(?s)(\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|\$\w*\$.*?\$\w*\$)|--[^\n]*|/\*.*?\*/`)
	// callPattern captures the schema, which may be absent, and the name before a parenthesis.
	callPattern = regexp.MustCompile(`(?:(` + sqlNamePattern + `)\s*\.\s*)?(` + sqlNamePattern + `)\s*\(`)
)

// routine is a function or procedure outside pg_catalog.
type routine struct {
	OID                           pg.OID
	Name                          string // unquoted
	Namespace                     string
	ArgumentTypes                 []string
	HasBuiltInName, IsInExtension bool
}

const routinesSQL = `SELECT oid, proname::text, pronamespace::regnamespace::text, ARRAY(SELECT format_type(unnest(proargtypes), NULL)),
		EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND pronamespace = 'pg_catalog'::regnamespace),
		EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e')
	FROM pg_proc p WHERE pronamespace` + userNamespaceCondition + ` ORDER BY oid`

// callResolver finds what the bodies of functions call.
type callResolver struct {
	*comparison
	reader       *catalogReader
	routines     map[string][]*routine     // by name
	calls        map[string][][]string     // the matches of callPattern, by requirement name
	requirements map[pg.OID][]*requirement // of a routine, including itself or its extension
}

// readNamedFunctions extends the requirements of the publisher's compared tables and domains by what their functions call, at any depth.
func (c *comparison) readNamedFunctions(ctx context.Context, publisher *pgx.Conn) error {
	r := callResolver{comparison: c, reader: &catalogReader{conn: publisher}, routines: map[string][]*routine{}, calls: map[string][][]string{}, requirements: map[pg.OID][]*requirement{}}
	c.defaultNamespaces = readDefaultNamespaces(ctx, r.reader)
	for _, found := range queryRows[routine](ctx, r.reader, routinesSQL) {
		r.routines[found.Name] = append(r.routines[found.Name], found)
	}
	for _, expected := range c.tables {
		expected.requirements = r.appendCallees(ctx, expected.requirements, expected.Namespace)
	}
	for _, expected := range c.publisher.domains {
		expected.requirements = r.appendCallees(ctx, expected.requirements, "public")
	}
	return r.reader.err
}

func (r *callResolver) appendCallees(ctx context.Context, requirements []*requirement, userNamespace string) []*requirement {
	for index := 0; index < len(requirements); index++ {
		caller := requirements[index]
		for _, callee := range r.listCallees(caller, userNamespace) {
			if _, isRead := r.requirements[callee.OID]; !isRead {
				r.requirements[callee.OID] = queryRows[requirement](ctx, r.reader, requirementsSQL, []pg.OID{}, []pg.OID{}, []pg.OID{callee.OID})
			}
			for _, required := range r.requirements[callee.OID] {
				named := *required
				named.User, named.isNamed = caller.User, true
				if !slices.ContainsFunc(requirements, func(other *requirement) bool {
					return other.isNamed && other.User == named.User && other.Name == named.Name
				}) {
					requirements = append(requirements, &named)
				}
			}
		}
	}
	return requirements
}

// listCallees includes the calls in strings, which EXECUTE may run. It returns every overload of a name, except those for a type that the
// subscriber will lack. The name of a built-in function denotes none in an extension or an unlikely schema.
func (r *callResolver) listCallees(caller *requirement, userNamespace string) (callees []*routine) {
	calls, isParsed := r.calls[caller.Name]
	if !isParsed {
		if body := bodyPattern.FindStringSubmatch(caller.SQL); body != nil {
			calls = callPattern.FindAllStringSubmatch(commentPattern.ReplaceAllString(body[1], "$1 "), -1)
		}
		r.calls[caller.Name] = calls
	}
	for _, call := range calls {
		namespace, name := call[1], parseIdentifier(call[2])
		mayBeBuiltIn := namespace == "" && len(r.routines[name]) > 0 && r.routines[name][0].HasBuiltInName
		sessionNamespaces := r.defaultNamespaces.ofDatabase
		if mayBeBuiltIn { // any other name falls back to all schemas
			sessionNamespaces = slices.Concat(sessionNamespaces, r.defaultNamespaces.ofRoles)
		}
		likelyNamespaces := caller.listLikelyNamespaces(userNamespace, sessionNamespaces)
		candidates := slices.Concat(selectByNamespace(r.routines[name], namespace, likelyNamespaces),
			selectByNamespace(r.routines[name], namespace, caller.listLikelyNamespaces(userNamespace, standardNamespaces)))
		if namespace == "" && !mayBeBuiltIn {
			candidates = append(candidates, selectOtherOverloads(r.routines[name], candidates, caller.listLikelyNamespaces(userNamespace, r.defaultNamespaces.ofRoles))...)
		}
		likely := slices.DeleteFunc(slices.Clone(candidates), func(callee *routine) bool {
			return mayBeBuiltIn && (callee.IsInExtension || !containsNamespace(likelyNamespaces, callee.Namespace)) || r.findUncreatableType(callee.ArgumentTypes) != ""
		})
		if len(likely) == 0 && !mayBeBuiltIn {
			likely = candidates
		}
		callees = append(callees, likely...)
	}
	return callees
}

// selectOtherOverloads returns the routines in namespaces whose argument types none of selected has. It omits the others, because
// the schema of each tenant's role can have its own version of a shared function.
func selectOtherOverloads(routines, selected []*routine, namespaces []string) []*routine {
	return slices.DeleteFunc(slices.Clone(routines), func(overload *routine) bool {
		return !containsNamespace(namespaces, overload.Namespace) ||
			slices.ContainsFunc(selected, func(other *routine) bool { return slices.Equal(other.ArgumentTypes, overload.ArgumentTypes) })
	})
}

func (r *routine) getNamespace() string { return r.Namespace }

// searchPathPattern captures the literals of a function's own search_path.
var searchPathPattern = regexp.MustCompile(`\n SET search_path TO '(.*)'\n`)

// listLikelyNamespaces returns the schemas in which an unqualified name of a function's body is expected.
func (r *requirement) listLikelyNamespaces(userNamespace string, sessionNamespaces []string) (namespaces []string) {
	match := searchPathPattern.FindStringSubmatch(r.SQL)
	if match == nil {
		return append([]string{r.Namespace, userNamespace}, sessionNamespaces...)
	}
	for literal := range strings.SplitSeq(match[1], "', '") {
		namespaces = append(namespaces, pg.QuoteIdentifier(strings.ReplaceAll(literal, "''", "'")))
	}
	return namespaces
}

// listComparedRequirements omits the requirements of the parts that use an unpublished column.
func (t *table) listComparedRequirements() []*requirement {
	return slices.DeleteFunc(slices.Clone(t.requirements), func(required *requirement) bool {
		return t.findColumn(required.User) == nil &&
			!slices.ContainsFunc(t.constraints, func(part *constraint) bool { return part.Name == required.User && t.hasColumns(part.Columns) }) &&
			!slices.ContainsFunc(t.indexes, func(part *index) bool { return part.Name == required.User && t.hasColumns(part.Columns) })
	})
}

// listNamedFunctions returns the requirements of the compared tables and domains that readNamedFunctions has added.
func (c *comparison) listNamedFunctions() []*requirement {
	requirements := slices.Clone(c.domainRequirements)
	for _, expected := range c.tables {
		requirements = append(requirements, expected.listComparedRequirements()...)
	}
	return slices.DeleteFunc(requirements, func(required *requirement) bool { return !required.isNamed })
}
