package alter

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// A PREPARE that the relay sends again must have the rows that it had before. This file records the copies and the
// slice removals of tables from which the relay derives those; see protocol.TablePosition.

// recordSliceRemovals disregards a table whose changes the stream omits, or whose rows an operator has given up.
func (e *Editor) recordSliceRemovals(changes []*schema.TableChange) error {
	if e.Header.Kind == entry.Prepare || e.Sequencer.GetSettings().Generation == 0 {
		return nil
	}
	getPosition := sync.OnceValues(func() (lsn pg.LSN, hasUnresolvedPrepare bool) {
		state := e.Sequencer.GetState()
		return state.Position.LSN, state.GetRestartLSN(e.Sequencer.ListAdopted()) < state.Position.LSN
	})
	for _, change := range changes {
		if !change.EndsRowDelivery() {
			continue
		}
		e.tx.GetConnection().IsDeparted[change.GetTableOID()] = true
		var storedLSN pg.LSN
		isOmitted := false
		for _, pending := range e.Sequencer.GetSettings().CopyTables {
			if pending.Table == cmp.Or(change.Before, change.After).Table.Name {
				storedLSN, isOmitted = pending.LSN, pending.Mode != entry.CopyModeWiden || pending.LSN == 0 || pending.IsRequested
			}
		}
		if isOmitted || e.Header.Kind == entry.Copy { // see entry.CopyStart.Departures
			continue
		}
		if lsn, hasUnresolvedPrepare := getPosition(); hasUnresolvedPrepare {
			e.tx.GetConnection().MayGetPreparedRows[change.GetTableOID()] = true
			if err := e.tx.GetConnection().Store.RecordSliceRemoval(e.tx.GetConnection().SessionContext, entry.SliceRemoval{Table: change.GetTableOID(), LSN: lsn, StoredLSN: storedLSN}); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayGetRowsThroughRoot reports whether a partition of parent has left the slice with a root through which a prepared transaction can still write it.
// table is the subscriber's counterpart of parent.
func (e partitionEditor) mayGetRowsThroughRoot(parent *parentTable, table, partition *ddl.Table) (bool, error) {
	described := parent.change.Parent
	hasDeparted := func(oid pg.OID) bool { return e.MayGetPreparedRows[oid] }
	if described.IsPublished || partition.Ownership.State != store.ObjectRetired || e.schema.messageTables[partition.Name] ||
		!hasDeparted(parent.change.GetTableOID()) && !slices.ContainsFunc(described.AncestorOIDs, hasDeparted) {
		return false, nil
	}
	if !e.hasReceivedEarlierPrepares() || table.PartitionStrategy == 0 {
		return true, nil
	}
	if parent.hasNoPreparedRows == nil {
		hasNoRows, err := e.Store.ArePreparedOutsideTree(e.SessionContext, e.listUnresolved(), table.OID)
		if err != nil {
			return true, err
		}
		parent.hasNoPreparedRows = &hasNoRows
	}
	return !*parent.hasNoPreparedRows, nil
}

// hasReceivedEarlierPrepares reports whether each PREPARE before a slice removal is below the position, and the stream has omitted none of
// its tables. For a Copy entry, the stream must have been held at the entry of its slice removals.
func (e *ddlRunner) hasReceivedEarlierPrepares() bool {
	settings := e.getSettings()
	if !settings.IsTwoPhase || e.header.Kind != entry.Commit && e.header.Kind != entry.Copy {
		return false
	}
	return !slices.ContainsFunc(settings.CopyTables, func(pending entry.PendingCopy) bool {
		return pending.Mode != entry.CopyModePause || slices.ContainsFunc(e.sliceRemovals, func(sliceRemoval entry.SliceRemoval) bool { return sliceRemoval.LSN != pending.LSN })
	})
}

// ResolveRetiredName returns a descriptor with the present name of its table, which earlier DDL of a Copy entry can have retired and renamed.
func (e *Editor) ResolveRetiredName(ctx context.Context, source *schema.Table) (*schema.Table, error) {
	changed := e.schema.changedTables[source.OID]
	if changed != nil && changed.awaitsFirstCopy && slices.Contains(e.Copy.IntersectedTables, source.OID) { // see reuseTable
		return nil, e.tx.RequireCopy(entry.CopyRequired{Table: source.Name, Reason: "its canceled copy was to replace the rows of another table"})
	}
	if e.Header.Kind != entry.Copy || !e.tx.GetConnection().IsDeparted[source.OID] || !e.tx.GetConnection().MayGetPreparedRows[source.OID] {
		return source, nil
	}
	name, err := e.tx.GetConnection().Store.FindRetiredName(ctx, source.OID)
	if name != (schema.TableName{}) && name != source.Name {
		source = new(*source)
		source.Name = name
	} else if successor := e.schema.tablesByName[source.Name]; err == nil && successor != nil && successor.change.GetTableOID() != source.OID {
		err = failure.New(failure.CodeCopyRequired, "a prepared transaction has rows of the former table of that name, which has left the publication; "+
			"a resync continues without them").WithTable(source.Name)
	}
	return source, err
}
