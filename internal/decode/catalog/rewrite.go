package catalog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
)

// A rewrite fills a transient heap and then gives its file to the table. ALTER TABLE logs the recomputed
// rows as heap inserts, which the decoder delivers: a table rewrite. VACUUM FULL and CLUSTER log whole pages of
// unchanged rows, and REPACK (CONCURRENTLY) logs them as inserts that are not for decoding.
// If nothing is logged, the table is empty, which is a table rewrite without rows.

func isLogicalInsert(record *wal.Record) bool {
	var insert wal.Insert
	return record.ResourceManager == wal.ManagerHeap && record.GetOpcode() == wal.OpcodeInsert && insert.Parse(record) == nil && insert.IsLogical
}

// observeTransientBlock records a WAL record for a file, if that is a transient heap's.
func (t *transaction) observeTransientBlock(xid pg.XID, fileNode pg.OID, isRecomputedRow bool) {
	created := t.getRow(makeKey(transientFiles, 0, fileNode))
	if created == nil || t.hasMarker(writtenFiles, fileNode) {
		return
	}
	t.setMarker(xid, writtenFiles, fileNode)
	class := created.split()
	table := class.getOID(classRewrite)
	switch {
	case !isRecomputedRow || t.getRow(makeKey(pgClass, class.getOID(classOID), 0)) == nil:
	case lacksFields(created, pgClass):
		// Version 1 discarded the rows that precede its checkpoint.
		t.markValuesUnknown(xid, table)
	default:
		t.setMarker(xid, rewrittenClasses, table)
		t.startTableRewrite(xid, schema.TableRewrite{Table: table, FileNode: fileNode})
	}
}

// markClassUpdate records what an update of a pg_class row does to the table's contents.
func (t *transaction) markClassUpdate(xid pg.XID, before, after *fields) {
	oid := after.getOID(classOID)
	fileNode := after.getOID(classFileNode)
	transient := t.getRow(makeKey(transientFiles, 0, fileNode))
	isSwap := fileNode != before.getOID(classFileNode) && transient != nil && !lacksFields(transient, pgClass) && isUserTable(after)
	if isSwap && !t.hasMarker(writtenFiles, fileNode) {
		t.setMarker(xid, writtenFiles, fileNode)
		t.startTableRewrite(xid, schema.TableRewrite{Table: oid, FileNode: fileNode, IsEmpty: true})
	}
	// Row changes are not replicated while a table is unlogged or in the private schema.
	switch isEntering := t.isPublishable(after) && !t.isPublishable(before); {
	case isEntering && isSwap:
		t.setMarker(xid, rewrittenClasses, oid)
		t.setMarker(xid, reloggedClasses, oid)
	case isEntering:
		t.markValuesUnknown(xid, oid)
	}
}

func (t *transaction) startTableRewrite(xid pg.XID, tableRewrite schema.TableRewrite) {
	value := schema.AppendTableRewrite(nil, tableRewrite)
	t.writeRow(xid, makeKey(rewriteTargetClasses, 0, tableRewrite.Table), value)
	t.writeRow(xid, makeKey(startedTableRewrites, 0, tableRewrite.Table), value)
}

// markValuesUnknown records that a table's values have changed in a way that WAL does not show.
func (t *transaction) markValuesUnknown(xid pg.XID, table pg.OID) {
	t.setMarker(xid, rewrittenClasses, table)
	if t.hasMarker(rewriteTargetClasses, table) {
		t.writeRow(xid, makeKey(rewriteTargetClasses, 0, table), nil)
	}
}

func (t *transaction) hasUnknownValues(table pg.OID) bool {
	return t.hasMarker(rewrittenClasses, table) && !t.hasMarker(rewriteTargetClasses, table)
}

// listTableRewrites returns the rows of rewriteTargetClasses or startedTableRewrites that belong to tables.
func (t *transaction) listTableRewrites(id catalogID) (tableRewrites []schema.TableRewrite) {
	for _, marked := range t.overlay[groupKey{catalog: id}] {
		if class, _ := t.getObject(pgClass, pg.OID(marked.member)); marked.row != nil && t.isRewritable(class) {
			tableRewrites = append(tableRewrites, schema.ReadTableRewrite(codec.NewReader(marked.row)))
		}
	}
	return tableRewrites
}

