package oracle

import (
	"encoding/binary"
	"strings"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// trimXMLNewlines removes from a value in the send format the leading newline that pgoutput omits from xml.
func trimXMLNewlines(valueType *schema.Type, data string) string {
	if valueType.OID == datum.XMLOID {
		return strings.TrimPrefix(data, "\n")
	}
	if valueType.Kind != schema.KindArray || valueType.Element.OID != datum.XMLOID {
		return data
	}
	readInteger := func(offset int) int { return int(int32(binary.BigEndian.Uint32([]byte(data[offset : offset+4])))) }
	offset := 12 + 8*readInteger(0)
	trimmed := []byte(data[:offset])
	for offset < len(data) {
		length := readInteger(offset)
		element := data[offset+4:][:max(length, 0)]
		offset += 4 + len(element)
		if rest, hasNewline := strings.CutPrefix(element, "\n"); hasNewline {
			element, length = rest, len(rest)
		}
		trimmed = append(binary.BigEndian.AppendUint32(trimmed, uint32(length)), element...)
	}
	return string(trimmed)
}
