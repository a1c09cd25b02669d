package decode

import (
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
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

func (d *Decoder) decodeHeapRecord(t *transaction, record *wal.Record) error {
	opcode := record.GetOpcode()
	if record.ResourceManager == wal.ManagerHeap2 {
		if opcode == wal.OpcodeMultiInsert {
			return d.decodeMultiInsert(t, record)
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
			d.buffers.reset(&t.speculative) // an aborted subtransaction can have left one
		}
		return d.decodeRow(t, record, &rowChange{kind: entry.MessageInsert, file: insert.Block.File, new: insert.New, isSpeculative: insert.IsSpeculative})
	case wal.OpcodeUpdate, wal.OpcodeHotUpdate:
		var update wal.Update
		if err := update.Parse(record); err != nil || !update.IsLogical {
			return err
		}
		return d.decodeRow(t, record, &rowChange{kind: entry.MessageUpdate, file: update.NewBlock.File, old: update.Old, new: update.New})
	case wal.OpcodeDelete:
		return d.decodeDelete(t, record)
	case wal.OpcodeConfirm:
		return d.confirmSpeculativeInsert(t, record)
	case wal.OpcodeTruncate:
		return d.decodeTruncate(t, record)
	}
	return nil
}

func (d *Decoder) decodeMultiInsert(t *transaction, record *wal.Record) error {
	insert := &d.multiInsert
	if err := insert.Parse(record); err != nil || !insert.IsLogical {
		return err
	}
	for index, tuple := range insert.Tuples {
		change := rowChange{kind: entry.MessageInsert, file: insert.Block.File, new: tuple, isInBatch: !insert.IsLast || index < len(insert.Tuples)-1}
		if err := d.decodeRow(t, record, &change); err != nil {
			return err
		}
	}
	return nil
}

func (d *Decoder) decodeDelete(t *transaction, record *wal.Record) error {
	var deletion wal.Delete
	if err := deletion.Parse(record); err != nil || deletion.Block.File.Database != d.database {
		return err
	}
	if deletion.IsSpeculative {
		d.buffers.reset(&t.speculative)
		return nil
	}
	if deletion.Old == nil {
		// No flag tells a catalog's record from that of a table without a replica identity.
		if relation, err := d.mirror.Resolve(deletion.Block.File, t.xid); err != nil || relation.Kind != catalog.KindTable {
			return nil
		}
	}
	return d.decodeRow(t, record, &rowChange{kind: entry.MessageDelete, file: deletion.Block.File, old: deletion.Old})
}

// decodeRow buffers the message of a logically logged row, or a chunk of a TOAST value.
func (d *Decoder) decodeRow(t *transaction, record *wal.Record, change *rowChange) error {
	if change.file.Database != d.database {
		return nil
	}
	relation, err := d.mirror.Resolve(change.file, t.xid)
	switch {
	case err != nil:
		err = d.bufferMessage(t, record.XID, d.encodeFailure(t, nil, err))
	case relation.Kind == catalog.KindToast:
		return d.bufferToastChunk(t, relation, change.new)
	case relation.Kind == catalog.KindTable:
		err = d.bufferRow(t, record, relation, change)
	}
	if len(t.toastValues) > 0 && !change.isInBatch {
		d.resetToastValues(t)
	}
	return err
}

func (d *Decoder) bufferRow(t *transaction, record *wal.Record, relation *catalog.Relation, change *rowChange) error {
	if err := d.bufferSchemaEffects(t, record.XID); err != nil {
		return err
	}
	t.tables.add(relation.Table)
	if change.kind != entry.MessageInsert {
		d.mirror.RecordOverwrite(t.xid, record.XID, relation.OID)
	}
	isPublished := d.mirror.IsPublishedFor(relation.OID, t.xid)
	d.rowSizeLimit = d.maxRowSize
	if !isPublished {
		d.rowSizeLimit = maxUnpublishedRowSize
		if t.unpublished.size >= d.limits.maxUnpublishedSize {
			t.unpublished.discardTable(relation.OID)
		}
	}
	if t.unpublished.isDiscarded(relation.OID) {
		return nil
	}
	switch err := d.encodeRow(t, relation, change); {
	case err == nil:
	case errors.Is(err, errStorage):
		return err
	case !isPublished && failure.HasCode(err, failure.CodeRowTooLarge):
		t.unpublished.discardTable(relation.OID)
		return nil
	default:
		d.message = d.encodeFailure(t, relation.Table, err)
	}
	if !isPublished {
		t.unpublished.size += int64(len(d.message))
	}
	if change.isSpeculative {
		return d.writeBuffer(&t.speculative, d.message)
	}
	return d.bufferMessage(t, record.XID, d.message)
}

func (d *Decoder) confirmSpeculativeInsert(t *transaction, record *wal.Record) (err error) {
	if t.speculative.getSize() == 0 {
		return d.failUnmatchedConfirmation(t, record)
	}
	d.message, err = d.appendBufferRange(d.message[:0], &t.speculative, 0, t.speculative.getSize())
	if err != nil {
		return err
	}
	d.buffers.reset(&t.speculative)
	return d.bufferMessage(t, record.XID, d.message)
}

// failUnmatchedConfirmation buffers a Failure if the record confirms a table's row. That row's message was
// replaced by a nested speculative insert, which only an index expression or predicate that writes can cause.
func (d *Decoder) failUnmatchedConfirmation(t *transaction, record *wal.Record) error {
	block, _, err := wal.ParseLinePointer(record)
	if err != nil || block.File.Database != d.database {
		return err
	}
	relation, err := d.mirror.Resolve(block.File, t.xid)
	if err != nil || relation.Kind != catalog.KindTable || t.unpublished.isDiscarded(relation.OID) {
		return nil // decodeRow has reported an unknown relation
	}
	t.tables.add(relation.Table)
	return d.bufferMessage(t, record.XID, d.encodeFailure(t, relation.Table, errors.New("an index expression ran INSERT ON CONFLICT inside another")))
}

func (d *Decoder) decodeTruncate(t *transaction, record *wal.Record) error {
	var parsed wal.Truncate
	if err := parsed.Parse(record); err != nil || parsed.Database != d.database {
		return err
	}
	truncate := entry.Truncate{RestartIdentity: parsed.RestartIdentity}
	for _, oid := range parsed.Relations {
		relation, err := d.mirror.ResolveOID(oid, t.xid)
		if err != nil {
			return d.bufferMessage(t, record.XID, d.encodeFailure(t, nil, err))
		}
		if relation.Kind == catalog.KindTable {
			t.tables.add(relation.Table)
			d.mirror.RecordOverwrite(t.xid, record.XID, oid)
			truncate.Tables = append(truncate.Tables, relation.Table.ID)
		}
	}
	if err := d.bufferSchemaEffects(t, record.XID); err != nil || len(truncate.Tables) == 0 {
		return err
	}
	return d.bufferMessage(t, record.XID, entry.AppendTruncate(nil, truncate))
}

// encodeFailure returns the Failure message that replaces a change of the current record. It has an
// effect only if the change commits. The table is nil if it is unknown.
func (d *Decoder) encodeFailure(t *transaction, table *schema.Table, cause error) []byte {
	reason, isTyped := errors.AsType[*failure.Error](cause)
	if !isTyped {
		reason = failure.New(failure.CodeUndecodableChange, "cannot decode the change at %s: %v", d.cursor.PreviousLSN, cause)
	}
	message := entry.Failure{Error: reason.WithLSN(d.cursor.PreviousLSN)}
	if table != nil {
		message = entry.Failure{Table: table.OID, Error: message.Error.WithTable(table.Name)}
	}
	t.addChangedTable(message.Table)
	return entry.AppendFailure(nil, message)
}

// bufferSchemaEffects buffers a Fill message for each column that t added since the last call, and
// a Refill message for each rewrite that it started.
func (d *Decoder) bufferSchemaEffects(t *transaction, xid pg.XID) error {
	for _, added := range d.mirror.TakeAddedColumns(t.xid, xid) {
		t.tables.add(added.Table)
		fill := entry.Fill{Table: added.Table.ID, ColumnIndex: uint16(added.ColumnIndex), Value: appendMissing(nil, added.Missing)}
		message := entry.AppendFill(nil, fill)
		if added.MissingErr != nil {
			message = d.encodeFailure(t, added.Table, added.MissingErr)
		}
		if err := d.bufferMessage(t, xid, message); err != nil {
			return err
		}
	}
	for _, refill := range d.mirror.TakeRefills(t.xid, xid) {
		t.addChangedTable(refill.Table)
		if err := d.bufferMessage(t, xid, entry.AppendRefill(nil, refill)); err != nil {
			return err
		}
	}
	return nil
}
