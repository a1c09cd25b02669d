package schemadiff

import (
	"maps"
	"slices"
	"strings"
)

// userType is a type that the signature of a function may need. The name of an array stands for its element.
type userType struct {
	Name, Namespace string
	SQL             string // empty unless it is an enum, a domain, a standalone composite type or part of an extension
	PartTypes       []string
}

const userTypesSQL = `SELECT format_type(t.oid, NULL), typnamespace::regnamespace::text, coalesce(
		(SELECT format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %s CASCADE', extname, extnamespace::regnamespace) FROM pg_extension
			WHERE oid = (SELECT refobjid FROM pg_depend WHERE classid = t.tableoid AND objid = t.oid AND deptype = 'e')),
		CASE WHEN typtype = 'd' THEN format('CREATE DOMAIN %s AS %s', t.oid::regtype, format_type(typbasetype, typtypmod))
			WHEN typtype = 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', t.oid::regtype,
				(SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
			WHEN fields IS NOT NULL THEN format('CREATE TYPE %s AS (%s)', t.oid::regtype, fields) END, ''),
		CASE WHEN typtype = 'd' THEN ARRAY[format_type(typbasetype, NULL)] ELSE coalesce(field_types, '{}') END
	FROM pg_type t, LATERAL (SELECT string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum), array_agg(format_type(atttypid, NULL))
		FROM pg_attribute WHERE attrelid = (SELECT oid FROM pg_class WHERE oid = typrelid AND relkind = 'c') AND NOT attisdropped) composite (fields, field_types)
	WHERE typsubscript <> 'array_subscript_handler'::regproc AND typnamespace` + userNamespaceCondition

// listTypes returns the named user types, each after those that it contains.
func (c *catalog) listTypes(names []string) (types []*userType) {
	isListed := map[*userType]bool{}
	var addTypes func(names []string)
	addTypes = func(names []string) {
		for _, name := range names {
			if found := c.userTypes[strings.TrimSuffix(name, "[]")]; found != nil && !isListed[found] {
				isListed[found] = true
				addTypes(slices.Concat(found.PartTypes, c.partTypes[found.Name]))
				types = append(types, found)
			}
		}
	}
	addTypes(names)
	return types
}

// findUncreatableType returns a type of a signature that the subscriber lacks even after the script, or "".
func (c *comparison) findUncreatableType(signature []string) string {
	for _, expected := range c.publisher.listTypes(signature) {
		if expected.SQL == "" && c.subscriber.userTypes[expected.Name] == nil && !c.isCompared(expected.Name) && !c.isColumnType(expected) {
			return expected.Name
		}
	}
	return ""
}

// isColumnType reports whether a column of a compared table contains the type.
func (c *comparison) isColumnType(expected *userType) bool {
	names := map[string]bool{}
	for _, compared := range c.tables {
		for _, user := range compared.columns {
			names[user.Type] = true
		}
	}
	return slices.Contains(c.publisher.listTypes(slices.Collect(maps.Keys(names))), expected)
}

// requireSignatureTypes leaves the types of columns to createTypes.
func (c *comparison) requireSignatureTypes(signature []string) {
	for _, expected := range c.publisher.listTypes(signature) {
		if c.subscriber.userTypes[expected.Name] != nil {
			continue
		}
		if c.subscriber.userTypes[expected.Name] = expected; c.isColumnType(expected) {
			c.needsTypes = true
		} else if expected.SQL != "" {
			c.requireNamespace(expected.Namespace)
			c.addDifference(false, "type "+expected.Name+" is missing", expected.SQL)
			c.compareDomain(expected.Name)
		}
	}
}
