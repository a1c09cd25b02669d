package catalog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// btreeAccessMethodOID is the row of pg_am named btree.
const btreeAccessMethodOID = 403

// patternOperatorClasses holds text_pattern_ops, varchar_pattern_ops and bpchar_pattern_ops for B-trees.
var patternOperatorClasses = []pg.OID{4217, 4218, 4219}

// buildDefinition returns nil if the rows come from a version 1 checkpoint and are still incomplete.
func (d *descriptors) buildDefinition(class *fields, relation *schema.Relation) *schema.Definition {
	oid := relation.Table.OID
	if d.getRow(makeKey(incompleteClasses, oid, 0)) != nil {
		return nil
	}
	definition := &schema.Definition{Indexes: d.listIndexes(oid), Constraints: d.listConstraints(relation.Table)}
	for _, attribute := range d.listRows(pgAttribute, oid) {
		if attribute.getBool(attributeIsNotNull) && !attribute.getBool(attributeIsDropped) {
			definition.NotNullColumns = append(definition.NotNullColumns, attribute.getInt16(attributeNumber))
		}
	}
	for _, column := range relation.Table.Columns {
		if column.Generated != 0 {
			definition.GeneratedColumns = append(definition.GeneratedColumns, d.describeGeneratedColumn(oid, column))
		}
	}
	for _, contained := range relation.Table.ListTypes() {
		if contained.Kind == schema.KindEnum {
			definition.Enums = append(definition.Enums, d.describeEnum(contained.OID))
		}
	}
	if relation.IsPartitioned {
		definition.PartitionKey = d.getPartitionKey(oid)
	}
	for _, link := range d.listRows(pgInherits, oid) {
		if parent := link.getOID(inheritsParent); parent == relation.Parent {
			definition.PartitionBound = class.getString(classPartitionBound)
		} else if !class.getBool(classIsPartition) {
			definition.InheritedOIDs = append(definition.InheritedOIDs, parent)
		}
	}
	return definition
}

func (v view) describeGeneratedColumn(table pg.OID, column schema.Column) schema.GeneratedColumn {
	generated := schema.GeneratedColumn{Number: column.Number, Name: column.Name}
	if stored := v.getRow(makeKey(pgAttrdef, table, pg.OID(column.Number))); stored != nil {
		source := stored.split()
		generated.ExpressionOID = source.getOID(defaultOID)
		if digests := source[defaultExpression]; len(digests) == schema.DigestsSize {
			generated.StructureDigest = binary.LittleEndian.Uint32(digests[schema.StructureDigestOffset:])
			generated.ExpressionDigest = binary.LittleEndian.Uint32(digests)
		}
	}
	return generated
}

func (d *descriptors) describeEnum(oid pg.OID) schema.Enum {
	cached := d.getType(oid)
	if cached.sortedLabels != nil {
		return schema.Enum{Type: oid, Labels: cached.sortedLabels}
	}
	labels := d.listRows(pgEnum, oid)
	slices.SortStableFunc(labels, func(a, b fields) int {
		return cmp.Compare(math.Float32frombits(a.getInteger(enumSortOrder)), math.Float32frombits(b.getInteger(enumSortOrder)))
	})
	enum := schema.Enum{Type: oid}
	for _, label := range labels {
		enum.Labels = append(enum.Labels, label.getString(enumLabel))
	}
	cached.sortedLabels = slices.Clip(enum.Labels)
	return enum
}

func (v view) getPartitionKey(oid pg.OID) schema.PartitionKey {
	source, _ := v.getObject(pgPartitionedTable, oid)
	numbers := source.getVector(partitionKeyColumns)
	operatorClasses := source.getOIDVector(partitionKeyOperatorClasses)
	collations := source.getOIDVector(partitionKeyCollations)
	key := schema.PartitionKey{Strategy: schema.PartitionStrategy(source.getByte(partitionKeyStrategy))}
	for index := range min(len(numbers), len(operatorClasses), len(collations)) {
		key.Columns = append(key.Columns, schema.PartitionColumn{Number: numbers[index], OperatorClass: operatorClasses[index], Collation: collations[index]})
	}
	return key
}

func (d *descriptors) listIndexes(table pg.OID) (indexes []schema.Index) {
	for _, source := range d.listRows(pgIndex, table) {
		d.graph.addEdge(groupKey{pgClass, table}, groupKey{pgClass, source.getOID(indexOID)})
		class, _ := d.getObject(pgClass, source.getOID(indexOID))
		index := schema.Index{OID: source.getOID(indexOID), Name: class.getString(className), Columns: getKeyColumns(&source), Properties: getIndexProperties(&source)}
		if index.IsKey() || class.getOID(classAccessMethod) == btreeAccessMethodOID && isPlainIndex(&source) {
			indexes = append(indexes, index)
		}
	}
	// A rewrite gives indexes new OIDs.
	slices.SortFunc(indexes, func(a, b schema.Index) int { return cmp.Compare(a.Name, b.Name) })
	return indexes
}

// getKeyColumns returns the attribute numbers of an index without those of INCLUDE.
func getKeyColumns(index *fields) []int16 {
	numbers := index.getVector(indexColumns)
	return numbers[:min(len(numbers), int(index.getInteger(indexKeyCount)))]
}

func getIndexProperties(index *fields) (properties schema.IndexProperties) {
	for property, isSet := range map[schema.IndexProperties]bool{
		schema.IndexPrimary:          index.getBool(indexIsPrimary),
		schema.IndexIdentity:         index.getBool(indexIsIdentity),
		schema.IndexUnique:           index.getBool(indexIsUnique),
		schema.IndexDeferrable:       !index.getBool(indexIsImmediate),
		schema.IndexTemporal:         index.getBool(indexIsExclusion),
		schema.IndexNullsNotDistinct: index.getBool(indexHasEqualNulls),
		schema.IndexInvalid:          !index.getBool(indexIsValid),
	} {
		if isSet {
			properties |= property
		}
	}
	return properties
}

func isPlainIndex(index *fields) bool {
	isSpecial := func(operatorClass pg.OID) bool {
		return operatorClass >= pg.FirstNormalOID || slices.Contains(patternOperatorClasses, operatorClass)
	}
	return len(index[indexPredicate]) == 0 && !index.getBool(indexIsExclusion) && !slices.Contains(getKeyColumns(index), 0) &&
		!slices.ContainsFunc(index.getVector(indexOptions), func(options int16) bool { return options != 0 }) &&
		!slices.ContainsFunc(index.getOIDVector(indexOperatorClasses), isSpecial)
}
