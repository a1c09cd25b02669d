package target

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
)

const (
	// minCopyRowCount is the number of rows from which COPY is faster than INSERT.
	minCopyRowCount = 100
	nullLength      = 0xffffffff
	// maxRetainedInputSize bounds the sum of the parameter buffers that a Writer keeps between statements.
	// It exceeds the size of a batch, because regrowing a buffer allocates five times its size.
	maxRetainedInputSize = 2 << 20
)

// Writer queues statements on one connection. It reuses its buffers.
type Writer struct {
	Conn *pipeline.Conn
	// IsPruningBlocked is set while an old transaction keeps the subscriber from removing row versions.
	// Lookups then cost about 1.5 µs more, and a fifth as much on hot rows (journal/scale-scenarios.md).
	IsPruningBlocked *atomic.Bool

	values []entry.Value
	inputs []input
	types  []pg.OID
}

// input is one parameter: the elements of an array, or a single value, each with its length.
type input struct {
	elementType pg.OID
	elements    []byte
}

// Write queues the statements for operations on one table, in order. No two of them may affect the
// same row. If isRowByRow, there must be one operation.
func (w *Writer) Write(t *Table, operations []Operation, isRowByRow bool) error {
	w.values = slices.Grow(w.values[:0], len(t.Columns))[:len(t.Columns)]
	switch first := &operations[0]; {
	case first.Kind == FireDeferredTriggers:
		w.Conn.Queue("SET CONSTRAINTS ALL IMMEDIATE")
		w.Conn.Queue("SET CONSTRAINTS ALL DEFERRED")
		return nil
	case first.Kind == VerifyUnique && first.New == nil:
		w.Conn.Queue(t.buildDuplicateSearch(nil))
		return nil
	case t.Key == nil:
		return w.writeKeyless(t, operations, isRowByRow)
	default:
		return w.writeStatement(t, shape{isRowByRow: isRowByRow}, operations)
	}
}

// writeKeyless queues one statement for each run of operations with the same shape.nullMatches.
func (w *Writer) writeKeyless(t *Table, operations []Operation, isRowByRow bool) error {
	s := shape{isRowByRow: isRowByRow}
	start := 0
	for index := range operations {
		nullMatches, err := w.findNullMatches(t, operations[index].Old)
		if err != nil {
			return err
		}
		if index > 0 && !slices.Equal(nullMatches, s.nullMatches) {
			if err := w.writeStatement(t, s, operations[start:index]); err != nil {
				return err
			}
			start = index
		}
		s.nullMatches = nullMatches
	}
	return w.writeStatement(t, s, operations[start:])
}

func (w *Writer) findNullMatches(t *Table, old entry.Tuple) (columns []int, err error) {
	if len(old) == 0 {
		return nil, nil
	}
	if err := old.Split(w.values); err != nil {
		return nil, err
	}
	for _, column := range t.matchColumns {
		if t.Columns[column].isIndexed && w.values[column].IsNull() {
			columns = append(columns, column)
		}
	}
	return columns, nil
}

func (w *Writer) writeStatement(t *Table, s shape, operations []Operation) error {
	s.isSingleRow = len(operations) == 1
	if err := w.completeShape(t, &s, operations); err != nil {
		return err
	}
	if s.kinds&Insert != 0 {
		t.insertedCount.Add(uint64(len(operations)))
	}
	if s.kinds == Insert && t.canCopy && len(operations) >= minCopyRowCount {
		return w.writeCopy(t, operations)
	}
	if s.kinds != Insert {
		s.sizeClass = uint8(bits.Len64(t.insertedCount.Load()>>8) / 2)
		s.isBackward = t.canScanBackward && w.IsPruningBlocked.Load()
	}
	w.resetInputs(t, &s)
	for index := range operations {
		if err := w.appendOperation(t, &s, &operations[index]); err != nil {
			return err
		}
	}
	w.queueInputs(t.getStatement(&s), len(operations))
	return nil
}

func (w *Writer) completeShape(t *Table, s *shape, operations []Operation) error {
	for index := range operations {
		operation := &operations[index]
		s.kinds |= operation.Kind
		s.hasOld = s.hasOld || len(operation.Old) > 0
		s.mayMatchOwnRow = s.mayMatchOwnRow || operation.MayMatchOwnRow && operation.Kind != Insert
		if !operation.HasUnchanged || operation.Kind != Update {
			continue
		}
		if err := operation.New.Split(w.values); err != nil {
			return err
		}
		for column, value := range w.values {
			if position, isListed := slices.BinarySearch(s.unchanged, column); value.IsUnchanged() && !isListed {
				s.unchanged = slices.Insert(s.unchanged, position, column)
			}
		}
	}
	return nil
}

func (w *Writer) addInput(elementType pg.OID) {
	w.inputs = slices.Grow(w.inputs, 1)[:len(w.inputs)+1]
	last := &w.inputs[len(w.inputs)-1]
	last.elementType, last.elements = elementType, last.elements[:0]
}

func (w *Writer) resetInputs(t *Table, s *shape) {
	w.inputs = w.inputs[:0]
	if s.hasNew() {
		for index := range t.Columns {
			w.addInput(t.Columns[index].parameterType)
		}
	}
	if s.hasOld {
		for _, index := range t.matchColumns {
			w.addInput(t.Columns[index].parameterType)
		}
	}
	for range s.unchanged {
		w.addInput(datum.BoolOID)
	}
	if t.needsKindInput(s) {
		w.addInput(datum.Int2OID)
	}
}

