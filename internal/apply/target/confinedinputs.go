package target

import (
	"encoding/binary"
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// EXECUTE accepts no parameters of its caller, so those that fetchedarrays.go does not cover reach an executor as literals. Large parameters, and
// values that a literal cannot carry, pass through a cursor, at the cost of planning the statement each time.

// maxLiteralSize is the size from which printing and parsing literals costs more than planning a statement. It also limits
// the memory of the backend, which needs about 18 times the size of literals with many quotes.
const maxLiteralSize = 64 << 10

// parameterCursorBlock runs the statement %[1]s with the fields %[2]s of the cursor's row.
const parameterCursorBlock = `DECLARE source pg_catalog.refcursor := 'pgfanout_parameters'; parameters record;
BEGIN FETCH source INTO parameters; CLOSE source; EXECUTE %[1]s USING %[2]s; END`

// queueConfinedInputs is queueInputs for a statement that runs in the table's executor.
func (w *Writer) queueConfinedInputs(t *Table, s *shape, sql string, rowCount int) {
	if !w.formatArguments(t, rowCount) {
		w.queueThroughCursor(t, sql, rowCount)
		return
	}
	w.addToCall(t, s, sql, w.arguments, w.listInputTypes(rowCount)...)
	w.limitRetainedInputs()
}

// formatArguments sets w.arguments to the literals of the inputs, and reports whether they have any.
func (w *Writer) formatArguments(t *Table, rowCount int) bool {
	if w.getInputSize() > maxLiteralSize {
		return false
	}
	w.arguments = w.arguments[:0]
	for index := range w.inputs {
		input := &w.inputs[index]
		if index > 0 {
			w.arguments = append(w.arguments, ',')
		}
		if rowCount == 1 && binary.BigEndian.Uint32(input.elements) == nullLength {
			w.arguments = append(w.arguments, "NULL"...)
			continue
		}
		valueType, data := t.getParameterType(input.elementType), input.elements[4:]
		if rowCount > 1 {
			valueType = &schema.Type{Kind: schema.KindArray, Element: valueType}
			data = append(input.appendArrayHeader(nil, rowCount), input.elements...)
		}
		var err error
		// The text of money depends on lc_monetary, which code can change. The server's error describes a malformed value.
		if w.literal, err = datum.AppendText(w.literal[:0], valueType, data); err != nil || input.elementType == datum.MoneyOID {
			return false
		}
		w.arguments = append(w.arguments, pg.QuoteLiteral(string(w.literal))...)
	}
	return true
}

// getParameterType returns the type of the values of a parameter.
func (t *Table) getParameterType(oid pg.OID) *schema.Type {
	if oid < pg.FirstNormalOID {
		return &schema.Type{OID: oid, Kind: schema.KindBase}
	}
	return t.Source.Columns[t.findParameterColumn(oid)].Type.GetBaseType()
}

func (w *Writer) queueThroughCursor(t *Table, sql string, rowCount int) {
	w.useExecutor(t.executor)
	parameters, fields := make([]string, len(w.inputs)), make([]string, len(w.inputs))
	for index := range w.inputs {
		var typeName string
		w.inputs[index].elementType, typeName = t.getTransportType(w.inputs[index].elementType)
		if rowCount > 1 {
			typeName += "[]"
		}
		parameters[index] = fmt.Sprintf("$%d::%s AS p%d", index+1, typeName, index)
		fields[index] = fmt.Sprint("parameters.p", index)
	}
	w.queueInputs("DECLARE pgfanout_parameters NO SCROLL CURSOR FOR SELECT "+strings.Join(parameters, ", "), rowCount)
	w.Conn.Queue(t.ConfineStatement("DO "+pg.QuoteLiteral(fmt.Sprintf(parameterCursorBlock, pg.QuoteLiteral(sql), strings.Join(fields, ", "))), false))
}

// getTransportType returns the type that a parameter of type oid has outside the executor. An enum has the binary format of text,
// and its owner could give its name to a domain.
func (t *Table) getTransportType(oid pg.OID) (pg.OID, string) {
	switch oid {
	case datum.TextOID:
		return oid, "pg_catalog.text"
	case datum.ByteaOID:
		return oid, "pg_catalog.bytea"
	case datum.TIDOID:
		return oid, "pg_catalog.tid"
	case datum.Int4OID:
		return oid, "pg_catalog.int4"
	}
	column := &t.Columns[t.findParameterColumn(oid)]
	if column.columnType.Kind == schema.KindEnum {
		return datum.TextOID, "pg_catalog.text"
	}
	return oid, column.baseType
}

func (t *Table) findParameterColumn(parameterType pg.OID) int {
	for index := range t.Columns {
		if t.Columns[index].parameterType == parameterType {
			return index
		}
	}
	return -1
}
