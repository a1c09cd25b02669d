package verify

import (
	"context"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// The text that a server prints lacks the parentheses of the tsquery a & (b & c), and the leading newline of an xml element.
// If the subscriber's column has the same type, such values are compared and restored by their send format. Where that
// is inexact too, as for some values of jsonpath, readValues fails as a copy does.

// sentColumn is a column of the publisher that is read as a copy reads it.
type sentColumn struct {
	expression string
	valueType  *schema.Type
}

// exactValueFormats has, by published.Column.BaseType, the format of an element of side.exactValues for a column's name.
var exactValueFormats = map[string]string{
	"tsquery":   "tsquerysend(%s)",
	"tsquery[]": "array_send(%s)",
}

// exactTextFormats is exactValueFormats for an argument of side.buildBytes. It is preferred if the send formats have different encodings.
var exactTextFormats = map[string]string{
	"xml[]":     "concat(array_dims(%s), cardinality(%[1]s), ARRAY(SELECT " + buildXMLText("pgfanout_element") + " FROM unnest(%[1]s) pgfanout_element))",
	"tsquery":   "concat(%s, " + buildTsqueryStructure("%[1]s") + ")",
	"tsquery[]": "concat(%s, ARRAY(SELECT " + buildTsqueryStructure("pgfanout_element") + " FROM unnest(%[1]s) pgfanout_element))",
}

// buildTsqueryStructure returns the ASCII bytes of the send format, in hexadecimal.
func buildTsqueryStructure(value string) string {
	return "regexp_replace(encode(tsquerysend(" + value + `), 'hex'), '([0-7].)|[89a-f].', '\1', 'g')`
}

// buildXMLText returns the text of an xml value. xml_out would omit a leading newline.
func buildXMLText(value string) string {
	return "CASE ascii(" + value + "::text) WHEN 10 THEN " + value + "::text ELSE textin(xml_out(" + value + ")) END"
}

// hasInexactText reports whether buildText can return the same text for different values of a column.
func (c *comparison) hasInexactText(index int) bool {
	_, isSent := c.publisherSide.sentColumns[index]
	return isSent
}

// addExactValue sets the elements of side.exactValues and side.sentColumns that a column needs.
func (c *comparison) addExactValue(ctx context.Context, index int) error {
	c.addSortedValue(ctx, index)
	column, baseType := c.table.Columns[index], c.publisherSide.columns[index].BaseType
	isInexact := slices.ContainsFunc([]pg.OID{datum.XMLOID, datum.TsqueryOID, datum.JSONPathOID}, func(oid pg.OID) bool { return datum.ContainsType(column.Type, oid) })
	if !isInexact || baseType == "xml" || baseType != c.subscriberSide.columns[index].BaseType || datum.CheckSupported(column.Type) != nil {
		return nil
	}
	if format, hasFormat := exactValueFormats[baseType]; hasFormat && sqlconn.GetTranscodedEncoding(c.subscriber) == "" {
		c.publisherSide.exactValues[index] = fmt.Sprintf(format, pg.QuoteIdentifier(column.Name))
		c.subscriberSide.exactValues[index] = c.publisherSide.exactValues[index]
	} else if format, hasFormat := exactTextFormats[baseType]; hasFormat {
		text := fmt.Sprintf(format, pg.QuoteIdentifier(column.Name))
		c.publisherSide.exactValues[index], c.subscriberSide.exactValues[index] = c.publisherSide.buildBytes(text), c.subscriberSide.buildBytes(text)
	}
	expression, err := c.target.BuildColumnValue(ctx, c.publisher.Conn, column)
	c.publisherSide.sentColumns[index] = sentColumn{expression, column.Type}
	return err
}
