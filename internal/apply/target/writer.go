package target

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

	"pgfanout/internal/apply/hint"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

const (
	// minCopyRowCount is the number of rows from which COPY is faster than INSERT.
	minCopyRowCount = 100
	// Each unnest has a fixed cost, and a subscript one that can grow with its value. Subscripts are
	// faster from minSubscriptColumnCount columns, and up to maxSubscriptRowCount rows.
	minSubscriptColumnCount = 32
	maxSubscriptRowCount    = 64
	// Above largePlanSize, a statement with arrays is worth its plan only from minRareArrayLength rows.
	largePlanSize      = 32 << 20
	minRareArrayLength = 32
	// Below smallPlanSize, it is worth its plan from two rows.
	smallPlanSize = 4 << 20
	// preparedRowsPerPartition is the size from which a statement of a prepared transaction may lock all partitions.
	preparedRowsPerPartition = 4
)

const fireDeferredTriggersSQL = "SET CONSTRAINTS ALL IMMEDIATE"

// Writer queues statements on one connection. It reuses its buffers.
type Writer struct {
	Conn *pipeline.Conn
	// IsPruningBlocked is set while an old transaction keeps the subscriber from removing row versions.
	// Lookups then cost a few microseconds more, and far less on hot rows (journal/decisions/hot-rows-without-pruning.md).
	IsPruningBlocked *atomic.Bool
	// PlanSize estimates the bytes that one backend needs for all statements of the writers that share it.
	PlanSize      *atomic.Int64
	LocalWrites   *LocalWriteDetector
	Hints         *hint.Tracker
	WrittenLeaves *WrittenLeaves // may be nil

	plannerMode    plannerMode
	omittedColumns ColumnSet // during WriteWithout
	values         []entry.Value
	inputs         []input
	types          []pg.OID
	keyHashes      []hint.KeyHash
	hintedTIDs     []hint.TID
	report         tidReport

	call               executorCall
	batchedExecutors   []*executor // see chooseExecutor
	arrayPortalCount   int64
	arguments, literal []byte // see formatArguments

	// The state of the current transaction.
	maxTimeOffset       int32
	unguardedTables     map[*Table]bool
	leafRecords         map[*Table]string // see addLeafRecord
	triggerGuards       []string
	omitsGuards         bool
	usedExecutors       []*executor // one for each owner whose code can have deferred triggers
	hasPrivilegedEvents bool        // other code can have done so
}

// FinishTransaction must follow the last operation of a transaction.
func (w *Writer) FinishTransaction() {
	w.finishTimeOffsets()
	w.fireConfinedTriggers(false) // catalog facts exclude events, unless the code has created a trigger
	w.hasPrivilegedEvents = false
	w.queuePartitionRecords()
	w.queueLeafRecords()
	w.finishGuards()
	w.finishTriggerGuards()
}

// Write queues the statements for operations on one table, in order. No two of them may affect the
// same row. If isRowByRow, there must be one operation.
func (w *Writer) Write(t *Table, operations []Operation, isRowByRow bool) error {
	w.resizeValues(t)
	switch first := &operations[0]; {
	case first.Kind == FireDeferredTriggers && len(w.usedExecutors) > 0:
		w.setPlannerMode(plannerDefault)
		w.fireConfinedTriggers(w.hasPrivilegedEvents)
		return nil
	case first.Kind == FireDeferredTriggers:
		w.setPlannerMode(plannerDefault)
		codeContext := t.getCodeContext(first.Kind)
		if first.HasSeveralRoles {
			codeContext.role = ""
		}
		return w.queueInContext(codeContext, func() error {
			w.Conn.Queue(fireDeferredTriggersSQL)
			w.Conn.Queue("SET CONSTRAINTS ALL DEFERRED") // for the further transactions of a copy
			return nil
		})
	case first.Kind == VerifyUnique && first.New == nil:
		w.setPlannerMode(plannerLookup)
		w.Conn.Queue(t.buildTableDuplicateSearch())
		return nil
	case t.root.column >= 0 && !isRowByRow && slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Kind&(Update|Delete) != 0 }):
		return w.writePartitions(t, operations)
	default:
		return w.writeRelation(t, shape{partition: t.root, isRowByRow: isRowByRow}, operations)
	}
}

// writeRelation queues operations on s.partition, divided into runs with the same shape.nullMatches.
func (w *Writer) writeRelation(t *Table, s shape, operations []Operation) error {
	start := 0
	for index := 0; t.Key == nil && index < len(operations); index++ {
		nullMatches, err := w.findNullMatches(t, operations[index].Old)
		if err != nil {
			return err
		}
		if index > 0 && nullMatches != s.nullMatches {
			if err := w.writeRows(t, s, operations[start:index]); err != nil {
				return err
			}
			start = index
		}
		s.nullMatches = nullMatches
	}
	return w.writeRows(t, s, operations[start:])
}

