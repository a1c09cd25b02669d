package copier

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// A keyed copy belongs to a rewind, which package relay/copysource describes. Its staging table has only the rows of its pending keys, so no full
// merge may use it. Those keys cover the changes up to the end of one snapshot, so each round stages them again.

// fingerprintKeyed is the store.Staging.Fingerprint of a keyed copy.
const fingerprintKeyed = 2

// dropKeyedStaging begins a round, and removes the keyed copies from stored.
func (l *loader) dropKeyedStaging(ctx context.Context, stored map[schema.TableName]*store.Staging) error {
	var keyed []*store.Staging
	maps.DeleteFunc(stored, func(_ schema.TableName, staging *store.Staging) bool {
		if staging.Fingerprint == fingerprintKeyed {
			keyed = append(keyed, staging)
		}
		return staging.Fingerprint == fingerprintKeyed
	})
	return store.DropStaging(ctx, l.Conn, keyed...)
}

// canCopyKeys reports whether a table can have a keyed copy. That replaces no other row, and so needs no Guard.
func (l *loader) canCopyKeys(table *stagedTable, history store.TableHistory) bool {
	generator := target.NewCopyGenerator(table.subscriberTable)
	switch {
	case !table.plan.IsKeyed || l.IsKeyedCopyRefused[table.source.Name]:
		return false
	case !history.IsReplicated || history.IsRetired || history.OtherWriter != "" || history.HasInsertTrigger && history.HasChildren || table.isSuccessorOf(history):
		return false
	case table.destination == nil && (!generator.HasUnmappedKey() || generator.GetConversionCheckSQL("") != ""):
		return false
	}
	return table.keyColumns != nil && !generator.IsHypertable() && generator.IsKeyUnique(parseDefinition(table.plan)) &&
		slices.Equal(slices.Sorted(slices.Values(table.keyColumns)), slices.Sorted(slices.Values(generator.Key)))
}

// createPendingKeys replaces createKeyTable for a keyed copy, whose key table has the inserted keys.
func (l *loader) createPendingKeys(ctx context.Context, table *stagedTable) (err error) {
	createTable := func(name schema.TableName) (*target.Table, error) {
		return l.recreateKeyTable(ctx, table, name, target.KeyedMerge{Keys: name.Quote()}.GetPassColumnSQL())
	}
	if table.keyModel, err = createTable(table.staging.GetKeyTableName()); err == nil {
		table.pendingKeyModel, err = createTable(table.staging.GetPendingTableName())
	}
	return err
}

// loadKeys commits the keys of a keyed copy, and their rows.
func (t *tableTransfer) loadKeys(ctx context.Context, w *worker) error {
	table := t.table
	getModel := func(row entry.Message) *target.Table {
		switch {
		case row.GetKind() != entry.MessageDelete:
			return table.model
		case entry.AppendTableIDs(make([]schema.TableID, 0, 1), row)[0] == protocol.InsertedKeyTableID:
			return table.keyModel
		default:
			return table.pendingKeyModel
		}
	}
	err := t.readRange(ctx, protocol.RangeRequest{KeyColumns: table.keyColumns, IsKeyed: true}, func(rows []entry.Message) (err error) {
		for len(rows) > 0 && err == nil {
			model, count := getModel(rows[0]), 1
			for count < len(rows) && getModel(rows[count]) == model {
				count++
			}
			if model == table.model {
				t.Progress.addRows(table.source.Name, int64(count))
			}
			err, rows = w.sendRows(model, rows[:count]), rows[count:]
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.runStatements("COMMIT")
}

// formatKeyedCopy returns the PL/pgSQL statements that install a keyed copy. They fail with failure.CodeCopyRequired if that needs a full merge.
func (r *Result) formatKeyedCopy(table *stagedTable, destination *target.Table) string {
	refusal := "PERFORM " + target.GetRaiseSQL(failure.New(failure.CodeCopyRequired, "its changed rows cannot be merged by their keys").WithTable(table.source.Name)) + ";"
	merge := target.KeyedMerge{CopyGenerator: table.newGenerator(destination), Rows: table.staging.GetTableName().Quote(), Keys: table.staging.GetPendingTableName().Quote()}
	// With unknown keys, the relay may not have sent the erased rows.
	if table.hasUnknownKeys || !r.isMergeKeyed(table, destination) || !slices.Equal(destination.Key, table.subscriberTable.Key) {
		return refusal
	}
	if table.destination == nil {
		merge.Rows = merge.GetConversionSQL(merge.Rows + " staged")
	}
	return fmt.Sprintf("BEGIN %s IF EXISTS (%s) THEN %s END IF; EXCEPTION WHEN unique_violation OR exclusion_violation THEN %[3]s END;",
		formatExecutions(destination, merge.ListRewindStatements(table.staging.GetKeyTableName().Quote(), r.getMergeOptions(table, true))), merge.GetPendingQuery(), refusal)
}

// IsKeyed reports whether the named table has a keyed copy, which does not show that its other rows are intact.
func (r *Result) IsKeyed(name schema.TableName) bool {
	index, source := r.FindSource(name)
	return source != nil && r.tables[index].isKeyed
}

// GetErasedRowSQL returns the statement that saves rows. It follows GetClaimSQL, and precedes GetKeyChangeSQL.
func (r *Result) GetErasedRowSQL(index int, destination *target.Table, rows entry.ErasedRows) (string, error) {
	table := r.tables[index]
	table.hasKeyChanges = true
	for rowIndex := 0; rows.Action == entry.ErasedKeep && rowIndex < len(rows.Rows); rowIndex++ { // the merge need not save them again
		change := entry.KeyChange{Kind: entry.KeyReplaced}
		for position, name := range rows.ColumnNames {
			change.Columns = append(change.Columns, entry.KeyColumn{Name: name, Old: rows.Rows[rowIndex][position].Text})
		}
		table.replacedKeys.AddChange(destination, change)
	}
	return r.GetRevertSQL(destination, rows)
}

// GetRevertSQL is GetErasedRowSQL for a table that is not copied.
func (r *Result) GetRevertSQL(destination *target.Table, rows entry.ErasedRows) (string, error) {
	statements, err := target.NewCopyGenerator(destination).ListErasedRowStatements(rows, target.Saver{SubscriptionID: int64(r.policy.StoreID)})
	return getBlockSQL(formatExecutions(destination, statements)), err
}