var nullValue = entry.Value(entry.AppendNull(nil))

func (w *Writer) appendOperation(t *Table, s *shape, operation *Operation) (err error) {
	inputs := w.inputs
	if t.needsKindInput(s) {
		last := &inputs[len(inputs)-1]
		last.elements = append(last.elements, 0, 0, 0, 2, 0, byte(operation.Kind))
	}
	if s.hasNew() {
		if operation.Kind == Delete {
			for index := range w.values {
				w.values[index] = nullValue
			}
		} else if err = operation.New.Split(w.values); err != nil {
			return err
		}
		for index, value := range w.values {
			if inputs[index].elements, err = t.appendValue(inputs[index].elements, index, value); err != nil {
				return err
			}
		}
		inputs = inputs[len(w.values):]
	}
	flags := inputs
	if s.hasOld {
		flags = flags[len(t.matchColumns):]
	}
	for position, index := range s.unchanged {
		flags[position].elements = append(flags[position].elements, 0, 0, 0, 1, 0)
		if elements := flags[position].elements; w.values[index].IsUnchanged() {
			elements[len(elements)-1] = 1
		}
	}
	if !s.hasOld {
		return nil
	}
	if len(operation.Old) > 0 {
		if err = operation.Old.Split(w.values); err != nil {
			return err
		}
	}
	for position, index := range t.matchColumns {
		if inputs[position].elements, err = t.appendValue(inputs[position].elements, index, w.values[index]); err != nil {
			return err
		}
	}
	return nil
}

// appendValue appends a value with its length, which is its form in a parameter, an array and COPY.
// An unchanged value becomes NULL.
func (t *Table) appendValue(dst []byte, index int, value entry.Value) ([]byte, error) {
	if value.IsNull() || value.IsUnchanged() {
		return binary.BigEndian.AppendUint32(dst, nullLength), nil
	}
	data := value.GetData()
	if !t.Columns[index].isText {
		return append(binary.BigEndian.AppendUint32(dst, uint32(len(data))), data...), t.checkLength(index, data)
	}
	start := len(dst)
	dst, err := datum.AppendText(append(dst, 0, 0, 0, 0), t.Source.Columns[index].Type, data)
	if err != nil {
		return nil, t.newSchemaError("convert a value to text: %v", err).WithColumn(t.Source.Columns[index].Name)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst, t.checkLength(index, dst[start+4:])
}

func (w *Writer) queueInputs(sql string, rowCount int) {
	conn := w.Conn
	w.types = w.types[:0]
	for index := 0; rowCount == 1 && index < len(w.inputs); index++ {
		w.types = append(w.types, w.inputs[index].elementType)
	}
	conn.StartStatement(sql, len(w.inputs), w.types...)
	for index := range w.inputs {
		input := &w.inputs[index]
		if rowCount > 1 {
			// Length; dimensions, NULL flag, element type; size and lower bound of the dimension.
			for _, word := range [...]uint32{uint32(20 + len(input.elements)), 1, 1, uint32(input.elementType), uint32(rowCount), 1} {
				conn.Buffer = binary.BigEndian.AppendUint32(conn.Buffer, word)
			}
		}
		conn.Buffer = append(conn.Buffer, input.elements...)
	}
	conn.FinishStatement()
	w.limitRetainedInputs()
}

func (w *Writer) limitRetainedInputs() {
	size := 0
	for _, input := range w.inputs[:cap(w.inputs)] {
		size += cap(input.elements)
	}
	if size > maxRetainedInputSize {
		w.inputs = nil
	}
}

func (w *Writer) writeCopy(t *Table, operations []Operation) (err error) {
	conn := w.Conn
	conn.StartCopy("COPY " + t.Source.Name.Quote() + " (" + strings.Join(t.getColumnNames(), ", ") + ") FROM STDIN (FORMAT binary)")
	for index := range operations {
		if err = operations[index].New.Split(w.values); err != nil {
			return err
		}
		conn.Buffer = binary.BigEndian.AppendUint16(conn.Buffer, uint16(len(w.values)))
		for column, value := range w.values {
			if conn.Buffer, err = t.appendValue(conn.Buffer, column, value); err != nil {
				return err
			}
		}
	}
	conn.FinishCopy()
	return nil
}

// DescribeKey returns the replica identity of the row that an operation affects, such as (id)=(7).
func (t *Table) DescribeKey(operation *Operation) string {
	const maxValueLength = 64
	values := make([]entry.Value, len(t.Columns))
	if len(t.matchColumns) == 0 || operation.GetIdentity().Split(values) != nil {
		return "(none)"
	}
	var names, texts []string
	for _, index := range t.matchColumns {
		column := &t.Source.Columns[index]
		text := []byte("null")
		if !values[index].IsNull() {
			text, _ = datum.AppendText(nil, column.Type, values[index].GetData())
		}
		if len(text) > maxValueLength {
			text = append(text[:maxValueLength], "..."...)
		}
		names, texts = append(names, column.Name), append(texts, string(text))
	}
	return "(" + strings.Join(names, ", ") + ")=(" + strings.Join(texts, ", ") + ")"
}
