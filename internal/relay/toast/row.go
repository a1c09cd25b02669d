package toast

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Row is an Insert message whose unchanged values have been fetched. It holds little memory before AppendInsert.
type Row struct {
	// Size estimates the size of the complete message.
	Size int

	table   *schema.Table
	values  []entry.Value
	fetched map[int]*spool // by column index
}

// FetchRow obtains the unchanged values of an Insert message of the transaction xid. The result aliases insert, and the caller
// closes it. An error other than ErrUnavailable is temporary.
func (v *Values) FetchRow(ctx context.Context, xid pg.XID, table *schema.Table, insert entry.Message) (*Row, error) {
	r := &Row{Size: len(insert), table: table, values: make([]entry.Value, len(table.Columns)), fetched: map[int]*spool{}}
	row, err := entry.ParseRow(insert)
	if err == nil {
		err = row.New.Split(r.values)
	}
	for index := 0; err == nil && index < len(r.values); index++ {
		if !r.values[index].IsUnchanged() {
			continue
		}
		var value *spool
		reference, hasReference := r.values[index].GetToastReference()
		switch r.Size += reference.RawSize; {
		case !hasReference:
			err = fmt.Errorf("%w: an earlier release has decoded the change", ErrUnavailable)
		case r.Size > entry.MaxRowSize:
			err = fmt.Errorf("%w: the row exceeds %d bytes", ErrUnavailable, entry.MaxRowSize)
		default:
			value, err = v.fetchValue(ctx, request{ToastReference: reference, xid: xid})
		}
		if err != nil {
			err = fmt.Errorf("read the TOAST value of column %s of table %s: %w", pg.QuoteIdentifier(table.Columns[index].Name), table.Name, err)
		} else {
			r.fetched[index] = value
		}
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close releases the row's files.
func (r *Row) Close() {
	for _, value := range r.fetched {
		value.close()
	}
}

// AppendInsert appends the complete message. majorVersion is the publisher's. It returns ErrUnavailable for a value that it cannot convert.
func (r *Row) AppendInsert(dst []byte, majorVersion int) (_ []byte, err error) {
	start := len(dst)
	dst = entry.StartRow(dst, entry.MessageInsert, r.table.ID)
	remainingSize := r.Size
	for index, value := range r.values {
		if r.fetched[index] == nil {
			dst = append(dst, value...)
			remainingSize -= len(value)
			continue
		}
		stored, err := r.fetched[index].readAll()
		if err != nil {
			return nil, err
		}
		reference, _ := value.GetToastReference()
		data, err := decompressValue(stored, reference)
		if err == nil {
			dst, err = appendConverted(largerow.GrowBuffer(dst, remainingSize), r.table.Columns[index].Type, data, start+entry.MaxRowSize, majorVersion)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: column %s: %w", ErrUnavailable, pg.QuoteIdentifier(r.table.Columns[index].Name), err)
		}
		remainingSize -= reference.RawSize
	}
	return entry.FinishMessage(dst, start), nil
}

func decompressValue(stored []byte, reference entry.ToastReference) ([]byte, error) {
	if reference.StoredSize == reference.RawSize {
		return stored, nil
	}
	if actual := datum.GetRawSize(stored, datum.FormCompressed); actual != reference.RawSize {
		return nil, fmt.Errorf("expected a raw size of %d bytes, actual %d", reference.RawSize, actual)
	}
	return datum.Decompress(largerow.GrowBuffer(nil, reference.RawSize), stored)
}

// appendConverted appends the entry.Value of an on-disk payload. It fails if dst would exceed maxSize.
func appendConverted(dst []byte, valueType *schema.Type, data []byte, maxSize, majorVersion int) (_ []byte, err error) {
	defer datum.RecoverPanic(&err)
	convert, err := datum.NewConverter(valueType, unknownCatalog{})
	if err != nil {
		return nil, err
	}
	converted, err := convert(entry.StartValue(dst), data, maxSize)
	if err != nil {
		return nil, err
	}
	if len(converted) > maxSize {
		return nil, datum.ErrTooLarge
	}
	converted = entry.FinishValue(converted, len(dst))
	if majorVersion < datum.FirstInfiniteIntervalVersion && datum.ContainsType(valueType, datum.IntervalOID) {
		err = datum.VisitValues(valueType, entry.Value(converted[len(dst):]).GetData(), datum.IntervalOID, datum.CheckInterval)
	}
	return converted, err
}

// unknownCatalog is a datum.Catalog that fails a composite value which precedes a field. Only the decoder has that field's default.
type unknownCatalog struct{}

var unknownFields = slices.Repeat([]datum.MissingField{{Err: errors.New("the value precedes a field of its composite type")}}, maxFieldCount)

// maxFieldCount is PostgreSQL's MaxHeapAttributeNumber.
const maxFieldCount = 1600

func (unknownCatalog) ListMissingFields(pg.OID) []datum.MissingField { return unknownFields }

func (unknownCatalog) FindConverter(pg.OID) datum.Converter { return nil }
