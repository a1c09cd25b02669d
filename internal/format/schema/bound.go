package schema

import (
	"strings"

	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// PartitionValues is the FOR VALUES clause of one partition. Its constants are in text form.
type PartitionValues struct {
	Strategy           PartitionStrategy
	IsDefault          bool
	List               []BoundValue
	Lower, Upper       []BoundValue // one for each column of the key; Upper is exclusive
	Modulus, Remainder int
}

// BoundValue is one element of PartitionValues.
type BoundValue struct {
	Kind BoundValueKind
	Text string // only for BoundConstant
}

// BoundValueKind is the kind of a BoundValue.
type BoundValueKind uint8

// The kinds of BoundValue.
const (
	BoundConstant BoundValueKind = iota
	BoundNull
	BoundMinimum
	BoundMaximum
)

// Bound selects exactly the rows of one leaf partition among those of a published ancestor, however the
// subscriber stores them. It is the conjunction of its terms.
type Bound struct{ Terms []BoundTerm }

// BoundTerm is the condition of one list or range partition. A default partition has the negated terms
// of its siblings.
type BoundTerm struct {
	Columns   []BoundColumn
	Values    PartitionValues
	IsNegated bool
}

// BoundColumn is a published column of a partition key.
type BoundColumn struct {
	Name     string
	TypeName string // of a type in pg_catalog
	// Encoding is the publisher's, in which the values of a collatable type are compared bytewise. It is "" for other types.
	Encoding string
}

// FormatCondition returns the bound as an SQL condition. qualifier, such as "t.", precedes each column.
func (b *Bound) FormatCondition(qualifier string) string {
	conditions := []string{"true"}
	for _, term := range b.Terms {
		condition := term.formatRange(qualifier)
		if term.Values.Strategy == PartitionByList {
			condition = term.formatList(qualifier)
		}
		condition = "(" + condition + ")"
		if term.IsNegated {
			condition += " IS NOT TRUE"
		}
		conditions = append(conditions, condition)
	}
	return "(" + strings.Join(conditions[min(1, len(b.Terms)):], " AND ") + ")"
}

// formatOperand casts an expression to the publisher's type, so that it compares as it does there.
func (c BoundColumn) formatOperand(expression string) string {
	operand := expression + "::" + pg.QuoteIdentifier("pg_catalog", c.TypeName)
	// These have no operators of their own, so a user's operator for them would be the better match.
	switch c.TypeName {
	case "varchar":
		operand += "::pg_catalog.text"
	case "cidr":
		operand += "::pg_catalog.inet"
	}
	if c.Encoding != "" {
		operand += ` COLLATE pg_catalog."C"`
	}
	return operand
}

// formatOrderedOperand is formatOperand for a range. The order of characters depends on the encoding.
func (c BoundColumn) formatOrderedOperand(expression string) string {
	if c.Encoding == "" {
		return c.formatOperand(expression)
	}
	text, encoding := "("+c.formatOperand(expression)+")::pg_catalog.text", pg.QuoteLiteral(c.Encoding)
	if !charset.IsConvertedThroughUTF8(c.Encoding) {
		return "pg_catalog.convert_to(" + text + ", " + encoding + ")"
	}
	// The server may have no direct conversion.
	intermediate := "CASE WHEN pg_catalog.getdatabaseencoding() IN (" + encoding + ", 'SQL_ASCII', 'MULE_INTERNAL') THEN " + encoding + " ELSE 'UTF8' END"
	return "pg_catalog.convert(pg_catalog.convert_to(" + text + ", " + intermediate + "), " + intermediate + ", " + encoding + ")"
}

func (t BoundTerm) formatList(qualifier string) string {
	column := t.Columns[0]
	name := qualifier + pg.QuoteIdentifier(column.Name)
	var alternatives, constants []string
	for _, value := range t.Values.List {
		if value.Kind == BoundNull {
			alternatives = append(alternatives, name+" IS NULL")
		} else {
			constants = append(constants, column.formatOperand(pg.QuoteLiteral(value.Text)))
		}
	}
	if len(constants) > 0 {
		alternatives = append(alternatives, column.formatOperand(name)+" IN ("+strings.Join(constants, ", ")+")")
	}
	return strings.Join(alternatives, " OR ")
}

func (t BoundTerm) formatRange(qualifier string) string {
	var conditions []string
	for _, column := range t.Columns {
		conditions = append(conditions, qualifier+pg.QuoteIdentifier(column.Name)+" IS NOT NULL")
	}
	conditions = t.appendComparison(conditions, qualifier, t.Values.Lower, ">=", ">")
	conditions = t.appendComparison(conditions, qualifier, t.Values.Upper, "<", "<=")
	return strings.Join(conditions, " AND ")
}

// appendComparison compares the columns with the constants that precede the first MINVALUE or MAXVALUE
// of limit. maximumOperator applies if that is MAXVALUE, which every row with an equal prefix precedes.
func (t BoundTerm) appendComparison(conditions []string, qualifier string, limit []BoundValue, operator, maximumOperator string) []string {
	var columns, constants []string
	for index, value := range limit {
		if value.Kind == BoundMaximum {
			operator = maximumOperator
		}
		if value.Kind != BoundConstant {
			break
		}
		column := t.Columns[index]
		columns = append(columns, column.formatOrderedOperand(qualifier+pg.QuoteIdentifier(column.Name)))
		constants = append(constants, column.formatOrderedOperand(pg.QuoteLiteral(value.Text)))
	}
	if len(columns) == 0 {
		return conditions
	}
	return append(conditions, "("+strings.Join(columns, ", ")+") "+operator+" ("+strings.Join(constants, ", ")+")")
}

func appendPartitionValues(dst []byte, values PartitionValues) []byte {
	dst = codec.AppendBool(codec.AppendInteger(dst, values.Strategy), values.IsDefault)
	for _, list := range [][]BoundValue{values.List, values.Lower, values.Upper} {
		dst = codec.AppendList(dst, list, func(dst []byte, value BoundValue) []byte {
			return codec.AppendBytes(codec.AppendInteger(dst, value.Kind), value.Text)
		})
	}
	return codec.AppendInteger(codec.AppendInteger(dst, values.Modulus), values.Remainder)
}

func readPartitionValues(r *codec.Reader) PartitionValues {
	readValue := func(r *codec.Reader) BoundValue {
		return BoundValue{Kind: codec.ReadInteger[BoundValueKind](r), Text: r.ReadString()}
	}
	return PartitionValues{
		Strategy: codec.ReadInteger[PartitionStrategy](r), IsDefault: r.ReadBool(),
		List: codec.ReadList(r, readValue), Lower: codec.ReadList(r, readValue), Upper: codec.ReadList(r, readValue),
		Modulus: codec.ReadInteger[int](r), Remainder: codec.ReadInteger[int](r),
	}
}

// AppendBound appends the encoding of bound.
func AppendBound(dst []byte, bound *Bound) []byte {
	return codec.AppendList(dst, bound.Terms, func(dst []byte, term BoundTerm) []byte {
		dst = codec.AppendList(dst, term.Columns, func(dst []byte, column BoundColumn) []byte {
			return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, column.Name), column.TypeName), column.Encoding)
		})
		return codec.AppendBool(appendPartitionValues(dst, term.Values), term.IsNegated)
	})
}

// ReadBound decodes the result of AppendBound.
func ReadBound(r *codec.Reader) *Bound {
	return &Bound{Terms: codec.ReadList(r, func(r *codec.Reader) BoundTerm {
		term := BoundTerm{
			Columns: codec.ReadList(r, func(r *codec.Reader) BoundColumn {
				return BoundColumn{Name: r.ReadString(), TypeName: r.ReadString(), Encoding: r.ReadString()}
			}),
			Values: readPartitionValues(r), IsNegated: r.ReadBool(),
		}
		if len(term.Columns) < max(1, len(term.Values.Lower), len(term.Values.Upper)) {
			r.Fail()
		}
		return term
	})}
}
