package publication

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
)

// Rows of pg_collation and pg_opclass.
const (
	defaultCollationOID = 100
	cCollationOID       = 950
	posixCollationOID   = 951
	oidOperatorClassOID = 1981
)

// textOperatorClasses holds text_ops, text_pattern_ops and varchar_pattern_ops for B-trees.
var textOperatorClasses = []pg.OID{3126, 4217, 4218}

// findBound returns the condition that selects exactly the rows of a partition among those of the target,
// or nil if no such condition on the published columns is known.
func (t *Table) findBound(partition pg.OID) *schema.Bound {
	bound := &schema.Bound{}
	for partition != t.Table.OID {
		terms, isExact := t.findBoundTerms(t.members[partition])
		if !isExact {
			return nil
		}
		bound.Terms = append(bound.Terms, terms...)
		partition = t.members[partition].Parent
	}
	return bound
}

// FormatRetainedCondition returns an SQL condition for the rows that can belong to partitions that were removed
// earlier: those outside the known bounds of the present ones. A default partition has no such bound.
func (t *Table) FormatRetainedCondition() string {
	conditions := []string{"false"}
	for _, oid := range t.GetSourceOIDs() {
		bound := t.findBound(oid)
		if bound != nil && len(bound.Terms) > 0 && !slices.ContainsFunc(bound.Terms, func(term schema.BoundTerm) bool { return term.IsNegated }) {
			conditions = append(conditions, bound.FormatCondition(""))
		}
	}
	return "(" + strings.Join(conditions, " OR ") + ") IS NOT TRUE"
}

// findBoundTerms is findBound among the rows of the partition's parent.
func (t *Table) findBoundTerms(partition schema.Relation) (terms []schema.BoundTerm, isExact bool) {
	parent := t.members[partition.Parent]
	values, err := parsePartitionValues(parent, partition)
	if err != nil || values.Strategy == schema.PartitionByHash {
		return nil, false
	}
	columns := t.findBoundColumns(parent)
	if !values.IsDefault {
		return []schema.BoundTerm{{Columns: columns, Values: values}}, columns != nil
	}
	for _, sibling := range t.listMembers() {
		if sibling.Parent != partition.Parent || sibling.Table.OID == partition.Table.OID {
			continue
		}
		if values, err = parsePartitionValues(parent, sibling); err != nil {
			return nil, false
		}
		terms = append(terms, schema.BoundTerm{Columns: columns, Values: values, IsNegated: true})
	}
	return terms, columns != nil
}

// findBoundColumns returns the partition key of a member, or nil unless a subscriber can evaluate it.
func (t *Table) findBoundColumns(parent schema.Relation) (columns []schema.BoundColumn) {
	key := parent.Definition.PartitionKey
	for index, column := range listPartitionColumns(parent) {
		baseType := column.Type.GetBaseType()
		if t.Table.FindColumn(column.Name) < 0 || !t.isComparedPortably(baseType, key.Columns[index], key.Strategy) {
			return nil
		}
		bound := schema.BoundColumn{Name: column.Name, TypeName: baseType.Name, IsCollatable: key.Columns[index].Collation != 0}
		if baseType.Kind == schema.KindEnum {
			bound.TypeName = "text"
			bound.IsCollatable = true
		}
		columns = append(columns, bound)
	}
	return columns
}

// isComparedPortably reports whether every server gives the same result as the publisher's partition key,
// with the type's default operators and the C collation.
func (t *Table) isComparedPortably(baseType *schema.Type, column schema.PartitionColumn, strategy schema.PartitionStrategy) bool {
	isText := baseType.OID == datum.TextOID || baseType.OID == datum.VarcharOID
	switch {
	case column.OperatorClass >= pg.FirstNormalOID, column.Collation >= pg.FirstNormalOID:
		return false
	case baseType.Kind == schema.KindEnum:
		return strategy == schema.PartitionByList
	case baseType.OID >= pg.FirstNormalOID, baseType.Kind != schema.KindBase:
		return false
	case isText && !slices.Contains(textOperatorClasses, column.OperatorClass), column.OperatorClass == oidOperatorClassOID && baseType.Name != "oid":
		return false // the operator class belongs to a binary-coercible type
	case column.Collation == 0, strategy == schema.PartitionByList:
		return true // every built-in collation is deterministic
	case column.Collation == defaultCollationOID:
		return t.database.LocaleProvider == 'b' || t.database.LocaleProvider == 'c' && (t.database.Collate == "C" || t.database.Collate == "POSIX")
	}
	return column.Collation == cCollationOID || column.Collation == posixCollationOID
}

