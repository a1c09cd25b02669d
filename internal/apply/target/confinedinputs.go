package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// EXECUTE accepts no parameters of its caller, so those of a statement reach an executor as literals. Large parameters, and
// values that a literal cannot carry, pass through a cursor, at the cost of planning the statement each time.

// maxLiteralSize is the size from which printing and parsing literals costs more than planning a statement. It also limits
// the memory of the backend, which needs about 18 times the size of literals with many quotes.
const maxLiteralSize = 64 << 10

// parameterCursorBlock runs the statement %[1]s with the fields %[2]s of the cursor's row.
const parameterCursorBlock = `DECLARE source pg_catalog.refcursor := 'pgfanout_parameters'; parameters record;
BEGIN FETCH source INTO parameters; CLOSE source; EXECUTE %[1]s USING %[2]s; END`

// queueConfinedInputs is queueInputs for a statement that runs in the table's executor.
func (w *Writer) queueConfinedInputs(t *Table, s *shape, sql string, rowCount int) {
	w.useExecutor(t.executor)
	var types []pg.OID
	size := w.getInputSize()
	var hasInexactLiteral bool // jsonpath_out omits necessary parentheses
	parameters := make([]string, len(w.inputs))
	for index := range w.inputs {
		input := &w.inputs[index]
		if rowCount == 1 {
			types = append(types, input.elementType)
		}
		hasInexactLiteral = hasInexactLiteral || input.elementType == datum.JSONPathOID
		var typeName string
		input.elementType, typeName = t.getTransportType(input.elementType)
		if rowCount > 1 {
			typeName += "[]"
		}
		parameters[index] = fmt.Sprintf("$%d::%s", index+1, typeName)
	}
	if size > maxLiteralSize || hasInexactLiteral {
		w.queueThroughCursor(t, sql, parameters, rowCount)
		return
	}
	expression := `'EXECUTE "` + w.Conn.Prepare(sql, types...) + `"'`
	if len(parameters) > 0 {
		expression = "pg_catalog.concat(" + expression + ", '(', pg_catalog.array_to_string(ARRAY[pg_catalog.format('%L', " +
			strings.Join(parameters, "), pg_catalog.format('%L', ") + ")], ','), ')')"
	}
	w.joinCall(t, s, size)
	w.addToCall(expression, rowCount)
}

func (w *Writer) queueThroughCursor(t *Table, sql string, parameters []string, rowCount int) {
	fields := make([]string, len(parameters))
	for index := range parameters {
		parameters[index] += fmt.Sprint(" AS p", index)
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
	column := t.findParameterColumn(oid)
	if column.columnType.Kind == schema.KindEnum {
		return datum.TextOID, "pg_catalog.text"
	}
	return oid, column.baseType
}

func (t *Table) findParameterColumn(parameterType pg.OID) *Column {
	for index := range t.Columns {
		if t.Columns[index].parameterType == parameterType {
			return &t.Columns[index]
		}
	}
	return nil
}
