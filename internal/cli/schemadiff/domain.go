package schemadiff

import (
	"context"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
)

// domain holds what a domain adds to the defaults and constraints of its columns.
type domain struct {
	OID            pg.OID
	Name, BaseType string
	Default        string
	IsNotNull      bool
	Checks         []string // their definitions
	CheckNames     []string // quoted, in the order of Checks
	Sequences      []string // that Default uses

	requirements []*requirement
}

const domainsSQL = `SELECT oid, format_type(oid, NULL), format_type(typbasetype, NULL), coalesce(pg_get_expr(typdefaultbin, 0), ''), typnotnull,
		ARRAY(SELECT regexp_replace(pg_get_constraintdef(oid), ' NOT VALID$', '') FROM pg_constraint WHERE contypid = t.oid AND contype = 'c' ORDER BY conname),
		ARRAY(SELECT quote_ident(conname) FROM pg_constraint WHERE contypid = t.oid AND contype = 'c' ORDER BY conname),
		ARRAY(SELECT seqrelid::regclass::text FROM pg_depend JOIN pg_sequence ON refclassid = 'pg_class'::regclass AND seqrelid = refobjid
			WHERE classid = t.tableoid AND objid = t.oid ORDER BY 1)
	FROM pg_type t WHERE typtype = 'd' AND typnamespace` + userNamespaceCondition

func (c *catalog) readDomains(ctx context.Context, reader *catalogReader) {
	byOID := map[pg.OID]*domain{}
	for _, found := range queryRows[domain](ctx, reader, domainsSQL) {
		c.domains[found.Name], byOID[found.OID] = found, found
	}
	for _, required := range queryRows[requirement](ctx, reader, requirementsSQL, []pg.OID{}, slices.Collect(maps.Keys(byOID)), []pg.OID{}) {
		byOID[required.TableOID].requirements = append(byOID[required.TableOID].requirements, required)
	}
}

func (d *domain) hasCheck(definition string) bool {
	return slices.ContainsFunc(d.Checks, func(other string) bool { return isSameExpression(other, definition) })
}

// compareDomain compares a domain and its base type, once.
func (c *comparison) compareDomain(name string) {
	expected, actual := c.publisher.domains[name], c.subscriber.domains[name]
	if expected == nil {
		return
	}
	delete(c.publisher.domains, name)
	c.domainRequirements = append(c.domainRequirements, expected.requirements...)
	if actual == nil { // the script creates it, as the applier would
		actual = &domain{BaseType: expected.BaseType}
	}
	if actual.BaseType == expected.BaseType {
		c.compareTypeDefinition(expected.BaseType)
	}
	var statements []string
	expression := expected.Default
	for _, sequenceName := range expected.Sequences {
		if source := c.publisher.sequences[sequenceName]; source != nil && !isSameExpression(actual.Default, expected.Default) {
			c.requireSequence(source)
			expression = strings.ReplaceAll(expression, formatRegclass(sequenceName), formatRegclass(c.sequenceNames[sequenceName]))
		}
	}
	if expression != "" && !isSameExpression(actual.Default, expression) {
		statements = append(statements, "ALTER DOMAIN "+name+" SET DEFAULT "+expression)
	}
	if expected.IsNotNull && !actual.IsNotNull {
		statements = append(statements, "ALTER DOMAIN "+name+" SET NOT NULL")
	}
	for index, check := range expected.Checks {
		if actual.hasCheck(check) {
			continue
		}
		// The applier follows a dropped constraint by its name.
		nameClause := " CONSTRAINT " + expected.CheckNames[index]
		if actualIndex := slices.Index(actual.CheckNames, expected.CheckNames[index]); actualIndex >= 0 && expected.hasCheck(actual.Checks[actualIndex]) {
			nameClause = ""
		} else if actualIndex >= 0 {
			statements = append(statements, "ALTER DOMAIN "+name+" DROP"+nameClause)
		}
		// The server cannot validate a domain within an array or a composite type. The publisher has validated the rows.
		statements = append(statements, "ALTER DOMAIN "+name+" ADD"+nameClause+" "+check+" NOT VALID")
	}
	if len(statements) > 0 {
		for _, required := range expected.requirements {
			if !required.isNamed {
				c.addRequirement(required)
			}
		}
		c.addDifference(true, "domain "+name+" lacks its default or a constraint", statements...)
	}
}
