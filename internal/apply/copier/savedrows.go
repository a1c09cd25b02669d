package copier

import (
	"context"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
)

// FindForeignColumns determines which stored values of a table may not be the publisher's. It precedes GetInstallSQL. committed must
// be outside the transaction of the Copy entry, which records the copied columns.
func (r *Result) FindForeignColumns(ctx context.Context, committed *store.Store, index int, destination *target.Table) error {
	table := r.tables[index]
	record, err := committed.ReadTableRecord(ctx, destination.OID)
	if err != nil {
		return err
	}
	var lastNumber int16 // the entry has added any later column
	if err = committed.Conn.QueryRow(ctx, "SELECT coalesce((SELECT relnatts FROM pg_catalog.pg_class WHERE oid = $1), 0::int2)", destination.OID).Scan(&lastNumber); err != nil {
		return err
	}
	table.foreignColumns = nil
	for columnIndex, column := range table.source.Columns {
		if number := destination.Columns[columnIndex].Number; number <= lastNumber && record.Columns[table.source.OID][column.Number] != number {
			table.foreignColumns = append(table.foreignColumns, columnIndex)
		}
	}
	return nil
}

// listSavedColumns returns target.MergeOptions.ForeignColumns. It follows GetClaimSQL. Only an operator's command
// declares that the differing values of a replicated column are outdated.
func (r *Result) listSavedColumns(table *stagedTable) (indexes []int) {
	if r.policy.IsInitial || r.policy.IsRequested(table.source.Name) {
		return table.foreignColumns
	}
	for index := range table.source.Columns {
		indexes = append(indexes, index)
	}
	return indexes
}

// getSaver follows GetClaimSQL. The rows of a retired table whose name another table has taken need no saving if a new table has a copy
// of them, or if the subscription drops such tables. The guard of the retirement has then found no later row.
func (r *Result) getSaver(table *stagedTable) target.Saver {
	isDisposable := table.sliceRemoval.SavedColumns != nil || r.policy.DropsTables && table.history.IsRetired && table.isSuccessor
	if isDisposable && !r.policy.IsRequested(table.source.Name) {
		return target.Saver{}
	}
	return target.Saver{SubscriptionID: int64(r.policy.StoreID)}
}

// requestReleasedKeys makes the Copy entry tell which rows the publisher has replaced or deleted while the stream was paused. Those are
// neither saved, nor taken for the subscriber's own by the conditions of listLocalPartitions.
func (l *loader) requestReleasedKeys(table *stagedTable) {
	table.needsReleasedKeys = l.tracksKeys() && !l.Policy.IsRequested(table.source.Name)
	if table.needsReleasedKeys && table.trackedColumns == nil {
		table.trackedColumns = target.ListTrackedColumns(table.source, parseDefinition(table.plan), nil)
	}
}
