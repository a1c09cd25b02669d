package publication

import "pgfanout/internal/format/schema"

// DescribeLinks returns the name and the inheritance of a target. Its Definition is empty, or nil if the change log lacks its links.
func (t *Table) DescribeLinks() schema.TableChange {
	after := &schema.SliceTable{Table: (&schema.Table{OID: t.Table.OID, Name: t.Table.Name, Identity: schema.IdentityNone}).Seal()}
	if definition := t.members[t.Table.OID].Definition; definition != nil && !definition.IsVersion2 {
		after.Definition = &schema.Definition{}
	}
	return schema.TableChange{After: after, IsFullyPublished: t.IsFullyPublished, Inheritance: t.inheritance}
}
