package alter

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

// RequireNoOverlap refuses a named table that is a partition or an ancestor of another table of the slice.
func (e *Editor) RequireNoOverlap(names ...schema.TableName) error {
	var overlaps []store.Overlap
	err := e.tx.GetConnection().RunWithTimeout(func(ctx context.Context) (err error) {
		if overlaps, err = e.tx.GetConnection().Store.ListOverlaps(ctx, names); len(overlaps) > 0 && e.Tables.IsTarget == nil {
			e.Tables.IsTarget, err = e.listTargets(ctx, e.Header.EndLSN)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, overlap := range overlaps {
		// The relay's slice lacks the DDL of a prepared transaction. The first change after its verdict repeats the check.
		if e.Header.Kind == entry.Prepare && e.isPartitionAttached(overlap) {
			continue
		}
		if e.Tables.IsTarget[overlap.Ancestor] && e.Tables.IsTarget[overlap.Partition] {
			return overlap.NewError()
		}
	}
	return nil
}

// isPartitionAttached reports whether the entry may have made the partition of overlap a member of its ancestor on the publisher.
func (e *Editor) isPartitionAttached(overlap store.Overlap) bool {
	root := e.schema.tablesByName[overlap.Ancestor]
	return root != nil && root.change.IsPartitioned && e.schema.tablesByName[overlap.Partition] == nil
}

// listTargets returns the tables of the slice at minLSN, or at the position if that is later, as it is for a PREPARE that the relay sends again.
// columnNames is as in protocol.TargetsRequest.
func (e *Editor) listTargets(ctx context.Context, minLSN pg.LSN, columnNames ...[]byte) (map[schema.TableName]bool, error) {
	state, _, err := e.Tables.Store.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	names, err := e.Relay.GetClient().ListTargets(ctx, protocol.TargetsRequest{
		SlotRequest: protocol.SlotRequest{Subscription: e.tx.GetConnection().SubscriptionName}, LSN: max(minLSN, state.Position.LSN), ColumnNames: columnNames,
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

// checkChangedTables is RequireNoOverlap for the tables whose schema the entry has changed.
func (e *Editor) checkChangedTables() error {
	if len(e.schema.tablesByName) == 0 {
		return nil
	}
	return e.tx.RunQueries(func() error { return e.RequireNoOverlap(slices.Collect(maps.Keys(e.schema.tablesByName))...) })
}
