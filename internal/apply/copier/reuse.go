package copier

import (
	"context"
	"fmt"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// A mapped staging table has the definition of the subscriber's table, which permits a swap, and so any DDL on either
// side restarts it. An unmapped one depends only on the publisher's columns, and follows their changes without a rewrite.
// A table is staged unmapped from minRecurringCount restarts or changes of its columns on.
const minRecurringCount = 2

// The values of store.Staging.Fingerprint for an unmapped staging table.
const (
	fingerprintWithoutKey = 0
	fingerprintWithKey    = 1
)

// getFingerprint includes the key, so that a table without one never has rows that await a refresh.
func (t *stagedTable) getFingerprint() int64 {
	switch {
	case t.destination != nil:
		return t.destination.GetFingerprint() + int64(len(t.keyColumns))
	case t.keyColumns != nil:
		return fingerprintWithKey
	}
	return fingerprintWithoutKey
}

// setDestination takes nil for an unmapped staging table.
func (t *stagedTable) setDestination(destination *target.Table) {
	t.destination = destination
	if destination != nil {
		t.keyColumns = destination.Key
	} else {
		t.keyColumns = target.ListTrackedColumns(t.source, parseDefinition(t.plan), nil)
	}
	if slices.ContainsFunc(t.keyColumns, func(index int) bool { return !slices.Contains(t.plan.IdentityColumns, index) }) {
		t.keyColumns = nil
	}
}

// takeStaging moves the table's staging table out of stored if its rows can be kept.
func (l *loader) takeStaging(table *stagedTable, stored map[schema.TableName]*store.Staging) {
	name := table.source.Name
	staging := stored[name]
	if staging == nil {
		return
	}
	destination := table.destination
	if staging.Fingerprint == fingerprintWithKey || staging.Fingerprint == fingerprintWithoutKey {
		table.setDestination(nil)
	}
	reason := l.findDiscardReason(table, staging)
	if reason == "" {
		table.staging = staging
		delete(stored, name)
		return
	}
	table.restartCount = l.reportRestart(name, reason)
	isRecurring := max(table.restartCount, table.plan.ColumnChangeCount) >= minRecurringCount
	if isRecurring && (reason == alteredReason || reason == redefinedReason) {
		destination = nil
	}
	table.setDestination(destination)
}

const (
	alteredReason   = "its columns changed on the publisher"
	redefinedReason = "its key or its definition on the subscriber changed"
)

// findDiscardReason tells why the rows of staging cannot be kept for table, or returns "".
func (l *loader) findDiscardReason(table *stagedTable, staging *store.Staging) string {
	scanIDs := map[pg.OID]protocol.ScanID{}
	for _, scan := range table.plan.Scans {
		scanIDs[scan.ID.GetRelation()] = scan.ID
	}
	hasOtherFiles := slices.ContainsFunc(staging.ScanIDs, func(id protocol.ScanID) bool {
		current, exists := scanIDs[id.GetRelation()]
		isRemovedPartition := !exists && len(table.plan.Removals) > 0 && id.GetRelation() != table.source.OID && scanIDs[table.source.OID] == 0
		return current != id && !isRemovedPartition
	})
	isIncomplete := slices.ContainsFunc(staging.Ranges, func(blocks protocol.BlockRange) bool { return scanIDs[blocks.ScanID.GetRelation()] != 0 })
	switch {
	case table.plan.DiscardReason != "":
		return table.plan.DiscardReason
	case staging.SnapshotID == 0:
		return "its staging table was emptied by a crash, used by an earlier copy, or included in a publication of the subscriber"
	case hasOtherFiles:
		return "it was truncated or rewritten on the publisher"
	case !slices.Equal(staging.Descriptor, table.plan.Descriptor) && table.listColumnStatements(staging) == nil:
		return alteredReason
	case staging.Fingerprint != table.getFingerprint():
		return redefinedReason
	case table.keyColumns == nil && table.plan.HasChanges && (isIncomplete || l.NeedsNewSnapshot):
		return "the copy was interrupted, and the table has no key by which the rows that changed since could be read again"
	}
	return ""
}

// listColumnStatements returns the statements that give an unmapped staging table the columns of source, or nil if
// there are none that keep its rows. The relay has checked that the columns with equal numbers have the same values.
func (t *stagedTable) listColumnStatements(staging *store.Staging) []string {
	earlier, err := entry.ParseTable(staging.Descriptor)
	if err != nil || t.destination != nil || t.plan.ColumnChangeCount == 0 {
		return nil
	}
	alter := "ALTER TABLE " + staging.GetTableName().Quote()
	// Every name is released before one is assigned.
	releases := []string{"DROP TABLE IF EXISTS " + staging.GetKeyTableName().Quote()}
	var assignments []string
	for _, column := range earlier.Columns {
		if t.source.FindColumnByNumber(column.Number) < 0 {
			releases = append(releases, alter+" DROP COLUMN "+pg.QuoteIdentifier(column.Name))
		}
	}
	for _, column := range t.source.Columns {
		switch index, value := earlier.FindColumnByNumber(column.Number), t.plan.AddedValues[column.Number]; {
		case index < 0 && value == nil:
			return nil
		case index < 0 && value.IsNull:
			assignments = append(assignments, alter+" ADD COLUMN "+target.FormatUnmappedColumn(column))
		case index < 0: // the default also completes the earlier inserts of the Copy entry
			assignments = append(assignments, alter+" ADD COLUMN "+target.FormatUnmappedColumn(column)+" DEFAULT "+pg.QuoteLiteral(string(value.Text)))
		case earlier.Columns[index].Name != column.Name:
			temporaryName := fmt.Sprintf("%s_%d", staging.Name, column.Number)
			releases = append(releases, alter+" RENAME COLUMN "+pg.QuoteIdentifier(earlier.Columns[index].Name)+" TO "+temporaryName)
			assignments = append(assignments, alter+" RENAME COLUMN "+temporaryName+" TO "+pg.QuoteIdentifier(column.Name))
		}
	}
	return append(releases, assignments...)
}

// alterStaging applies listColumnStatements.
func (l *loader) alterStaging(ctx context.Context, table *stagedTable) error {
	l.Preinstaller.invalidateTable(table.staging.Name)
	statements := append([]string{"BEGIN"}, table.listColumnStatements(table.staging)...)
	statements = append(statements, table.staging.SetDescriptor(table.plan.Descriptor), "COMMIT")
	return l.workers.useWorker(ctx, func(w *worker) error { return w.runStatements(statements...) })
}

// PauseError reports that recurring DDL lets the copy of Table end only if the stream does not pass its snapshot.
type PauseError struct{ Table schema.TableName }

func (e *PauseError) Error() string {
	return fmt.Sprintf("the copy of table %s needs a paused stream", e.Table)
}

// requestPause returns a *PauseError or nil.
func (l *loader) requestPause(tables []*stagedTable) error {
	for _, table := range tables {
		if !l.IsPaused && table.plan.IsPauseSufficient && table.restartCount >= minRestartCount {
			return &PauseError{Table: table.source.Name}
		}
	}
	return nil
}
