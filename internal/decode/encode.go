package decode

import (
	"errors"
	"fmt"

	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// rowEncoder converts the logged tuples of a row change to its message.
type rowEncoder struct {
	transactions *transactionStore // has the TOAST values
	cursor       *wal.Cursor       // read only
	openXIDs     *oldestXIDTracker // read only
	observer     ToastObserver     // may be nil

	// The remaining fields are reused for each row.
	rowSizeLimit int
	message      []byte
	toastScratch []byte
	valueScratch []byte
}

// encodeRow stores the message of a row in e.message.
func (e *rowEncoder) encodeRow(t *transaction, relation *catalog.Relation, change *rowChange) (err error) {
	defer datum.RecoverPanic(&err)
	message := entry.StartRow(e.message[:0], change.kind, relation.Table.ID)
	switch {
	case change.old != nil:
		if message, err = e.appendTuple(message, t, relation, change.old, unchangedInvalid); err != nil {
			return err
		}
	case change.kind != entry.MessageDelete:
	case relation.Table.Identity == schema.IdentityNone:
		for range relation.Table.Columns {
			message = entry.AppendNull(message)
		}
	default:
		return errors.New("the DELETE record lacks the replica identity")
	}
	if change.kind == entry.MessageUpdate {
		entry.FinishOldTuple(message, 0)
	}
	if change.kind != entry.MessageDelete {
		if message, err = e.appendTuple(message, t, relation, change.new, getUnchangedForm(change, relation.Table)); err != nil {
			return err
		}
	}
	if len(message) > e.rowSizeLimit {
		return e.newRowSizeError(len(message))
	}
	e.message = entry.FinishMessage(message, 0)
	return nil
}

func (e *rowEncoder) newRowSizeError(size int) error {
	return failure.New(failure.CodeRowTooLarge, "the row change at %s has at least %d bytes: the limit is %d", e.cursor.PreviousLSN, size, e.rowSizeLimit)
}

// unchangedForm is the encoding of a TOAST pointer whose chunks are not in the transaction.
type unchangedForm uint8

const (
	unchangedInvalid unchangedForm = iota
	unchangedTag
	unchangedReference // outside the replica identity, whose values are in the old tuple
)

// getUnchangedForm returns the form for the new tuple of a change. Only an UPDATE of the replica identity can cross a row filter.
func getUnchangedForm(change *rowChange, table *schema.Table) unchangedForm {
	switch {
	case change.kind != entry.MessageUpdate:
		return unchangedInvalid
	case change.old != nil && table.Identity == schema.IdentityKey:
		return unchangedReference
	default:
		return unchangedTag
	}
}

// appendTuple appends the entry.Tuple of a logged tuple.
func (e *rowEncoder) appendTuple(dst []byte, t *transaction, relation *catalog.Relation, tuple wal.Tuple, unchanged unchangedForm) ([]byte, error) {
	var reader datum.TupleReader
	if err := reader.ResetLogged(tuple); err != nil {
		return nil, err
	}
	if reader.GetAttributeCount() > len(relation.Attributes) {
		return nil, fmt.Errorf("the tuple has %d attributes: expected at most %d", reader.GetAttributeCount(), len(relation.Attributes))
	}
	for index := range relation.Attributes {
		attribute := &relation.Attributes[index]
		data, form, err := reader.Next(attribute.Storage)
		switch {
		case err != nil || attribute.ColumnIndex < 0:
		case form == datum.FormPlain:
			dst, err = appendConverted(dst, attribute, data, e.rowSizeLimit)
		case form == datum.FormNull:
			dst = entry.AppendNull(dst)
		case form == datum.FormAbsent:
			dst, err = appendMissing(dst, attribute.AbsentValue, e.rowSizeLimit)
		default:
			dst, err = e.appendToasted(dst, t, relation.Table, attribute, data, form, unchanged)
		}
		if err != nil {
			if errors.Is(err, datum.ErrTooLarge) && !failure.HasCode(err, failure.CodeRowTooLarge) {
				return nil, e.newRowSizeError(e.rowSizeLimit + 1)
			}
			return nil, fmt.Errorf("attribute %d: %w", index+1, err)
		}
	}
	return dst, nil
}

// appendMissing may return datum.ErrTooLarge if dst would exceed maxSize.
func appendMissing(dst []byte, absent *catalog.AbsentValue, maxSize int) ([]byte, error) {
	missing, err := absent.GetMissing(maxSize - len(dst))
	if missing == nil {
		return entry.AppendNull(dst), err
	}
	return entry.AppendValue(dst, missing), err
}

// appendConverted appends the value of a plain payload, which is empty if its type is not supported.
func appendConverted(dst []byte, attribute *catalog.Attribute, data []byte, maxSize int) ([]byte, error) {
	if attribute.Converter == nil {
		return entry.AppendValue(dst, nil), nil
	}
	converted, err := attribute.Converter(entry.StartValue(dst), data, maxSize)
	if err != nil {
		return nil, err
	}
	return entry.FinishValue(converted, len(dst)), nil
}

// appendToasted appends a value that is compressed or stored out of line.
func (e *rowEncoder) appendToasted(dst []byte, t *transaction, table *schema.Table, attribute *catalog.Attribute, data []byte, form datum.Form,
	unchanged unchangedForm,
) (_ []byte, err error) {
	var pointer datum.ToastPointer
	if form == datum.FormExternal {
		if pointer, err = datum.ParseToastPointer(data); err == nil {
			data, form, err = e.readToastValue(t, pointer)
		}
		if err != nil {
			return nil, err
		}
		if form != datum.FormExternal && e.observer != nil {
			e.observer.ObserveValue(table.OID, e.cursor.PreviousLSN, pointer, data)
		}
	}
	switch {
	case form == datum.FormExternal && unchanged == unchangedInvalid:
		return nil, errors.New("WAL lacks the chunks of its TOAST value")
	case form == datum.FormExternal && unchanged == unchangedReference && !table.Columns[attribute.ColumnIndex].IsKey:
		return e.appendReference(dst, t, table, pointer), nil
	case form == datum.FormExternal:
		return entry.AppendUnchanged(dst), nil
	case len(dst)+datum.GetRawSize(data, form) > e.rowSizeLimit:
		return nil, e.newRowSizeError(len(dst) + datum.GetRawSize(data, form))
	case form == datum.FormCompressed:
		e.valueScratch, err = datum.Decompress(e.transactions.growRowBuffer(e.valueScratch[:0], datum.GetRawSize(data, form)), data)
		if err != nil {
			return nil, err
		}
		data = e.valueScratch
	}
	e.releaseValueMemory() // data is now the only reference to a large value
	return appendConverted(e.transactions.growRowBuffer(dst, len(data)), attribute, data, e.rowSizeLimit)
}

func (e *rowEncoder) appendReference(dst []byte, t *transaction, table *schema.Table, pointer datum.ToastPointer) []byte {
	reference := entry.ToastReference{
		RecordLSN: e.cursor.PreviousLSN, RelationOID: pointer.RelationOID, ValueOID: pointer.ValueOID, RawSize: pointer.RawSize, StoredSize: pointer.StoredSize,
		OldestOpenXID: e.openXIDs.oldestXID,
	}
	if e.observer != nil {
		e.observer.ObserveReference(table.OID, t.xid, reference)
	}
	return entry.AppendToastReference(dst, reference)
}

// encodeFailure returns the Failure message that replaces a change of the current record. It has an
// effect only if the change commits. The table is nil if it is unknown.
func (e *rowEncoder) encodeFailure(t *transaction, table *schema.Table, cause error) []byte {
	reason, isTyped := errors.AsType[*failure.Error](cause)
	if !isTyped {
		reason = failure.New(failure.CodeUndecodableChange, "cannot decode the change at %s: %v", e.cursor.PreviousLSN, cause)
	}
	message := entry.Failure{Error: reason.WithLSN(e.cursor.PreviousLSN)}
	if table != nil {
		message = entry.Failure{Table: table.OID, Error: message.Error.WithTable(table.Name)}
	}
	t.addChangedTable(message.Table)
	return entry.AppendFailure(nil, message)
}

func (e *rowEncoder) releaseRowMemory() {
	e.message = trimScratch(e.message)
	e.releaseValueMemory()
	e.transactions.reservation.Release()
}

func (e *rowEncoder) releaseValueMemory() {
	e.toastScratch = trimScratch(e.toastScratch)
	e.valueScratch = trimScratch(e.valueScratch)
}