// listConversions returns the rows of convertedColumns, sorted by table.
func (t *transaction) listConversions() (conversions []schema.Conversion) {
	for group, items := range t.overlay {
		if group.catalog != convertedColumns || group == missedConversionsKey.group {
			continue
		}
		for _, marked := range items {
			conversions = append(conversions, schema.Conversion{Table: group.oid, Column: int16(marked.member)})
		}
	}
	slices.SortStableFunc(conversions, func(a, b schema.Conversion) int { return cmp.Compare(a.Table, b.Table) })
	return conversions
}

// isRewritable is like isPublishable, but includes an unlogged table, which SET LOGGED table rewrites.
func (v view) isRewritable(class *fields) bool {
	return class.getByte(classKind) == classKindTable && class.getOID(classOID) >= pg.FirstNormalOID &&
		class.getOID(classRewrite) == 0 && v.getNamespaceName(class.getOID(classNamespace)) != privateNamespace
}

// TakeTableRewrites returns the table rewrites that a transaction has started since the last call. Call it like, and
// after, TakeAddedColumns.
func (m *Mirror) TakeTableRewrites(topLevelXID, currentXID pg.XID) []schema.TableRewrite {
	if len(m.transactions) == 0 {
		return nil
	}
	open := m.transactions[topLevelXID]
	if open == nil || !open.hasStartedTableRewrites {
		return nil
	}
	tableRewrites := open.listTableRewrites(startedTableRewrites)
	for _, tableRewrite := range tableRewrites {
		open.writeRow(currentXID, makeKey(startedTableRewrites, 0, tableRewrite.Table), nil)
	}
	open.hasStartedTableRewrites = false
	return tableRewrites
}

// markOutdatedTypes precedes the commit of overlay. RENAME VALUE and the changes of a composite type do not wait for another
// transaction that gives a table its first column of that type. If that transaction is prepared, a subscriber has the old
// definition, and no later change of the table shows the difference.
func (m *Mirror) markOutdatedTypes(committingXID pg.XID, overlay store) {
	const classKindComposite = 'c'
	enums := m.listRelabeledEnums(overlay)
	var composites []pg.OID
	for group := range overlay {
		if class := m.committed.getRow(makeKey(pgClass, group.oid, 0)); group.catalog == pgAttribute && class != nil {
			if fields := class.split(); fields.getByte(classKind) == classKindComposite {
				composites = append(composites, group.oid)
			}
		}
	}
	if len(enums)+len(composites) == 0 {
		return
	}
	for xid, open := range m.transactions {
		for _, group := range slices.SortedFunc(maps.Keys(open.overlay), compareGroupKeys) {
			if xid == committingXID || group.catalog != pgAttribute {
				continue
			}
			descriptors, committed := m.getDescriptors(xid), m.committed.relations[group.oid]
			isOutdated := func(contained *schema.Type) bool {
				row, _ := descriptors.getObject(pgType, contained.OID)
				return (slices.Contains(enums, contained.OID) || slices.Contains(composites, row.getOID(typeClass))) &&
					(!isTable(committed) || committed.Table.IndexTypes()[contained.OID] == nil)
			}
			if relation := descriptors.getRelation(group.oid); isTable(relation) && slices.ContainsFunc(relation.Table.ListTypes(), isOutdated) {
				// undoOperations expects the operations of the innermost subtransaction last.
				open.markValuesUnknown(open.operations[len(open.operations)-1].xid, group.oid)
			}
		}
	}
}

// listRelabeledEnums returns the types of which overlay renames a committed label, in ascending order.
func (m *Mirror) listRelabeledEnums(overlay store) (enums []pg.OID) {
	for group, items := range overlay {
		if group.catalog == pgEnum && slices.ContainsFunc(items, func(written item) bool {
			committed := m.committed.getRow(rowKey{group, written.member})
			return committed != nil && written.row != nil && !bytes.Equal(committed.split()[enumLabel], written.row.split()[enumLabel])
		}) {
			enums = append(enums, group.oid)
		}
	}
	slices.Sort(enums)
	return enums
}
