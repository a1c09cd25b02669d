package schemadiff

import "slices"

// domain holds what a domain adds to the defaults and constraints of its columns.
type domain struct {
	Name, BaseType string
	Default        string
	IsNotNull      bool
	Checks         []string // their definitions
}

const domainsSQL = `SELECT format_type(oid, NULL), format_type(typbasetype, NULL), coalesce(pg_get_expr(typdefaultbin, 0), ''), typnotnull,
		ARRAY(SELECT regexp_replace(pg_get_constraintdef(oid), ' NOT VALID$', '') FROM pg_constraint WHERE contypid = t.oid AND contype = 'c' ORDER BY conname)
	FROM pg_type t WHERE typtype = 'd' AND typnamespace` + userNamespaceCondition

// compareDomain compares a domain and its base type, once.
func (c *comparison) compareDomain(name string) {
	expected, actual := c.publisher.domains[name], c.subscriber.domains[name]
	if expected == nil {
		return
	}
	delete(c.publisher.domains, name)
	if actual == nil { // the script creates it, as the applier would
		actual = &domain{BaseType: expected.BaseType}
	}
	if actual.BaseType == expected.BaseType {
		c.compareTypeDefinition(expected.BaseType)
	}
	var statements []string
	if expected.Default != "" && !isSameExpression(actual.Default, expected.Default) {
		statements = append(statements, "ALTER DOMAIN "+name+" SET DEFAULT "+expected.Default)
	}
	if expected.IsNotNull && !actual.IsNotNull {
		statements = append(statements, "ALTER DOMAIN "+name+" SET NOT NULL")
	}
	for _, check := range expected.Checks {
		if !slices.ContainsFunc(actual.Checks, func(other string) bool { return isSameExpression(other, check) }) {
			// The server cannot validate a domain within an array or a composite type. The publisher has validated the rows.
			statements = append(statements, "ALTER DOMAIN "+name+" ADD "+check+" NOT VALID")
		}
	}
	if len(statements) > 0 {
		c.addDifference(true, "domain "+name+" lacks its default or a constraint", statements...)
	}
}
