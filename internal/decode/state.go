package decode

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
)

// encodeState returns the state after the prefix dst.
func (d *Decoder) encodeState(dst []byte) codec.Parts {
	cursor := d.cursor
	dst = codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, d.cluster.SystemID), d.cluster.MajorVersion), d.cluster.SegmentSize)
	dst = codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, cursor.Timeline), cursor.LSN), cursor.PreviousLSN)
	dst = codec.AppendInteger(codec.AppendInteger(dst, d.snapshot.Xmin), d.snapshot.Xmax)
	dst = codec.AppendList(dst, d.snapshot.InProgress, codec.AppendInteger)
	dst = codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, d.database), d.consistentLSN), d.gap)
	dst = codec.AppendInteger(dst, d.version1EndLSN)
	dst = codec.AppendList(dst, slices.Sorted(maps.Keys(d.output.definedTables)), codec.AppendInteger)
	dst = codec.AppendInteger(appendSpillFile(appendSpillFile(dst, d.transactions.buffers.previousFile), d.transactions.buffers.currentFile), d.transactions.buffers.nextFileNumber)

	var tables tableSet
	for _, t := range d.transactions.list {
		for _, table := range t.tables.list {
			tables.add(table)
		}
	}
	dst = codec.AppendList(codec.AppendList(dst, tables.list, schema.AppendTable), d.transactions.list, appendTransaction)
	mirror := d.mirror.EncodeCheckpoint()
	dst = codec.AppendInteger(d.transactions.appendSubtransactions(dst), mirror.GetSize())
	tail := d.origins.AppendState(d.openXIDs.appendState(d.entries.omitter.appendState(nil)))
	return slices.Concat(codec.Parts{dst}, mirror, codec.Parts{d.clusterChange.appendState(appendRenumbering(tail, d.cluster.Renumbering))})
}

func (d *Decoder) readState(r *codec.Reader, version uint32) (err error) {
	d.cluster = wal.Cluster{SystemID: codec.ReadInteger[pg.SystemID](r), MajorVersion: codec.ReadInteger[int](r), SegmentSize: codec.ReadInteger[int64](r)}
	cursor := wal.Cursor{Timeline: codec.ReadInteger[pg.TimelineID](r), LSN: codec.ReadInteger[pg.LSN](r), PreviousLSN: codec.ReadInteger[pg.LSN](r)}
	d.snapshot = pg.Snapshot{Xmin: codec.ReadInteger[pg.XID](r), Xmax: codec.ReadInteger[pg.XID](r), InProgress: codec.ReadList(r, codec.ReadInteger[pg.XID])}
	database := codec.ReadInteger[pg.OID](r)
	d.consistentLSN = codec.ReadInteger[pg.LSN](r)
	d.gap = codec.ReadInteger[gapCause](r)
	d.logLacksOrigins = version < 4
	if version == 1 {
		d.version1EndLSN = math.MaxUint64 // until CompleteDefinitions
	} else if version >= 3 {
		d.version1EndLSN = codec.ReadInteger[pg.LSN](r)
	}
	for _, id := range codec.ReadList(r, codec.ReadInteger[schema.TableID]) {
		d.output.definedTables[id] = struct{}{}
	}
	d.transactions.buffers.previousFile = readSpillFile(r)
	d.transactions.buffers.currentFile = readSpillFile(r)
	d.transactions.buffers.nextFileNumber = codec.ReadInteger[int64](r)

	tables := map[schema.TableID]*schema.Table{}
	for _, table := range codec.ReadList(r, schema.ReadTable) {
		tables[table.ID] = table
	}
	for count := r.ReadCount(); count > 0 && d.transactions.readTransaction(r, version, tables); {
		count--
	}
	for _, t := range d.transactions.list {
		if !d.recordsAnnotations {
			t.firstLSN = 0
		}
	}
	d.transactions.updateEvictedRange()
	d.transactions.readSubtransactions(r)
	encodedMirror := r.ReadBytes()
	if version >= 2 {
		d.entries.omitter.readState(r)
	}
	if version >= 6 {
		d.openXIDs.readState(r)
		d.origins = catalog.ReadReplicationOrigins(r)
		d.cluster.Renumbering = pg.Renumbering{ServerID: codec.ReadInteger[pg.SystemID](r), TimelineOffset: codec.ReadInteger[pg.TimelineID](r)}
		d.clusterChange.readState(r)
	}
	if err := r.Finish(); err != nil {
		return err
	}
	if d.gap == gapStaleCatalog {
		return ErrStaleCatalog
	}
	d.cursor = cursor
	d.reader, err = wal.NewReader(d.cluster, cursor)
	if err != nil {
		return err
	}
	mirror, err := catalog.ReadCheckpoint(encodedMirror)
	d.setCatalog(database, mirror)
	return err
}

