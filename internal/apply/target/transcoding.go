package target

import (
	"encoding/binary"
	"slices"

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

// finishValue checks and converts the last value of dst, whose length is at the offset start.
func (t *Table) finishValue(dst []byte, start, index int) ([]byte, error) {
	text := dst[start+4:]
	if err := t.checkLength(index, text); err != nil || t.Columns[index].transcodedEncoding == "" {
		return dst, err
	}
	converted, err := datum.ToUTF8(t.Columns[index].transcodedEncoding, text)
	if err != nil {
		return nil, failure.FromError(err, failure.CodeUnsupportedType).WithTable(t.Source.Name).WithColumn(t.Source.Columns[index].Name)
	}
	return append(binary.BigEndian.AppendUint32(dst[:start], uint32(len(converted))), converted...), nil
}
