package cli

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// sliceSchema is a subscription's slice at one position. Two of them show the DDL that the script of `verify --schema` must not precede.
type sliceSchema struct {
	state   *schema.State
	targets []publication.Target
}

// listRelations returns the targets, with only their published columns, and their partitioned ancestors.
// With includesSources, it also returns the partitions below them.
func (s sliceSchema) listRelations(includesSources bool) (relations []schema.Relation) {
	isListed := map[pg.OID]bool{}
	var otherOIDs []pg.OID
	for _, target := range s.targets {
		relation := s.state.Relations.Get(target.Table.OID)
		relation.Table, isListed[target.Table.OID] = target.Table, true
		relations, otherOIDs = append(relations, relation), append(otherOIDs, relation.Parent)
		if includesSources {
			otherOIDs = append(otherOIDs, target.GetSourceOIDs()...)
		}
	}
	for _, oid := range otherOIDs {
		for relation, exists := s.state.Relations.Find(oid); exists && !isListed[relation.Table.OID]; relation, exists = s.state.Relations.Find(relation.Parent) {
			relations, isListed[relation.Table.OID] = append(relations, relation), true
		}
	}
	return relations
}

// findRename describes a table, column, type or label that has been renamed or replaced in later, or returns "".
func (s sliceSchema) findRename(later sliceSchema) string {
	tablesByOID, tablesByName := map[pg.OID]*schema.Table{}, map[schema.TableName]*schema.Table{}
	for _, relation := range s.listRelations(true) {
		tablesByOID[relation.Table.OID], tablesByName[relation.Table.Name] = relation.Table, relation.Table
	}
	for _, relation := range later.listRelations(false) {
		current := relation.Table
		if applied := tablesByOID[current.OID]; applied != tablesByName[current.Name] || applied != nil && hasChangedName(applied, current) {
			return fmt.Sprintf("table %s or one of its columns has been renamed or replaced", current.Name)
		}
	}
	typesByOID, typesByName := map[pg.OID]*schema.Type{}, map[schema.TableName]*schema.Type{}
	for _, applied := range s.listTypes() {
		typesByOID[applied.OID], typesByName[applied.GetName()] = applied, applied
	}
	for _, current := range later.listTypes() {
		if applied := typesByOID[current.OID]; applied != typesByName[current.GetName()] || applied != nil && len(applied.ListRenamedLabels(current)) > 0 {
			return fmt.Sprintf("type %s or one of its labels has been renamed or replaced", current.GetName())
		}
	}
	return ""
}

// listTypes may repeat a type. It omits arrays, which the server renames to free their names.
func (s sliceSchema) listTypes() (types []*schema.Type) {
	for _, target := range s.targets {
		types = append(types, target.Table.ListTypes()...)
	}
	return slices.DeleteFunc(types, func(listed *schema.Type) bool { return listed.Kind == schema.KindArray })
}

// hasChangedName reports whether a table or one of its columns has been renamed, or a column has been replaced by another of its name.
func hasChangedName(before, after *schema.Table) bool {
	return before.HasRename(after) || slices.ContainsFunc(before.Columns, func(column schema.Column) bool {
		index := after.FindColumn(column.Name)
		return index >= 0 && after.Columns[index].Number != column.Number
	})
}

// hasNewColumn reports whether after has a column that its earlier version lacks.
func hasNewColumn(before, after *schema.Table) bool {
	return slices.ContainsFunc(after.Columns, func(column schema.Column) bool { return before.FindColumnByNumber(column.Number) < 0 })
}

// hasChangedSibling reports whether a partition of parent in earlier may have rows within the bound of a later one: it is the default
// partition, or has lost its bound in later.
func hasChangedSibling(earlier, later *schema.State, parent pg.OID) bool {
	for oid, sibling := range earlier.Relations.All() {
		if sibling.Parent != parent {
			continue
		}
		current := later.Relations.Get(oid)
		if sibling.Definition == nil || strings.Contains(sibling.Definition.PartitionBound, ":is_default true") ||
			current.Parent != parent || current.Definition.PartitionBound != sibling.Definition.PartitionBound {
			return true
		}
	}
	return false
}

// findRestriction describes why after, a result of listRelations, may reject the changes of its earlier version before, or returns "".
func findRestriction(before, after schema.Relation) string {
	earlier, later := before.Definition, after.Definition
	switch {
	case earlier == nil:
		return "may have got a constraint"
	case hasChangedName(before.Table, after.Table):
		return "or one of its columns has been renamed"
	case after.Parent != 0 && (after.Parent != before.Parent || later.PartitionBound != earlier.PartitionBound):
		return "has been attached"
	}
	for _, column := range after.Table.Columns {
		if index := before.Table.FindColumnByNumber(column.Number); index >= 0 &&
			(before.Table.Columns[index].Type.OID != column.Type.OID || before.Table.Columns[index].TypeModifier != column.TypeModifier) {
			return "has got another type for column " + column.Name
		}
		if slices.Contains(later.NotNullColumns, column.Number) && !slices.Contains(earlier.NotNullColumns, column.Number) {
			return "has got NOT NULL for column " + column.Name
		}
	}
	for _, column := range later.GeneratedColumns {
		if !slices.ContainsFunc(earlier.GeneratedColumns, func(other schema.GeneratedColumn) bool {
			return other.Number == column.Number && !other.HasNewExpression(column)
		}) {
			return "has got an expression for column " + column.Name
		}
	}
	isUnpublished := func(number int16) bool {
		return number > 0 && after.Table.FindColumnByNumber(number) < 0 &&
			!slices.ContainsFunc(later.GeneratedColumns, func(column schema.GeneratedColumn) bool { return column.Number == number })
	}
	for _, index := range later.Indexes {
		wasValid := slices.ContainsFunc(earlier.Indexes, func(other schema.Index) bool { // REINDEX CONCURRENTLY changes its OID
			return slices.Equal(other.Columns, index.Columns) && other.Properties|schema.IndexIdentity == index.Properties|schema.IndexIdentity
		})
		if index.Has(schema.IndexUnique) && !index.Has(schema.IndexInvalid) && !wasValid && !slices.ContainsFunc(index.Columns, isUnpublished) {
			return "has got the unique index " + index.Name
		}
	}
	for _, constraint := range later.Constraints {
		existed := slices.ContainsFunc(earlier.Constraints, func(other schema.Constraint) bool {
			return other.OID == constraint.OID || other.Kind == schema.ConstraintUniqueIndex && other.Name == constraint.Name &&
				other.ExpressionDigest == constraint.ExpressionDigest && other.ConstantsDigest == constraint.ConstantsDigest
		})
		if constraint.Kind != schema.ConstraintOtherIndex && !existed && !slices.ContainsFunc(constraint.Columns, isUnpublished) {
			return "has got a constraint"
		}
	}
	return ""
}