func (w *Writer) findNullMatches(t *Table, old entry.Tuple) (columns string, err error) {
	if len(old) == 0 {
		return "", nil
	}
	if err := old.Split(w.values); err != nil {
		return "", err
	}
	for _, column := range t.matchColumns {
		if t.Columns[column].isSearchable() && w.values[column].IsNull() {
			columns += string(rune(column))
		}
	}
	return columns, nil
}

// writeRows queues one statement, or one for each of a few changes.
func (w *Writer) writeRows(t *Table, s shape, operations []Operation) error {
	minArrayLength := s.partition.getMinArrayLength()
	if planSize := w.PlanSize.Load(); planSize > largePlanSize && !t.needsScan() {
		minArrayLength = minRareArrayLength
	} else if planSize < smallPlanSize && s.partition.isLeaf && len(t.Columns) < minSubscriptColumnCount {
		minArrayLength = 2
	}
	if operations[0].IsPrepared && !s.partition.isLeaf && slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Kind != Insert }) {
		minArrayLength = max(minCopyRowCount, preparedRowsPerPartition*s.partition.memberCount)
	}
	if t.hasColumnTriggers && slices.ContainsFunc(operations, func(operation Operation) bool { return operation.HasUnchanged }) {
		minArrayLength = math.MaxInt // see shape.unchangedColumns
	}
	if len(operations) >= minArrayLength || !operations[0].Kind.IsChange() {
		return w.writeStatement(t, s, operations)
	}
	for index := range operations {
		if err := w.writeStatement(t, s, operations[index:index+1]); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) writeStatement(t *Table, s shape, operations []Operation) (err error) {
	s.isSingleRow, s.omittedColumns = len(operations) == 1, w.omittedColumns
	s.isSubscripted = t.Key != nil && len(t.Columns) >= minSubscriptColumnCount && len(operations) <= maxSubscriptRowCount
	for index := range operations {
		if err := w.addToShape(t, &s, &operations[index]); err != nil {
			return err
		}
	}
	if s.kinds&Insert != 0 {
		t.insertedCount.Add(uint64(len(operations)))
		w.Hints.RecordInsert(t.OID)
	}
	w.addLeafRecord(t, s.kinds)
	if s.isBatched {
		w.deferTriggerGuards(t)
	}
	if s.kinds != Insert {
		s.sizeClass = t.getSizeClass()
		s.isBackward = w.scansBackward(t, &s)
		s.usesHints = w.shouldUseHints(t, &s, operations)
	}
	s.plannerMode = w.choosePlannerMode(t, &s, operations[0].IsPrepared)
	w.setPlannerMode(s.plannerMode)
	// A replay excludes ATTACH PARTITION, which would fail its guard again.
	if s.isRowByRow && t.IsPartitioned() && !operations[0].IsPrepared && !w.omitsGuards && !w.unguardedTables[t] {
		w.Conn.Queue("LOCK TABLE ONLY " + t.name + " IN SHARE UPDATE EXCLUSIVE MODE")
	}
	if t.IsPartitioned() {
		w.guardSeparately(t)
	}
	if w.needsLock(t, &s) {
		err = w.lockRows(t, s, lockRow, operations)
		s.isLocked = true
	}
	if err == nil && s.kinds&(Update|Delete) != 0 && t.hasBeforeRowTriggers && !s.usesMerge() {
		err = w.lockRows(t, s, requireRow, operations)
		s.isLocked = true
	}
	if err != nil {
		return err
	}
	codeContext := t.getCodeContext(s.kinds)
	usesCopy := s.kinds == Insert && t.canCopy && !t.IsConfined() && !s.hasTimeOffset && len(operations) >= minCopyRowCount
	if usesCopy || codeContext.role != "" {
		w.guardSeparately(t)
	}
	return w.queueInContext(codeContext, func() error {
		if usesCopy {
			return w.writeCopy(t, operations)
		}
		return w.queueStatement(t, s, operations)
	})
}

func (w *Writer) resizeValues(t *Table) {
	w.values = slices.Grow(w.values[:0], len(t.Columns))[:len(t.Columns)]
}

func (w *Writer) addToShape(t *Table, s *shape, operation *Operation) (err error) {
	s.kinds |= operation.Kind
	w.addTimeOffset(s, operation.TimeOffset)
	s.isBatched = s.isBatched || operation.IsBatched
	s.hasOld = s.hasOld || len(operation.Old) > 0
	s.keepsDeferrableKeys = s.keepsDeferrableKeys || operation.KeepsDeferrableKeys
	s.mayMatchOwnRow = s.mayMatchOwnRow || operation.MayMatchOwnRow && operation.Kind != Insert
	if operation.HasUnchanged && operation.Kind == Update && t.hasColumnTriggers {
		s.unchangedColumns, err = w.findUnchangedColumns(operation.New)
	} else {
		s.hasUnchanged = s.hasUnchanged || operation.HasUnchanged
	}
	return err
}

func (t *Table) getSizeClass() uint8 {
	return uint8(bits.Len64(t.insertedCount.Load()/uint64(1+t.root.memberCount)>>8) / 2)
}

