package ddl

import (
	"slices"

	"pgfanout/internal/format/schema"
)

// visitMembers calls visit for each of change.Members with the given Rows that is also a partition of the subscriber's
// root. It precedes RenameMembers for those with RowsKept, so both versions of member have the name of Before.
func (g *Generator) visitMembers(change *schema.TableChange, rows schema.RowSource, visit func(member *schema.TableChange, table *Table)) {
	defer g.permitMissingPrivilege(len(g.Statements))
	for _, member := range change.Members {
		table := g.Catalog.Tables[member.Before.Table.Name]
		if member.Rows != rows || table == nil || !slices.ContainsFunc([]*schema.SliceTable{change.Before, change.After}, func(version *schema.SliceTable) bool {
			root := g.Catalog.Tables[version.Table.Name]
			return root.Follows(change.GetTableOID()) && table.IsPartitionOf(root)
		}) {
			continue
		}
		member.After = &schema.SliceTable{Table: new(*member.After.Table), Definition: member.After.Definition}
		member.After.Table.Name = table.Name
		// The change of the table from which a constraint is inherited follows that.
		table.Constraints = slices.DeleteFunc(table.Constraints, func(constraint Constraint) bool { return constraint.IsInherited })
		visit(&member, table)
	}
}

// SuspendMemberIdentities is SuspendIdentity for the members with the given Rows. It returns those that need AddKeys and SetIdentity.
func (g *Generator) SuspendMemberIdentities(change *schema.TableChange, rows schema.RowSource) (members []*schema.TableChange) {
	g.visitMembers(change, rows, func(member *schema.TableChange, _ *Table) {
		if g.SuspendIdentity(member) {
			members = append(members, findElement(change.Members, func(other schema.TableChange) bool { return other.GetTableOID() == member.GetTableOID() }))
		}
	})
	return members
}

// AlterMember calls generate with statements that a role may omit if it does not own the member.
func (g *Generator) AlterMember(member *schema.TableChange, generate func(*Generator, *schema.TableChange)) {
	defer g.permitMissingPrivilege(len(g.Statements))
	generate(g, member)
}

// relaxMember drops a member's own NOT NULL constraints. It follows the same step for the root.
func (g *Generator) relaxMember(member *schema.TableChange, table *Table) {
	for _, before := range member.Before.Table.Columns {
		if column := table.FindColumn(before.Name); column != nil && column.IsNotNull && isRelaxed(member, before.Number) {
			// The root may have lost the column, or have kept its own constraint.
			g.addStatement("ALTER TABLE %s ALTER COLUMN %s DROP NOT NULL", table.Name.Quote(), column.quoteName()).IgnoredStates = []string{classAccessRuleViolation}
		}
	}
}
