package catalog

import "pgfanout/internal/base/pg"

// A transaction is filtered by the publications at its commit, and a table that it has created enters a slice with
// all of its row changes. If the transaction overwrote rows before it admitted the table to a publication, those
// changes have values that were never published. Such a table enters by a copy instead.

// RecordOverwrite notes an UPDATE, DELETE or TRUNCATE of a table by the subtransaction currentXID.
func (m *Mirror) RecordOverwrite(topLevelXID, currentXID pg.XID, table pg.OID) {
	if len(m.transactions) == 0 {
		return
	}
	if open := m.transactions[topLevelXID]; open != nil && open.hasMarker(createdClasses, table) {
		open.setMarker(currentXID, overwrittenClasses, table)
	}
}

// markAdmission examines a change of a catalog row that can add tables to a publication.
func (t *transaction) markAdmission(xid pg.XID, id catalogID, before, after *fields) {
	var admitted pg.OID // 0 for any table
	switch {
	case id == pgPublication, id == pgPublicationNamespace:
	case id == pgPublicationRel:
		admitted = after.getOID(memberOID)
	case id == pgInherits && before == nil:
		admitted = after.getOID(inheritsChild)
	case id == pgClass && before != nil && before.getOID(classNamespace) != after.getOID(classNamespace):
		admitted = after.getOID(classOID)
	default:
		return
	}
	for _, table := range t.listMarkers(overwrittenClasses) {
		if admitted == 0 || t.isInTree(table, admitted) {
			t.markValuesUnknown(xid, table)
		}
	}
}

// isInTree reports whether table is root or one of its descendants.
func (v view) isInTree(table, root pg.OID) bool {
	for range maxSkippedAncestors {
		links := v.listRows(pgInherits, table)
		if table == root || len(links) == 0 {
			break
		}
		table = links[0].getOID(inheritsParent)
	}
	return table == root
}