func (w *Writer) scansBackward(t *Table, s *shape) bool {
	// Only plannerLookup guarantees that the order of a backward scan excludes a competitor.
	hasCompetitor := t.keyIndex.hasCompetitor && !t.canQuery(s)
	// The B-tree operators of an extension's type, such as hstore, need not be named >= and <=.
	mayLackOperators := func(index int) bool {
		columnType := t.Columns[index].columnType
		return columnType.Kind == schema.KindBase && !columnType.hasEquality()
	}
	return t.Key != nil && !t.IsHypertable() && s.partition.memberCount <= maxBackwardPartitionCount && (hasCompetitor || w.IsPruningBlocked.Load()) && !slices.ContainsFunc(t.Key, mayLackOperators)
}

// choosePlannerMode keeps the current mode for a statement that has the same plan in all, since a change costs a statement.
func (w *Writer) choosePlannerMode(t *Table, s *shape, isPrepared bool) plannerMode {
	switch {
	case t.canQuery(s):
		return plannerDefault
	case isPrepared && s.isSingleRow && s.kinds != Insert && !s.partition.isLeaf:
		return plannerPruning
	case w.plannerMode == plannerDefault && (s.kinds == Insert || s.kinds.IsChange() && s.isSingleRow && t.Key != nil && !s.isBackward && s.partition.isLeaf):
		return plannerDefault
	default:
		return plannerLookup
	}
}

func (w *Writer) findUnchangedColumns(tuple entry.Tuple) (columns string, err error) {
	if err := tuple.Split(w.values); err != nil {
		return "", err
	}
	for index, value := range w.values {
		if value.IsUnchanged() {
			columns += string(rune(index))
		}
	}
	return columns, nil
}

func (w *Writer) queueStatement(t *Table, s shape, operations []Operation) error {
	if s.hasGuard = !w.omitsGuards && t.canContainGuard(&s); !s.hasGuard {
		w.deferGuard(t)
	}
	s.mayScan = s.kinds != Insert && t.matchesAllColumns() && !t.IsHypertable() && len(operations) >= minScanRowCount
	w.resetInputs(t, &s)
	for index := range operations {
		preloadTuples(operations, index)
		if err := w.appendOperation(t, &s, &operations[index]); err != nil {
			return err
		}
	}
	if s.usesHints {
		w.addHintInput(t, &s, operations)
	}
	s.fetchesArrays = w.canFetchArrays(t, &s)
	switch sql := t.getStatement(s, w.addPlanSize); {
	case s.fetchesArrays:
		w.queueFetchedArrays(t, &s, sql, len(operations))
	case t.IsConfined():
		w.queueConfinedInputs(t, &s, sql, len(operations))
	default:
		w.queueInputs(sql, len(operations))
	}
	if t.IsConfined() && s.kinds&(CountKey|VerifyUnique) != 0 {
		w.Conn.Queue("SELECT pgfanout.claim_collected_keys()")
	}
	return nil
}

// addPlanSize includes a share of the table's catalog caches. The sizes are measured (journal/decisions/statement-cliffs.md).
func (w *Writer) addPlanSize(s shape) {
	baseSize := 45_000
	parameterSize := 4300
	if s.isSingleRow {
		baseSize = 30_000
		parameterSize = 1300
	}
	w.PlanSize.Add(int64(baseSize + parameterSize*len(w.inputs)))
}

func (w *Writer) writeCopy(t *Table, operations []Operation) error {
	w.StartCopy(t)
	err := w.AppendCopyRows(t, operations)
	if err == nil {
		w.Conn.FinishCopy()
	}
	return err
}

// CanCopy reports whether StartCopy may be called for the table.
func (t *Table) CanCopy() bool { return t.canCopy }

// StartCopy queues the start of a COPY of the published columns, which pipeline.Conn.FinishCopy ends.
func (w *Writer) StartCopy(t *Table) {
	sql := "COPY " + t.Source.Name.Quote() + " (" + strings.Join(t.getColumnNames(), ", ") + ") FROM STDIN (FORMAT binary)"
	if t.needsNameGuard() && t.Source.Name.Namespace != "pgfanout" { // a COPY names no type
		sql += " WHERE " + t.formatNameGuard(t.OID)
	}
	w.Conn.StartCopy(sql)
}

// AppendCopyRows appends the new tuples of operations to the open COPY.
func (w *Writer) AppendCopyRows(t *Table, operations []Operation) (err error) {
	w.resizeValues(t)
	conn := w.Conn
	for index := range operations {
		preloadTuples(operations, index)
		if err = operations[index].New.Split(w.values); err != nil {
			return err
		}
		conn.Buffer = binary.BigEndian.AppendUint16(conn.Buffer, uint16(len(w.values)))
		for column, value := range w.values {
			conn.Buffer, err = t.appendValue(conn.Buffer, &conn.References, column, value)
			if err != nil {
				return err
			}
		}
	}
	return nil
}
