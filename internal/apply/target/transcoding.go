package target

import (
	"encoding/binary"
	"slices"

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

// reserveTranscodedText makes room for the UTF-8 of the text of a large value, which would otherwise be copied as it grows.
func (c *Column) reserveTranscodedText(dst, data []byte) []byte {
	if len(data) < largerow.MinSize {
		return dst
	}
	const delimiterShare = 8
	return largerow.GrowBuffer(dst, charset.EstimateUTF8Size(c.transcodedEncoding, data)+len(data)/delimiterShare)
}

// appendTranscoded appends the length and the UTF-8 of text, which may be in the spare capacity of dst.
func (t *Table) appendTranscoded(dst []byte, index int, text []byte) ([]byte, error) {
	start := len(dst)
	dst, err := charset.AppendUTF8(append(dst, 0, 0, 0, 0), t.Columns[index].transcodedEncoding, text)
	if err != nil {
		return nil, failure.FromError(err, failure.CodeUnsupportedType).WithTable(t.Source.Name).WithColumn(t.Source.Columns[index].Name)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst, t.checkLength(index, text)
}
