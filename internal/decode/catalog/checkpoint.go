package catalog

import (
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

const (
	checkpointVersion          = 5
	firstCompleteVersion       = 3 // it has all catalogs, under the present values of catalogID
	firstPackedVersion         = 3
	firstAllConversionsVersion = 5 // its decoder knows attribute versions
)

// AppendCheckpoint appends the mirror's whole state, including that of open and prepared
// transactions. Equal mirrors give equal bytes.
func (m *Mirror) AppendCheckpoint(dst []byte) []byte {
	for _, part := range m.EncodeCheckpoint() {
		dst = append(dst, part...)
	}
	return dst
}

// EncodeCheckpoint returns the bytes of AppendCheckpoint. It shares the encoded rows and pages with the mirror, which never modifies them.
func (m *Mirror) EncodeCheckpoint() codec.Parts {
	dst := schema.AppendChange(codec.AppendInteger(nil, checkpointVersion), &schema.Change{Database: m.database})
	dst = codec.AppendInteger(codec.AppendInteger(dst, m.databaseOID), m.overlayStartLSN)
	for _, fileNode := range m.mappedFiles {
		dst = codec.AppendInteger(dst, fileNode)
	}
	if m.encodedRows == nil {
		m.encodedRows = encodeStore(m.committed.committed)
	}
	transactions := codec.AppendList(nil, m.GetOpenXIDs(), func(dst []byte, xid pg.XID) []byte {
		return codec.AppendList(codec.AppendInteger(dst, xid), m.transactions[xid].operations, appendOperation)
	})
	parts := slices.Concat(codec.Parts{dst}, m.encodedRows, codec.Parts{codec.AppendInteger(transactions, len(m.pages.files))})
	parts = slices.Grow(parts, len(m.pages.files)+2*m.pages.countPages()+1)
	for _, fileNode := range slices.Sorted(maps.Keys(m.pages.files)) {
		parts = appendPages(parts, fileNode, m.pages.files[fileNode].pages)
	}
	return parts.AppendChecksum()
}

// ReadCheckpoint returns the mirror that AppendCheckpoint encoded. It does not retain src.
func ReadCheckpoint(src []byte) (*Mirror, error) {
	body, err := codec.CutChecksum(src)
	if err != nil {
		return nil, fmt.Errorf("read catalog checkpoint of %d bytes: %w: %w", len(src), err, codec.ErrMalformed)
	}
	reader := codec.NewReader(body)
	version := codec.ReadInteger[int](reader)
	if version < 1 || version > checkpointVersion {
		return nil, fmt.Errorf("read catalog checkpoint: expected format version 1 to %d, actual %d", checkpointVersion, version)
	}
	m := newMirror(schema.ReadChange(reader).Database, codec.ReadInteger[pg.OID](reader))
	m.overlayStartLSN = codec.ReadInteger[pg.LSN](reader)
	for id := range m.mappedFiles {
		if version >= firstCompleteVersion || slices.Contains(earlierCatalogIDs[version], catalogID(id)) {
			m.mappedFiles[id] = codec.ReadInteger[pg.OID](reader)
		}
	}
	rows := readStore(reader, version)
	if version == 1 {
		markIncompleteClasses(rows)
	}
	if version < firstCompleteVersion {
		rows.putRow(incompleteKey, marker)
	}
	m.buildDescriptors(rows)
	for range reader.ReadCount() {
		xid := codec.ReadInteger[pg.XID](reader)
		open := newTransaction(m.committed.committed)
		if version < firstAllConversionsVersion {
			open.writeRow(xid, missedConversionsKey, marker) // first, because undoOperations stops at a write of the top-level transaction
		}
		for _, logged := range codec.ReadList(reader, func(*codec.Reader) operation { return readOperation(reader, version) }) {
			open.writeRow(logged.xid, logged.key, logged.row)
		}
		m.transactions[xid] = open
	}
	m.selectFiles()
	for range reader.ReadCount() {
		if file := m.pages.files[codec.ReadInteger[pg.OID](reader)]; file != nil {
			readPages(reader, version, file.pages)
		} else {
			reader.Fail()
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("read catalog checkpoint: %w", err)
	}
	return m, nil
}

func appendGroupKey(dst []byte, group groupKey) []byte {
	return codec.AppendInteger(codec.AppendInteger(dst, group.catalog), group.oid)
}

func readGroupKey(reader *codec.Reader, version int) groupKey {
	group := groupKey{codec.ReadInteger[catalogID](reader), codec.ReadInteger[pg.OID](reader)}
	switch {
	case int(group.catalog) < len(earlierCatalogIDs[version]):
		group.catalog = earlierCatalogIDs[version][group.catalog]
	case version < firstCompleteVersion || group.catalog >= catalogIDCount:
		reader.Fail()
	}
	return group
}

// readCopy returns a copy of a byte string, or nil if it is empty.
func readCopy(reader *codec.Reader) []byte { return append([]byte(nil), reader.ReadBytes()...) }

func appendItem(dst []byte, stored item) []byte {
	return codec.AppendBytes(codec.AppendInteger(dst, stored.member), stored.row)
}

func readItem(reader *codec.Reader) item {
	return item{codec.ReadInteger[uint64](reader), readCopy(reader)}
}

// encodeStore returns a list of runs of groups, each of which is compressed.
func encodeStore(rows store) codec.Parts {
	const runLength = 256
	var encoded []byte
	runs := slices.Collect(slices.Chunk(slices.SortedFunc(maps.Keys(rows), compareGroupKeys), runLength))
	parts := codec.Parts{codec.AppendInteger(nil, len(runs))}
	for _, groups := range runs {
		encoded = codec.AppendList(encoded[:0], groups, func(dst []byte, group groupKey) []byte {
			return codec.AppendList(appendGroupKey(dst, group), rows.getItems(group), appendItem)
		})
		packed := packBytes(encoded)
		parts = append(parts, codec.AppendInteger(nil, len(packed)), packed)
	}
	return parts
}

func readStore(reader *codec.Reader, version int) store {
	rows := store{}
	if version < firstPackedVersion {
		rows.readGroups(reader, version)
		return rows
	}
	for range reader.ReadCount() {
		if readPacked(reader.ReadBytes(), func(reader *codec.Reader) { rows.readGroups(reader, version) }) != nil {
			reader.Fail()
		}
	}
	return rows
}

func (s store) readGroups(reader *codec.Reader, version int) {
	for range reader.ReadCount() {
		group := readGroupKey(reader, version)
		for _, stored := range codec.ReadList(reader, readItem) {
			if stored.row == nil || !group.catalog.isCommitted() {
				reader.Fail()
			}
			s.putRow(rowKey{group, stored.member}, stored.row)
		}
		if group.catalog == pgAttribute {
			s.packAttributes(group.oid)
		}
	}
}

func appendOperation(dst []byte, logged operation) []byte {
	return appendItem(appendGroupKey(codec.AppendInteger(dst, logged.xid), logged.key.group), item{logged.key.member, logged.row})
}

func readOperation(reader *codec.Reader, version int) operation {
	xid := codec.ReadInteger[pg.XID](reader)
	group := readGroupKey(reader, version)
	written := readItem(reader)
	return operation{xid: xid, key: rowKey{group, written.member}, row: written.row}
}

func appendPages(parts codec.Parts, fileNode pg.OID, pages map[uint32]*page) codec.Parts {
	parts = append(parts, codec.AppendInteger(codec.AppendInteger(nil, fileNode), len(pages)))
	for _, number := range slices.Sorted(maps.Keys(pages)) {
		packed := pages[number].packTuples()
		header := codec.AppendInteger(codec.AppendInteger(nil, number), pages[number].lsn)
		parts = append(parts, codec.AppendInteger(header, len(packed)), packed)
	}
	return parts
}

func readPages(reader *codec.Reader, version int, pages map[uint32]*page) {
	for range reader.ReadCount() {
		number := codec.ReadInteger[uint32](reader)
		cached := &page{lsn: codec.ReadInteger[pg.LSN](reader)}
		if version < firstPackedVersion {
			cached.readTuples(reader)
		} else if readPacked(reader.ReadBytes(), cached.readTuples) != nil {
			reader.Fail()
		}
		cached.packTuples()
		pages[number] = cached
	}
}
