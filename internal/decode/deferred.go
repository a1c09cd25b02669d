package decode

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// messageDeferredRow is a message that occurs only in buffers: a row of an unpublished table, whose values are still as the
// publisher stores them. The row is converted only if an entry includes it.
//
//	+----------------+--------------------+-------------+
//	| record LSN u64 | estimated size u32 | row message |
//	+----------------+--------------------+-------------+
//
// In the row message, a byte follows each value: datum.FormPlain, datum.FormCompressed or formConverted. The estimated
// size, which unpublishedRows counts, is that of the row message with every value decompressed and without those bytes.
const (
	messageDeferredRow entry.MessageKind = 'r'
	deferredHeaderSize                   = entry.MessageHeaderSize + 8 + 4
	// formConverted marks a NULL, an unchanged or missing value, and one whose type is not catalog.Attribute.IsSelfContained.
	formConverted = 0xff
)

// encodeDeferredRow stores the deferred message of a row in e.message, and returns its estimated size.
func (e *rowEncoder) encodeDeferredRow(t *transaction, relation *catalog.Relation, change *rowChange) (estimatedSize int, err error) {
	header := binary.LittleEndian.AppendUint64(entry.StartMessage(e.message[:0], messageDeferredRow), uint64(e.cursor.PreviousLSN))
	e.isDeferring, e.sizeCorrection = true, -deferredHeaderSize
	message, err := e.appendRow(append(header, 0, 0, 0, 0), t, relation, change)
	estimatedSize = len(message) + e.sizeCorrection
	e.isDeferring, e.sizeCorrection = false, 0
	if err != nil {
		return 0, err
	}
	binary.LittleEndian.PutUint32(message[deferredHeaderSize-4:], uint32(estimatedSize))
	e.message = entry.FinishMessage(message, 0)
	return estimatedSize, nil
}

// appendDeferredValue appends a value and its form.
func (e *rowEncoder) appendDeferredValue(dst []byte, t *transaction, table *schema.Table, attribute *catalog.Attribute, data []byte, form datum.Form,
	unchanged unchangedForm,
) (_ []byte, err error) {
	e.sizeCorrection--
	if attribute.IsSelfContained {
		stored, storedForm := data, form
		if form == datum.FormExternal {
			if _, stored, storedForm, err = e.resolvePointer(t, table, data); err != nil {
				return nil, err
			}
		}
		if storedForm == datum.FormPlain || storedForm == datum.FormCompressed {
			e.sizeCorrection += datum.GetRawSize(stored, storedForm) - len(stored)
			return append(entry.AppendValue(dst, stored), byte(storedForm)), e.checkRowSize(len(dst) + len(stored))
		}
	}
	dst, err = e.appendValue(dst, t, table, attribute, data, form, unchanged)
	return append(dst, formConverted), err
}

// unwrapRow returns the row message in a deferred one, of which only the kind and the table are valid, and any other message itself.
func unwrapRow(message entry.Message) entry.Message {
	if message.GetKind() == messageDeferredRow && len(message) > deferredHeaderSize+entry.MessageHeaderSize {
		return message[deferredHeaderSize:]
	}
	return message
}

// deferredConverter converts deferred rows.
type deferredConverter struct {
	encoder rowEncoder
	cursor  wal.Cursor // at the record of the row
	// attributes has the converters of table's columns.
	table      *schema.Table
	attributes []catalog.Attribute
}

// convertRow returns the row message of a deferred one, which is valid until the next call.
func (c *deferredConverter) convertRow(table *schema.Table, deferred entry.Message, rowSizeLimit int) (_ []byte, err error) {
	defer datum.RecoverPanic(&err)
	c.cursor.PreviousLSN = pg.LSN(binary.LittleEndian.Uint64(deferred.GetBody()))
	c.encoder.rowSizeLimit = rowSizeLimit
	if c.table != table {
		c.table, c.attributes = table, make([]catalog.Attribute, len(table.Columns))
	}
	kind := unwrapRow(deferred).GetKind()
	row, err := entry.ParseRow(unwrapRow(deferred))
	message := entry.StartRow(c.encoder.message[:0], kind, table.ID)
	if err == nil {
		message, err = c.appendTuple(message, row.Old)
	}
	if err != nil {
		return nil, err
	}
	if kind == entry.MessageUpdate {
		entry.FinishOldTuple(message, 0)
	}
	if message, err = c.appendTuple(message, row.New); err != nil {
		return nil, err
	}
	c.encoder.message = entry.FinishMessage(message, 0)
	return c.encoder.message, c.encoder.checkRowSize(len(message))
}

