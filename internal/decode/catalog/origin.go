package catalog

import (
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
			table.Origin |= schema.OriginRefill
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