// listPartitionColumns returns the columns of a table's partition key, or nil if it is unknown or has an expression.
func listPartitionColumns(parent schema.Relation) (columns []schema.Column) {
	if parent.Definition == nil {
		return nil
	}
	for _, column := range parent.Definition.PartitionKey.Columns {
		index := parent.Table.FindColumnByNumber(column.Number)
		if index < 0 {
			return nil
		}
		columns = append(columns, parent.Table.Columns[index])
	}
	return columns
}

// isKeyUniqueInTarget reports whether the key of input, a version of a leaf, includes every partition key above it.
func (r *route) isKeyUniqueInTarget() bool {
	t := r.target
	for member := t.members[r.input.OID]; member.Table != nil && member.Table.OID != t.Table.OID; member = t.members[member.Parent] {
		columns := listPartitionColumns(t.members[member.Parent])
		if columns == nil || slices.ContainsFunc(columns, func(column schema.Column) bool {
			index := r.findInputIndex(column.Name)
			return index < 0 || !r.input.Columns[index].IsKey
		}) {
			return false
		}
	}
	return true
}

// parsePartitionValues converts the PartitionBoundSpec node of a partition.
func parsePartitionValues(parent, partition schema.Relation) (values schema.PartitionValues, err error) {
	columns := listPartitionColumns(parent)
	if columns == nil || partition.Definition == nil {
		return values, fmt.Errorf("the partition key is unknown or has an expression: %w", datum.ErrUnsupported)
	}
	node, err := nodetree.Parse(partition.Definition.PartitionBound)
	if err != nil {
		return values, err
	}
	reader := nodetree.Reader{Node: node}
	values = schema.PartitionValues{
		Strategy: parent.Definition.PartitionKey.Strategy, IsDefault: reader.ReadBool("is_default"),
		Modulus: int(reader.ReadInteger("modulus")), Remainder: int(reader.ReadInteger("remainder")),
	}
	for field, list := range map[string]*[]schema.BoundValue{"listdatums": &values.List, "lowerdatums": &values.Lower, "upperdatums": &values.Upper} {
		for index, element := range reader.ReadNodes(field) {
			value, err := parseBoundValue(element, columns[index%len(columns)].Type)
			if err != nil {
				return values, err
			}
			*list = append(*list, value)
		}
	}
	return values, reader.Err
}

// parseBoundValue converts a PartitionRangeDatum or Const node.
func parseBoundValue(node *nodetree.Node, columnType *schema.Type) (schema.BoundValue, error) {
	reader := nodetree.Reader{Node: node}
	if node.Type == "PARTITIONRANGEDATUM" {
		switch kind := reader.ReadInteger("kind"); {
		case kind < 0:
			return schema.BoundValue{Kind: schema.BoundMinimum}, nil
		case kind > 0:
			return schema.BoundValue{Kind: schema.BoundMaximum}, nil
		}
		reader.Node = reader.ReadNode("value")
	}
	if reader.ReadBool("constisnull") {
		return schema.BoundValue{Kind: schema.BoundNull}, reader.Err
	}
	sent, err := nodetree.ConvertConstant(reader.Node, columnType)
	if err != nil {
		return schema.BoundValue{}, err
	}
	text, err := datum.AppendText(nil, columnType, sent)
	return schema.BoundValue{Text: string(text)}, cmp.Or(reader.Err, err)
}
