package target

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// On a connection with a transcoder, a Writer converts the values of rows to UTF-8 itself; see sqlconn.SetEncoding.

// chooseTranscoding sets transcodedEncoding unless the column's values are sent without text. A type whose binary format
// may mix text with other bytes is sent as text.
func (c *Column) chooseTranscoding(source *schema.Type, row *columnRow) {
	isOnlyText := source.Kind == schema.KindEnum ||
		slices.Contains([]pg.OID{datum.TextOID, datum.VarcharOID, datum.BpcharOID, datum.NameOID, datum.JSONOID, datum.JSONBOID}, source.OID)
	lacksText := !row.IsVariableLength || source.OID == datum.ByteaOID || source.OID == datum.NumericOID ||
		source.Kind == schema.KindBase && (source.Name == "geometry" || source.Name == "geography")
	if row.columnType.transcodedEncoding != "" && (c.isText || isOnlyText || !lacksText) {
		c.transcodedEncoding = row.columnType.transcodedEncoding
		c.isText = c.isText || !isOnlyText
		c.IsRestricted = true
	}
}

// appendTranscoded appends the length and the UTF-8 of the text of data. A large text instead becomes one of
// references, and is converted while it is sent, because its UTF-8 can have three times its size.
func (t *Table) appendTranscoded(dst []byte, references *[]pipeline.Reference, index int, data []byte) (_ []byte, err error) {
	const minReferenceSize, delimiterShare = 16 << 10, 8
	column := &t.Columns[index]
	text := data
	if column.isText {
		if text, err = t.appendText(largerow.GrowBuffer(nil, len(data)+len(data)/delimiterShare), index, data); err != nil {
			return nil, err
		}
	}
	start, size, isReferenced := len(dst), 0, len(text) >= minReferenceSize
	dst = append(dst, 0, 0, 0, 0)
	err = charset.ConvertChunks(column.transcodedEncoding, text, func(converted []byte) {
		if size += len(converted); !isReferenced {
			dst = append(dst, converted...)
		}
	})
	if err != nil {
		return nil, failure.FromError(err, failure.CodeUnsupportedType).WithTable(t.Source.Name).WithColumn(t.Source.Columns[index].Name)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(size))
	if isReferenced {
		if !column.isText {
			text = append(largerow.GrowBuffer(nil, len(data)), data...) // the caller may reuse data before Send
		}
		*references = append(*references, pipeline.Reference{Offset: len(dst), Data: text, Encoding: column.transcodedEncoding, Size: size})
	}
	return dst, t.checkLength(index, text)
}
