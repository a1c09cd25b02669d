package catalog

import (
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
)

// Mirror is the catalog of one database at the current WAL record. It is not safe for concurrent
// use, but everything that it returns is immutable.
type Mirror struct {
	database    schema.Database
	databaseOID pg.OID
	// overlayStartLSN precedes the records of every transaction that the bootstrap snapshot lacks.
	// Earlier records only fill the page cache.
	overlayStartLSN pg.LSN
	// mappedFiles holds the file nodes of the catalogs that have no relfilenode.
	mappedFiles [len(definitions)]pg.OID
	layouts     [len(definitions)]layout
	pages       pageCache

	committed    *descriptors // has a Relation for every class
	publications []schema.Publication
	published    publishedCache
	generation   uint64                  // counts the commits that changed a row
	transactions map[pg.XID]*transaction // by top-level XID; only those with catalog changes

	compressedChunks          map[pg.OID]bool // see compression.go
	hasUnannouncedDefinitions bool            // the committed rows have unannouncedKey
	encodedRows               codec.Parts     // the checkpoint encoding of the committed rows, or nil if that is stale
}

func newMirror(database schema.Database, databaseOID pg.OID) *Mirror {
	return &Mirror{
		database: database, databaseOID: databaseOID,
		pages: pageCache{retainedCount: retainedPageCount}, transactions: map[pg.XID]*transaction{},
	}
}

// buildDescriptors derives everything that follows from the committed rows.
func (m *Mirror) buildDescriptors(rows store) {
	m.committed = m.newDescriptors(view{committed: rows}, newDependencyGraph())
	m.publications = m.committed.buildPublications()
	m.hasUnannouncedDefinitions = m.committed.getRow(unannouncedKey) != nil
	for _, group := range slices.SortedFunc(maps.Keys(rows), compareGroupKeys) {
		if group.catalog == pgClass {
			m.committed.getRelation(group.oid)
			rows.packAttributes(group.oid)
		}
	}
	m.updateCompressedChunks(maps.Clone(m.committed.relations))
	for id := range definitions {
		m.layouts[id] = m.committed.buildLayout(catalogID(id))
	}
}

// GetState returns the committed schema. Its cost is proportional to the number of relations.
func (m *Mirror) GetState() *schema.State {
	var relations []schema.Relation
	for _, relation := range m.committed.relations {
		if relation.Kind == KindTable {
			relations = append(relations, relation.Relation)
		}
	}
	return &schema.State{Database: m.database, Publications: m.publications, Relations: schema.NewRelationMap(relations...)}
}

// GetOpenXIDs returns the top-level transactions that have catalog changes, in numeric order.
func (m *Mirror) GetOpenXIDs() []pg.XID { return slices.Sorted(maps.Keys(m.transactions)) }

// HasChanges reports whether an open top-level transaction has catalog changes.
func (m *Mirror) HasChanges(xid pg.XID) bool {
	return len(m.transactions) > 0 && m.transactions[xid] != nil
}

// getDescriptors returns the descriptors that a top-level transaction sees.
func (m *Mirror) getDescriptors(topLevelXID pg.XID) *descriptors {
	if len(m.transactions) == 0 {
		return m.committed
	}
	open := m.transactions[topLevelXID]
	if open == nil {
		return m.committed
	}
	if open.descriptors == nil || open.generation != m.generation {
		open.descriptors = m.newDescriptors(open.view, nil)
		open.generation = m.generation
	}
	return open.descriptors
}

// Resolve returns the relation that owns a file of the mirrored database, as a top-level
// transaction sees it, or an error that wraps ErrUnknownRelation.
func (m *Mirror) Resolve(file wal.RelFileLocator, topLevelXID pg.XID) (*Relation, error) {
	visible := m.getDescriptors(topLevelXID)
	key := fileKey{file.Tablespace, file.FileNode}
	if relation, isCached := visible.recentFiles.find(file.FileNode, key); isCached {
		return relation, nil
	}
	relation := visible.files[key]
	if relation == nil {
		if relation = visible.resolveFile(key); relation == nil {
			return nil, fmt.Errorf("resolve file %s: %w", file, ErrUnknownRelation)
		}
	}
	visible.describeAttributes(relation)
	visible.recentFiles.put(file.FileNode, key, relation)
	return relation, nil
}

// ResolveOID is like Resolve for a relation's OID.
func (m *Mirror) ResolveOID(oid pg.OID, topLevelXID pg.XID) (*Relation, error) {
	visible := m.getDescriptors(topLevelXID)
	if relation := visible.getRelation(oid); relation != nil {
		visible.describeAttributes(relation)
		return relation, nil
	}
	return nil, fmt.Errorf("resolve OID %d: %w", oid, ErrUnknownRelation)
}

// AddedColumn gives the value that ADD COLUMN assigned to a table's rows without writing them.
type AddedColumn struct {
	Table       *schema.Table
	ColumnIndex int // index into Table.Columns
	*AbsentValue
}

// TakeAddedColumns returns the columns that a transaction has added since the last call. Call it
// before each of the transaction's row changes, with the XID of that change as currentXID, and at
// its end. If currentXID aborts and the columns remain, a later call returns them again.
//
// The columns of a table are in ascending order of attnum. It omits generated columns, partitioned
// tables, and tables whose values WAL no longer shows.
func (m *Mirror) TakeAddedColumns(topLevelXID, currentXID pg.XID) []AddedColumn {
	if len(m.transactions) == 0 {
		return nil
	}
	open := m.transactions[topLevelXID]
	if open == nil || !open.hasAddedColumns {
		return nil
	}
	var columns []AddedColumn
	visible := m.getDescriptors(topLevelXID)
	for _, added := range open.overlay[groupKey{catalog: addedColumns}] {
		if added.row == nil {
			continue
		}
		open.writeRow(currentXID, rowKey{groupKey{catalog: addedColumns}, added.member}, nil)
		attribute := added.row.split()
		relation := visible.getRelation(attribute.getOID(attributeClass))
		if relation == nil || relation.Kind != KindTable || relation.IsPartitioned || open.hasUnknownValues(relation.OID) {
			continue
		}
		for index, column := range relation.Table.Columns {
			// The marker has the value in the type of ADD COLUMN. After a conversion, a table rewrite supplies the values.
			if column.Number == attribute.getInt16(attributeNumber) && column.Generated == 0 &&
				open.getRepresentation(column.Type.OID) == open.getRepresentation(attribute.getOID(attributeType)) {
				columns = append(columns, AddedColumn{relation.Table, index, newAbsentValue(&attribute, visible.getType(column.Type.OID))})
			}
		}
	}
	open.hasAddedColumns = false
	return columns
}