func (c *deferredConverter) appendTuple(dst []byte, tuple entry.Tuple) ([]byte, error) {
	for index := 0; len(tuple) > 0; index++ {
		value, rest, err := tuple.CutValue()
		if err != nil {
			return nil, err
		}
		form, attribute, column := rest[0], &c.attributes[index], &c.table.Columns[index]
		if tuple = rest[1:]; form == formConverted {
			dst = append(dst, value...)
			continue
		}
		if attribute.Converter == nil {
			attribute.Converter, err = datum.NewConverter(column.Type, nil)
		}
		if err == nil {
			dst, err = c.encoder.appendValue(dst, nil, c.table, attribute, value.GetData(), datum.Form(form), unchangedInvalid)
		}
		if err != nil {
			return nil, c.encoder.newAttributeError(int(column.Number), err)
		}
	}
	return dst, nil
}

// findDeferredTable returns the descriptor of a deferred row.
func (t *transaction) findDeferredTable(deferred entry.Message) (*schema.Table, error) {
	table := t.findRowTable(unwrapRow(deferred))
	if table == nil {
		return nil, fmt.Errorf("%w: transaction %d has a deferred row without a descriptor", ErrCorrupt, t.xid)
	}
	return table, nil
}

// convertForCommit returns the message, or the Failure, that a Commit entry has for a deferred row.
func (h *heapDecoder) convertForCommit(t *transaction, deferred entry.Message) ([]byte, error) {
	table, err := t.findDeferredTable(deferred)
	if err != nil {
		return nil, err
	}
	message, err := h.deferred.convertRow(table, deferred, h.maxRowSize)
	if err != nil {
		return h.deferred.encoder.encodeFailure(t, table, err), nil
	}
	return message, nil
}

// convertForPrepare converts all deferred rows of t, because the log must have them if their table is published before the verdict.
// The limits of unpublishedRows then apply to the converted sizes.
func (h *heapDecoder) convertForPrepare(t *transaction, subXIDs []pg.XID) error {
	if t.unpublished.size == 0 {
		return nil
	}
	if err := h.rowFiles.finishBlock(t); err != nil { // the converted buffer does not record the writer of t.block
		return err
	}
	var converted buffer
	var convertedSize int64
	err := h.transactions.visitCommittedMessages(t, subXIDs, true, func(position, message entry.Message) error {
		if message.GetKind() != messageDeferredRow {
			return cmp.Or(h.transactions.buffers.write(&converted, position), h.transactions.buffers.write(&converted, message))
		}
		table, err := t.findDeferredTable(message)
		if err != nil {
			return err
		}
		isPublished := h.mirror.IsPublishedFor(table.OID, t.xid)
		if !isPublished && convertedSize >= h.limits.maxUnpublishedSize {
			t.unpublished.discardTable(table.OID)
		}
		if t.unpublished.isDiscarded(table.OID) {
			return nil
		}
		row, err := h.deferred.convertRow(table, message, h.getRowSizeLimit(isPublished))
		if !isPublished && failure.HasCode(err, failure.CodeRowTooLarge) {
			t.unpublished.discardTable(table.OID)
			return nil
		} else if err != nil {
			row = h.deferred.encoder.encodeFailure(t, table, err)
		}
		convertedSize += int64(len(row))
		t.unpublished.size += int64(len(row)) - int64(binary.LittleEndian.Uint32(message[deferredHeaderSize-4:]))
		return cmp.Or(h.transactions.buffers.write(&converted, position), h.transactions.buffers.write(&converted, row))
	})
	h.transactions.buffers.reset(&t.changes)
	t.changes = converted
	return err
}
