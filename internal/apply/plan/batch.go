package plan

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/target"
)

// minWaveSize is the number of operations that justifies a wait and statements of their own. Fewer
// are postponed to the next wave.
const minWaveSize = 2

type step struct {
	target.Operation
	table      *target.Table
	dependency Point
	round      int32
	isExact    bool
}

// tableOrder holds the bounds that keep the steps of one table in stream order.
type tableOrder struct {
	minDependency Point
	minRound      int32
	maxRound      int32
}

// Batch is the operations of one subscriber transaction, or of a part of one.
type Batch struct {
	point        Point
	steps        []step
	tables       map[*target.Table]*tableOrder
	maxRound     int32
	isSequential bool
}

// NewBatch returns the batch with the given sequence number, which starts at 1. If isSequential,
// each operation gets its own statement, in stream order.
func NewBatch(sequence int64, isSequential bool, capacity int) *Batch {
	return &Batch{point: GetCommitPoint(sequence), isSequential: isSequential, steps: make([]step, 0, capacity)}
}

// GetOperationCount returns the number of operations that remain after merging.
func (b *Batch) GetOperationCount() int { return len(b.steps) }

// getHead returns the point at which all earlier batches and verdicts are done.
func (b *Batch) getHead() Point { return b.point - 1 }

// NeedsHead reports whether an operation must wait for all earlier batches and verdicts.
func (b *Batch) NeedsHead() bool {
	return b.GetDependency() == b.getHead()
}

// GetDependency returns the latest point for which an operation must wait.
func (b *Batch) GetDependency() (dependency Point) {
	for index := range b.steps {
		dependency = max(dependency, b.steps[index].dependency)
	}
	return dependency
}

// orderAfter orders next after the last write of one of its keys.
func (b *Batch) orderAfter(next *step, last write) {
	if last.point != b.point {
		next.dependency = max(next.dependency, last.point)
		return
	}
	previous := &b.steps[last.index]
	next.dependency, next.round = max(next.dependency, previous.dependency), max(next.round, previous.round+1)
}

// add appends a step. isNeutral tells that it neither acquires nor releases a value of a unique
// index other than the table's key.
func (b *Batch) add(next step, isNeutral bool) {
	switch {
	case b.isSequential:
		next.dependency, next.round, next.isExact = b.getHead(), b.maxRound+1, true
	case !isNeutral || next.table.Key == nil:
		b.orderInTable(&next)
	}
	b.maxRound = max(b.maxRound, next.round)
	b.steps = append(b.steps, next)
}

func (b *Batch) orderInTable(next *step) {
	order := b.tables[next.table]
	if order == nil {
		if b.tables == nil {
			b.tables = map[*target.Table]*tableOrder{}
		}
		order = &tableOrder{}
		b.tables[next.table] = order
	}
	next.dependency, next.round = max(next.dependency, order.minDependency), max(next.round, order.minRound)
	order.minRound = next.round
	if next.table.Key == nil && next.Kind != target.Insert {
		// Without a key, the row can be any that was written before.
		next.dependency, next.round, next.isExact = b.getHead(), order.maxRound+1, true
		order.minRound = next.round + 1
	}
	order.minDependency, order.maxRound = next.dependency, max(order.maxRound, next.round)
}

// Statement is the operations that one SQL statement performs.
type Statement struct {
	// After is the point that must have passed before the statement runs.
	After      Point
	Table      *target.Table
	Operations []target.Operation
	IsExact    bool
}

// statementKey identifies a statement. Statements run in the order of their keys.
type statementKey struct {
	after Point
	table *target.Table
	round int32
	kind  target.OperationKind // 0 if the statement mixes kinds to keep their order
}

// GetStatements returns the batch's statements in execution order, given that all points up to and
// including passed have passed.
func (b *Batch) GetStatements(passed Point) []Statement {
	waves := b.assignWaves(passed)
	type group struct {
		statementKey
		count, offset int32
		isExact       bool
	}
	var groups []group
	groupIndexes := map[statementKey]int32{}
	stepGroups := make([]int32, len(b.steps))
	for index := range b.steps {
		s := &b.steps[index]
		key := statementKey{table: s.table, round: s.round, kind: s.Kind}
		if s.dependency > passed {
			key.after = waves[s.dependency]
		}
		if s.table.HasOtherUniqueIndex && s.Kind != target.Validate {
			key.kind = 0
		}
		groupIndex, exists := groupIndexes[key]
		if !exists {
			groupIndex = int32(len(groups))
			groupIndexes[key] = groupIndex
			groups = append(groups, group{statementKey: key, isExact: s.isExact})
		}
		stepGroups[index] = groupIndex
		groups[groupIndex].count++
	}
	operations := make([]target.Operation, len(b.steps))
	offset := int32(0)
	for index := range groups {
		groups[index].offset, offset = offset, offset+groups[index].count
	}
	for index, groupIndex := range stepGroups {
		operations[groups[groupIndex].offset] = b.steps[index].Operation
		groups[groupIndex].offset++
	}
	slices.SortStableFunc(groups, func(left, right group) int {
		return cmp.Or(cmp.Compare(left.after, right.after), cmp.Compare(left.round, right.round))
	})
	statements := make([]Statement, len(groups))
	for index, g := range groups {
		statements[index] = Statement{After: g.after, Table: g.table, Operations: operations[g.offset-g.count : g.offset], IsExact: g.isExact}
	}
	return statements
}

// assignWaves maps each dependency that has not passed to the point that its steps wait for.
func (b *Batch) assignWaves(passed Point) map[Point]Point {
	waves := map[Point]Point{} // first used for the number of steps
	var points []Point
	for index := range b.steps {
		if dependency := b.steps[index].dependency; dependency > passed {
			if waves[dependency]++; waves[dependency] == 1 {
				points = append(points, dependency)
			}
		}
	}
	slices.Sort(points)
	start, stepCount := 0, Point(0)
	for index, point := range points {
		stepCount += waves[point]
		// Nothing is postponed to the head: between a verdict and the next commit, every row delays
		// the whole stream.
		if stepCount >= minWaveSize || index == len(points)-1 || points[index+1] == b.getHead() {
			for _, postponed := range points[start : index+1] {
				waves[postponed] = point
			}
			start, stepCount = index+1, 0
		}
	}
	return waves
}
