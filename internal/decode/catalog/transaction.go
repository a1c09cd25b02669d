package catalog

import (
	"bytes"
	"cmp"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// marker is the row of a key whose existence is its only information.
var marker = row{0}

// operation is one write to an overlay, with the information that undoes it.
type operation struct {
	xid         pg.XID // the subtransaction, or the top-level transaction
	key         rowKey
	row         row
	previous    row
	hasPrevious bool
}

// transaction holds the uncommitted catalog changes of one top-level transaction.
type transaction struct {
	view
	operations []operation // in WAL order
	// descriptors is nil after a write, and is stale if its generation is not the mirror's.
	descriptors *descriptors
	generation  uint64
	// hasAddedColumns is false only if addedColumns has no row.
	hasAddedColumns bool
	// hasStartedTableRewrites is false only if TakeTableRewrites has nothing to return.
	hasStartedTableRewrites bool
	// hasTransientFiles is true if transientFiles ever had a row.
	hasTransientFiles bool
}

func newTransaction(committed store) *transaction {
	return &transaction{view: view{committed: committed, overlay: store{}}}
}

// writeRow stores a row in the overlay, or deletes the key if value is nil.
func (t *transaction) writeRow(xid pg.XID, key rowKey, value row) {
	previous, hasPrevious := t.overlay.getRow(key)
	t.operations = append(t.operations, operation{xid, key, value, previous, hasPrevious})
	t.overlay.putRow(key, value)
	t.invalidateKey(key)
}

func (t *transaction) invalidateKey(key rowKey) {
	t.descriptors = nil
	t.hasAddedColumns = t.hasAddedColumns || key.group.catalog == addedColumns
	t.hasStartedTableRewrites = t.hasStartedTableRewrites || key.group.catalog == startedTableRewrites
	t.hasTransientFiles = t.hasTransientFiles || key.group.catalog == transientFiles
}

// undoOperations removes the latest operations while their XID is in isAborted.
func (t *transaction) undoOperations(isAborted map[pg.XID]bool) {
	for last := len(t.operations) - 1; last >= 0 && isAborted[t.operations[last].xid]; last-- {
		undone := t.operations[last]
		t.operations = t.operations[:last]
		if undone.hasPrevious {
			t.overlay.putRow(undone.key, undone.previous)
		} else {
			t.overlay.removeRow(undone.key)
		}
		t.invalidateKey(undone.key)
	}
}

func (t *transaction) hasMarker(id catalogID, oid pg.OID) bool {
	return t.getRow(makeKey(id, 0, oid)) != nil
}

func (t *transaction) setMarker(xid pg.XID, id catalogID, oid pg.OID) {
	if !t.hasMarker(id, oid) {
		t.writeRow(xid, makeKey(id, 0, oid), marker)
	}
}

// listMarkers returns the OIDs that have a marker, in ascending order.
func (t *transaction) listMarkers(id catalogID) []pg.OID {
	var oids []pg.OID
	for _, marked := range t.overlay[groupKey{catalog: id}] {
		oids = append(oids, pg.OID(marked.member))
	}
	return oids
}

// findUnboundClasses returns the classes of which the transaction has written a version without a partition bound.
func (t *transaction) findUnboundClasses() map[pg.OID]bool {
	isUnbound := map[pg.OID]bool{}
	for _, logged := range t.operations {
		if logged.key.group.catalog != pgClass || logged.row == nil || lacksFields(logged.row, pgClass) {
			continue
		}
		if class := logged.row.split(); class.getString(classPartitionBound) == "" {
			isUnbound[class.getOID(classOID)] = true
		}
	}
	return isUnbound
}

// applyChange records a change of one catalog row. before is nil for an insert, and after is nil for
// a delete.
func (t *transaction) applyChange(xid pg.XID, id catalogID, before, after *fields) {
	var value row
	if after != nil {
		if value = after.join(id); before != nil && bytes.Equal(value, before.join(id)) {
			return
		}
		t.markEffects(xid, id, before, after)
		t.markAdmission(xid, id, before, after)
	}
	if before != nil {
		for _, key := range before.listKeys(id) {
			t.writeRow(xid, key, nil)
		}
	}
	if after != nil {
		for _, key := range after.listKeys(id) {
			t.writeRow(xid, key, value)
		}
	}
}

// markEffects records what an insert or update does to table contents, which the final catalog rows
// do not show. The overlay does not have the change yet.
func (t *transaction) markEffects(xid pg.XID, id catalogID, before, after *fields) {
	switch {
	case id == pgClass && before == nil:
		if after.getOID(classRewrite) != 0 {
			t.writeRow(xid, makeKey(transientFiles, 0, getTransientFileNode(after)), after.join(id))
		} else if isUserTable(after) {
			t.setMarker(xid, createdClasses, after.getOID(classOID))
		}
	case id == pgClass:
		t.markClassUpdate(xid, before, after)
	case id == pgAttribute:
		t.markAttributeEffects(xid, before, after)
	}
}

func (t *transaction) markAttributeEffects(xid pg.XID, before, after *fields) {
	oid := after.getOID(attributeClass)
	number := after.getInt16(attributeNumber)
	class, _ := t.getObject(pgClass, oid)
	if !isUserTable(class) || after.getBool(attributeIsDropped) {
		return
	}
	addedKey := rowKey{groupKey{catalog: addedColumns}, uint64(oid)<<16 | uint64(uint16(number))}
	if before == nil {
		// CREATE TABLE counts its attributes in pg_class before it inserts them; ADD COLUMN does so after.
		if number > class.getInt16(classAttributeCount) {
			t.writeRow(xid, addedKey, after.join(pgAttribute))
		}
		return
	}
	// CLUSTER clears the missing value after writing it to every row, so the marker keeps it. A default whose
	// evaluation writes rows is stored only after TakeAddedColumns has returned the column, which it then returns again.
	if after.getBool(attributeHasMissing) && (t.getRow(addedKey) != nil || !before.getBool(attributeHasMissing)) {
		t.writeRow(xid, addedKey, after.join(pgAttribute))
	}
	if before.getByte(attributeGenerated) != after.getByte(attributeGenerated) ||
		t.getRepresentation(before.getOID(attributeType)) != t.getRepresentation(after.getOID(attributeType)) {
		t.markValuesUnknown(xid, oid)
	}
}

// getRepresentation returns equal OIDs for types that give equal meaning to the same bytes. A change
// between other types, such as integer and oid, can alter values without rewriting the table.
func (v view) getRepresentation(oid pg.OID) pg.OID {
	for range schema.MaxTypeDepth {
		definition, _ := v.getObject(pgType, oid)
		if schema.TypeKind(definition.getByte(typeKind)) != schema.KindDomain {
			break
		}
		oid = definition.getOID(typeBase)
	}
	if oid == datum.VarcharOID {
		return datum.TextOID
	}
	return oid
}

// getTransientFileNode returns the file of a new transient heap. That of a mapped catalog has no
// relfilenode, and is named after its OID.
func getTransientFileNode(class *fields) pg.OID {
	return cmp.Or(class.getOID(classFileNode), class.getOID(classOID))
}
