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
