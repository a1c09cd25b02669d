package ddl

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// FollowConstraints drops and renames constraints as the publisher has. It follows RenameTypes, and precedes
// the changes of all tables, since a foreign key restricts two of them.
func (g *Generator) FollowConstraints(changes ...*schema.TableChange) {
	defer g.permitMissingPrivilege(len(g.Statements))
	for _, change := range changes {
		if change.Before == nil || change.Before.Definition == nil || change.StillExists || change.After != nil && change.After.Definition == nil {
			continue
		}
		table := g.Catalog.Tables[change.Before.Table.Name]
		if table.Follows(change.GetTableOID()) {
			g.followTableConstraints(change, table)
			g.visitMembers(change, schema.RowsKept, g.followTableConstraints)
		}
	}
}

func (g *Generator) followTableConstraints(change *schema.TableChange, table *Table) {
	g.retireIndexes(change, table)
	// The constraints that go free their names first.
	for _, isRenamePass := range []bool{false, true} {
		for _, before := range change.Before.Definition.Constraints {
			if after := findSuccessor(change, before); isRenamePass == (after != nil) {
				g.followConstraint(change, table, before, after)
			}
		}
	}
}

// retireIndexes records the non-unique indexes that the publisher has dropped. The subscriber keeps them until they prevent a conversion.
func (g *Generator) retireIndexes(change *schema.TableChange, table *Table) {
	if change.After == nil || g.Catalog.StoreID == 0 {
		return
	}
	remainingNames := slices.Collect(maps.Values(indexDependentNames(change.After)))
	retire := func(name string) {
		if !slices.Contains(remainingNames, name) {
			g.addInternalStatement(g.Catalog.StoreID.GetIndexRetirementSQL(table.OID, pg.QuoteIdentifier(table.Name.Namespace, name)))
		}
	}
	for _, index := range change.Before.Definition.Indexes {
		if !index.Has(schema.IndexUnique) && listColumnNames(change.After.Table, index) != nil {
			retire(index.Name)
		}
	}
	for _, constraint := range change.Before.Definition.Constraints {
		if constraint.Kind == schema.ConstraintOtherIndex {
			retire(constraint.Name)
		}
	}
}

// findSuccessor is findLaterVersion, except that a CHECK counts as dropped once it is no longer enforced.
func findSuccessor(change *schema.TableChange, before schema.Constraint) *schema.Constraint {
	if after := findLaterVersion(change, before); after != nil && (before.IsUnenforced || !after.IsUnenforced) {
		return after
	}
	return nil
}

// findLaterVersion returns the version of a constraint in After, or nil if it was dropped or replaced. A dropped table
// loses only its foreign keys, which would restrict other tables.
func findLaterVersion(change *schema.TableChange, before schema.Constraint) *schema.Constraint {
	switch {
	case change.After == nil && before.Kind == schema.ConstraintForeignKey:
		return nil
	case change.After == nil, before.Domain != 0 && change.After.Table.IndexTypes()[before.Domain] == nil:
		return &before
	}
	constraints := change.After.Definition.Constraints
	if same := findElement(constraints, func(after schema.Constraint) bool { return after.OID == before.OID && after.Kind == before.Kind }); same != nil {
		return same
	}
	hasIndex := before.Kind == schema.ConstraintUniqueIndex || before.Kind == schema.ConstraintExclusion
	// ALTER COLUMN TYPE creates the constraint again, with other casts and operators.
	isConverted := slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool {
		return (hasIndex || slices.Contains(before.Columns, after.Number)) && hasChangedType(change, after)
	})
	isUnknownIndex := hasIndex && before.ExpressionDigest == 0 // REINDEX may have replaced it
	return findElement(constraints, func(after schema.Constraint) bool {
		hasSameExpression := (before.Kind != schema.ConstraintCheck || before.ExpressionDigest != 0) && after.ExpressionDigest == before.ExpressionDigest
		return after.Name == before.Name && after.Kind == before.Kind && after.Domain == before.Domain && slices.Equal(after.Columns, before.Columns) &&
			(isUnknownIndex || (hasSameExpression || isConverted) && after.ConstantsDigest == before.ConstantsDigest)
	})
}

