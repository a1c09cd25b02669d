package copier

import (
	"fmt"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// This file has the part of the Copy entry in the algorithm of pendingkeys.go.

// describePause returns the part of the Copy entry's work that grows with the size of a table, or "". It follows the last pass.
func (r *Result) describePause() (table schema.TableName, reason string) {
	for _, table := range r.tables {
		switch preinstalled := r.preinstaller.findTable(table.staging.Name); {
		case preinstalled == nil && table.fullMergeReason != "":
			return table.source.Name, "it is written in full, because " + table.fullMergeReason
		case preinstalled != nil && preinstalled.pendingKeyCount > 0:
			return table.source.Name, fmt.Sprintf("%d of its rows differ", preinstalled.pendingKeyCount)
		}
	}
	return table, ""
}

// IsAdded reports whether the transaction of the Copy entry already has all staged rows of a table, which then receives the entry's changes itself.
func (r *Result) IsAdded(index int) bool { return r.tables[index].isAdded() }

// HasAddedTable reports whether IsAdded holds for any table.
func (r *Result) HasAddedTable() bool {
	return slices.ContainsFunc(r.tables, (*stagedTable).isAdded)
}

func (t *stagedTable) isAdded() bool { return t.preinstalled != nil && t.preinstalled.isAdded }

// KeyRecorder converts the changes that a Copy entry writes to one staging table into pending keys.
type KeyRecorder struct {
	// Table receives the results of ListKeys.
	Table   *target.Table
	table   *stagedTable
	columns []int
	values  []entry.Value
}

// NewKeyRecorder returns nil unless source is a descriptor of a table with pending keys.
func (r *Result) NewKeyRecorder(source *schema.Table) *KeyRecorder {
	index, copied := r.FindSource(source.Name)
	if copied == nil || r.tables[index].preinstalled == nil || r.tables[index].isAdded() {
		return nil
	}
	table := r.tables[index]
	recorder := &KeyRecorder{Table: table.preinstalled.pendingModel, table: table, values: make([]entry.Value, len(source.Columns))}
	for _, column := range table.keyColumns {
		recorder.columns = append(recorder.columns, source.FindColumn(copied.Columns[column].Name))
	}
	return recorder
}

// RecordTruncation makes every key pending.
func (k *KeyRecorder) RecordTruncation() { k.table.needsFullMerge = true }

// ListKeys returns the old and the new key of a change. If the change lacks one, every key becomes pending.
func (k *KeyRecorder) ListKeys(row entry.Row) (keys []entry.Tuple, err error) {
	for _, tuple := range [...]entry.Tuple{row.Old, row.New} {
		if len(tuple) == 0 {
			continue
		}
		if err = tuple.Split(k.values); err != nil {
			return nil, err
		}
		var key entry.Tuple
		for _, index := range k.columns {
			if index < 0 || k.values[index].IsUnchanged() || k.values[index].IsNull() {
				k.table.needsFullMerge = true
				return nil, nil
			}
			key = append(key, k.values[index]...)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// formatKeyedInstallation returns the PL/pgSQL statements that merge the pending keys of a table. They run fullInstallation where that is faster or necessary.
func (r *Result) formatKeyedInstallation(table *stagedTable, destination *target.Table, fullInstallation string) string {
	preinstalled := table.preinstalled
	merge := preinstalled.merge
	merge.CopyGenerator = table.newGenerator(destination)
	if preinstalled.hasOwnRows { // the full merge would save those that are outdated
		fullInstallation = formatExecutions(destination, merge.ListOwnRowDeletions(table.needsFullMerge)) + fullInstallation
	}
	isLarge := preinstalled.pendingKeyCount >= minLargeRowCount
	if table.needsFullMerge || isLarge && preinstalled.pendingKeyCount*lookupCostFactor > preinstalled.stagedRowCount || !r.isMergeKeyed(table, destination) {
		return fullInstallation
	}
	// The first reduction usually leaves nothing to merge.
	body := fmt.Sprintf("%s IF EXISTS (%s) THEN %s IF EXISTS (%[2]s) THEN RAISE unique_violation; END IF; END IF;",
		formatExecutions(destination, merge.ListReductionStatements(preinstalled.hasOwnRows)), merge.GetPendingQuery(),
		formatExecutions(destination, merge.ListKeyedMergeStatements(r.getMergeOptions(table, true))))
	return store.FormatExceptionBlock(body, "unique_violation OR exclusion_violation", fullInstallation)
}

// IsPreinstalled reports whether Load has done a part of the Copy entry's work beside the stream.
func (r *Result) IsPreinstalled() bool { return r.preinstallation != nil }
