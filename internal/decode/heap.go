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

// rowChange is one row of a heap record.
type rowChange struct {
	kind          entry.MessageKind
	file          wal.RelFileLocator
	old, new      wal.Tuple
	isSpeculative bool
	// isInBatch is true if the TOAST values that are buffered may belong to later rows.
	isInBatch bool
}

// heapDecoder adds the changes of heap records to their transactions.
type heapDecoder struct {
	database     pg.OID
	mirror       *catalog.Mirror
	transactions *transactionStore
	rowFiles     *rowFileWriter
	encoder      *rowEncoder
	limits       *limits
	maxRowSize   int             // entry.MaxRowSize, except in tests
	multiInsert  wal.MultiInsert // reused for each record
}

func (h *heapDecoder) decodeHeapRecord(t *transaction, record *wal.Record) error {
	opcode := record.GetOpcode()
	if record.ResourceManager == wal.ManagerHeap2 {
		if opcode == wal.OpcodeMultiInsert {
			return h.decodeMultiInsert(t, record)
		}
		return nil
	}
	switch opcode {
	case wal.OpcodeInsert:
		var insert wal.Insert
		if err := insert.Parse(record); err != nil || !insert.IsLogical {
			return err
		}
		if insert.IsSpeculative {
			h.transactions.buffers.reset(&t.speculative) // an aborted subtransaction can have left one
		}
		return h.decodeRow(t, record, &rowChange{kind: entry.MessageInsert, file: insert.Block.File, new: insert.New, isSpeculative: insert.IsSpeculative})
	case wal.OpcodeUpdate, wal.OpcodeHotUpdate:
		var update wal.Update
		if err := update.Parse(record); err != nil || !update.IsLogical {
			return err
		}
		return h.decodeRow(t, record, &rowChange{kind: entry.MessageUpdate, file: update.NewBlock.File, old: update.Old, new: update.New})
	case wal.OpcodeDelete:
		return h.decodeDelete(t, record)
	case wal.OpcodeConfirm:
		return h.confirmSpeculativeInsert(t, record)
	case wal.OpcodeTruncate:
		return h.decodeTruncate(t, record)
	}
	return nil
}

func (h *heapDecoder) decodeMultiInsert(t *transaction, record *wal.Record) error {
	insert := &h.multiInsert
	if err := insert.Parse(record); err != nil || !insert.IsLogical {
		return err
	}
	for index, tuple := range insert.Tuples {
		change := rowChange{kind: entry.MessageInsert, file: insert.Block.File, new: tuple, isInBatch: !insert.IsLast || index < len(insert.Tuples)-1}
		if err := h.decodeRow(t, record, &change); err != nil {
			return err
		}
	}
	return nil
}

func (h *heapDecoder) decodeDelete(t *transaction, record *wal.Record) error {
	var deletion wal.Delete
	if err := deletion.Parse(record); err != nil || !deletion.IsLogical || deletion.Block.File.Database != h.database {
		return err
	}
	if deletion.IsSpeculative {
		h.transactions.buffers.reset(&t.speculative)
		return nil
	}
	if deletion.Old == nil {
		// No flag tells a catalog's record from that of a table without a replica identity.
		if relation, err := h.mirror.Resolve(deletion.Block.File, t.xid); err != nil || relation.Kind != catalog.KindTable {
			return nil
		}
	}
	return h.decodeRow(t, record, &rowChange{kind: entry.MessageDelete, file: deletion.Block.File, old: deletion.Old})
}

// decodeRow buffers the message of a logically logged row, or a chunk of a TOAST value.
func (h *heapDecoder) decodeRow(t *transaction, record *wal.Record, change *rowChange) error {
	if change.file.Database != h.database {
		return nil
	}
	relation, err := h.mirror.Resolve(change.file, t.xid)
	switch {
	case err != nil:
		err = h.rowFiles.bufferMessage(t, record.XID, h.encoder.encodeFailure(t, nil, err))
	case relation.Kind == catalog.KindToast:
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
		return nil
	}
	h.encoder.rowSizeLimit = h.getRowSizeLimit(isPublished)
	switch err := h.encoder.encodeRow(t, relation, change); {
	case err == nil:
	case errors.Is(err, errStorage):
		return err
	case !isPublished && failure.HasCode(err, failure.CodeRowTooLarge):
		t.unpublished.discardTable(relation.OID)
		return nil
	default:
		h.encoder.message = h.encoder.encodeFailure(t, relation.Table, err)
	}
	if !isPublished {
		t.unpublished.size += int64(len(h.encoder.message))
	}
	if change.isSpeculative {
		return h.transactions.writeBuffer(&t.speculative, h.encoder.message)
	}
	return h.rowFiles.bufferMessage(t, record.XID, h.encoder.message)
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
	return h.rowFiles.bufferMessage(t, record.XID, h.encoder.message)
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
	return h.rowFiles.bufferMessage(t, record.XID, entry.AppendTruncate(nil, truncate))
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
