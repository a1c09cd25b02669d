package copysource

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// snapshotComparison is how the log differs from a snapshot.
type snapshotComparison struct {
	snapshot *protocol.CopySnapshot
	targets  map[schema.TableName]targetHistory
	// written has the tables that a commit which the snapshot lacks, or any prepared transaction, changes.
	written map[pg.OID]*tableWrites
	// incomplete has the tables of which neither the snapshot nor the log has all commits.
	incomplete map[pg.OID]bool
	added      addedValues
	// firstNeededLSN is the highest LSN from which the same comparison can be read. See protocol.LogSummary.
	firstNeededLSN pg.LSN
}

type tableWrites struct {
	insertCount   int64
	mayLackValues bool // mayEnterWithoutValue holds for an Update
}

// targetHistory is the DDL on a target in or after the first commit that a snapshot lacks.
type targetHistory struct {
	// redefinitionLSN is that of the first entry after which the snapshot's rows are of no use, or 0.
	redefinitionLSN pg.LSN
	// visibleLSNs are those of the entries that can change the result of a range, which is read with the current catalog.
	visibleLSNs []pg.LSN
	// removalLSNs are those of the entries that only dropped or detached partitions.
	removalLSNs []pg.LSN
	// columnChangeLSNs are those of publication.ColumnsChanged.
	columnChangeLSNs []pg.LSN
	// original is the target in the snapshot, or nil if it still has the same partitions and columns.
	original *publication.Target
}

// compareSnapshot reads the log from the snapshot's start LSN up to endLSN.
func (p *copyPlanner) compareSnapshot(ctx context.Context, snapshot *protocol.CopySnapshot, endLSN pg.LSN) (*snapshotComparison, error) {
	source, err := stream.OpenCursor(ctx, p.GetLogSource(), snapshot.GetStartLSN())
	if err != nil {
		return nil, err
	}
	defer source.Close()
	filter := publication.NewFilter(p.Publications, p.ViewState(source.Reader.GetState()), nil)
	comparison := &snapshotComparison{
		snapshot: snapshot, targets: map[schema.TableName]targetHistory{}, written: map[pg.OID]*tableWrites{}, incomplete: map[pg.OID]bool{}, added: addedValues{},
		firstNeededLSN: snapshot.GetStartLSN(),
	}
	oids := map[schema.TableID]pg.OID{}
	descriptors := map[schema.TableID]*schema.Table{} // since the last Schema message
	var header entry.Header
	var isMissing, lacksCommit, isNeeded bool
	var lastID schema.TableID
	var lastWrites *tableWrites
	var changes []publication.TargetChange // of the open entry
	loads := tableLoads{}
	observeMessage := func(message entry.Message) (err error) {
		if err = loads.observeMessage(message, header.XID, oids); err != nil {
			return err
		}
		isNeeded = isNeeded || isMissing && header.Kind == entry.Prepare && !isPlainPrepareMessage(message)
		switch message.GetKind() {
		case entry.MessageEnd:
			if isNeeded = isNeeded || lacksCommit || len(comparison.incomplete) > 0; !isNeeded {
				comparison.firstNeededLSN = header.EndLSN
			}
			for index := 0; lacksCommit && index < len(changes); index++ {
				if load := loads[header.XID]; isMissing && load != nil && changes[index].Target != nil && !load.isReplayable(changes[index].Target) {
					changes[index] = publication.TargetChange{Name: changes[index].Name, IsHiddenFromSnapshots: changes[index].Kind != publication.PartitionsRemoved}
				}
				comparison.addChange(changes[index], header.LSN, isMissing)
			}
			if changes = nil; header.Kind != entry.Prepare {
				delete(loads, header.XID)
			}
		case entry.MessageBegin:
			err := entry.ParseBegin(message, &header)
			isMissing = lacksEntry(snapshot, &header)
			lacksCommit = lacksCommit || isMissing && (header.Kind == entry.Commit || header.Kind == entry.CommitPrepared)
			return err
		case entry.MessageTable:
			table, err := entry.ParseTable(message)
			if err == nil {
				oids[table.ID] = table.OID
				descriptors[table.ID] = table.Intern()
			}
			return err
		case entry.MessageAddedColumnValue:
			return comparison.added.addAddedColumnValue(message, descriptors)
		case entry.MessageSchema:
			clear(descriptors)
			changes, err = filter.ListTargetChanges(message)
			return err
		case entry.MessageOmitted:
			omitted, err := entry.ParseOmitted(message)
			if slices.ContainsFunc(omitted.XIDs, func(xid pg.XID) bool { return !snapshot.XIDs.HasEnded(xid) }) {
				comparison.incomplete[omitted.Table] = true
			}
			return err
		case entry.MessageChangedTables:
			if !isMissing || header.PrepareLSN >= snapshot.GetStartLSN() {
				return nil
			}
			tables, err := entry.ParseChangedTables(message)
			for _, oid := range tables {
				comparison.markWritten(oid)
			}
			return err
		case entry.MessageFailure:
			failed, err := entry.ParseFailure(message)
			comparison.markWritten(failed.Table)
			return err
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			if body := message.GetBody(); isMissing && len(body) >= entry.TableIDSize {
				if id := schema.TableID(binary.LittleEndian.Uint64(body)); lastWrites == nil || id != lastID {
					lastID = id
					lastWrites = comparison.markWritten(oids[id])
				}
				if message.GetKind() == entry.MessageInsert {
					lastWrites.insertCount++
				} else if message.GetKind() == entry.MessageUpdate && mayEnterWithoutValue(message) {
					lastWrites.mayLackValues = true
				}
			}
		default:
		}
		return nil
	}
	return comparison, source.ReadUntil(ctx, endLSN, func(messages []byte) error { return entry.ForEachMessage(messages, observeMessage) })
}

