package decode

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// errStorage marks an error of the decoder's own files. Unlike an error in a row's data, it must not
// become a Failure message, because another relay would not have it.
var errStorage = errors.New("read a buffer")

// toastValue locates, in transaction.toastData, a value whose row has yet to arrive.
type toastValue struct {
	oid        pg.OID
	chunkCount uint32
	start, end int64
}

// bufferToastChunk buffers a tuple (chunk_id, chunk_seq, chunk_data) of a TOAST relation.
func (h *heapDecoder) bufferToastChunk(t *transaction, toast *catalog.Relation, tuple wal.Tuple) error {
	oid, sequence, data, err := parseToastChunk(tuple)
	if err != nil {
		return err
	}
	if last := len(t.toastValues) - 1; last < 0 || t.toastValues[last].oid != oid || sequence == 0 {
		t.toastValues = append(t.toastValues, toastValue{oid: oid, start: t.toastData.getSize(), end: t.toastData.getSize()})
	}
	value := &t.toastValues[len(t.toastValues)-1]
	if sequence != value.chunkCount {
		// An earlier chunk precedes the start LSN or was discarded. The value stays short, so its row cannot be encoded.
		return nil
	}
	if value.end+int64(len(data)) > maxUnpublishedRowSize {
		if owner := h.mirror.FindToastOwner(toast.OID, t.xid); owner != 0 && !h.mirror.IsPublishedFor(owner, t.xid) {
			t.unpublished.discardTable(owner)
			return nil
		}
	}
	value.chunkCount++
	value.end += int64(len(data))
	return h.transactions.writeBuffer(&t.toastData, data)
}

func parseToastChunk(tuple wal.Tuple) (oid pg.OID, sequence uint32, data []byte, err error) {
	var reader datum.TupleReader
	if err := reader.ResetLogged(tuple); err != nil {
		return 0, 0, nil, fmt.Errorf("TOAST chunk: %w", err)
	}
	var fields [3][]byte
	for index, length := range [...]int16{4, 4, -1} {
		var form datum.Form
		fields[index], form, err = reader.Next(schema.Storage{Length: length, Alignment: 4})
		if err != nil || form != datum.FormPlain {
			return 0, 0, nil, fmt.Errorf("%w: attribute %d of a TOAST chunk", datum.ErrMalformed, index+1)
		}
	}
	return pg.OID(binary.LittleEndian.Uint32(fields[0])), binary.LittleEndian.Uint32(fields[1]), fields[2], nil
}

// resolvePointer parses a TOAST pointer, and returns it with the results of readValue.
func (e *rowEncoder) resolvePointer(t *transaction, table *schema.Table, data []byte) (pointer datum.ToastPointer, stored []byte, form datum.Form, err error) {
	if pointer, err = datum.ParseToastPointer(data); err == nil {
		stored, form, err = e.readValue(t, table, pointer)
	}
	return pointer, stored, form, err
}

func getStoredForm(pointer datum.ToastPointer) datum.Form {
	if pointer.IsCompressed() {
		return datum.FormCompressed
	}
	return datum.FormPlain
}

// readBufferedValue is the decoder's readValue.
func (e *rowEncoder) readBufferedValue(t *transaction, table *schema.Table, pointer datum.ToastPointer) (_ []byte, _ datum.Form, err error) {
	for _, value := range slices.Backward(t.toastValues) {
		if value.oid != pointer.ValueOID {
			continue
		}
		if size := value.end - value.start; size != int64(pointer.StoredSize) {
			return nil, 0, fmt.Errorf("TOAST value %d has %d bytes: expected %d", value.oid, size, pointer.StoredSize)
		}
		e.toastScratch, err = e.transactions.appendBufferRange(e.toastScratch[:0], &t.toastData, value.start, value.end)
		if err == nil && e.observer != nil {
			e.observer.ObserveValue(table.OID, e.cursor.PreviousLSN, pointer, e.toastScratch)
		}
		return e.toastScratch, getStoredForm(pointer), err
	}
	return nil, datum.FormExternal, nil
}
