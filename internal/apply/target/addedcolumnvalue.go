package target

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// CheckColumnType returns the error that Load would return for the type of the column of source with the given
// index. Unlike Load, it accepts a table whose other columns have yet to follow a schema change.
func CheckColumnType(ctx context.Context, conn *pgx.Conn, source *schema.Table, index int) error {
	d, err := readDefinition(ctx, conn, source.Name)
	if err != nil {
		return err
	}
	narrowed := &schema.Table{Name: source.Name, Columns: source.Columns[index : index+1]}
	isOtherColumn := func(row columnRow) bool { return row.Name != source.Columns[index].Name }
	return newTableBuilder(narrowed, &d.relation).mapColumns(slices.DeleteFunc(d.columns, isOtherColumn))
}

// WriteAddedColumnValue queues a statement that gives a column the same value in all rows. It does not update
// rows that have the value, which is all of them if the subscriber added the column with the same default.
func (w *Writer) WriteAddedColumnValue(t *Table, index int, value entry.Value) (err error) {
	column := &t.Columns[index]
	b := &builder{Table: t, shape: &shape{kinds: Update, isSingleRow: true}}
	w.inputs = w.inputs[:0]
	w.addInput(column.parameterType)
	w.inputs[0].elements, err = t.appendValue(w.inputs[0].elements, &w.inputs[0].references, index, value)
	if err != nil {
		return err
	}
	parameter, _ := b.addColumnInput(column)
	if t.QueryKinds&Update != 0 {
		w.setPlannerMode(plannerDefault)
	}
	sql := fmt.Sprintf("UPDATE %s t SET %s = %s WHERE NOT (%s)", t.name, column.name, parameter, column.compareText(parameter))
	if t.IsConfined() {
		w.queueConfinedInputs(t, &shape{}, sql, 1)
		return nil
	}
	w.lockNames(t)
	return w.queueInContext(t.getCodeContext(Update), func() error {
		w.queueInputs(sql, 1)
		return nil
	})
}
