package schemadiff

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
)

type enum struct {
	Name   string
	Labels []string // in their sort order
}

const enumsSQL = `SELECT format_type(oid, NULL), ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
	FROM pg_type t WHERE typtype = 'e'`

// container is a composite, range or multirange type.
type container struct {
	Name      string
	PartTypes []string
}

const containersSQL = `SELECT format_type(container, NULL), array_agg(format_type(part, NULL) ORDER BY number) FROM (
		SELECT reltype, atttypid, attnum FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE relkind = 'c' AND NOT attisdropped
		UNION ALL SELECT rngtypid, rngsubtype, 0 FROM pg_range UNION ALL SELECT rngmultitypid, rngtypid, 0 FROM pg_range) parts (container, part, number)
	GROUP BY container`

// collationsSQL returns a requirement for each nondeterministic collation. Those change equality, and so uniqueness.
// The column for the locale depends on the version.
const collationsSQL = `SELECT 0::oid, '', 'collation ' || oid::regcollation, collnamespace::regnamespace::text,
		format('CREATE COLLATION %s (provider = icu, deterministic = false, locale = %L%s)', oid::regcollation,
			coalesce(fields ->> 'colllocale', fields ->> 'colliculocale'), ', rules = ' || quote_literal(fields ->> 'collicurules')),
		'', false, false, '{}'::text[], '{}'::text[]
	FROM pg_collation c, to_jsonb(c) fields WHERE NOT collisdeterministic`

var (
	integerTypes = []string{"smallint", "integer", "bigint"}
	// The first group of both patterns is the length or precision.
	stringTypePattern  = regexp.MustCompile(`^(?:text|character varying(?:\((\d+)\))?)$`)
	numericTypePattern = regexp.MustCompile(`^numeric\((\d+),(-?\d+)\)$`)
)

// compareWidths is negative if actual holds fewer values than expected. isComparable is false if the two types
// differ in more than that.
func compareWidths(actual, expected string) (order int, isComparable bool) {
	if strings.HasSuffix(actual, "[]") && strings.HasSuffix(expected, "[]") {
		return compareWidths(strings.TrimSuffix(actual, "[]"), strings.TrimSuffix(expected, "[]"))
	}
	if actualIndex, expectedIndex := slices.Index(integerTypes, actual), slices.Index(integerTypes, expected); actualIndex >= 0 && expectedIndex >= 0 {
		return actualIndex - expectedIndex, true
	}
	for _, pattern := range []*regexp.Regexp{stringTypePattern, numericTypePattern} {
		actualMatch, expectedMatch := pattern.FindStringSubmatch(actual), pattern.FindStringSubmatch(expected)
		if actualMatch != nil && expectedMatch != nil && slices.Equal(actualMatch[2:], expectedMatch[2:]) {
			return parseWidth(actualMatch[1]) - parseWidth(expectedMatch[1]), true
		}
	}
	return 0, actual == expected
}

func parseWidth(digits string) int {
	const unlimitedWidth = 1 << 30
	if width, err := strconv.Atoi(digits); err == nil {
		return width
	}
	return unlimitedWidth
}

// compareType accepts a type that is only wider.
func (c *comparison) compareType(pair columnPair, subject string) {
	expected, actual := pair.expected, pair.actual
	order, isComparable := compareWidths(actual.Type, expected.Type)
	isSufficient := isComparable && order >= 0
	collation := c.publisher.collations["collation "+expected.Collation]
	hasSameEquality := actual.Collation == expected.Collation || collation == nil && c.subscriber.collations["collation "+actual.Collation] == nil
	if !isSufficient || actual.Type == expected.Type {
		c.compareTypeDefinition(expected.Type)
	}
	if isSufficient && hasSameEquality {
		return
	}
	description := subject + " has another collation"
	if !isSufficient {
		description = fmt.Sprintf("%s has the type %s instead of %s", subject, actual.Type, expected.Type)
		actual.Type = expected.Type
		c.needsTypes = c.needsTypes || !isComparable
	}
	if collation != nil {
		c.addRequirement(collation)
	}
	if !hasSameEquality || !isComparable {
		actual.Collation = expected.Collation
	}
	action := "ALTER " + actual.Name + " TYPE " + c.formatType(actual)
	if !isComparable && actual.Generation == "" {
		action += fmt.Sprintf(" USING %s::text::%s", actual.Name, published.RemoveLengthLimit(actual.Type))
		if actual.Identity == "" {
			action = "ALTER " + actual.Name + " DROP DEFAULT, " + action
			actual.Expression = ""
		}
	}
	statement := "ALTER TABLE " + c.subscriber.findDefiningTable(pair.actualTable, actual.Name).Name + " " + action
	if !c.isAltered[statement] {
		c.isAltered[statement] = true
		c.addDifference(true, description, statement)
	}
}

// formatType omits a collation that the subscriber lacks.
func (c *comparison) formatType(source *column) string {
	if c.subscriber.requirements["collation "+source.Collation] {
		return source.Type + " COLLATE " + source.Collation
	}
	return source.Type
}

// findDefiningTable returns the ancestor from which a table inherits a column, or else the table. Only there can the
// column be added or converted.
func (c *catalog) findDefiningTable(child *table, columnName string) *table {
	for _, name := range child.Parents {
		if parent := c.tables[name]; parent != nil && (child.Bound != "" || parent.findColumn(columnName) != nil) {
			return c.findDefiningTable(parent, columnName)
		}
	}
	return child
}

// compareTypeDefinition compares each enum and domain of a column's type, once.
func (c *comparison) compareTypeDefinition(sqlType string) {
	name := strings.TrimSuffix(sqlType, "[]")
	c.compareDomain(name)
	for _, part := range c.publisher.partTypes[name] {
		if actualParts, exists := c.subscriber.partTypes[name]; !exists || slices.Contains(actualParts, part) {
			c.compareTypeDefinition(part)
		}
	}
	expected, actual := c.publisher.enums[name], c.subscriber.enums[name]
	if expected == nil || actual == nil { // the script creates a missing one with its labels
		return
	}
	var statements []string
	for index, label := range expected.Labels {
		statement := "ALTER TYPE " + name + " ADD VALUE " + pg.QuoteLiteral(label)
		switch {
		case slices.Contains(actual.Labels, label):
			continue
		case index > 0:
			statement += " AFTER " + pg.QuoteLiteral(expected.Labels[index-1])
		case len(actual.Labels) > 0:
			statement += " BEFORE " + pg.QuoteLiteral(actual.Labels[0])
		}
		statements = append(statements, statement)
	}
	isUnshared := func(label string) bool {
		return !slices.Contains(actual.Labels, label) || !slices.Contains(expected.Labels, label)
	}
	if !slices.Equal(slices.DeleteFunc(slices.Clone(actual.Labels), isUnshared), slices.DeleteFunc(slices.Clone(expected.Labels), isUnshared)) {
		c.addDifference(false, "enum "+name+" has its labels in another order, which no statement changes; create the type again, and convert its columns")
	}
	if actual.Labels = expected.Labels; len(statements) > 0 {
		c.addDifference(true, "enum "+name+" lacks a label", statements...)
	}
}
