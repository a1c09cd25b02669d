package target

import "slices"

// Among thousands of tables, each has only a few rows in a batch, and the memory of the plans limits the number of backends. One MERGE with
// arrays then takes a table's INSERTs and UPDATEs. Its plan is as large as the two for single rows that it replaces.

const (
	// minMixedRowCount is the length of a mixed statement from which a table adopts that MERGE.
	minMixedRowCount = 4
	// MaxMixedRowCount is the number of a table's rows in a batch above which each kind is worth its own plan with arrays.
	MaxMixedRowCount = 2 * minRareArrayLength
)

// CanMixKinds reports whether a MERGE with both actions can take any INSERTs and UPDATEs of distinct rows.
func (t *Table) CanMixKinds() bool {
	return len(t.Key) > 0 && t.root.isLeaf && !t.IsSequential && t.IsolatedKinds|t.BarrierKinds == 0 && t.AcceptsMerge()
}

// usesMixedStatement stays true for short statements of a table that has the plan, so that it needs no other.
func (w *Writer) usesMixedStatement(t *Table, operations []Operation) bool {
	if len(operations) > MaxMixedRowCount || !t.CanMixKinds() ||
		slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Kind&(Insert|Update) == 0 }) {
		return false
	}
	// The planner mixes the kinds of a table with another unique index even if the tables are few.
	if len(operations) >= minMixedRowCount && (!t.HasOtherUniqueIndex || w.PlanSize.Load() > largePlanSize) &&
		slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Kind != operations[0].Kind }) {
		t.hasMixedStatement.Store(true)
	}
	return t.hasMixedStatement.Load()
}