// isPlainPrepareMessage reports whether the ChangedTables message of a verdict tells compareSnapshot all about a message of its Prepare entry.
func isPlainPrepareMessage(message entry.Message) bool {
	switch message.GetKind() {
	case entry.MessageBegin, entry.MessageEnd, entry.MessageTable, entry.MessageInsert, entry.MessageDelete:
		return true
	case entry.MessageUpdate:
		return !mayEnterWithoutValue(message)
	default:
		return message.GetKind().IsAnnotation()
	}
}

func (c *snapshotComparison) markWritten(table pg.OID) *tableWrites {
	if c.written[table] == nil {
		c.written[table] = &tableWrites{}
	}
	return c.written[table]
}

// addChange records the DDL of the entry at lsn. isMissing reports that the snapshot lacks that entry itself.
func (c *snapshotComparison) addChange(change publication.TargetChange, lsn pg.LSN, isMissing bool) {
	history := c.targets[change.Name]
	switch {
	case change.Kind == publication.TargetRedefined, change.Kind != publication.PartitionsAdded && !isMissing:
		history.redefinitionLSN = cmp.Or(history.redefinitionLSN, lsn)
	case change.Kind == publication.PartitionsRemoved:
		history.removalLSNs = append(history.removalLSNs, lsn)
	case change.Kind == publication.ColumnsChanged:
		history.columnChangeLSNs = append(history.columnChangeLSNs, lsn)
	}
	if change.Kind == publication.PartitionsRemoved || change.Kind == publication.TargetRedefined && !change.IsHiddenFromSnapshots {
		history.visibleLSNs = append(history.visibleLSNs, lsn)
	}
	if isMissing {
		history.original = cmp.Or(history.original, change.Previous)
	}
	c.targets[change.Name] = history
}

// canAdvance reports whether row changes and the removal of partitions bring the target's rows in the snapshot up to endLSN.
func (c *snapshotComparison) canAdvance(target *publication.Target, endLSN pg.LSN) bool {
	lsn := c.targets[target.Table.Name].redefinitionLSN
	return (lsn == 0 || lsn >= endLSN) && !slices.ContainsFunc(target.Sources, func(source publication.Source) bool { return c.incomplete[source.Table.OID] })
}

// isUnchanged is canAdvance for a target that has kept its partitions and columns from startLSN on, and whose
// ranges no later DDL up to readLSN has affected.
func (c *snapshotComparison) isUnchanged(target *publication.Target, startLSN, endLSN, readLSN pg.LSN) bool {
	hasLSNBelow := func(lsns []pg.LSN, limit pg.LSN) bool {
		return slices.ContainsFunc(lsns, func(lsn pg.LSN) bool { return startLSN <= lsn && lsn < limit })
	}
	history := c.targets[target.Table.Name]
	return c.canAdvance(target, endLSN) && !hasLSNBelow(history.visibleLSNs, max(readLSN, endLSN)) && !hasLSNBelow(history.columnChangeLSNs, endLSN)
}

// hasChanges reports whether a transaction may have changed the target's rows. OID 0 is that of a
// failure of all tables.
func (c *snapshotComparison) hasChanges(target *publication.Target) bool {
	return c.hasChangesOf(target.GetSourceOIDs())
}

func (c *snapshotComparison) hasChangesOf(tables []pg.OID) bool {
	return c.written[0] != nil || slices.ContainsFunc(tables, func(table pg.OID) bool { return c.written[table] != nil })
}

// mayLackValues reports whether a row may have entered the target's filters without a TOAST value.
func (c *snapshotComparison) mayLackValues(target *publication.Target) bool {
	return target.CopyFilters != nil && slices.ContainsFunc(target.Sources, func(source publication.Source) bool {
		return c.written[source.Table.OID] != nil && c.written[source.Table.OID].mayLackValues
	})
}

