package copysource

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// sendKeyChanges sends a KeyChange for each key that the commits between the position of a held stream and endLSN
// change or reuse in a table with protocol.StagedTable.TrackedColumns. A merge pairs rows by key, so without them it would
// lose the values of subscriber-only columns, or give them to other rows.
//
// The merge itself removes most deleted rows, and much faster. A first pass over the commits therefore finds the reused
// keys, and the tables whose keys cannot be followed. A second sends the changes, if there are any.
func (w *switchWriter) sendKeyChanges(ctx context.Context, selected *selection, endLSN pg.LSN, next stream.MessageHandler) error {
	tracker := newKeyTracker(selected, w.Staged)
	hasUnknownErasures, err := w.sendErasedRows(ctx, selected, next)
	if len(tracker.tables) == 0 || err != nil {
		return err
	}
	history := &relationHistory{oids: map[schema.TableID]pg.OID{}, hasNewRows: map[pg.OID]bool{}, hasOldKeys: map[pg.OID]bool{}, lacksChanges: map[pg.OID]bool{}}
	earlier, err := w.ReadState(ctx, w.Position)
	if err != nil {
		return err
	}
	for _, table := range tracker.tables {
		table.findStoredNames(earlier)
		table.isUnknown = hasUnknownErasures[table.target.Table.OID]
		table.storesSlice = table.target.WereRowsPublished(earlier, w.Publications)
	}
	var slice *sliceHistory
	visitChanges := func(visit func(entry.KeyChange) error) error {
		slice = newSliceHistory(w.Publications, tracker.tables, earlier)
		tracker.visit, tracker.writtenKeys = visit, map[uint64]struct{}{}
		filter := publication.NewFixedFilter(w.Publications, selected.state, slices.Collect(maps.Keys(tracker.tables)))
		filter.TracksRows = true
		filter.ReportRejectedChanges(earlier) // the subscriber still stores the rows of that time
		filter.OnFilterCrossing = tracker.observeFilterCrossing
		filtered := stream.NewFilterHandler(filter, func(messages []byte) error { return entry.ForEachMessage(messages, tracker.observeMessage) })
		filtered = newDeliveredRemover(publication.NewFilter(w.Publications, earlier, selected.excluded.listNames()), filtered)
		resolved := w.newHeldResolver(ctx, filter, filtered)
		observed := stream.NewMessageFilter(slice.observeMessage, stream.NewMessageFilter(history.observeMessage, resolved))
		return stream.ReadRange(ctx, w.GetLogSource(), w.Position, endLSN, observed)
	}
	hasChanges := false
	if err := visitChanges(func(entry.KeyChange) error { hasChanges = true; return nil }); err != nil {
		return err
	}
	hasRewrittenKey := func(oid pg.OID) bool {
		before, after := earlier.Relations.Get(oid), selected.state.Relations.Get(oid)
		hasNewRows, isRewritten := history.hasNewRows[oid]
		return isRewritten && !hasSameKeyIndex(before, after) && (hasNewRows || !hasZoneConversion(before.Table, after.Table))
	}
	for _, target := range selected.targets {
		name := target.Table.Name
		hasUnknownKeys := func(oid pg.OID) bool {
			return hasRewrittenKey(oid) || history.lacksChanges[oid] || tracker.hasFailedChange[target.Table.OID] && history.hasOldKeys[oid] ||
				tracker.tables[name].unboundedRemovalLSN != 0 && history.hasNewRows[oid] // its inserts are not new rows
		}
		switch table := tracker.tables[name]; {
		case err != nil || table == nil:
		case slice.isRecreated(&target):
			delete(tracker.tables, name)
			err = next(entry.AppendKeyChange(nil, entry.KeyChange{Table: name, Kind: entry.KeyRecreated}))
		case table.isUnknown || slice.hasAmbiguousReentry(table) || slices.ContainsFunc(target.GetSourceOIDs(), hasUnknownKeys):
			// The operator may set the keys manually, so none of its other changes is repeated.
			delete(tracker.tables, name)
			err = next(entry.AppendKeyChange(nil, entry.KeyChange{Table: name, Kind: entry.KeyUnknown}))
		}
	}
	if err != nil || !hasChanges && tracker.reusedKeys.isEmpty() {
		return err
	}
	return visitChanges(func(change entry.KeyChange) error { return next(entry.AppendKeyChange(nil, change)) })
}

// relationHistory is what the unfiltered log shows of each relation.
type relationHistory struct {
	oids         map[schema.TableID]pg.OID
	hasNewRows   map[pg.OID]bool // has a key for each rewritten relation
	hasOldKeys   map[pg.OID]bool // a change has an old tuple, so it may have released a key
	lacksChanges map[pg.OID]bool // it was unlogged within one transaction, or the decoder has discarded rows
}

// observeMessage selects every message for NewMessageFilter.
func (h *relationHistory) observeMessage(message entry.Message) (bool, error) {
	switch message.GetKind() {
	case entry.MessageTable:
		table, err := entry.ParseTable(message)
		if err == nil {
			h.oids[table.ID] = table.OID
		}
		return true, err
	case entry.MessageUpdate, entry.MessageDelete:
		row, err := entry.ParseRow(message)
		if len(row.Old) > 0 {
			h.hasOldKeys[h.oids[row.Table]] = true
		}
		return true, err
	case entry.MessageSchema:
		change, err := entry.ParseSchema(message)
		for index := 0; err == nil && index < len(change.Discarded); index++ {
			h.lacksChanges[change.Discarded[index]] = true
		}
		for index := 0; err == nil && index < len(change.Rewritten); index++ {
			oid := change.Rewritten[index]
			h.lacksChanges[oid] = h.lacksChanges[oid] || slices.Contains(change.Relogged, oid) && !slices.Contains(change.Created, oid)
			h.hasNewRows[oid] = h.hasNewRows[oid] || slices.ContainsFunc(change.TableRewrites, func(tableRewrite schema.TableRewrite) bool { return tableRewrite.Table == oid })
		}
		return true, err
	default:
		return true, nil
	}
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
