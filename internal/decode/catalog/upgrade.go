package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"

	"github.com/jackc/pgx/v5"
)

// earlierFieldCounts holds the number of fields in an earlier checkpoint, for the catalogs that have more now.
var earlierFieldCounts = map[catalogID]int{
	pgClass: classPartitionBound, pgAttribute: attributeIsNotNull, pgIndex: indexIsUnique, pgEnum: enumSortOrder, pgType: typeIsNotNull,
}

// earlierCatalogIDs maps the values of catalogID in the checkpoints of earlier versions.
var earlierCatalogIDs = map[int][]catalogID{
	1: {
		pgClass, pgAttribute, pgType, pgIndex, pgNamespace, pgEnum, pgInherits, pgRange, pgPublication, pgPublicationRel,
		pgPublicationNamespace, filterChunks, classesByFile, rangesByMultirange,
		createdClasses, rewrittenClasses, renamedEnums, addedColumns, transientFiles,
	},
	2: {
		pgClass, pgAttribute, pgType, pgIndex, pgNamespace, pgEnum, pgInherits, pgRange, pgPublication, pgPublicationRel,
		pgPublicationNamespace, filterChunks, pgPartitionedTable, classesByFile, rangesByMultirange, incompleteClasses, unannouncedDefinitions,
		createdClasses, rewrittenClasses, renamedEnums, addedColumns, transientFiles, writtenFiles, rewriteTargetClasses, startedTableRewrites,
	},
}

// incompleteKey has a marker until CompleteDefinitions has read what an earlier version did not mirror.
var incompleteKey = makeKey(incompleteClasses, 0, 0)

// unannouncedKey has a marker while the change log lacks the definitions that CompleteDefinitions has read.
var unannouncedKey = makeKey(unannouncedDefinitions, 0, 0)

// markIncompleteClasses marks the tables of a version 1 checkpoint.
func markIncompleteClasses(rows store) {
	for _, group := range slices.Collect(maps.Keys(rows)) {
		if class := rows[group][0].row.split(); group.catalog == pgClass && isUserTable(&class) {
			rows.putRow(makeKey(incompleteClasses, group.oid, 0), marker)
		}
	}
}

// lacksFields reports whether a row lacks the fields that a later version added to its catalog.
func lacksFields(stored row, id catalogID) bool {
	values := stored.split()
	return len(values.join(id)) > len(stored)
}

// LacksDefinitions reports whether the mirror comes from a checkpoint of an earlier version and needs CompleteDefinitions.
func (m *Mirror) LacksDefinitions() bool {
	return m.committed.getRow(incompleteKey) != nil
}

// CompleteDefinitions reads by SQL the fields that a version 1 checkpoint lacks, and the constraints and expressions that version 2 lacks.
// The publisher may be ahead of the mirror, so a table stays without a
// definition if it no longer exists or has another parent.
func (m *Mirror) CompleteDefinitions(ctx context.Context, conn *pgx.Conn) error {
	var current *Mirror
	err := runInSnapshot(ctx, conn, func() (err error) {
		if current, err = queryMirror(ctx, conn); err != nil {
			return err
		}
		return m.completePages(ctx, conn)
	})
	if err != nil {
		return fmt.Errorf("read the publisher's table definitions: %w", err)
	}
	rows := m.committed.committed
	for group := range current.committed.committed {
		for _, source := range current.committed.committed.getItems(group) {
			m.completeRow(rowKey{group, source.member}, source.row)
		}
		parentKey := makeKey(pgInherits, group.oid, 1)
		if group.catalog == pgClass && slices.Equal(m.committed.getRow(parentKey), current.committed.getRow(parentKey)) {
			rows.removeRow(makeKey(incompleteClasses, group.oid, 0))
		}
	}
	rows.removeRow(incompleteKey)
	rows.putRow(unannouncedKey, marker)
	m.generation++
	m.encodedRows = nil
	m.buildDescriptors(rows)
	return nil
}

// LacksBounds reports whether version 1 has decoded a partition of the open transaction xid, and so not its bound.
func (m *Mirror) LacksBounds(xid pg.XID) bool {
	open := m.transactions[xid]
	return open != nil && slices.ContainsFunc(open.operations, lacksBound)
}

func lacksBound(logged operation) bool {
	if logged.key.group.catalog != pgClass || logged.row == nil {
		return false
	}
	class := logged.row.split()
	return isUserTable(&class) && class.getBool(classIsPartition) && lacksFields(logged.row, pgClass)
}

