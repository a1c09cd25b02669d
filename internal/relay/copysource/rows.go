package copysource

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/relay/stream"
)

// rowWriter converts the output of a binary COPY into Insert messages. Both hold values in the send
// format. Each Write must receive whole rows.
type rowWriter struct {
	table     *schema.Table
	next      stream.MessageHandler
	message   []byte
	hasHeader bool
	// unsupported has, for each column, the reason why only NULL can be replicated, or nil.
	unsupported []error
	// hasFiniteIntervals reports for each column that it needs datum.CheckInterval.
	hasFiniteIntervals []bool
}

func newRowWriter(table *schema.Table, majorVersion int, next stream.MessageHandler) *rowWriter {
	w := &rowWriter{table: table, next: next, unsupported: make([]error, len(table.Columns))}
	for index, column := range table.Columns {
		w.hasFiniteIntervals = append(w.hasFiniteIntervals, majorVersion < datum.FirstInfiniteIntervalVersion && datum.ContainsType(column.Type, datum.IntervalOID))
		if err := datum.CheckSupported(column.Type); err != nil {
			w.unsupported[index] = failure.FromError(err, failure.CodeUnsupportedType).WithTable(table.Name).WithColumn(column.Name)
		}
	}
	return w
}

func (w *rowWriter) Write(data []byte) (int, error) {
	rest := data
	if !w.hasHeader {
		rest, w.hasHeader = bytes.CutPrefix(data, []byte(pg.CopyHeader))
		if !w.hasHeader {
			return 0, w.newMalformedError()
		}
	}
	for len(rest) > 0 && string(rest) != pg.CopyTrailer {
		var err error
		if rest, err = w.convertRow(rest); err != nil {
			return 0, err
		}
		if err := w.next(w.message); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *rowWriter) convertRow(data []byte) (rest []byte, err error) {
	if len(data) < 2 || int(binary.BigEndian.Uint16(data)) != len(w.table.Columns) {
		return nil, w.newMalformedError()
	}
	data = data[2:]
	output := entry.StartRow(w.message[:0], entry.MessageInsert, w.table.ID)
	for index, unsupported := range w.unsupported {
		if len(data) < 4 {
			return nil, w.newMalformedError()
		}
		switch size := int(int32(binary.BigEndian.Uint32(data))); {
		case size == -1:
			output = entry.AppendNull(output)
			data = data[4:]
		case unsupported != nil:
			return nil, unsupported
		case size >= 0 && size <= len(data)-4:
			if column := &w.table.Columns[index]; w.hasFiniteIntervals[index] {
				if err := datum.VisitValues(column.Type, data[4:4+size], datum.IntervalOID, datum.CheckInterval); err != nil {
					return nil, failure.FromError(err, failure.CodeUnsupportedType).WithTable(w.table.Name).WithColumn(column.Name)
				}
			}
			output = entry.AppendValue(output, data[4:4+size])
			data = data[4+size:]
		default:
			return nil, w.newMalformedError()
		}
	}
	w.message = entry.FinishMessage(output, 0)
	return data, nil
}

func (w *rowWriter) newMalformedError() error {
	return fmt.Errorf("parse the COPY output of table %s: %w", w.table.Name, codec.ErrMalformed)
}

// spoolingRowWriter is a rowWriter that converts each large row within the relay's memory budget.
type spoolingRowWriter struct {
	*rowWriter
	beginLargeRow func(size int) (end func() error, err error)
	directory     string
}

// WriteLargeRow implements publisher.LargeRowWriter. The row arrives in a file, so that a slow publisher holds no budget.
func (w spoolingRowWriter) WriteLargeRow(row io.Reader, size int) error {
	file, err := vfs.CreateUnnamedFile(w.directory, "row-")
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // its contents are no longer needed
	checksum := crc32.NewIEEE()
	if _, err = io.CopyN(io.MultiWriter(file, checksum), row, int64(size)); err != nil {
		return err
	}
	end, err := w.beginLargeRow(size)
	if err != nil {
		return err
	}
	return errors.Join(w.convertFile(file, size, checksum.Sum32()), end())
}

func (w spoolingRowWriter) convertFile(file *os.File, size int, checksum uint32) error {
	data := largerow.GrowBuffer(nil, size)[:size]
	if _, err := file.ReadAt(data, 0); err != nil {
		return err
	}
	if actual := crc32.ChecksumIEEE(data); actual != checksum {
		return fmt.Errorf("file %s is corrupt: expected checksum %08x, actual %08x", file.Name(), checksum, actual)
	}
	w.message = largerow.GrowBuffer(nil, size)
	defer func() { w.message = nil }()
	_, err := w.Write(data)
	return err
}
