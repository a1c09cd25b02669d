package stream

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// rowWriter converts the output of a binary COPY into Insert messages. Both hold values in the send
// format. Each Write must receive whole rows.
type rowWriter struct {
	table     *schema.Table
	next      stage
	message   []byte
	hasHeader bool
}

func (w *rowWriter) Write(data []byte) (int, error) {
	rest := data
	if !w.hasHeader {
		if rest, w.hasHeader = bytes.CutPrefix(data, []byte(pg.CopyHeader)); !w.hasHeader {
			return 0, w.newMalformedError()
		}
	}
	for len(rest) > 0 && string(rest) != pg.CopyTrailer {
		var isValid bool
		if rest, isValid = w.convertRow(rest); !isValid {
			return 0, w.newMalformedError()
		}
		if err := w.next(w.message); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *rowWriter) convertRow(data []byte) (rest []byte, isValid bool) {
	if len(data) < 2 || int(binary.BigEndian.Uint16(data)) != len(w.table.Columns) {
		return nil, false
	}
	data = data[2:]
	output := entry.StartRow(w.message[:0], entry.MessageInsert, w.table.ID)
	for range w.table.Columns {
		if len(data) < 4 {
			return nil, false
		}
		switch size := int(int32(binary.BigEndian.Uint32(data))); {
		case size == -1:
			output, data = entry.AppendNull(output), data[4:]
		case size >= 0 && size <= len(data)-4:
			output, data = entry.AppendValue(output, data[4:4+size]), data[4+size:]
		default:
			return nil, false
		}
	}
	w.message = entry.FinishMessage(output, 0)
	return data, true
}

func (w *rowWriter) newMalformedError() error {
	return fmt.Errorf("parse the COPY output of table %s: %w", w.table.Name, codec.ErrMalformed)
}
