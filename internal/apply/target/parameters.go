package target

import (
	"encoding/binary"
	"slices"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
)

const (
	nullLength      = 0xffffffff
	arrayHeaderSize = 20
	// maxRetainedInputSize bounds the sum of the parameter buffers that a Writer keeps between statements.
	// It exceeds the size of a batch, because regrowing a buffer allocates five times its size.
	maxRetainedInputSize = 2 << 20
)

// input is one parameter: the elements of an array, or a single value, each with its length.
type input struct {
	elementType pg.OID
	arrayType   pg.OID // 0 if the statement names it
	elements    []byte
	references  []pipeline.Reference // into elements
}

func (i *input) getSize() int {
	size := len(i.elements)
	for _, referenced := range i.references {
		size += referenced.Size
	}
	return size
}

// appendArrayHeader appends the number of dimensions, the NULL flag, the element type, and the size and lower bound of the dimension.
func (i *input) appendArrayHeader(dst []byte, rowCount int) []byte {
	for _, word := range [arrayHeaderSize / 4]uint32{1, 1, uint32(i.elementType), uint32(rowCount), 1} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst
}

func (i *input) appendInt4(value int32) {
	i.elements = binary.BigEndian.AppendUint32(append(i.elements, 0, 0, 0, 4), uint32(value))
}

func (w *Writer) addInput(elementType pg.OID) {
	w.inputs = slices.Grow(w.inputs, 1)[:len(w.inputs)+1]
	last := &w.inputs[len(w.inputs)-1]
	last.elementType = elementType
	last.arrayType = 0
	last.elements = last.elements[:0]
	last.references = nil
}

func (w *Writer) addColumnInput(column *Column) {
	w.addInput(column.parameterType)
	w.inputs[len(w.inputs)-1].arrayType = column.enumArrayType
}

func (w *Writer) resetInputs(t *Table, s *shape) {
	w.inputs = w.inputs[:0]
	if s.hasNew() {
		for index := range t.Columns {
			if !s.omittedColumns.hasColumn(index) {
				w.addColumnInput(&t.Columns[index])
			}
		}
	}
	if s.hasOld {
		for _, index := range t.matchColumns {
			w.addColumnInput(&t.Columns[index])
		}
	}
	if s.hasUnchanged {
		w.addInput(datum.ByteaOID)
	}
	if s.hasTimeOffset {
		w.addInput(datum.Int4OID)
	}
	if t.needsTag(s) {
		w.addInput(datum.Int4OID)
	}
}

var nullValue = entry.Value(entry.AppendNull(nil))

func (w *Writer) appendOperation(t *Table, s *shape, operation *Operation) (err error) {
	inputs := w.inputs
	if t.needsTag(s) {
		inputs[len(inputs)-1].appendInt4(operation.getTag())
		inputs = inputs[:len(inputs)-1]
	}
	if s.hasTimeOffset {
		inputs[len(inputs)-1].appendInt4(operation.TimeOffset)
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
			if s.omittedColumns.hasColumn(index) {
				continue
			}
			inputs[0].elements, err = t.appendValue(inputs[0].elements, &inputs[0].references, index, value)
			if err != nil {
				return err
			}
			inputs = inputs[1:]
		}
	}
	if s.hasUnchanged {
		mask := &inputs[0]
		if s.hasOld {
			mask = &inputs[len(t.matchColumns)]
		}
		mask.elements = appendMask(mask.elements, w.values)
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
		inputs[position].elements, err = t.appendValue(inputs[position].elements, &inputs[position].references, index, w.values[index])
		if err != nil {
			return err
		}
	}
	return nil
}

func appendMask(dst []byte, values []entry.Value) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(values)))
	for _, value := range values {
		dst = codec.AppendBool(dst, value.IsUnchanged())
	}
	return dst
}

// appendValue appends a value with its length, which is its form in a parameter, an array and COPY.
// An unchanged value becomes NULL.
func (t *Table) appendValue(dst []byte, references *[]pipeline.Reference, index int, value entry.Value) ([]byte, error) {
	if value.IsNull() || value.IsUnchanged() {
		return binary.BigEndian.AppendUint32(dst, nullLength), nil
	}
	data := value.GetData()
	if err := t.checkValue(index, data); err != nil {
		return nil, err
	}
	if t.Columns[index].transcodedEncoding != "" {
		return t.appendTranscoded(dst, references, index, data)
	}
	if !t.Columns[index].isText {
		return append(binary.BigEndian.AppendUint32(dst, uint32(len(data))), data...), t.checkLength(index, data)
	}
	start := len(dst)
	dst, err := t.appendText(append(dst, 0, 0, 0, 0), index, data)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst, t.checkLength(index, dst[start+4:])
}

func (t *Table) appendText(dst []byte, index int, data []byte) ([]byte, error) {
	dst, err := t.Columns[index].appendText(dst, t.Source.Columns[index].Type, data)
	if err != nil {
		return nil, t.newSchemaError("convert a value to text: %v", err).WithColumn(t.Source.Columns[index].Name)
	}
	return dst, nil
}

func (w *Writer) queueInputs(sql string, rowCount int) {
	w.Conn.StartStatement(sql, len(w.inputs), w.listInputTypes(rowCount)...)
	w.appendInputs(rowCount)
	w.Conn.FinishStatement()
}

// listInputTypes returns a slice that is valid until the next call.
func (w *Writer) listInputTypes(rowCount int) []pg.OID {
	w.types = w.types[:0]
	for index := range w.inputs {
		if rowCount == 1 {
			w.types = append(w.types, w.inputs[index].elementType)
		} else {
			w.types = append(w.types, w.inputs[index].arrayType)
		}
	}
	return w.types
}

func (w *Writer) appendInputs(rowCount int) {
	conn := w.Conn
	for index := range w.inputs {
		input := &w.inputs[index]
		if rowCount > 1 {
			conn.Buffer = input.appendArrayHeader(binary.BigEndian.AppendUint32(conn.Buffer, uint32(arrayHeaderSize+input.getSize())), rowCount)
		}
		conn.AppendBytes(input.elements, input.references...)
		input.references = nil
	}
	w.limitRetainedInputs()
}

func (w *Writer) limitRetainedInputs() {
	size := 0
	for _, input := range w.inputs[:cap(w.inputs)] {
		size += cap(input.elements)
	}
	if size > maxRetainedInputSize {
		w.inputs = nil
		clear(w.values)
	}
}
