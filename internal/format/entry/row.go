package entry

import (
	"encoding/binary"
	"fmt"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/schema"
)

// Row is the body of an Insert, Update or Delete message:
//
//	Insert, Delete:  table ID u64 | tuple
//	Update:          table ID u64 | old tuple length u32 | old tuple | new tuple
//
// An Update has an empty old tuple if the replica identity did not change. In an old tuple, the
// columns outside the replica identity are NULL.
type Row struct {
	Table    schema.TableID
	Old, New Tuple
}

// MaxRowSize limits a row message, with both tuples of an Update. PostgreSQL accepts no protocol
// message and no tuple of 1 GiB.
const MaxRowSize = 1000 << 20

// Tuple is one encoded Value for each column of the table descriptor.
type Tuple []byte

// Value is one encoded column: a varint tag, then the data. Tag 0 is NULL, tag 1 is an unchanged
// TOAST value, and any other tag is the length of the data plus 2. The data is in PostgreSQL's
// binary send format, with the publisher's encoding and type OIDs. A ToastReference is another form of tag 1.
type Value []byte

const (
	tagNull      = 0
	tagUnchanged = 1
	tagData      = 2
)

// AppendNull appends a NULL value.
func AppendNull(dst []byte) []byte { return append(dst, tagNull) }

// AppendUnchanged appends a value that an UPDATE left unchanged and that WAL does not contain.
func AppendUnchanged(dst []byte) []byte { return append(dst, tagUnchanged) }

// AppendValue appends a value with the given data.
func AppendValue(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data)+tagData)), data...)
}

// StartValue appends the start of a value of unknown length. Append the data, then call
// FinishValue with the length that dst had before this call.
func StartValue(dst []byte) []byte { return append(dst, 0) }

// FinishValue stores the tag of the value that occupies dst[start:].
func FinishValue(dst []byte, start int) []byte {
	if tag := len(dst) - start - 1 + tagData; tag < 0x80 {
		dst[start] = byte(tag)
		return dst
	}
	return finishLongValue(dst, start)
}

func finishLongValue(dst []byte, start int) []byte {
	var tag [binary.MaxVarintLen64]byte
	end := len(dst)
	tagSize := binary.PutUvarint(tag[:], uint64(end-start-1+tagData))
	dst = append(dst, tag[1:tagSize]...)
	copy(dst[start+tagSize:], dst[start+1:end])
	copy(dst[start:], tag[:tagSize])
	return dst
}

// IsNull reports whether the value is NULL.
func (v Value) IsNull() bool { return v[0] == tagNull }

// IsUnchanged reports whether the value is an unchanged TOAST value.
func (v Value) IsUnchanged() bool { return v[0] == tagUnchanged || v.isToastReference() }

// GetData returns the data, which is empty for a NULL or unchanged value.
func (v Value) GetData() []byte {
	tagSize := 1
	for ; v[tagSize-1] >= 0x80; tagSize++ {
		if v.isToastReference() {
			return nil
		}
	}
	return v[tagSize:]
}

var errMalformedTuple = fmt.Errorf("tuple does not match its table descriptor: %w", codec.ErrMalformed)

// CutValue returns the first value of the tuple and the remainder. Both alias the tuple.
func (t Tuple) CutValue() (value Value, rest Tuple, err error) {
	if len(t) > 0 && t[0] < 0x80 {
		if end := max(1, int(t[0])-tagData+1); end <= len(t) {
			return Value(t[:end]), t[end:], nil
		}
	} else if tag, tagSize := binary.Uvarint(t); tagSize > 0 && tag >= 0x80 && tag-tagData <= uint64(len(t)-tagSize) {
		end := tagSize + int(tag-tagData)
		return Value(t[:end]), t[end:], nil
	} else if len(t) >= toastReferenceSize && Value(t).isToastReference() {
		return Value(t[:toastReferenceSize]), t[toastReferenceSize:], nil
	}
	return nil, nil, errMalformedTuple
}

// Split stores the tuple's values in values, whose length must be the column count.
func (t Tuple) Split(values []Value) (err error) {
	for index := range values {
		values[index], t, err = t.CutValue()
		if err != nil {
			return err
		}
	}
	if len(t) > 0 {
		return errMalformedTuple
	}
	return nil
}

// The sizes of the fields that precede the tuples of a Row.
const (
	TableIDSize   = 8
	OldLengthSize = 4
)

// StartRow appends the start of a row message. For an Update, append the old tuple and call
// FinishOldTuple. Then append the remaining tuple and call FinishMessage.
func StartRow(dst []byte, kind MessageKind, table schema.TableID) []byte {
	dst = binary.LittleEndian.AppendUint64(StartMessage(dst, kind), uint64(table))
	if kind == MessageUpdate {
		dst = append(dst, 0, 0, 0, 0)
	}
	return dst
}

// FinishOldTuple ends the old tuple of the Update message that occupies dst[start:].
func FinishOldTuple(dst []byte, start int) {
	offset := start + MessageHeaderSize + TableIDSize
	binary.LittleEndian.PutUint32(dst[offset:], uint32(len(dst)-offset-OldLengthSize))
}

// GetRowTable returns the table of a row message, or 0 if the message is truncated.
func GetRowTable(message Message) schema.TableID {
	if body := message.GetBody(); len(body) >= TableIDSize {
		return schema.TableID(binary.LittleEndian.Uint64(body))
	}
	return 0
}

// ParseRow decodes an Insert, Update or Delete message. The tuples alias the message.
func ParseRow(message Message) (Row, error) {
	body := message.GetBody()
	if len(body) < TableIDSize {
		return Row{}, newMalformedError(message)
	}
	row := Row{Table: schema.TableID(binary.LittleEndian.Uint64(body))}
	body = body[TableIDSize:]
	switch message.GetKind() {
	case MessageInsert:
		row.New = body
	case MessageDelete:
		row.Old = body
	default:
		if len(body) < OldLengthSize || int(binary.LittleEndian.Uint32(body)) > len(body)-OldLengthSize {
			return Row{}, newMalformedError(message)
		}
		oldEnd := OldLengthSize + int(binary.LittleEndian.Uint32(body))
		row.Old = body[OldLengthSize:oldEnd]
		row.New = body[oldEnd:]
	}
	return row, nil
}
