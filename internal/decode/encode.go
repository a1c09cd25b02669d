package decode

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/largerow"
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
	reservation  *largerow.Reservation
	// readValue returns the stored form of the value that a TOAST pointer refers to, which is valid
	// until the next call. The form is FormExternal if the value's chunks do not precede the row.
	readValue func(t *transaction, table *schema.Table, pointer datum.ToastPointer) ([]byte, datum.Form, error)

	// The remaining fields are reused for each row.
	rowSizeLimit int
	isDeferring  bool
	// sizeCorrection is the estimated size of a deferred row minus its actual size, and otherwise 0.
	sizeCorrection int
	message        []byte
	toastScratch   []byte
	valueScratch   []byte
}

// encodeRow stores the message of a row in e.message.
func (e *rowEncoder) encodeRow(t *transaction, relation *catalog.Relation, change *rowChange) error {
	message, err := e.appendRow(e.message[:0], t, relation, change)
	if err == nil {
		e.message = message
	}
	return err
}

func (e *rowEncoder) appendRow(dst []byte, t *transaction, relation *catalog.Relation, change *rowChange) (_ []byte, err error) {
	defer datum.RecoverPanic(&err)
	message := entry.StartRow(dst, change.kind, relation.Table.ID)
	switch {
	case change.old != nil:
		if message, err = e.appendTuple(message, t, relation, change.old, unchangedInvalid); err != nil {
			return nil, err
		}
	case change.kind != entry.MessageDelete:
	case relation.Table.Identity == schema.IdentityNone:
		for range relation.Table.Columns {
			if message = entry.AppendNull(message); e.isDeferring {
				message = append(message, formConverted)
				e.sizeCorrection--
			}
		}
	default:
		return nil, errors.New("the DELETE record lacks the replica identity")
	}
	if change.kind == entry.MessageUpdate {
		entry.FinishOldTuple(message, len(dst))
	}
	if change.kind != entry.MessageDelete {
		if message, err = e.appendTuple(message, t, relation, change.new, getUnchangedForm(change, relation.Table)); err != nil {
			return nil, err
		}
	}
	return entry.FinishMessage(message, len(dst)), e.checkRowSize(len(message))
}

func (e *rowEncoder) checkRowSize(size int) error {
	if size+e.sizeCorrection > e.rowSizeLimit {
		return e.newRowSizeError(size + e.sizeCorrection)
	}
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
		case e.isDeferring:
			dst, err = e.appendDeferredValue(dst, t, relation.Table, attribute, data, form, unchanged)
		case form == datum.FormPlain: // saves a call for most values
			dst, err = appendConverted(dst, attribute, data, e.rowSizeLimit)
		default:
			dst, err = e.appendValue(dst, t, relation.Table, attribute, data, form, unchanged)
		}
		if err != nil {
			return nil, e.newAttributeError(index+1, err)
		}
	}
	return dst, nil
}

func (e *rowEncoder) newAttributeError(number int, cause error) error {
	if errors.Is(cause, datum.ErrTooLarge) && !failure.HasCode(cause, failure.CodeRowTooLarge) {
		return e.newRowSizeError(e.rowSizeLimit + 1)
	}
	return fmt.Errorf("attribute %d: %w", number, cause)
}

// appendValue appends the converted value of a result of datum.TupleReader.Next.
func (e *rowEncoder) appendValue(dst []byte, t *transaction, table *schema.Table, attribute *catalog.Attribute, data []byte, form datum.Form,
	unchanged unchangedForm,
) ([]byte, error) {
	switch form {
	case datum.FormPlain:
		return appendConverted(dst, attribute, data, e.rowSizeLimit)
	case datum.FormNull:
		return entry.AppendNull(dst), nil
	case datum.FormAbsent:
		return appendMissing(dst, attribute.AbsentValue, e.rowSizeLimit)
	default:
		return e.appendToasted(dst, t, table, attribute, data, form, unchanged)
	}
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
		if pointer, data, form, err = e.resolvePointer(t, table, data); err != nil {
			return nil, err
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
		e.valueScratch, err = datum.Decompress(growRowBuffer(e.reservation, e.valueScratch[:0], datum.GetRawSize(data, form)), data)
		if err != nil {
			return nil, err
		}
		data = e.valueScratch
	}
	e.releaseValueMemory() // data is now the only reference to a large value
	return appendConverted(growRowBuffer(e.reservation, dst, len(data)), attribute, data, e.rowSizeLimit)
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
	e.reservation.Release()
}

func (e *rowEncoder) releaseValueMemory() {
	e.toastScratch = trimScratch(e.toastScratch)
	e.valueScratch = trimScratch(e.valueScratch)
}
