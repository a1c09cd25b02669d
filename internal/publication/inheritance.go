package publication

import (
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// listInheritance returns the links of a target to those of its inheritance parents that findTarget finds.
func (t *Target) listInheritance(findTarget func(pg.OID) *Target, state schema.LinkState) (links []schema.Inheritance) {
	if definition := t.members[t.Table.OID].Definition; definition != nil {
		for _, oid := range definition.InheritedOIDs {
			if parent := findTarget(oid); parent != nil {
				links = append(links, schema.Inheritance{ParentOID: oid, Parent: parent.Table.Name, State: state})
			}
		}
	}
	return links
}

// compareInheritance returns the links that a target has or had. previous may be nil.
func (d *changeDescriber) compareInheritance(previous, target *Target) []schema.Inheritance {
	if previous == nil {
		return target.listInheritance(d.slice.findTarget, schema.LinkAdded)
	}
	if definition := previous.members[previous.Table.OID].Definition; definition == nil || definition.IsVersion2 {
		return target.listInheritance(d.slice.findTarget, schema.LinkDiscovered)
	}
	// A Prepare entry of a version 2 change log can be sent again after the links have become known.
	if definition := target.members[target.Table.OID].Definition; definition == nil || definition.IsVersion2 {
		return previous.listInheritance(d.slice.findTarget, schema.LinkKept)
	}
	links := previous.listInheritance(d.slice.findTarget, schema.LinkRemoved)
	for _, link := range target.listInheritance(d.slice.findTarget, schema.LinkAdded) {
		if index := slices.IndexFunc(links, func(earlier schema.Inheritance) bool { return earlier.ParentOID == link.ParentOID }); index >= 0 {
			links[index].State = schema.LinkKept
		} else {
			links = append(links, link)
		}
	}
	return links
}
