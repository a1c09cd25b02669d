package provision

import (
	"slices"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/format/schema"
)

// isMissingRoot reports whether a parent is the topmost published one of a tree that the plan should create.
// It follows addTable.
func (p *planner) isMissingRoot(change *schema.TableChange) bool {
	if above := p.parents[p.partitions[change.After.Table.Name].Parent]; !change.Parent.IsPublished || above != nil && above.Parent.IsPublished {
		return false
	}
	plannedCount, existingCount, canAttach := p.countLeaves(change)
	return canAttach && (plannedCount > 0 || existingCount == 0)
}

// countLeaves counts the tables below a parent. canAttach is false if the subscriber has one of the parents, or a
// leaf with other columns or another parent.
func (p *planner) countLeaves(change *schema.TableChange) (plannedCount, existingCount int, canAttach bool) {
	tables := p.generator.Catalog.Tables
	canAttach = tables[change.After.Table.Name] == nil
	for _, partition := range change.Partitions {
		switch leaf := tables[partition.Name]; {
		case p.parents[partition.Name] != nil:
			planned, existing, canAttachBelow := p.countLeaves(p.parents[partition.Name])
			plannedCount, existingCount, canAttach = plannedCount+planned, existingCount+existing, canAttach && canAttachBelow
		case leaf == nil: // not among the targets
			existingCount++
			canAttach = false
		case leaf.OID == 0:
			plannedCount++
			canAttach = canAttach && p.columnCounts[partition.Name] == len(change.After.Table.Columns)
		default:
			existingCount++
			canAttach = canAttach && len(leaf.Ancestors) == 0 && leaf.CanShareColumns(change.After.Table, false)
		}
	}
	return plannedCount, existingCount, canAttach
}

// addParent plans a parent with those below it, and attaches its partitions.
func (p *planner) addParent(change *schema.TableChange, isPartitioned bool) {
	table := &ddl.Table{Name: change.After.Table.Name}
	p.generator.CreateParent(change, nil, isPartitioned)
	for _, partition := range change.Partitions {
		if below := p.parents[partition.Name]; below != nil {
			p.addParent(below, isPartitioned)
		}
		if isPartitioned {
			table.PartitionStrategy = partition.Values.Strategy
		}
		p.generator.Statements = append(p.generator.Statements, ddl.Statement{SQL: table.GetAttachSQL(partition)})
	}
	p.generator.Catalog.Tables[table.Name] = table
	if isPartitioned {
		p.generator.AddConstraints(change, nil)
	}
}

// addInheritance links the planned tables to those of their parents that have only columns of theirs. It follows addTable.
func (p *planner) addInheritance(changes []*schema.TableChange) {
	sources := map[schema.TableName]*schema.Table{}
	for _, change := range changes {
		sources[change.After.Table.Name] = change.After.Table
	}
	tables := p.generator.Catalog.Tables
	for _, change := range changes {
		child := change.After.Table
		for _, link := range change.Inheritance {
			parent := tables[link.Parent]
			if parent == nil || sources[link.Parent] == nil { // not among the targets
				continue
			}
			lacksColumn := slices.ContainsFunc(sources[link.Parent].Columns, func(column schema.Column) bool { return child.FindColumn(column.Name) < 0 })
			if tables[child.Name].OID == 0 && !lacksColumn && parent.PartitionStrategy == 0 && (parent.OID == 0 || parent.CanShareColumns(sources[link.Parent], false)) {
				p.generator.Statements = append(p.generator.Statements, ddl.Statement{SQL: parent.GetAttachSQL(schema.Partition{Name: child.Name})})
			}
		}
	}
}
