package catalog

import (
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// TimescaleDB moves the rows of a chunk, which is a child table, into a compression table, without a logical record. It can
// then insert and delete rows there. So neither the chunk's heap nor its WAL has all rows while that table exists.
//
// A compression table has the column names of its chunk, and metadata columns. Only TimescaleDB's own catalog links the two.
// Since 2.29 the table is also named after its chunk, but does not follow a rename. If its name identifies no chunk, every
// child table with its column names counts as compressed.
const (
	timescaleNamespace   = "_timescaledb_catalog"
	metadataColumnPrefix = "_ts_meta_"
	compressionSuffix    = "_compressed"
	// emptyParentPrefix starts the name of the parent of the compression tables before 2.29.
	emptyParentPrefix = "_compressed_hypertable_"
)

func isCompressionTable(relation *Relation) bool {
	return isTable(relation) && relation.Table.FindColumn(metadataColumnPrefix+"count") >= 0 && !strings.HasPrefix(relation.Table.Name.Name, emptyParentPrefix)
}

// chunkKey is what a compression table shares with its chunk.
type chunkKey struct{ name, columnNames string }

func newChunkKey(name string, table *schema.Table) chunkKey {
	var columnNames []string
	for _, column := range table.Columns {
		if !strings.HasPrefix(column.Name, metadataColumnPrefix) {
			columnNames = append(columnNames, column.Name)
		}
	}
	slices.Sort(columnNames)
	return chunkKey{name, strings.Join(columnNames, "\x00")}
}

// findCompressedChunks returns nil if relations has no compression table of TimescaleDB.
func findCompressedChunks(relations map[pg.OID]*Relation) map[pg.OID]bool {
	var compressionKeys []chunkKey
	chunks := map[chunkKey][]pg.OID{} // a key without a name has all chunks with those columns
	hasTimescale := false
	for oid, relation := range relations {
		switch {
		case !isTable(relation) || relation.isTransient:
		case relation.Table.Name.Namespace == timescaleNamespace:
			hasTimescale = true
		case isCompressionTable(relation):
			compressionKeys = append(compressionKeys, newChunkKey(strings.TrimSuffix(relation.Table.Name.Name, compressionSuffix), relation.Table))
		case relation.Parent != 0 || relation.Definition != nil && len(relation.Definition.InheritedOIDs) > 0:
			key := newChunkKey(relation.Table.Name.Name, relation.Table)
			chunks[key] = append(chunks[key], oid)
			key.name = ""
			chunks[key] = append(chunks[key], oid)
		}
	}
	if !hasTimescale || compressionKeys == nil {
		return nil
	}
	isCompressed := map[pg.OID]bool{}
	isMarked := map[chunkKey]bool{}
	for _, key := range compressionKeys {
		if chunks[key] == nil {
			key.name = ""
		}
		if !isMarked[key] {
			isMarked[key] = true
			for _, oid := range chunks[key] {
				isCompressed[oid] = true
			}
		}
	}
	return isCompressed
}

// updateCompressedChunks follows a change of the committed rows of the classes in previous. It rebuilds the descriptors
// whose schema.Relation.IsCompressed is outdated, and adds their earlier versions to previous.
func (m *Mirror) updateCompressedChunks(previous map[pg.OID]*Relation) {
	mayHaveChanged := false
	for oid := range previous {
		mayHaveChanged = isCompressionTable(m.committed.getRelation(oid)) || m.compressedChunks != nil || mayHaveChanged
	}
	if !mayHaveChanged {
		return
	}
	earlier := m.compressedChunks
	m.compressedChunks = findCompressedChunks(m.committed.relations)
	for _, oid := range slices.AppendSeq(slices.Collect(maps.Keys(earlier)), maps.Keys(m.compressedChunks)) {
		if earlier[oid] != m.compressedChunks[oid] {
			if _, isStale := previous[oid]; !isStale {
				previous[oid] = m.committed.relations[oid]
			}
			delete(m.committed.relations, oid)
			m.committed.getRelation(oid)
		}
	}
}
