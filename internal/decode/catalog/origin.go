package catalog

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// AddOrigin takes a table as a top-level transaction sees it, and returns it with the descriptor for that transaction's next row.
func (m *Mirror) AddOrigin(relation *Relation, topLevelXID pg.XID) *Relation {
	if !m.HasChanges(topLevelXID) {
		return relation
	}
	if relation.withOrigin == nil {
		relation.withOrigin = relation
		table := *relation.Table
		if relation.isTransient {
			table.Origin |= schema.OriginTableRewrite
		}
		if m.isDetached(relation, m.getDescriptors(topLevelXID)) {
			table.Origin |= schema.OriginDetached
		}
		if table.Origin != 0 {
			relation.withOrigin = new(*relation)
			relation.withOrigin.Table = table.Seal().Intern()
		}
	}
	return relation.withOrigin
}

// isDetached reports whether a relation of visible has lost one of its committed partition ancestors.
func (m *Mirror) isDetached(relation *Relation, visible *descriptors) bool {
	for range maxSkippedAncestors {
		committed := m.committed.relations[relation.OID]
		if !isTable(committed) || committed.Parent == 0 {
			break
		}
		if relation.Parent != committed.Parent {
			return true
		}
		relation = visible.getRelation(relation.Parent)
	}
	return false
}

// RecordInsert notes the ancestors that a table, as a top-level transaction sees it, has only within that transaction.
func (m *Mirror) RecordInsert(topLevelXID, currentXID pg.XID, relation *Relation) {
	if relation.hasInsert || !m.HasChanges(topLevelXID) {
		return
	}
	relation.hasInsert = true
	open, committed := m.transactions[topLevelXID], m.committed.listAncestors(relation.OID)
	for _, ancestor := range m.getDescriptors(topLevelXID).listAncestors(relation.OID) {
		if key := makeKey(newAncestors, relation.OID, ancestor); !slices.Contains(committed, ancestor) && open.getRow(key) == nil {
			open.writeRow(currentXID, key, marker)
		}
	}
}

// listAncestors returns the partition ancestors of a class, which need not exist.
func (d *descriptors) listAncestors(oid pg.OID) (ancestors []pg.OID) {
	for relation := d.getRelation(oid); isTable(relation) && relation.Parent != 0 && len(ancestors) < maxSkippedAncestors; relation = d.getRelation(relation.Parent) {
		ancestors = append(ancestors, relation.Parent)
	}
	return ancestors
}

// listTransientLinks returns the rows of newAncestors that final lacks.
func (t *transaction) listTransientLinks(final *descriptors) (links []schema.PartitionLink) {
	for _, group := range slices.SortedFunc(maps.Keys(t.overlay), compareGroupKeys) {
		if group.catalog != newAncestors {
			continue
		}
		for _, marked := range t.overlay[group] {
			if ancestor := pg.OID(marked.member); isTable(final.getRelation(ancestor)) && !slices.Contains(final.listAncestors(group.oid), ancestor) {
				links = append(links, schema.PartitionLink{Partition: group.oid, Ancestor: ancestor})
			}
		}
	}
	return links
}
