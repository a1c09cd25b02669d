package catalog

import (
	"bytes"
	"maps"
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Commit makes a transaction's catalog changes visible to all. subXIDs is the list in its COMMIT or
// COMMIT PREPARED record. The result is nil if the schema.State and the tables' values are unaffected.
func (m *Mirror) Commit(xid pg.XID, subXIDs []pg.XID) *schema.Change {
	if len(m.transactions) == 0 || m.transactions[xid] == nil {
		return nil
	}
	open := newTransaction(m.committed.committed)
	isCommitted := makeSet(subXIDs)
	for _, logged := range m.transactions[xid].operations {
		if logged.xid == xid || isCommitted[logged.xid] {
			open.writeRow(logged.xid, logged.key, logged.row)
		}
	}
	m.markOutdatedTypes(xid, open.overlay)
	previousPublications := m.publications
	staleNodes, hasPublicationRows := m.mergeOverlay(open.overlay)
	if hasPublicationRows {
		m.publications = m.committed.buildPublications()
	}
	previous := m.listRelations(staleNodes)
	m.discardDescriptors(staleNodes)
	m.updateCompressedChunks(previous)
	change := m.describeChange(open, previous, m.committed)
	for oid := range previous {
		m.committed.committed.packAttributes(oid)
	}
	m.Discard(xid)
	if !affectsTables(change) && (!hasPublicationRows || reflect.DeepEqual(previousPublications, m.publications)) {
		return nil
	}
	return change
}

// Prepare returns the change that Commit would return, but with the committed publications. The
// transaction's locks keep its tables from changing until its verdict.
func (m *Mirror) Prepare(xid pg.XID) *schema.Change {
	if len(m.transactions) == 0 || m.transactions[xid] == nil {
		return nil
	}
	open := m.transactions[xid]
	staleNodes := map[groupKey]bool{}
	for group := range open.overlay {
		if owner, hasOwner := getOwner(group); hasOwner {
			m.committed.graph.collectDependents(staleNodes, owner)
		}
	}
	change := m.describeChange(open, m.listRelations(staleNodes), m.getDescriptors(xid))
	if !affectsTables(change) {
		return nil
	}
	return change
}

func affectsTables(change *schema.Change) bool {
	return len(change.Relations)+len(change.Dropped)+len(change.Rewritten)+len(change.TransientLinks) > 0
}

// Discard removes the catalog changes of a top-level transaction that aborted, or that the
// bootstrap snapshot contains.
func (m *Mirror) Discard(xid pg.XID) {
	if open := m.transactions[xid]; open != nil {
		delete(m.transactions, xid)
		if open.hasTransientFiles {
			m.selectFiles()
		}
	}
}

// AbortSubtransaction undoes the catalog changes of abortedXIDs: the subtransaction of an ABORT
// record and the children that the record lists. They are always the transaction's latest changes.
//
// A subtransaction that wrote only through its children has no record that names topLevelXID, not
// even its ABORT. The caller must then take topLevelXID from a child.
func (m *Mirror) AbortSubtransaction(topLevelXID pg.XID, abortedXIDs []pg.XID) {
	if open := m.transactions[topLevelXID]; open != nil {
		open.undoOperations(makeSet(abortedXIDs))
		if open.hasTransientFiles {
			m.selectFiles()
		}
	}
}

func makeSet(xids []pg.XID) map[pg.XID]bool {
	set := make(map[pg.XID]bool, len(xids))
	for _, xid := range xids {
		set[xid] = true
	}
	return set
}

// mergeOverlay writes an overlay to the committed rows, and returns the nodes whose descriptors it
// makes stale.
func (m *Mirror) mergeOverlay(overlay store) (staleNodes map[groupKey]bool, hasPublicationRows bool) {
	staleNodes = map[groupKey]bool{}
	rows := m.committed.committed
	isChanged := false
	for group, items := range overlay {
		if !group.catalog.isCommitted() {
			continue
		}
		for _, written := range items {
			key := rowKey{group, written.member}
			if current, _ := rows.getRow(key); bytes.Equal(current, written.row) {
				continue
			}
			if written.row == nil {
				rows.removeRow(key)
			} else {
				rows.putRow(key, written.row)
			}
			if owner, hasOwner := getOwner(group); hasOwner {
				m.committed.graph.collectDependents(staleNodes, owner)
			}
			isChanged = true
			hasPublicationRows = hasPublicationRows || isPublicationCatalog(group.catalog)
		}
	}
	if isChanged {
		m.generation++
		m.encodedRows = nil
		m.committed.files = map[fileKey]*Relation{}
		clear(m.committed.recentFiles[:])
	}
	return staleNodes, hasPublicationRows
}

// listRelations returns the committed descriptor, or nil, of each class among nodes.
func (m *Mirror) listRelations(nodes map[groupKey]bool) map[pg.OID]*Relation {
	relations := map[pg.OID]*Relation{}
	for node := range nodes {
		if node.catalog == pgClass {
			relations[node.oid] = m.committed.relations[node.oid]
		}
	}
	return relations
}

func (m *Mirror) discardDescriptors(nodes map[groupKey]bool) {
	for node := range nodes {
		m.committed.graph.removeEdges(node)
		switch node.catalog {
		case pgType:
			delete(m.committed.types, node.oid)
		case pgClass:
			delete(m.committed.relations, node.oid)
		}
	}
}

// describeChange returns the difference between the descriptors in previous and those in next.
func (m *Mirror) describeChange(ending *transaction, previous map[pg.OID]*Relation, next *descriptors) *schema.Change {
	change := &schema.Change{Publications: m.publications, TableRewrites: ending.listTableRewrites(rewriteTargetClasses), HasOrigins: true}
	change.TransientLinks = ending.listTransientLinks(next)
	wasUnbound := ending.findUnboundClasses()
	// The final rows of a reattached partition can equal the committed ones.
	for oid := range wasUnbound {
		if _, isStale := previous[oid]; !isStale && isTable(m.committed.relations[oid]) {
			previous[oid] = m.committed.relations[oid]
		}
	}
	for _, oid := range slices.Sorted(maps.Keys(previous)) {
		before := previous[oid]
		after := next.getRelation(oid)
		switch {
		case wasUnbound[oid] && isTable(before) && isTable(after) && before.Parent != 0 && after.Parent != 0:
			change.Relations = append(change.Relations, after.Relation)
			change.Reattached = append(change.Reattached, oid)
		case isTable(after) && (!isTable(before) || !areRelationsEqual(before.Relation, after.Relation)):
			change.Relations = append(change.Relations, after.Relation)
			hasAllRows := ending.hasMarker(rewriteTargetClasses, oid) || ending.hasMarker(createdClasses, oid) && !ending.hasUnknownValues(oid)
			if !isTable(before) && hasAllRows {
				change.Created = append(change.Created, oid)
			}
		case isTable(before) && !isTable(after):
			change.Dropped = append(change.Dropped, oid)
			if after != nil {
				change.Withdrawn = append(change.Withdrawn, oid)
			}
		}
	}
	for _, oid := range ending.listMarkers(rewrittenClasses) {
		if isTable(next.getRelation(oid)) {
			change.Rewritten = append(change.Rewritten, oid)
		}
	}
	if len(change.Rewritten) > 0 {
		change.Conversions, change.Relogged = ending.listConversions(), ending.listMarkers(reloggedClasses)
		change.MayLackConversions = ending.getRow(missedConversionsKey) != nil
	}
	return change
}

func isTable(relation *Relation) bool { return relation != nil && relation.Kind == KindTable }

func areRelationsEqual(a, b schema.Relation) bool {
	return a.Table.ID == b.Table.ID && a.Namespace == b.Namespace && a.Parent == b.Parent && a.IsPartitioned == b.IsPartitioned &&
		a.IsNonHeap == b.IsNonHeap && a.IsCompressed == b.IsCompressed && a.IsDetachPending == b.IsDetachPending && reflect.DeepEqual(a.Definition, b.Definition)
}
