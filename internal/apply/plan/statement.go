package plan

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
)

// Statement is operations on one table that can run as one SQL statement, or a TRUNCATE.
type Statement struct {
	// After is the commit index that must be complete before the statement runs.
	After      schedule.CommitIndex
	Table      *target.Table
	Operations []target.Operation
	// IsRowByRow reports a single operation that must behave exactly like the publisher's.
	IsRowByRow bool

	truncation *target.Truncation
}

// Queue queues the statement on the connection of writer, as one or more SQL statements.
func (s *Statement) Queue(writer *target.Writer) error {
	if s.truncation != nil {
		writer.Conn.Queue(sqlconn.LimitLockWaitsSQL)
		writer.WriteTruncation(s.truncation)
		writer.Conn.Queue("SET LOCAL lock_timeout = 0") // a batch waits for earlier batches on advisory locks
		return nil
	}
	return writer.Write(s.Table, s.Operations, s.IsRowByRow)
}

// ListDependencies returns the dependencies of all operations in ascending order, including commit index 0.
func (b *Batch) ListDependencies() (dependencies []schedule.Dependency) {
	steps := b.listSteps()
	for index := range steps {
		commitIndex := steps[index].dependency
		position, isListed := slices.BinarySearchFunc(dependencies, commitIndex,
			func(listed schedule.Dependency, commitIndex schedule.CommitIndex) int {
				return cmp.Compare(listed.Index, commitIndex)
			})
		if !isListed {
			dependencies = slices.Insert(dependencies, position, schedule.Dependency{Index: commitIndex})
		}
		dependencies[position].OperationCount++
	}
	return dependencies
}

// statementKey identifies a statement. Statements run in the order of after, then of round, and those that mix kinds last.
type statementKey struct {
	after schedule.CommitIndex
	table *target.Table
	round int32
	kind  target.OperationKind // 0 if the statement mixes kinds to keep their order
}

func (s *step) getStatementKey(boundaries []schedule.CommitIndex) statementKey {
	key := statementKey{after: s.dependency, table: s.table, round: s.round, kind: s.Kind}
	if index, _ := slices.BinarySearch(boundaries, s.dependency); index < len(boundaries) {
		key.after = boundaries[index]
	}
	if s.table.HasOtherUniqueIndex && s.Kind.IsChange() && !s.isLeading || s.hasOrderedTriggers() {
		key.kind = 0
	}
	return key
}

// GetStatements returns the batch's statements in execution order. Each operation is postponed to the
// first of the ascending boundaries that is not before its dependency, if there is one.
func (b *Batch) GetStatements(boundaries []schedule.CommitIndex) []Statement {
	type group struct {
		statementKey
		count, offset int32
		isRowByRow    bool
	}
	steps := b.listSteps()
	var groups []group
	groupIndexes := map[statementKey]int32{}
	stepGroups := make([]int32, len(steps))
	for index := range steps {
		key := steps[index].getStatementKey(boundaries)
		groupIndex, exists := groupIndexes[key]
		if !exists {
			groupIndex = int32(len(groups))
			groupIndexes[key] = groupIndex
			groups = append(groups, group{statementKey: key, isRowByRow: steps[index].isRowByRow})
		}
		stepGroups[index] = groupIndex
		groups[groupIndex].count++
	}
	for index := 1; index < len(groups); index++ {
		groups[index].offset = groups[index-1].offset + groups[index-1].count
	}
	operations := make([]target.Operation, len(steps))
	for index, groupIndex := range stepGroups {
		operations[groups[groupIndex].offset] = steps[index].Operation
		groups[groupIndex].offset++
	}
	slices.SortStableFunc(groups, func(left, right group) int {
		return cmp.Or(cmp.Compare(left.after, right.after), cmp.Compare(left.round, right.round), cmp.Compare(min(right.kind, 1), min(left.kind, 1)))
	})
	statements := make([]Statement, len(groups))
	for index, g := range groups {
		statements[index] = Statement{
			After: g.after, Table: g.table, Operations: operations[g.offset-g.count : g.offset],
			IsRowByRow: g.isRowByRow, truncation: b.truncations[g.round],
		}
		if g.count >= minSortedCount && g.table.CanReorderRows(g.kind) {
			sortByKey(g.table, statements[index].Operations)
		}
	}
	return statements
}