func appendRenumbering(dst []byte, renumbering pg.Renumbering) []byte {
	return codec.AppendInteger(codec.AppendInteger(dst, renumbering.ServerID), renumbering.TimelineOffset)
}

func appendSpillFile(dst []byte, file *spillFile) []byte {
	if dst = codec.AppendBool(dst, file != nil); file == nil {
		return dst
	}
	return codec.AppendInteger(codec.AppendInteger(dst, file.number), file.size)
}

func readSpillFile(r *codec.Reader) *spillFile {
	if !r.ReadBool() {
		return nil
	}
	return &spillFile{number: codec.ReadInteger[int64](r), size: readSize(r)}
}

func readRowFile(r *codec.Reader) *spillFile {
	file := readSpillFile(r)
	if file == nil {
		r.Fail()
		return &spillFile{}
	}
	file.liveSize = file.size
	file.isSealed = true
	return file
}

func readSize(r *codec.Reader) int64 {
	size := codec.ReadInteger[int64](r)
	if size < 0 {
		r.Fail()
		return 0
	}
	return size
}

// lostTransactionTag replaces the boolean transaction.isIncomplete for transaction.isLost, from version 5.
const lostTransactionTag = 2

func appendTransaction(dst []byte, t *transaction) []byte {
	dst = codec.AppendBool(codec.AppendInteger(codec.AppendInteger(dst, t.xid), t.writerXID), t.hasWriterMessages)
	if dst = codec.AppendBytes(codec.AppendInteger(dst, t.prepareLSN), t.gid); t.isLost {
		dst = append(dst, lostTransactionTag)
	} else {
		dst = codec.AppendBool(dst, t.isIncomplete)
	}
	dst = codec.AppendList(dst, t.tables.list, func(dst []byte, table *schema.Table) []byte { return codec.AppendInteger(dst, table.ID) })
	for _, b := range t.listBuffers() {
		if dst = codec.AppendInteger(dst, b.spilledSize); b.spilledSize > 0 {
			dst = codec.AppendInteger(codec.AppendInteger(dst, b.file.number), b.lastOffset)
		}
		dst = b.appendMemoryTo(codec.AppendInteger(dst, b.memorySize))
	}
	dst = codec.AppendList(codec.AppendBool(dst, t.isLarge), t.rowFiles, appendSpillFile)
	dst = codec.AppendList(codec.AppendInteger(dst, t.unpublished.size), t.unpublished.discardedOIDs, codec.AppendInteger)
	dst = codec.AppendInteger(codec.AppendList(dst, t.unpublished.fileOIDs, codec.AppendInteger), t.unpublished.fileLSN)
	dst = codec.AppendBool(codec.AppendList(dst, t.changedTables, codec.AppendInteger), t.lacksOrigins)
	dst = codec.AppendList(dst, t.xidRuns, appendXIDRun)
	dst = codec.AppendBool(codec.AppendInteger(dst, t.firstLSN), t.hasLogicalMessages)
	return codec.AppendList(dst, t.toastValues, func(dst []byte, value toastValue) []byte {
		return codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, value.oid), value.chunkCount), value.start), value.end)
	})
}

