package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// DescribeLinks returns the name and the inheritance of each result of ResolveSlice. A Definition is empty, or nil if the change
// log lacks the table's links. A link is LinkAdded if the child publishes all published columns of the parent, and otherwise LinkKept.
func DescribeLinks(targets []Target) []schema.TableChange {
	tables := map[pg.OID]*schema.Table{}
	for _, target := range targets {
		tables[target.Table.OID] = target.Table
	}
	changes := make([]schema.TableChange, len(targets))
	for index, target := range targets {
		after := &schema.SliceTable{Table: (&schema.Table{OID: target.Table.OID, Name: target.Table.Name, Identity: schema.IdentityNone}).Seal()}
		if definition := target.members[target.Table.OID].Definition; definition != nil && !definition.IsVersion2 {
			after.Definition = &schema.Definition{}
		}
		changes[index] = schema.TableChange{After: after, IsFullyPublished: target.IsFullyPublished}
		for _, link := range target.inheritance {
			if slices.ContainsFunc(tables[link.ParentOID].Columns, func(column schema.Column) bool { return target.Table.FindColumn(column.Name) < 0 }) {
				link.State = schema.LinkKept
			}
			changes[index].Inheritance = append(changes[index].Inheritance, link)
		}
	}
	return changes
}