// CompleteBounds reads by SQL the partition bounds of the pg_class rows that version 1 has decoded for the transaction xid.
// It precedes Commit, and calls connect only if there are any. A table stays without a bound if it no longer exists or has another parent.
func (m *Mirror) CompleteBounds(ctx context.Context, xid pg.XID, connect func() (*pgx.Conn, error)) error {
	if !m.LacksBounds(xid) {
		return nil
	}
	conn, err := connect()
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	var current *Mirror
	if err = runInSnapshot(ctx, conn, func() (err error) { current, err = queryMirror(ctx, conn); return err }); err != nil {
		return err
	}
	open := m.transactions[xid]
	for index, logged := range open.operations {
		parentKey := makeKey(pgInherits, logged.key.group.oid, 1)
		if source := current.committed.getRow(logged.key); lacksBound(logged) && source != nil && slices.Equal(open.getRow(parentKey), current.committed.getRow(parentKey)) {
			open.operations[index].row = completeFields(logged.row, source, pgClass)
		}
	}
	return nil
}

// completePages adds the summaries of the pages that the cache lacks. They have the publisher's present LSN, so that
// an earlier record, for which they may be wrong, discards them.
func (m *Mirror) completePages(ctx context.Context, conn *pgx.Conn) error {
	for fileNode, file := range m.pages.files {
		if !file.catalog.isCommitted() {
			continue
		}
		pages, err := m.querySummaries(ctx, conn, file.catalog)
		if err != nil {
			return err
		}
		var currentFileNode pg.OID
		var lsn pg.LSN
		err = conn.QueryRow(ctx, `SELECT pg_catalog.pg_relation_filenode($1::pg_catalog.oid),
			pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0')::pg_catalog.int8`, definitions[file.catalog].oid).Scan(&currentFileNode, &lsn)
		if err != nil {
			return err
		}
		for number, summarized := range pages {
			if summarized.lsn = lsn; fileNode == currentFileNode && file.pages[number] == nil {
				file.pages[number] = summarized
			}
		}
	}
	return nil
}

func (m *Mirror) completeRow(key rowKey, source row) {
	rows := m.committed.committed
	stored, exists := rows.getRow(key)
	if !exists && slices.Contains([]catalogID{pgPartitionedTable, pgConstraint, constraintsByDomain, pgAttrdef}, key.group.catalog) {
		rows.putRow(key, source)
	}
	if _, hasNewFields := earlierFieldCounts[key.group.catalog]; exists && hasNewFields && lacksFields(stored, key.group.catalog) {
		rows.putRow(key, completeFields(stored, source, key.group.catalog))
	}
}

// completeFields returns stored with the fields of source that an earlier checkpoint lacks.
func completeFields(stored, source row, id catalogID) row {
	completed, known := source.split(), stored.split()
	copy(completed[:], known[:earlierFieldCounts[id]])
	return completed.join(id)
}

// AddUnannouncedAncestors adds to the change of a prepared transaction, which may be nil, the partitioned tables above its
// relations, if AnnounceDefinitions has yet to log their keys. Without the key, no subscriber can create a partition.
func (m *Mirror) AddUnannouncedAncestors(change *schema.Change) *schema.Change {
	if !m.hasUnannouncedDefinitions || change == nil {
		return change
	}
	isListed := map[pg.OID]bool{}
	for _, relation := range change.Relations {
		isListed[relation.Table.OID] = true
	}
	for index := 0; index < len(change.Relations); index++ {
		if oid := change.Relations[index].Parent; !isListed[oid] && isTable(m.committed.relations[oid]) {
			isListed[oid] = true
			change.Relations = append(change.Relations, m.committed.relations[oid].Relation)
		}
	}
	slices.SortFunc(change.Relations, func(a, b schema.Relation) int { return cmp.Compare(a.Table.OID, b.Table.OID) })
	return change
}

// AnnounceDefinitions adds all relations to the result of Commit, once after CompleteDefinitions.
func (m *Mirror) AnnounceDefinitions(change *schema.Change) *schema.Change {
	if !m.hasUnannouncedDefinitions {
		return change
	}
	m.hasUnannouncedDefinitions = false
	m.committed.committed.removeRow(unannouncedKey)
	m.encodedRows = nil
	if change == nil {
		change = &schema.Change{Publications: m.publications}
	}
	change.Relations = m.GetState().ToChange().Relations
	return change
}
