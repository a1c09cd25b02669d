package target

import (
	"fmt"

	"pgfanout/internal/format/entry"
)

// WriteFill queues a statement that gives a column the same value in all rows. It does not update
// rows that have the value, which is all of them if the subscriber added the column with the same default.
func (w *Writer) WriteFill(t *Table, index int, value entry.Value) (err error) {
	column := &t.Columns[index]
	b := &builder{Table: t, shape: &shape{isSingleRow: true}}
	w.inputs = w.inputs[:0]
	w.addInput(column.parameterType)
	w.inputs[0].elements, err = t.appendValue(w.inputs[0].elements, index, value)
	if err != nil {
		return err
	}
	parameter := b.addColumnInput(column)
	w.queueInputs(fmt.Sprintf("UPDATE %s t SET %s = %s WHERE NOT (%s)", t.name, column.name, parameter, column.compareText(parameter)), 1)
	return nil
}