// readTransaction adds a transaction that appendTransaction wrote. It returns false for a duplicate,
// which is also what a failed reader yields.
func (s *transactionStore) readTransaction(r *codec.Reader, version uint32, tables map[schema.TableID]*schema.Table) bool {
	xid := codec.ReadInteger[pg.XID](r)
	if s.find(xid) != nil {
		r.Fail()
		return false
	}
	t := s.findOrCreate(xid)
	t.writerXID = codec.ReadInteger[pg.XID](r)
	t.hasWriterMessages = r.ReadBool()
	t.prepareLSN = codec.ReadInteger[pg.LSN](r)
	t.gid = bytes.Clone(r.ReadBytes())
	tag := codec.ReadInteger[uint8](r)
	t.isIncomplete, t.isLost = tag != 0, tag == lostTransactionTag
	for _, id := range codec.ReadList(r, codec.ReadInteger[schema.TableID]) {
		if table := tables[id]; table != nil {
			t.tables.add(table)
		} else {
			r.Fail()
		}
	}
	for _, b := range t.listBuffers() {
		if (b != &t.block || version >= 3) && (b != &t.evictedXIDs || version >= 5) {
			s.readBuffer(r, b)
		}
	}
	if version >= 3 {
		t.isLarge = r.ReadBool()
		t.rowFiles = codec.ReadList(r, readRowFile)
		t.unpublished = unpublishedRows{
			size: readSize(r), discardedOIDs: codec.ReadList(r, codec.ReadInteger[pg.OID]),
			fileOIDs: codec.ReadList(r, codec.ReadInteger[pg.OID]), fileLSN: codec.ReadInteger[pg.LSN](r),
		}
		t.changedTables = codec.ReadList(r, codec.ReadInteger[pg.OID])
	} else {
		t.addChangedTable(0)
	}
	t.lacksOrigins = version < 4 || r.ReadBool()
	if version >= 5 {
		readXIDRuns(r, t)
	}
	if version >= 6 {
		t.firstLSN, t.hasLogicalMessages = codec.ReadInteger[pg.LSN](r), r.ReadBool()
	}
	t.toastValues = codec.ReadList(r, func(r *codec.Reader) toastValue {
		value := toastValue{oid: codec.ReadInteger[pg.OID](r), chunkCount: codec.ReadInteger[uint32](r), start: readSize(r), end: readSize(r)}
		if value.start > value.end || value.end > t.toastData.getSize() {
			r.Fail()
		}
		return value
	})
	return true
}

func (s *transactionStore) readBuffer(r *codec.Reader, b *buffer) {
	b.spilledSize = readSize(r)
	if b.spilledSize > 0 {
		number := codec.ReadInteger[int64](r)
		files := s.buffers.listFiles()
		index := slices.IndexFunc(files, func(file *spillFile) bool { return file.number == number })
		b.lastOffset = readSize(r)
		if index < 0 || b.spilledSize > files[index].size {
			r.Fail()
			return
		}
		b.file = files[index]
		b.file.liveSize += b.spilledSize
	}
	s.buffers.writeMemory(b, r.ReadBytes())
}

// appendSubtransactions appends, for each subtransaction, the differences of its XID and of its
// top-level XID from the previous ones: typically two bytes. A difference of 0 for the XID ends the list.
func (s *transactionStore) appendSubtransactions(dst []byte) []byte {
	var previousXID, previousOwnerXID pg.XID
	s.visitSubtransactions(func(xid pg.XID, owner *transaction) {
		dst = codec.AppendInteger(codec.AppendInteger(dst, xid-previousXID), owner.xid-previousOwnerXID)
		previousXID = xid
		previousOwnerXID = owner.xid
	})
	return codec.AppendInteger(dst, 0)
}

func (s *transactionStore) readSubtransactions(r *codec.Reader) {
	var xid, ownerXID pg.XID
	for difference := codec.ReadInteger[pg.XID](r); difference != 0; difference = codec.ReadInteger[pg.XID](r) {
		xid = xid + difference
		ownerXID = ownerXID + codec.ReadInteger[pg.XID](r)
		if owner := s.find(ownerXID); owner != nil && s.find(xid) == nil {
			s.addXID(xid, owner)
		} else {
			r.Fail()
		}
	}
}
