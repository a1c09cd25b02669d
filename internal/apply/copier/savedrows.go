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

// newGenerator follows GetClaimSQL.
func (t *stagedTable) newGenerator(destination *target.Table) target.CopyGenerator {
	return target.NewCopyGenerator(destination).WithDefaults(t.history.DefaultColumns, t.history.DefaultValues)
}

func (r *Result) getMergeOptions(table *stagedTable) target.MergeOptions {
	options := target.MergeOptions{Definition: parseDefinition(table.plan), IsForced: r.policy.IsRequested(table.source.Name), ForeignColumns: table.foreignColumns}
	// Otherwise a retired table has a copy of the rows, and the guard of the retirement has found no later one.
	if table.departure.SavedColumns == nil || options.IsForced {
		options.Saver.SubscriptionID = int64(r.policy.StoreID)
	}
	return options
}
