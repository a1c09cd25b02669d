package target

import (
	"fmt"
	"strconv"
)

// shape holds everything, besides the table, that determines the text of a statement. Its
// parameters are, in order: the new columns, the old match columns, one flag for each column in
// unchanged, and the kind of each row. Each is an array unless isSingleRow.
type shape struct {
	kinds          OperationKind
	isSingleRow    bool
	isRowByRow     bool // changes one row with a plain UPDATE or DELETE instead of MERGE
	hasOld         bool // the match columns have their own parameters
	isBackward     bool // finds rows by getNewestVersionCondition
	mayMatchOwnRow bool // see Operation
	sizeClass      uint8
	unchanged      []int // columns in which some row has an unchanged TOAST value
	nullMatches    []int // match columns that are NULL; only without Key, and only indexed ones
}

func (s *shape) hasNew() bool { return s.kinds != Delete }

// needsKindInput reports whether the kind of each row is a parameter: if the kinds differ, or if no
// column gives the number of rows.
func (t *Table) needsKindInput(s *shape) bool {
	return s.kinds&(s.kinds-1) != 0 || len(t.Columns) == 0 && !s.isSingleRow
}

func (s *shape) appendKey(dst []byte) []byte {
	dst = append(dst, byte(s.kinds), s.sizeClass)
	dst = strconv.AppendBool(strconv.AppendBool(strconv.AppendBool(dst, s.isSingleRow), s.isRowByRow), s.hasOld)
	dst = strconv.AppendBool(strconv.AppendBool(dst, s.isBackward), s.mayMatchOwnRow)
	for _, indexes := range [][]int{s.unchanged, s.nullMatches} {
		for _, index := range indexes {
			dst = append(dst, byte(index>>8), byte(index))
		}
		dst = append(dst, 0xff)
	}
	return dst
}

// getStatement returns the cached SQL for a shape.
func (t *Table) getStatement(s *shape) string {
	var buffer [64]byte
	key := s.appendKey(buffer[:0])
	t.statementMutex.Lock()
	defer t.statementMutex.Unlock()
	sql, isCached := t.statements[string(key)]
	if !isCached {
		if len(t.statements) >= 1000 {
			clear(t.statements)
		}
		// The size class makes the server plan again as the table grows, before it is analyzed.
		// Two descriptors can yield the same SQL but differ in the parameters that it does not use.
		sql = fmt.Sprintf("/* descriptor %x, size class %d */ %s", t.Source.ID, s.sizeClass, newBuilder(t, s).build())
		t.statements[string(key)] = sql
	}
	return sql
}
