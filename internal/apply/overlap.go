package apply

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// No two tables of a slice may share rows on the subscriber. The applier checks a table at its first change in a session
// and after local DDL, at the end of an entry that changes its schema, and before it installs a copy.

// requireNoOverlap refuses a named table that is a partition or an ancestor of another table of the slice.
func (w *entryWriter) requireNoOverlap(names ...schema.TableName) error {
	var overlaps []store.Overlap
	err := w.runWithTimeout(func(ctx context.Context) (err error) {
		if overlaps, err = w.store.ListOverlaps(ctx, names); len(overlaps) > 0 && w.tables.isTarget == nil {
			w.tables.isTarget, err = w.listTargets(ctx, w.header.EndLSN)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, overlap := range overlaps {
		// The relay's slice lacks the DDL of a prepared transaction. The first change after its verdict repeats the check.
		if w.header.Kind == entry.Prepare && w.isPartitionAttached(overlap) {
			continue
		}
		if w.tables.isTarget[overlap.Ancestor] && w.tables.isTarget[overlap.Partition] {
			return overlap.NewError()
		}
	}
	return nil
}

// isPartitionAttached reports whether the entry may have made the partition of overlap a member of its ancestor on the publisher.
func (w *entryWriter) isPartitionAttached(overlap store.Overlap) bool {
	root := w.schema.tablesByName[overlap.Ancestor]
	return root != nil && root.change.IsPartitioned && w.schema.tablesByName[overlap.Partition] == nil
}

// listTargets returns the tables of the slice at minLSN, or at the position if that is later, as it is for a PREPARE that the relay sends again.
// columnNames is as in protocol.TargetsRequest.
func (w *entryWriter) listTargets(ctx context.Context, minLSN pg.LSN, columnNames ...[]byte) (map[schema.TableName]bool, error) {
	state, _, err := w.tables.store.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	names, err := w.relay.getClient().ListTargets(ctx, protocol.TargetsRequest{
		SlotRequest: protocol.SlotRequest{Subscription: w.subscriptionName}, LSN: max(minLSN, state.Position.LSN), ColumnNames: columnNames,
	})
	if err != nil {
		return nil, err
	}
	isTarget := make(map[schema.TableName]bool, len(names))
	for _, name := range names {
		isTarget[name.ToSchema()] = true
	}
	return isTarget, nil
}

// checkChangedTables is requireNoOverlap for the tables whose schema the entry has changed.
func (w *entryWriter) checkChangedTables() error {
	if len(w.schema.tablesByName) == 0 {
		return nil
	}
	return w.queryTransaction(func() error { return w.requireNoOverlap(slices.Collect(maps.Keys(w.schema.tablesByName))...) })
}
