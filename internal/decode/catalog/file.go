package catalog

import (
	"cmp"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// selectFiles sets the files that Observe follows: the current file of each catalog, and the
// transient files of open transactions. It releases the pages of every other file.
func (m *Mirror) selectFiles() {
	previous := m.pages.files
	m.pages.files = map[pg.OID]*catalogFile{}
	m.pages.filter = fileFilter{}
	for id, definition := range definitions {
		class, _ := m.committed.getObject(pgClass, definition.oid)
		m.followFile(cmp.Or(class.getOID(classFileNode), m.mappedFiles[id]), definition.oid)
	}
	for _, xid := range m.GetOpenXIDs() {
		for _, class := range m.transactions[xid].listRows(transientFiles, 0) {
			m.followFile(getTransientFileNode(&class), class.getOID(classRewrite))
		}
	}
	for fileNode := range m.pages.files {
		if file := previous[fileNode]; file != nil {
			m.pages.files[fileNode] = file
		}
	}
}

// followFile makes Observe examine a file that holds, or will hold, the tuples of a relation.
func (m *Mirror) followFile(fileNode, relation pg.OID) {
	m.pages.filter.addFile(fileNode)
	if id, isCatalog := findCatalog(relation); isCatalog && m.pages.files[fileNode] == nil {
		m.pages.files[fileNode] = &catalogFile{catalog: id, pages: map[uint32]*page{}}
	}
}

// findCatalogFile returns the catalog file that a block of the mirrored database belongs to, or nil.
func (m *Mirror) findCatalogFile(block *wal.Block, topLevelXID pg.XID) *catalogFile {
	file := m.pages.files[block.File.FileNode]
	// A relation in another tablespace can have the same file node.
	if file == nil || m.getView(topLevelXID).findClass(fileKey{block.File.Tablespace, block.File.FileNode}) != 0 {
		return nil
	}
	return file
}

func (m *Mirror) getView(topLevelXID pg.XID) view {
	if open := m.transactions[topLevelXID]; open != nil {
		return open.view
	}
	return m.committed.view
}

// applyRelationMap takes effect at once, as in PostgreSQL: the new files are in use even if a crash
// prevents the COMMIT that follows.
func (m *Mirror) applyRelationMap(record *wal.Record) error {
	relationMap, err := wal.ParseRelationMap(record)
	if err != nil || relationMap.Database != m.databaseOID || record.LSN < m.overlayStartLSN {
		return err
	}
	for id, definition := range definitions {
		m.mappedFiles[id] = relationMap.FileNodes[definition.oid]
	}
	m.selectFiles()
	return nil
}
