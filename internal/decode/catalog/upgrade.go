package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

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
		createdClasses, rewrittenClasses, renamedEnums, addedColumns, transientFiles, writtenFiles, refilledClasses, startedRefills,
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
		current, err = queryMirror(ctx, conn)
		return err
	})
	if err != nil {
		return fmt.Errorf("read the publisher's table definitions: %w", err)
	}
	rows := m.committed.committed
	for group, items := range current.committed.committed {
		for _, source := range items {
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

func (m *Mirror) completeRow(key rowKey, source row) {
	rows := m.committed.committed
	stored, exists := rows.getRow(key)
	if !exists && slices.Contains([]catalogID{pgPartitionedTable, pgConstraint, constraintsByDomain, pgAttrdef}, key.group.catalog) {
		rows.putRow(key, source)
	}
	if fieldCount, hasNewFields := earlierFieldCounts[key.group.catalog]; exists && hasNewFields && lacksFields(stored, key.group.catalog) {
		completed := source.split()
		known := stored.split()
		copy(completed[:], known[:fieldCount])
		rows.putRow(key, completed.join(key.group.catalog))
	}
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
