package publication

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// SQL can read a jsonpath only as the server's text, which omits some parentheses, as in $ ? ((@ - $.b).abs() > 1).
// A copy therefore fails at a value whose text parses as another path, or not at all. It also fails at an xml value
// with a leading newline that buildSendableExpression cannot reach.

// buildValueCheck is buildPathCheck for a column.
func buildValueCheck(column schema.Column) string {
	if base := column.Type.GetBaseType(); base.OID == datum.XMLOID || isXMLArray(base) {
		return ""
	}
	return buildPathCheck(pg.QuoteIdentifier(column.Name), column.Type)
}

// buildPathCheck returns a condition that is true, or raises sqlconn.CodeSyntaxError if value contains such a value.
// It returns "" if valueType contains neither jsonpath nor xml.
func buildPathCheck(value string, valueType *schema.Type) string {
	var checks []string
	switch base := valueType.GetBaseType(); {
	case base.OID == datum.JSONPathOID:
		return fmt.Sprintf("(CASE WHEN record_image_eq(ROW(%[1]s::jsonpath), ROW(%[1]s::text::jsonpath)) THEN '$' ELSE '(' END)::jsonpath IS NOT NULL", value)
	case base.OID == datum.XMLOID:
		return fmt.Sprintf("(CASE WHEN %s THEN '(' ELSE '$' END)::jsonpath IS NOT NULL", formatNewlineTest(value))
	case base.Kind == schema.KindArray:
		if check := buildPathCheck("pgfanout_element", base.Element); check != "" {
			return fmt.Sprintf("(SELECT bool_and(%s) IS NOT FALSE FROM (SELECT %s) elements (pgfanout_element))", check, formatUnnest(value, valueType))
		}
	case base.Kind == schema.KindComposite:
		for _, field := range base.Fields {
			if field.Type == nil {
				continue
			}
			if check := buildPathCheck("("+value+")."+pg.QuoteIdentifier(field.Name), field.Type); check != "" {
				checks = append(checks, check)
			}
		}
	}
	return strings.Join(checks, " AND ")
}

// FindPathFailure returns the failure for an error that buildPathCheck has caused in a query of the table, or nil.
func (t *Target) FindPathFailure(err error) error {
	var names []string
	value := "a jsonpath value that the publisher prints without necessary parentheses"
	for _, column := range t.Table.Columns {
		if buildValueCheck(column) != "" {
			if datum.ContainsType(column.Type, datum.XMLOID) {
				value = "a nested xml value whose leading newline, or a jsonpath value whose parentheses, the publisher does not print"
			}
			names = append(names, pg.QuoteIdentifier(column.Name))
		}
	}
	if len(names) == 0 || !sqlconn.HasErrorCode(err, sqlconn.CodeSyntaxError) {
		return nil
	}
	return failure.New(failure.CodeUnsupportedType, "column %s has %s, "+
		"so it arrives unchanged only if it is written after the copy", strings.Join(names, " or "), value).WithTable(t.Table.Name)
}
