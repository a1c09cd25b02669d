package target

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// WAL has all columns of an updated row, and receiving and assigning those that keep their values can take a quarter of a backend's time.
// So another connection can compare the new rows with the stored ones, after which a Writer omits the identical columns.
// An executor returns no rows, so the comparison stores its result in a custom setting. Code that can change it can also write the table.

const (
	identicalColumnsSetting = "'pgfanout.identical_columns'"
	takeIdenticalColumnsSQL = "SELECT pg_catalog.current_setting(" + identicalColumnsSetting + ", true), pg_catalog.set_config(" + identicalColumnsSetting + ", '', true)"
)

// ColumnSet has the byte t at the index of each of its columns, and f at the others. It does not end with f.
type ColumnSet string

func (s ColumnSet) hasColumn(index int) bool { return index < len(s) && s[index] == 't' }

func newColumnSet(columnCount int, hasColumn func(index int) bool) ColumnSet {
	flags := bytes.Repeat([]byte{'f'}, columnCount)
	for index := range flags {
		if hasColumn(index) {
			flags[index] = 't'
		}
	}
	return ColumnSet(bytes.TrimRight(flags, "f"))
}

// Intersect returns the columns that are in both sets.
func (s ColumnSet) Intersect(other ColumnSet) ColumnSet {
	return newColumnSet(len(s), func(index int) bool { return s.hasColumn(index) && other.hasColumn(index) })
}

// HasSideEffects reports whether a statement on the table can write other rows than its own, or depend on the columns that it assigns.
func (t *Table) HasSideEffects() bool { return t.IsSequential || t.IsolatedKinds|t.BarrierKinds != 0 }

// ListOmittableColumns returns the columns that an Update without an old tuple need not assign if they keep their values.
func (t *Table) ListOmittableColumns() ColumnSet { return newColumnSet(len(t.Columns), t.isOmittable) }

func (t *Table) isOmittable(index int) bool {
	return t.Key != nil && !t.HasSideEffects() && !t.IsHypertable() && !slices.Contains(t.matchColumns, index) && !t.Columns[index].isPartitionKey
}

// WriteWithout is Write for Updates without old tuples. They keep the stored values of columns, a subset of ListOmittableColumns.
func (w *Writer) WriteWithout(t *Table, operations []Operation, columns ColumnSet) error {
	w.omittedColumns = columns
	defer func() { w.omittedColumns = "" }()
	return w.Write(t, operations, false)
}

// QueueComparison takes the arguments of WriteWithout, and writes nothing. The connection's receiving goroutine passes to handleResult those
// of columns in which all stored rows are identical to the new ones, or none if a row is missing.
func (w *Writer) QueueComparison(t *Table, operations []Operation, columns ColumnSet, handleResult func(identical ColumnSet)) error {
	s := shape{partition: t.root, kinds: compareRow, isSingleRow: len(operations) == 1, sizeClass: t.getSizeClass(), plannerMode: plannerLookup}
	s.omittedColumns = newColumnSet(len(t.Columns), func(index int) bool { return t.isOmittable(index) && !columns.hasColumn(index) })
	s.hasUnchanged = slices.ContainsFunc(operations, func(operation Operation) bool { return operation.HasUnchanged })
	s.isBackward = w.scansBackward(t, &s)
	w.resizeValues(t)
	w.setPlannerMode(s.plannerMode)
	if err := w.queueStatement(t, s, operations); err != nil {
		return err
	}
	w.Conn.QueueWithResult(takeIdenticalColumnsSQL, func(flags []byte) { handleResult(columns.Intersect(ColumnSet(flags))) })
	return nil
}

// buildComparison stores the flags of a ColumnSet. It compares the single columns only of the rows that differ.
func (b *builder) buildComparison() string {
	const identicalRowsPattern = "pg_catalog.record_image_eq(ROW(%s), ROW(%s))"
	flags := slices.Repeat([]string{"false"}, len(b.Columns))
	var storedValues, newValues []string
	for index, column := range b.Columns {
		if !b.isOmittable(index) || b.shape.omittedColumns.hasColumn(index) {
			continue
		}
		stored := "t." + column.name + "::" + column.baseType
		if b.mask != "" { // the parameter of an unchanged value is NULL
			stored = fmt.Sprintf("CASE WHEN pg_catalog.get_byte(%s, %d) = 0 THEN %s END", b.mask, index, stored)
		}
		storedValues, newValues = append(storedValues, stored), append(newValues, b.newValues[index])
		flags[index] = fmt.Sprintf("pg_catalog.bool_and(t.ctid IS NOT NULL AND "+identicalRowsPattern+") IS NOT FALSE", stored, b.newValues[index])
	}
	return fmt.Sprintf("SELECT pg_catalog.set_config(%s, pg_catalog.array_to_string(ARRAY[%s], ''), true) FROM %s LEFT JOIN %s t ON %s WHERE t.ctid IS NULL OR NOT "+identicalRowsPattern,
		identicalColumnsSetting, strings.Join(flags, ", "), b.getSource(), b.name, b.getRowCondition(), strings.Join(storedValues, ", "), strings.Join(newValues, ", "))
}
