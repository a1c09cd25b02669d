package stream

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// sendKeyChanges sends a KeyChange for each key that the commits between the position of a held stream and endLSN
// change in a table with protocol.StagedTable.TrackedColumns. A merge pairs rows by key, so without them it would
// lose the values of subscriber-only columns, or give them to other rows.
func (o *Options) sendKeyChanges(ctx context.Context, selected *selection, endLSN pg.LSN, next stage) error {
	tracker := &keyTracker{state: selected.state, columnNames: map[schema.TableName][][]byte{}, tables: map[schema.TableID]*schema.Table{}, next: next}
	var names []schema.TableName
	for _, staged := range o.Staged {
		for _, table := range staged.Tables {
			if len(table.TrackedColumns) > 0 {
				tracker.columnNames[table.ToSchema()] = table.TrackedColumns
				names = append(names, table.ToSchema())
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	isRefilled := map[pg.OID]bool{} // has a key for each rewritten relation
	observeRewrites := func(message entry.Message) (bool, error) {
		if message.GetKind() != entry.MessageSchema {
			return true, nil
		}
		change, err := entry.ParseSchema(message)
		for index := 0; err == nil && index < len(change.Rewritten); index++ {
			oid := change.Rewritten[index]
			isRefilled[oid] = isRefilled[oid] || slices.ContainsFunc(change.Refills, func(refill schema.Refill) bool { return refill.Table == oid })
		}
		return true, err
	}
	filtered := newFilterStage(publication.NewFixedFilter(o.Publications, selected.state, names),
		func(messages []byte) error { return entry.ForEachMessage(messages, tracker.observeMessage) })
	if err := readRange(ctx, o.getLogSource(), o.Position, endLSN, newMessageFilter(observeRewrites, newResolver(ctx, o.getLogSource(), filtered))); err != nil {
		return err
	}
	earlier, err := readState(ctx, o.Log, o.Position)
	for _, target := range selected.targets {
		if err == nil && tracker.columnNames[target.Table.Name] != nil && slices.ContainsFunc(target.GetSourceOIDs(), func(oid pg.OID) bool {
			before, after := earlier.Relations.Get(oid), selected.state.Relations.Get(oid)
			hasNewRows, isRewritten := isRefilled[oid]
			return isRewritten && !hasSameKeyIndex(before, after) && (hasNewRows || !hasZoneConversion(before.Table, after.Table))
		}) {
			err = next(entry.AppendKeyChange(nil, entry.KeyChange{Table: target.Table.Name}))
		}
	}
	return err
}

// hasSameKeyIndex reports whether no DDL has converted a key column between two versions of a relation.
func hasSameKeyIndex(earlier, later schema.Relation) bool {
	if earlier.Table == nil || earlier.Definition == nil || later.Definition == nil {
		return earlier.Table == nil
	}
	property := schema.IndexPrimary
	if slices.ContainsFunc(later.Definition.Indexes, func(index schema.Index) bool { return index.Has(schema.IndexIdentity) }) {
		property = schema.IndexIdentity
	}
	return slices.ContainsFunc(later.Definition.Indexes, func(key schema.Index) bool {
		return key.Has(property) && key.OID != 0 && slices.ContainsFunc(earlier.Definition.Indexes, func(index schema.Index) bool { return index.OID == key.OID })
	})
}

// hasZoneConversion reports whether a key column has changed between timestamp and timestamptz. Under UTC that keeps
// the stored values, and the applier has the subscriber's converted before it keeps any row by them.
func hasZoneConversion(earlier, later *schema.Table) bool {
	return slices.ContainsFunc(later.Columns, func(column schema.Column) bool {
		index := earlier.FindColumnByNumber(column.Number)
		if !column.IsKey || index < 0 {
			return false
		}
		before, after := earlier.Columns[index].Type.GetBaseType().OID, column.Type.GetBaseType().OID
		return min(before, after) == datum.TimestampOID && max(before, after) == datum.TimestamptzOID
	})
}

// keyTracker converts the updates of a filtered stream to KeyChange messages.
type keyTracker struct {
	state       *schema.State
	columnNames map[schema.TableName][][]byte
	tables      map[schema.TableID]*schema.Table
	next        stage
}

func (t *keyTracker) observeMessage(message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageTable:
		table, err := entry.ParseTable(message)
		if err == nil {
			t.tables[table.ID] = table
		}
		return err
	case entry.MessageUpdate:
		row, err := entry.ParseRow(message)
		if err != nil || len(row.Old) == 0 {
			return err
		}
		return t.observeUpdate(t.tables[row.Table], row)
	default:
		return nil
	}
}

func (t *keyTracker) observeUpdate(table *schema.Table, row entry.Row) error {
	oldValues, newValues := make([]entry.Value, len(table.Columns)), make([]entry.Value, len(table.Columns))
	if err := errors.Join(row.Old.Split(oldValues), row.New.Split(newValues)); err != nil {
		return err
	}
	change := entry.KeyChange{Table: table.Name}
	hasChanged := false
	// A key that is unique only in its partition, or only at the commit, does not identify the row.
	definition := t.state.Relations.Get(table.OID).Definition
	isKnown := table.Bound == nil && (definition == nil || table.Identity == schema.IdentityKey ||
		!slices.ContainsFunc(definition.Indexes, func(index schema.Index) bool {
			return index.Has(schema.IndexPrimary) && index.Has(schema.IndexDeferrable)
		}))
	for _, name := range t.columnNames[table.Name] {
		index := table.FindColumn(string(name))
		if index < 0 || oldValues[index].IsNull() || oldValues[index].IsUnchanged() || newValues[index].IsNull() {
			isKnown = false
			continue
		}
		if newValues[index].IsUnchanged() {
			newValues[index] = oldValues[index]
		}
		hasChanged = hasChanged || !bytes.Equal(oldValues[index], newValues[index])
		oldText, oldErr := datum.AppendText(nil, table.Columns[index].Type, oldValues[index].GetData())
		newText, newErr := datum.AppendText(nil, table.Columns[index].Type, newValues[index].GetData())
		isKnown = isKnown && oldErr == nil && newErr == nil
		change.Columns = append(change.Columns, entry.KeyColumn{Name: string(name), Old: string(oldText), New: string(newText)})
	}
	if !hasChanged {
		return nil
	}
	if !isKnown {
		change.Columns = nil
	}
	return t.next(entry.AppendKeyChange(nil, change))
}
