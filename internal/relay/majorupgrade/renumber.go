package majorupgrade

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// renumberState returns earlier with the OIDs, digests and node trees of later, for each object that is provably the same in both.
func (e Evidence) renumberState(earlier, later *schema.State) *schema.State {
	var relations []schema.Relation
	for oid, relation := range earlier.Relations.All() {
		if successor := later.Relations.Get(oid); relation.Definition != nil && successor.Definition != nil {
			relation.Definition = e.renumberDefinition(relation, successor)
		}
		relations = append(relations, relation)
	}
	publications := slices.Clone(earlier.Publications)
	for _, successor := range later.Publications {
		if index := slices.IndexFunc(publications, func(candidate schema.Publication) bool { return candidate.Name == successor.Name }); index >= 0 {
			publications[index].Tables = e.renumberFilters(publications[index], successor)
		}
	}
	return &schema.State{Database: later.Database, Publications: publications, Relations: schema.NewRelationMap(relations...)}
}

func (e Evidence) renumberFilters(earlier, later schema.Publication) []schema.PublishedTable {
	laterIndexes := map[catalogRow]int{}
	for index, table := range later.Tables {
		laterIndexes[catalogRow{Catalog: "pg_publication_rel", OID: table.OID, Publication: later.Name}] = index
	}
	tables := slices.Clone(earlier.Tables)
	for index, table := range tables {
		row := catalogRow{Catalog: "pg_publication_rel", OID: table.OID, Publication: later.Name}
		if laterIndex, exists := laterIndexes[row]; exists && e.restored[row] {
			tables[index].Filter = later.Tables[laterIndex].Filter
		}
	}
	return tables
}

func (e Evidence) renumberDefinition(earlier, later schema.Relation) *schema.Definition {
	definition := *earlier.Definition
	definition.PartitionKey = later.Definition.PartitionKey // no DDL alters it
	if e.restored[catalogRow{Catalog: "pg_inherits", OID: earlier.Table.OID}] && earlier.Parent == later.Parent {
		definition.PartitionBound = later.Definition.PartitionBound
	}
	definition.Constraints = replaceMatches(definition.Constraints, later.Definition.Constraints, e.isSameConstraint)
	definition.GeneratedColumns = replaceMatches(definition.GeneratedColumns, later.Definition.GeneratedColumns, func(earlier, later schema.GeneratedColumn) bool {
		return earlier.Number == later.Number && earlier.Name == later.Name &&
			(e.restored[catalogRow{Catalog: "pg_attrdef", OID: later.ExpressionOID}] || earlier.ExpressionDigest != 0 && earlier.ExpressionDigest == later.ExpressionDigest)
	})
	return &definition
}

func (e Evidence) isSameConstraint(earlier, later schema.Constraint) bool {
	switch {
	case earlier.Name != later.Name || earlier.Kind != later.Kind || earlier.Domain != later.Domain:
		return false
	case later.Kind == schema.ConstraintUniqueIndex || later.Kind == schema.ConstraintOtherIndex:
		return earlier.OID == later.OID // that of the index
	default:
		return e.restored[catalogRow{Catalog: "pg_constraint", OID: later.OID}] || earlier.IsUnenforced == later.IsUnenforced && slices.Equal(earlier.Columns, later.Columns) &&
			earlier.ConstantsDigest == later.ConstantsDigest && earlier.ExpressionDigest == later.ExpressionDigest && earlier.ConstantsDigest|earlier.ExpressionDigest != 0
	}
}

// replaceMatches returns earlier with its counterpart in later for each element that has one.
func replaceMatches[T any](earlier, later []T, isSame func(earlier, later T) bool) []T {
	replaced := slices.Clone(earlier)
	for index, element := range replaced {
		if match := slices.IndexFunc(later, func(candidate T) bool { return isSame(element, candidate) }); match >= 0 {
			replaced[index] = later[match]
		}
	}
	return replaced
}
