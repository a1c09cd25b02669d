package publication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/nodetree"
	"pgfanout/internal/publication/rowfilter"
)

// Rows of pg_collation and pg_opclass.
const (
	defaultCollationOID = 100
	cCollationOID       = 950
	posixCollationOID   = 951
	oidOperatorClassOID = 1981
)

// patternOperatorClasses holds text_pattern_ops, varchar_pattern_ops and bpchar_pattern_ops for B-trees.
var patternOperatorClasses = []pg.OID{4217, 4218, 4219}

// textOperatorClasses holds text_ops, text_pattern_ops and varchar_pattern_ops for B-trees.
var textOperatorClasses = []pg.OID{3126, 4217, 4218}

var errOutsideSlice = errors.New("the row filters reject every row of the partition")

// findBound returns the condition that selects exactly the rows of a partition among those of the target,
// or nil if no such condition on the published columns is known.
func (t *Target) findBound(partition pg.OID) *schema.Bound {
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

// HasExactBounds reports whether a condition on the published columns selects the rows of each source.
func (t *Target) HasExactBounds() bool {
	return !slices.ContainsFunc(t.GetSourceOIDs(), func(oid pg.OID) bool { return t.findBound(oid) == nil && !t.isOutsideSlice(oid) })
}

// FormatRetainedCondition returns an SQL condition for the rows that can belong to partitions that were removed
// earlier: those outside the known bounds of the present ones. A default partition has no such bound.
func (t *Target) FormatRetainedCondition() string {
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
func (t *Target) findBoundTerms(partition schema.Relation) (terms []schema.BoundTerm, isExact bool) {
	parent := t.members[partition.Parent]
	values, err := t.parseBound(partition)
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
		if values, err = t.parseBound(sibling); errors.Is(err, errOutsideSlice) {
			continue
		} else if err != nil {
			return nil, false
		}
		terms = append(terms, schema.BoundTerm{Columns: columns, Values: values, IsNegated: true})
	}
	return terms, columns != nil
}

// findBoundColumns returns the partition key of a member, or nil unless a subscriber can evaluate it.
func (t *Target) findBoundColumns(parent schema.Relation) (columns []schema.BoundColumn) {
	key := parent.Definition.PartitionKey
	for index, column := range listPartitionColumns(parent) {
		baseType := column.Type.GetBaseType()
		if t.Table.FindColumn(column.Name) < 0 || !t.isComparedPortably(baseType, key.Columns[index], key.Strategy) {
			return nil
		}
		bound := schema.BoundColumn{Name: column.Name, TypeName: baseType.Name}
		if baseType.Kind == schema.KindEnum {
			bound.TypeName = "text"
		}
		if baseType.Kind == schema.KindEnum || key.Columns[index].Collation != 0 {
			bound.Encoding = t.database.Encoding
		}
		columns = append(columns, bound)
	}
	return columns
}

// isComparedPortably reports whether every server gives the same result as the publisher's partition key,
// with the type's default operators and the C collation.
func (t *Target) isComparedPortably(baseType *schema.Type, column schema.PartitionColumn, strategy schema.PartitionStrategy) bool {
	switch {
	case !hasOwnOperatorClass(baseType, column, strategy), column.Collation >= pg.FirstNormalOID:
		return false
	case baseType.Kind == schema.KindEnum:
		return strategy == schema.PartitionByList
	case baseType.OID >= pg.FirstNormalOID, baseType.Kind != schema.KindBase:
		return false
	case column.Collation == 0, strategy == schema.PartitionByList:
		return true // every built-in collation is deterministic
	case column.Collation == defaultCollationOID:
		return t.database.LocaleProvider == 'b' || t.database.LocaleProvider == 'c' && (t.database.Collate == "C" || t.database.Collate == "POSIX")
	}
	return column.Collation == cCollationOID || column.Collation == posixCollationOID
}

// hasOwnOperatorClass is false for a user-defined operator class, and for a B-tree class of a binary-coercible type.
func hasOwnOperatorClass(baseType *schema.Type, column schema.PartitionColumn, strategy schema.PartitionStrategy) bool {
	if strategy != schema.PartitionByHash && (baseType.OID == datum.TextOID || baseType.OID == datum.VarcharOID) {
		return slices.Contains(textOperatorClasses, column.OperatorClass)
	}
	return column.OperatorClass < pg.FirstNormalOID && (column.OperatorClass != oidOperatorClassOID || baseType.Name == "oid")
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
	return r.target.includesPartitionKeys(r.input.OID, r.input, r.findInputIndex)
}

// IsKeyUnique reports whether the key of a published descriptor includes every partition key of the target.
func (t *Target) IsKeyUnique(descriptor *schema.Table) bool {
	return !slices.ContainsFunc(t.GetSourceOIDs(), func(leaf pg.OID) bool { return !t.includesPartitionKeys(leaf, descriptor, descriptor.FindColumn) })
}

// includesPartitionKeys reports whether the key of descriptor includes every partition key above leaf.
func (t *Target) includesPartitionKeys(leaf pg.OID, descriptor *schema.Table, findColumn func(name string) int) bool {
	for member := t.members[leaf]; member.Table != nil && member.Table.OID != t.Table.OID; member = t.members[member.Parent] {
		columns := listPartitionColumns(t.members[member.Parent])
		if columns == nil || slices.ContainsFunc(columns, func(column schema.Column) bool {
			index := findColumn(column.Name)
			return index < 0 || !descriptor.Columns[index].IsKey
		}) {
			return false
		}
	}
	return true
}

// parseBound returns the bound of a member below the target, without the list values that the row filters reject.
// It returns errOutsideSlice if they reject all.
func (t *Target) parseBound(partition schema.Relation) (schema.PartitionValues, error) {
	return t.parseBoundBelow(t.members[partition.Parent], partition)
}

// rejectsPartOfBound reports whether the target's own bound has values that its row filters reject.
func (t *Target) rejectsPartOfBound(parent schema.Relation) bool {
	if t.CopyFilters == nil {
		return false
	}
	all, _ := parsePartitionValues(parent, t.members[t.Table.OID], nil) // parseBoundBelow has the same errors
	selected, err := t.parseBoundBelow(parent, t.members[t.Table.OID])
	return err != nil || len(selected.List) < len(all.List)
}

func (t *Target) parseBoundBelow(parent, partition schema.Relation) (schema.PartitionValues, error) {
	if t.CopyFilters == nil {
		return parsePartitionValues(parent, partition, nil)
	}
	columns := listPartitionColumns(parent)
	if columns == nil {
		return schema.PartitionValues{}, fmt.Errorf("a row filter cannot be compared with a key expression: %w", datum.ErrUnsupported)
	}
	key := parent.Definition.PartitionKey
	return parsePartitionValues(parent, partition, func(values rowfilter.ValueRange) bool {
		values.Column = t.relation.Columns[t.relation.FindColumn(columns[0].Name)]
		return !t.isComparedPortably(values.Column.Type.GetBaseType(), key.Columns[0], key.Strategy) ||
			slices.ContainsFunc(t.CopyFilters, func(filter RowFilter) bool { return rowfilter.MayMatch(filter.Tree, t.database, values) })
	})
}

// isOutsideSlice reports whether the row filters reject every row of a member.
func (t *Target) isOutsideSlice(oid pg.OID) bool {
	for ; t.CopyFilters != nil && oid != t.Table.OID && t.members[oid].Table != nil; oid = t.members[oid].Parent {
		if _, err := t.parseBound(t.members[oid]); errors.Is(err, errOutsideSlice) {
			return true
		}
	}
	return false
}

// parsePartitionValues converts the PartitionBoundSpec node of a partition. Unless it is nil, isInSlice selects
// values of the first key column. The result is the zero value after an error.
func parsePartitionValues(parent, partition schema.Relation, isInSlice func(rowfilter.ValueRange) bool) (schema.PartitionValues, error) {
	if parent.Definition == nil || len(parent.Definition.PartitionKey.Columns) == 0 || partition.Definition == nil {
		return schema.PartitionValues{}, fmt.Errorf("the partition key is unknown: %w", datum.ErrUnsupported)
	}
	node, err := nodetree.Parse(partition.Definition.PartitionBound)
	if err != nil {
		return schema.PartitionValues{}, err
	}
	key := parent.Definition.PartitionKey
	reader := nodetree.Reader{Node: node}
	values := schema.PartitionValues{
		Strategy: key.Strategy, IsDefault: reader.ReadBool("is_default"),
		Modulus: int(reader.ReadInteger("modulus")), Remainder: int(reader.ReadInteger("remainder")),
	}
	firstValues := map[*[]schema.BoundValue]entry.Value{}
	for field, list := range map[string]*[]schema.BoundValue{"listdatums": &values.List, "lowerdatums": &values.Lower, "upperdatums": &values.Upper} {
		for index, element := range reader.ReadNodes(field) {
			var columnType *schema.Type
			if columnIndex := parent.Table.FindColumnByNumber(key.Columns[index%len(key.Columns)].Number); columnIndex >= 0 {
				columnType = parent.Table.Columns[columnIndex].Type
			}
			value, encoded, err := parseBoundValue(element, columnType)
			if err != nil {
				return schema.PartitionValues{}, err
			}
			if index == 0 {
				firstValues[list] = encoded
			}
			if list != &values.List || isInSlice == nil || isInSlice(rowfilter.ValueRange{Lower: encoded, Upper: encoded, IsUpperInclusive: true}) {
				*list = append(*list, value)
			}
		}
	}
	limits := rowfilter.ValueRange{Lower: firstValues[&values.Lower], Upper: firstValues[&values.Upper], IsUpperInclusive: len(key.Columns) > 1}
	switch {
	case reader.Err != nil:
		return schema.PartitionValues{}, reader.Err
	case isInSlice == nil || values.IsDefault:
	case key.Strategy == schema.PartitionByList && len(values.List) == 0, key.Strategy == schema.PartitionByRange && !isInSlice(limits):
		return schema.PartitionValues{}, errOutsideSlice
	}
	return values, nil
}

// parseBoundValue converts a PartitionRangeDatum or Const node. columnType is nil for an expression. encoded is nil
// for MINVALUE and MAXVALUE.
func parseBoundValue(node *nodetree.Node, columnType *schema.Type) (_ schema.BoundValue, encoded entry.Value, _ error) {
	reader := nodetree.Reader{Node: node}
	if node.Type == "PARTITIONRANGEDATUM" {
		switch kind := reader.ReadInteger("kind"); {
		case kind < 0:
			return schema.BoundValue{Kind: schema.BoundMinimum}, nil, nil
		case kind > 0:
			return schema.BoundValue{Kind: schema.BoundMaximum}, nil, nil
		}
		reader.Node = reader.ReadNode("value")
	}
	if reader.ReadBool("constisnull") {
		return schema.BoundValue{Kind: schema.BoundNull}, entry.AppendNull(nil), reader.Err
	}
	if columnType = cmp.Or(columnType, rowfilter.DescribeType(pg.OID(reader.ReadInteger("consttype")))); columnType == nil {
		return schema.BoundValue{}, nil, fmt.Errorf("the type of a key expression: %w", datum.ErrUnsupported)
	}
	sent, err := nodetree.ConvertConstant(reader.Node, columnType)
	if err != nil {
		return schema.BoundValue{}, nil, err
	}
	text, err := datum.AppendText(nil, columnType, sent)
	return schema.BoundValue{Text: string(text)}, entry.AppendValue(nil, sent), cmp.Or(reader.Err, err)
}