// followConstraint drops the counterpart of before if after is nil, and otherwise gives it the name of after.
func (g *Generator) followConstraint(change *schema.TableChange, table *Table, before schema.Constraint, after *schema.Constraint) {
	if after != nil && after.Name == before.Name {
		return
	}
	constraints := table.Constraints
	if before.Domain != 0 {
		constraints = cmp.Or(g.Catalog.FindOwnedType(&schema.Type{OID: before.Domain}), &Type{}).Constraints
	}
	switch existing := findElement(constraints, func(existing Constraint) bool { return existing.Name == before.Name && existing.Kind == before.Kind }); {
	case existing == nil:
	case existing.IsInherited && change.After == nil: // the parent keeps it
	case after == nil:
		g.dropConstraint(table, existing)
	case existing.IsInherited: // the change of the parent renames it
	case existing.Kind == schema.ConstraintUniqueIndex:
		g.renameIndex(table, existing.Name, after.Name)
	default:
		g.addStatement("ALTER %s RENAME CONSTRAINT %s TO %s", existing.Owner, pg.QuoteIdentifier(existing.Name), pg.QuoteIdentifier(after.Name)).
			IgnoredStates = []string{classAccessRuleViolation}
		existing.Name = after.Name
	}
}

// dropConstraint drops a constraint from the highest table that has it.
func (g *Generator) dropConstraint(table *Table, constraint *Constraint) {
	var statement *Statement
	switch {
	case constraint.IsInherited && constraint.IndexOID != 0: // it has another name in the parent, whose change drops it
		return
	case constraint.Kind == schema.ConstraintNotNull:
		statement = g.addStatement("ALTER %s DROP NOT NULL", constraint.Owner)
	case constraint.Kind == schema.ConstraintUniqueIndex:
		statement = g.addStatement("DROP INDEX IF EXISTS %s", pg.QuoteIdentifier(table.Name.Namespace, constraint.Name))
	default:
		statement = g.addStatement("ALTER %s DROP CONSTRAINT IF EXISTS %s", constraint.Owner, pg.QuoteIdentifier(constraint.Name))
	}
	statement.Subject = Subject{Relation: constraint.IndexOID, IndexedTable: table.OID}
	if constraint.IsInherited && constraint.Kind == schema.ConstraintCheck && !table.IsPartition {
		// After INHERIT, a child at any level also has the constraint as its own.
		lowerAncestors := table.Ancestors[:max(0, slices.IndexFunc(table.Ancestors, func(name string) bool { return "TABLE "+name == constraint.Owner }))]
		for _, level := range slices.Backward(slices.Concat([]string{table.Name.Quote()}, lowerAncestors)) {
			g.addStatement("ALTER TABLE %s DROP CONSTRAINT IF EXISTS %s", level, pg.QuoteIdentifier(constraint.Name)).IgnoredStates = []string{classAccessRuleViolation}
		}
	}
	*constraint = Constraint{}
}

// ListRecreatedNames returns the unique indexes and CHECK constraints that a change has dropped and created again, other than
// by a conversion or by REINDEX CONCURRENTLY.
func ListRecreatedNames(change *schema.TableChange) (names []string) {
	if change.Before == nil || change.Before.Definition == nil || change.After.Definition == nil || change.Rows != schema.RowsKept || change.Rewrite.FileNode != 0 ||
		slices.ContainsFunc(change.After.Table.Columns, func(after schema.Column) bool { return hasChangedType(change, after) }) {
		return nil
	}
	for _, before := range listIndexes(change.Before) {
		after := findEquivalent(change.After, before)
		if after != nil && after.Name == before.Name && isEnforceable(before) && !before.IsKey() && before.OID != 0 &&
			!slices.ContainsFunc(change.Before.Definition.Indexes, func(other schema.Index) bool { return other.OID == after.OID }) {
			names = append(names, before.Name)
		}
	}
	for _, before := range change.Before.Definition.Constraints {
		if after := findSuccessor(change, before); after != nil && after.OID != before.OID && before.Kind == schema.ConstraintCheck && before.Domain == 0 {
			names = append(names, after.Name)
		}
	}
	return names
}
