package plan

import (
	"slices"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// maxDeferredCount is the number of rows above which deferrable constraints are verified on the
// whole table.
const maxDeferredCount = 10000

// openTransaction is what the planner knows of the publisher's current transaction, which can span batches.
type openTransaction struct {
	verifications []step          // VerifyUnique operations for its end
	wholeTables   []*target.Table // tables to verify entirely at its end
	triggerTable  *target.Table   // a changed table whose triggers can leave deferred trigger events, or nil
	countIndexes  []int32         // of its CountKey steps in the current batch
	// hasSeveralRoles reports that the tables with deferrable triggers differ in the role for those.
	hasSeveralRoles bool
	// isIsolated and canQuery report an operation of target.Table.IsolatedKinds and of QueryKinds.
	isIsolated, canQuery bool
	// writtenTables holds the tables without a key in which it has written a row.
	writtenTables []*target.Table
}

func (t *openTransaction) addSubscriberCode(table *target.Table, kind target.OperationKind) {
	t.isIsolated = t.isIsolated || table.IsolatedKinds&kind != 0
	if table.QueryKinds&kind == 0 {
		return
	}
	t.canQuery = true
	if previous := t.triggerTable; table.HasDeferrableTriggers && previous != nil && previous.HasDeferrableTriggers && !table.HasSameRole(previous) {
		t.hasSeveralRoles = true
	}
	if table.HasDeferrableTriggers || table.MayDeferTriggers && t.triggerTable == nil {
		t.triggerTable = table
	}
}

// addChange sets next.MayMatchOwnRow.
func (t *openTransaction) addChange(next *step) {
	table := next.table
	if next.TimeOffset == 0 && !next.IsBatched {
		t.addSubscriberCode(table, next.Kind)
	}
	t.canQuery = t.canQuery || next.readsReplicatedTable()
	if table.Key != nil {
		return
	}
	next.MayMatchOwnRow = t.hasWritten(table)
	if !next.MayMatchOwnRow && next.Kind != target.Delete {
		t.writtenTables = append(t.writtenTables, table)
	}
}

func (t *openTransaction) hasWritten(table *target.Table) bool {
	return slices.ContainsFunc(t.writtenTables, func(written *target.Table) bool { return written.OID == table.OID })
}

// AddWrittenTable records that the publisher's current transaction has written a row that the planner has not seen.
func (p *Planner) AddWrittenTable(table *target.Table) {
	if table.Key == nil && !p.transaction.hasWritten(table) {
		p.transaction.writtenTables = append(p.transaction.writtenTables, table)
	}
}

func (t *openTransaction) deferVerification(table *target.Table, newValues []entry.Value) {
	if slices.Contains(t.wholeTables, table) {
		return
	}
	verification := step{Operation: target.Operation{Kind: target.VerifyUnique}, table: table}
	isUnchanged := func(index int) bool { return newValues[index].IsUnchanged() }
	if len(t.verifications) >= maxDeferredCount || slices.ContainsFunc(table.DeferrableKeys,
		func(key target.UniqueKey) bool { return slices.ContainsFunc(key.Columns, isUnchanged) }) {
		t.wholeTables = append(t.wholeTables, table)
	} else {
		// The copy keeps a long transaction from retaining its buffers. An error message needs the row's key.
		for index, value := range newValues {
			if table.Columns[index].IsUnique || slices.Contains(table.ListKeyColumns(), index) {
				verification.New = append(verification.New, value...)
			} else {
				verification.New = entry.AppendNull(verification.New)
			}
		}
	}
	t.verifications = append(t.verifications, verification)
}

// FinishTransaction adds the checks that belong at the end of a publisher's transaction.
func (p *Planner) FinishTransaction(batch *Batch) {
	batch.transactionCount++
	finished := &p.transaction
	if table := finished.triggerTable; table != nil {
		batch.addBarrier(step{Operation: target.Operation{Kind: target.FireDeferredTriggers, HasSeveralRoles: finished.hasSeveralRoles}, table: table})
	}
	batch.isIsolated = finished.isIsolated
	// A trigger that writes a row of a later batch causes a lock wait or a false conflict, which raises UniqueOrder.
	if finished.canQuery && p.Earlier == nil && p.UniqueOrder != UniqueOrderNone {
		p.tracker.barrier = batch.commitIndex
	}
	for _, verification := range finished.verifications {
		batch.addBarrier(verification)
	}
	*finished = openTransaction{writtenTables: finished.writtenTables[:0], countIndexes: finished.countIndexes[:0]}
}
