package catalog

import (
	"bytes"
	"maps"
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// Commit makes a transaction's catalog changes visible to all. subXIDs is the list in its COMMIT
// record. The result is nil if the schema.State and the tables' values are unaffected.
func (m *Mirror) Commit(xid pg.XID, subXIDs []pg.XID) *schema.Change {
	if len(m.transactions) == 0 || m.transactions[xid] == nil {
		return nil
	}
	open, isCommitted := newTransaction(m.committed.committed), makeSet(subXIDs)
	for _, logged := range m.transactions[xid].operations {
		if logged.xid == xid || isCommitted[logged.xid] {
			open.writeRow(logged.xid, logged.key, logged.row)
		}
	}
	previousPublications := m.publications
	staleNodes, hasPublicationRows := m.mergeOverlay(open.overlay)
	if hasPublicationRows {
		m.publications = m.committed.buildPublications()
	}
	change := m.rebuildDescriptors(open, staleNodes)
	m.Discard(xid)
	if len(change.Relations)+len(change.Dropped)+len(change.Rewritten) == 0 &&
		(!hasPublicationRows || reflect.DeepEqual(previousPublications, m.publications)) {
		return nil
	}
	return change
}

// CommitPrepared is like Commit for a COMMIT PREPARED record. The change has no Created relations,
// because their rows precede it.
func (m *Mirror) CommitPrepared(xid pg.XID, subXIDs []pg.XID) *schema.Change {
	change := m.Commit(xid, subXIDs)
	if change != nil {
		change.Created = nil
	}
	return change
}

// Prepare must be called at a PREPARE record, after TakeAddedColumns. It marks a table as rewritten if
// the transaction renamed a column that it had added: its changes keep the name that the column had
// at each record, because no schema.State precedes them that would give the final one.
func (m *Mirror) Prepare(xid pg.XID) {
	if len(m.transactions) == 0 || m.transactions[xid] == nil {
		return
	}
	open, names := m.transactions[xid], map[rowKey]string{}
	for _, logged := range open.operations {
		if logged.key.group.catalog != pgAttribute || logged.row == nil || m.committed.getRow(logged.key) != nil {
			continue
		}
		attribute := logged.row.split()
		name := attribute.getString(attributeName)
		if previous, exists := names[logged.key]; exists && previous != name && !attribute.getBool(attributeIsDropped) {
			open.setMarker(xid, rewrittenClasses, logged.key.group.oid)
		}
		names[logged.key] = name
	}
}

// ListRewrittenNames returns the committed names of the tables that an open transaction has rewritten.
func (m *Mirror) ListRewrittenNames(xid pg.XID) (names []schema.TableName) {
	if len(m.transactions) == 0 || m.transactions[xid] == nil {
		return nil
	}
	for _, oid := range m.transactions[xid].listMarkers(rewrittenClasses) {
		if relation := m.committed.relations[oid]; isTable(relation) {
			names = append(names, relation.Table.Name)
		}
	}
	return names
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
	rows, isChanged := m.committed.committed, false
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
			isChanged, hasPublicationRows = true, hasPublicationRows || isPublicationCatalog(group.catalog)
		}
	}
	if isChanged {
		m.generation++
		m.encodedRows, m.committed.files = nil, map[fileKey]*Relation{}
	}
	return staleNodes, hasPublicationRows
}

// rebuildDescriptors replaces the stale descriptors and returns the difference.
func (m *Mirror) rebuildDescriptors(committing *transaction, staleNodes map[groupKey]bool) *schema.Change {
	cache, previous := m.committed, map[pg.OID]*Relation{}
	for node := range staleNodes {
		cache.graph.removeEdges(node)
		switch node.catalog {
		case pgType:
			delete(cache.types, node.oid)
		case pgClass:
			previous[node.oid] = cache.relations[node.oid]
			delete(cache.relations, node.oid)
		}
	}
	change := &schema.Change{Publications: m.publications}
	for _, oid := range slices.Sorted(maps.Keys(previous)) {
		before, after := previous[oid], cache.getRelation(oid)
		switch {
		case isTable(after) && (!isTable(before) || !areRelationsEqual(before.Relation, after.Relation)):
			change.Relations = append(change.Relations, after.Relation)
		case isTable(before) && !isTable(after):
			change.Dropped = append(change.Dropped, oid)
		}
	}
	change.Rewritten = m.listRewrittenTables(committing)
	for _, oid := range committing.listMarkers(createdClasses) {
		if _, isRewritten := slices.BinarySearch(change.Rewritten, oid); !isRewritten && isTable(cache.relations[oid]) {
			change.Created = append(change.Created, oid)
		}
	}
	return change
}

// listRewrittenTables returns, in ascending order, the tables that a committed transaction has
// rewritten or that contain an enum type with a renamed label.
func (m *Mirror) listRewrittenTables(committed *transaction) []pg.OID {
	nodes := map[groupKey]bool{}
	for _, oid := range committed.listMarkers(renamedEnums) {
		m.committed.graph.collectDependents(nodes, groupKey{pgType, oid})
	}
	for _, oid := range committed.listMarkers(rewrittenClasses) {
		nodes[groupKey{pgClass, oid}] = true
	}
	var oids []pg.OID
	for node := range nodes {
		if node.catalog == pgClass && isTable(m.committed.relations[node.oid]) {
			oids = append(oids, node.oid)
		}
	}
	slices.Sort(oids)
	return oids
}

func isTable(relation *Relation) bool { return relation != nil && relation.Kind == KindTable }

func areRelationsEqual(a, b schema.Relation) bool {
	return a.Table.ID == b.Table.ID && a.Namespace == b.Namespace && a.Parent == b.Parent && a.IsPartitioned == b.IsPartitioned &&
		a.IsNonHeap == b.IsNonHeap
}
