package target

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// maxShapeCount bounds the statements that a Table caches.
const maxShapeCount = 10000

// shape holds everything, besides the table, that determines the text of a statement. Its parameters are,
// in order: the new columns, the old match columns, the mask of unchanged columns, and the time offset,
// the tag and the hinted TID of each row. Each is an array unless isSingleRow.
type shape struct {
	partition           *partition // that the statement names
	kinds               OperationKind
	isSingleRow         bool
	isRowByRow          bool // changes one row with a plain UPDATE or DELETE instead of MERGE
	hasOld              bool // the match columns have their own parameters
	hasUnchanged        bool // a mask has one byte for each column, which is 1 if the row keeps its value
	hasTimeOffset       bool // all Inserts have an Operation.TimeOffset
	isBackward          bool // finds rows by buildBackwardLookup
	isBatched           bool // see Operation
	isLocked            bool // an earlier statement has locked the rows
	usesHints           bool // tries buildHintedLookup before the backward scan
	reportsTIDs         bool // see buildReportingSource
	mayMatchOwnRow      bool // see Operation
	keepsDeferrableKeys bool // see Operation
	isSubscripted       bool // reads the arrays by subscript instead of unnest
	fetchesArrays       bool // see fetchedarrays.go
	mayScan             bool // see buildAdaptiveSource
	hasGuard            bool // see guard.go
	sizeClass           uint8
	nullMatches         string // a rune for each match column that isSearchable and NULL; only without Key
	// unchangedColumns has a rune for each column that the row keeps. It replaces the mask if a trigger has a column list.
	unchangedColumns string
	omittedColumns   ColumnSet // have no parameter for their new values; see keptcolumns.go
	plannerMode      plannerMode
}

func (s *shape) hasNew() bool { return s.kinds&^(Delete|ProbeKey|lockRow|requireRow) != 0 }

// canQuery reports whether code that the statement runs needs the default planner settings.
func (t *Table) canQuery(s *shape) bool {
	return s.kinds&t.QueryKinds != 0 && !s.isBatched
}

// usesMerge applies to UPDATE and DELETE. PostgreSQL 18 fails a MERGE that it prunes at its start to a partition
// with another column order.
func (s *shape) usesMerge() bool { return !s.isRowByRow && (!s.isSingleRow || s.partition.isLeaf) }

// needsTag reports whether Operation.getTag is a parameter: if it differs between rows, or if no
// column gives the number of rows.
func (t *Table) needsTag(s *shape) bool {
	return s.kinds&(s.kinds-1) != 0 || s.kinds == CountKey || len(t.Columns) == 0 && !s.isSingleRow
}

// getStatement returns the cached SQL for a shape. If that is new, it calls addPlan.
func (t *Table) getStatement(s shape, addPlan func(shape)) string {
	t.statementMutex.Lock()
	defer t.statementMutex.Unlock()
	sql, isCached := t.statements[s]
	if !isCached {
		if len(t.statements) >= maxShapeCount {
			clear(t.statements)
		}
		// The size class makes the server plan again as the table grows, before it is analyzed.
		// Two descriptors or shapes can yield the same SQL but differ in the parameters that it does not use.
		b := newBuilder(t, new(s))
		sql = fmt.Sprintf("/* descriptor %x, parameters %x, size class %d, planner mode %d */ %s",
			t.Source.ID, crc32.ChecksumIEEE([]byte(strings.Join(b.inputs, ""))), s.sizeClass, s.plannerMode, b.appendNameGuard(b.build()))
		t.statements[s] = sql
		addPlan(s)
	}
	return sql
}
