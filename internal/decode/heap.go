package decode

import (
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// heapDecoder adds the changes of heap records to their transactions.
type heapDecoder struct {
	database     pg.OID
	mirror       *catalog.Mirror
	transactions *transactionStore
	rowFiles     *rowFileWriter
	encoder      *rowEncoder
	limits       *limits
	maxRowSize   int // entry.MaxRowSize, except in tests
	parser       rowParser
	deferred     deferredConverter
	position     []byte // reused for each row

	predictor     *relationPredictor
	ahead         aheadCursor
	aheadRowCount int64 // of the messages that takeAheadMessage has returned
}

func (h *heapDecoder) decodeHeapRecord(t *transaction, record *wal.Record) error {
	switch opcode := record.GetOpcode(); {
	case record.ResourceManager == wal.ManagerHeap && opcode == wal.OpcodeConfirm:
		return h.confirmSpeculativeInsert(t, record)
	case record.ResourceManager == wal.ManagerHeap && opcode == wal.OpcodeTruncate:
		return h.decodeTruncate(t, record)
	}
	if run, exists := h.findAheadRun(t, record); exists {
		return h.decodeRow(t, record, &run)
	}
	changes, err := h.parser.parseRows(record)
	for index := 0; index < len(changes) && err == nil; index++ {
		err = h.decodeRow(t, record, &changes[index])
	}
	return err
}

// decodeRow buffers the message of a logically logged row, or a chunk of a TOAST value.
func (h *heapDecoder) decodeRow(t *transaction, record *wal.Record, change *rowChange) error {
	if change.file.Database != h.database {
		return nil
	}
	if change.isSpeculative {
		h.transactions.buffers.reset(&t.speculative) // before an insert too, because an aborted subtransaction can have left one
		if change.kind == entry.MessageDelete {
			return nil
		}
	}
	relation, err := h.mirror.Resolve(change.file, t.xid)
	switch {
	case change.kind == entry.MessageDelete && change.old == nil && (err != nil || relation.Kind != catalog.KindTable):
		return nil // no flag tells a catalog's record from that of a table without a replica identity
	case err != nil:
		err = h.rowFiles.bufferMessage(t, record.XID, h.encoder.encodeFailure(t, nil, err))
	case relation.Kind == catalog.KindToast:
		h.predictRelation(change.file, relation)
		return h.bufferToastChunk(t, relation, change.new)
	case relation.Kind == catalog.KindTable:
		err = h.bufferRow(t, record, h.mirror.AddOrigin(relation, t.xid), change)
	}
	if len(t.toastValues) > 0 && !change.isInBatch {
		h.transactions.resetToastValues(t)
	}
	return err
}

// addTable precedes a message that refers to table, which is buffered only if isRetained.
func (h *heapDecoder) addTable(t *transaction, table *schema.Table) (isPublished, isRetained bool) {
	isPublished = h.mirror.IsPublishedFor(table.OID, t.xid)
	if !isPublished && t.unpublished.size >= h.limits.maxUnpublishedSize {
		t.unpublished.discardTable(table.OID)
	}
	if t.unpublished.isDiscarded(table.OID) {
		return isPublished, false
	}
	if !isPublished && len(t.tables.list) >= maxUncountedTableCount && t.tables.find(table.ID) == nil {
		t.unpublished.size += descriptorMemoryFactor * int64(table.GetEncodedSize())
	}
	t.tables.add(table)
	return isPublished, true
}

func (h *heapDecoder) getRowSizeLimit(isPublished bool) int {
	if isPublished {
		return h.maxRowSize
	}
	return maxUnpublishedRowSize
}

func (h *heapDecoder) bufferRow(t *transaction, record *wal.Record, relation *catalog.Relation, change *rowChange) error {
	if err := h.bufferSchemaEffects(t, record.XID); err != nil {
		return err
	}
	if change.kind != entry.MessageInsert {
		h.mirror.RecordOverwrite(t.xid, record.XID, relation.OID)
	} else if relation.Parent != 0 {
		h.mirror.RecordInsert(t.xid, record.XID, relation)
	}
	isPublished, isRetained := h.addTable(t, relation.Table)
	if !isRetained {
		h.predictRelation(change.file, nil)
		return nil
	}
	var message []byte
	var err error
	if isPublished {
		message, err = h.encodePublishedRow(t, record, relation, change)
	} else {
		message, err = h.encodeUnpublishedRow(t, relation, change)
	}
	if h.position = h.position[:0]; change.index == 0 {
		h.position = t.appendPosition(h.position, record.LSN, record.Origin, 0)
	}
	switch {
	case err != nil || message == nil:
		return err
	case change.isSpeculative:
		return h.transactions.writeChange(&t.speculative, h.position, message)
	}
	return h.rowFiles.bufferRun(t, record.XID, h.position, message)
}

// predictRelation tells the conversion of later batches the relation of a file, or nil to skip its rows.
func (h *heapDecoder) predictRelation(file wal.RelFileLocator, relation *catalog.Relation) {
	if h.ahead.isActive {
		h.predictor.setRelation(file, relation)
	}
}

// encodePublishedRow returns the message of a row, or the Failure that replaces it.
func (h *heapDecoder) encodePublishedRow(t *transaction, record *wal.Record, relation *catalog.Relation, change *rowChange) ([]byte, error) {
	if message, err := h.takeAheadMessage(t, record.LSN, relation, change); message != nil || err != nil {
		return message, err
	}
	h.predictRelation(change.file, relation)
	h.encoder.rowSizeLimit = h.maxRowSize
	switch err := h.encoder.encodeRow(t, relation, change); {
	case err == nil:
		return h.encoder.message, nil
	case errors.Is(err, errStorage):
		return nil, err
	default:
		return h.encoder.encodeFailure(t, relation.Table, err), nil
	}
}

// encodeUnpublishedRow returns the deferred message of a row, the Failure that replaces it, or nil if its table is discarded.
func (h *heapDecoder) encodeUnpublishedRow(t *transaction, relation *catalog.Relation, change *rowChange) ([]byte, error) {
	h.predictRelation(change.file, nil)
	h.encoder.rowSizeLimit = maxUnpublishedRowSize
	size, err := h.encoder.encodeDeferredRow(t, relation, change)
	message := h.encoder.message
	switch {
	case errors.Is(err, errStorage):
		return nil, err
	case failure.HasCode(err, failure.CodeRowTooLarge):
		t.unpublished.discardTable(relation.OID)
		return nil, nil
	case err != nil:
		message = h.encoder.encodeFailure(t, relation.Table, err)
		size = len(message)
	}
	t.unpublished.size += int64(size)
	return message, nil
}

func (h *heapDecoder) confirmSpeculativeInsert(t *transaction, record *wal.Record) (err error) {
	if t.speculative.getSize() == 0 {
		return h.failUnmatchedConfirmation(t, record)
	}
	h.encoder.message, err = h.transactions.appendBufferRange(h.encoder.message[:0], &t.speculative, 0, t.speculative.getSize())
	if err != nil {
		return err
	}
	h.transactions.buffers.reset(&t.speculative)
	position, message := cutPosition(h.encoder.message)
	return h.rowFiles.bufferChange(t, record.XID, position, message)
}

// failUnmatchedConfirmation buffers a Failure if the record confirms a table's row. That row's message was
// replaced by a nested speculative insert, which only an index expression or predicate that writes can cause.
func (h *heapDecoder) failUnmatchedConfirmation(t *transaction, record *wal.Record) error {
	block, _, err := wal.ParseLinePointer(record)
	if err != nil || block.File.Database != h.database {
		return err
	}
	relation, err := h.mirror.Resolve(block.File, t.xid)
	if err != nil || relation.Kind != catalog.KindTable || t.unpublished.isDiscarded(relation.OID) {
		return nil // decodeRow has reported an unknown relation
	}
	t.tables.add(relation.Table)
	return h.rowFiles.bufferMessage(t, record.XID, h.encoder.encodeFailure(t, relation.Table, errors.New("an index expression ran INSERT ON CONFLICT inside another")))
}

func (h *heapDecoder) decodeTruncate(t *transaction, record *wal.Record) error {
	var parsed wal.Truncate
	if err := parsed.Parse(record); err != nil || parsed.Database != h.database {
		return err
	}
	truncate := entry.Truncate{RestartIdentity: parsed.RestartIdentity}
	for _, oid := range parsed.Relations {
		relation, err := h.mirror.ResolveOID(oid, t.xid)
		if err != nil {
			return h.rowFiles.bufferMessage(t, record.XID, h.encoder.encodeFailure(t, nil, err))
		}
		if relation.Kind == catalog.KindTable {
			relation = h.mirror.AddOrigin(relation, t.xid)
			h.mirror.RecordOverwrite(t.xid, record.XID, oid)
			if _, isRetained := h.addTable(t, relation.Table); isRetained {
				truncate.Tables = append(truncate.Tables, relation.Table.ID)
			}
		}
	}
	if err := h.bufferSchemaEffects(t, record.XID); err != nil || len(truncate.Tables) == 0 {
		return err
	}
	var flags entry.PositionFlags
	if parsed.IsCascading {
		flags = entry.FlagCascade
	}
	return h.rowFiles.bufferChange(t, record.XID, t.appendPosition(nil, record.LSN, record.Origin, flags), entry.AppendTruncate(nil, truncate))
}

// bufferSchemaEffects buffers a AddedColumnValue message for each column that t added since the last call, and
// a TableRewrite message for each rewrite that it started.
func (h *heapDecoder) bufferSchemaEffects(t *transaction, xid pg.XID) error {
	for _, added := range h.mirror.TakeAddedColumns(t.xid, xid) {
		isPublished, isRetained := h.addTable(t, added.Table)
		if !isRetained {
			continue
		}
		value, err := appendMissing(nil, added.AbsentValue, h.getRowSizeLimit(isPublished))
		message := entry.AppendAddedColumnValue(nil, entry.AddedColumnValue{Table: added.Table.ID, ColumnIndex: uint16(added.ColumnIndex), Value: value})
		switch {
		case !isPublished && errors.Is(err, datum.ErrTooLarge):
			t.unpublished.discardTable(added.Table.OID)
			continue
		case err != nil:
			message = h.encoder.encodeFailure(t, added.Table, err)
		case !isPublished:
			t.unpublished.size += int64(len(message))
		}
		if err := h.rowFiles.bufferMessage(t, xid, message); err != nil {
			return err
		}
	}
	for _, tableRewrite := range h.mirror.TakeTableRewrites(t.xid, xid) {
		t.addChangedTable(tableRewrite.Table)
		if err := h.rowFiles.bufferMessage(t, xid, entry.AppendTableRewrite(nil, tableRewrite)); err != nil {
			return err
		}
	}
	return nil
}