// countInserts includes the rows that the target's filters reject.
func (c *snapshotComparison) countInserts(target *publication.Target) (count int64) {
	for _, source := range target.Sources {
		if writes := c.written[source.Table.OID]; writes != nil {
			count += writes.insertCount
		}
	}
	return count
}

// stagedRows is what the subscriber has staged of one target.
type stagedRows struct {
	protocol.StagedTable
	// Exactly one of these is set.
	comparison    *snapshotComparison
	discardReason string
}

// isFinished reports whether a Copy entry at endLSN can install the rows. r may be nil.
func (r *stagedRows) isFinished(target *publication.Target, endLSN pg.LSN) bool {
	return r != nil && r.comparison != nil && r.PlanLSN != 0 && r.comparison.isUnchanged(target, r.PlanLSN, endLSN, r.ReadLSN)
}

// describeReuse tells the applier through plan whether and how to bring the rows up to date.
func (r *stagedRows) describeReuse(plan *protocol.TablePlan, target *publication.Target) {
	if plan.DiscardReason = r.discardReason; r.comparison == nil {
		return
	}
	history := r.comparison.targets[target.Table.Name]
	if !r.comparison.canAdvance(target, stream.NoLimit) {
		plan.DiscardReason = "its definition or its publication changed on the publisher"
		plan.IsPauseSufficient = history.redefinitionLSN != 0 && len(history.visibleLSNs) == 0
		return
	}
	plan.HasChanges = r.comparison.hasChanges(target)
	if plan.ColumnChangeCount = len(history.columnChangeLSNs); plan.ColumnChangeCount > 0 {
		plan.AddedValues = r.comparison.added.selectValues(target)
	}
	if len(history.removalLSNs) > 0 {
		change := target.DescribeRemovals(history.original)
		plan.Removals = entry.AppendSchemaChange(nil, []schema.TableChange{change})
		if slices.ContainsFunc(change.Removals, func(removal schema.Removal) bool { return removal.Bound == nil }) {
			plan.DiscardReason = "it lost a partition on the publisher whose rows no condition on the published columns selects"
		}
	}
}

// listPublications returns protocol.CopySnapshot.Publications.
func (p *copyPlanner) listPublications() (names [][]byte) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(p.Publications))) {
		names = append(names, []byte(name))
	}
	return names
}

// findDiscardReason tells why no row that was read in snapshot belongs to the slice at end, or returns "".
// history is that of the publisher at end.
func (p *copyPlanner) findDiscardReason(ctx context.Context, snapshot *protocol.CopySnapshot, end pg.Position, history protocol.History) (string, error) {
	const erasedReason = "a failover or a restore of the publisher may have erased commits that its staged rows contain"
	switch {
	case snapshot.Generation != p.Generation:
		return "the slot was created again", nil
	case !slices.EqualFunc(snapshot.Publications, p.listPublications(), bytes.Equal):
		return "its staged rows are not known to be from the configured publications", nil
	case snapshot.End.SystemID != end.SystemID || snapshot.End.Timeline != end.Timeline || snapshot.End.LSN > end.LSN,
		snapshot.History.BootstrapID != history.BootstrapID:
		return erasedReason, nil
	case snapshot.OldestActiveLSN < p.Log.GetFloor():
		return missingLogReason, nil
	case snapshot.History == history:
		return "", nil
	}
	if anchor, err := p.Log.FindAnchor(ctx, snapshot.End); err != nil || anchor != snapshot.End.Anchor {
		return erasedReason, err
	}
	return "", nil
}

const missingLogReason = "the change log lacks changes since the snapshot of its staged rows"

// compareStaged compares each staged table's snapshot with the log up to end.
func (p *copyPlanner) compareStaged(ctx context.Context, end pg.Position, history protocol.History) (map[schema.TableName]*stagedRows, error) {
	tables := map[schema.TableName]*stagedRows{}
	// Any table can have rows of the last snapshot.
	var lastReason string
	for index, staged := range slices.Backward(p.Staged) {
		reason, err := p.findDiscardReason(ctx, &staged.Snapshot, end, history)
		if index == len(p.Staged)-1 {
			lastReason = reason
		}
		rows := stagedRows{discardReason: cmp.Or(reason, lastReason)}
		if err == nil && rows.discardReason == "" && len(staged.Tables) > 0 {
			rows.comparison, err = p.compareSnapshot(ctx, &staged.Snapshot, end.LSN)
		}
		if _, isGap := errors.AsType[*stream.GapError](err); isGap {
			rows = stagedRows{discardReason: missingLogReason}
		} else if err != nil {
			return nil, err
		}
		for _, table := range staged.Tables {
			rows.StagedTable = table
			tables[table.ToSchema()] = new(rows)
		}
	}
	return tables, nil
}
