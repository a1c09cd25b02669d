package stream

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// nameSet is a set of targets.
type nameSet map[schema.TableName]bool

func (s nameSet) listNames() []schema.TableName { return slices.Collect(maps.Keys(s)) }

// selection is the tables that a copy at one LSN includes.
type selection struct {
	state   *schema.State
	targets []publication.Table
	// excluded has the names of targets, and those that such tables had since the position. It is nil
	// if the copy includes every table.
	excluded nameSet
}

// selectTargets returns the tables that a copy at endLSN must include.
func (o *Options) selectTargets(ctx context.Context, endLSN pg.LSN) (*selection, error) {
	state, err := readState(ctx, o.Log, endLSN)
	if err != nil {
		return nil, err
	}
	excluded, err := o.listExcluded(ctx, endLSN)
	if err != nil {
		return nil, err
	}
	targets, err := publication.ResolveSlice(state, o.Publications)
	targets = slices.DeleteFunc(targets, func(target publication.Table) bool { return excluded != nil && !excluded[target.Table.Name] })
	for index := 0; err == nil && index < len(targets); index++ {
		err = targets[index].Check()
	}
	if err != nil {
		return nil, o.newBlockedError(err)
	}
	return &selection{state: state, targets: targets, excluded: excluded}, nil
}

// listExcluded returns selection.excluded. The entries that a held stream skips can require further
// copies, and so can the absence of those tables from the start, so the search repeats.
func (o *Options) listExcluded(ctx context.Context, endLSN pg.LSN) (nameSet, error) {
	if o.Position == 0 {
		return nil, nil
	}
	excluded := nameSet{}
	for _, pending := range o.PendingCopies {
		excluded[pending.Table] = true
	}
	for previousCount := 0; o.IsHeld() && len(excluded) > previousCount; {
		previousCount = len(excluded)
		required, err := o.readSkippedEntries(ctx, endLSN, excluded, func([]byte) error { return nil })
		// The log may no longer have the Prepare entry of a verdict, which only a copy of all tables replaces.
		if unreadable, isUnreadable := errors.AsType[*ReadError](err); isUnreadable && unreadable.LSN < o.Position {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for _, name := range required {
			excluded[name] = true
		}
	}
	return excluded, nil
}

// readSkippedEntries passes to next the contents of the transactions that commit after the position of
// a held stream, without the rows of the excluded tables. It returns the tables that await a copy at endLSN.
func (o *Options) readSkippedEntries(ctx context.Context, endLSN pg.LSN, excluded nameSet, next stage) ([]schema.TableName, error) {
	source, err := openCursor(ctx, o.getLogSource(), o.Position)
	if err != nil {
		return nil, err
	}
	defer source.close()
	filter := publication.NewFilter(o.Publications, source.reader.GetState(), excluded.listNames())
	contents := newUnwrapper(newMessageFilter(func(message entry.Message) (bool, error) {
		return message.GetKind() != entry.MessageCopyRequired, nil
	}, next))
	// The resolver does not keep the LSN of a Prepare entry, so the verdict is noted before it.
	isSkipped := map[pg.LSN]bool{}
	unskipped := newSelector(func(header *entry.Header) bool { return !isSkipped[header.LSN] }, contents)
	err = source.readUntil(ctx, endLSN, newSelector(func(header *entry.Header) bool {
		if header.Kind != entry.Heartbeat && (slices.Contains(o.SkippedLSNs, header.LSN) || slices.Contains(o.SkippedLSNs, header.PrepareLSN)) {
			isSkipped[header.LSN] = true
		}
		return true
	}, newResolver(ctx, o.getLogSource(), newFilterStage(filter, unskipped))))
	return filter.ListAwaitingCopy(), err
}

// snapshotComparison is how the log differs from a snapshot.
type snapshotComparison struct {
	snapshot *protocol.CopySnapshot
	// redefined has the targets whose rows in the snapshot cannot be brought forward by row changes: their
	// definition changed in or after a commit that the snapshot lacks.
	redefined nameSet
	// written has the tables that such a commit, or any prepared transaction, changes.
	written map[pg.OID]bool
	// incomplete has the tables of which neither the snapshot nor the log has all commits.
	incomplete map[pg.OID]bool
}

// compareSnapshot reads the log from the snapshot's oldest active LSN up to endLSN.
func (o *Options) compareSnapshot(ctx context.Context, snapshot *protocol.CopySnapshot, endLSN pg.LSN) (*snapshotComparison, error) {
	source, err := openCursor(ctx, o.getLogSource(), snapshot.OldestActiveLSN)
	if err != nil {
		return nil, err
	}
	defer source.close()
	filter := publication.NewFilter(o.Publications, source.reader.GetState(), nil)
	comparison := &snapshotComparison{snapshot: snapshot, redefined: nameSet{}, written: map[pg.OID]bool{}, incomplete: map[pg.OID]bool{}}
	oids := map[schema.TableID]pg.OID{}
	var header entry.Header
	var isMissing, lacksCommit bool
	observeMessage := func(message entry.Message) error {
		switch message.GetKind() {
		case entry.MessageBegin:
			err := entry.ParseBegin(message, &header)
			isMissing = lacksEntry(snapshot, &header)
			lacksCommit = lacksCommit || isMissing && (header.Kind == entry.Commit || header.Kind == entry.CommitPrepared)
			return err
		case entry.MessageTable:
			table, err := entry.ParseTable(message)
			if err == nil {
				oids[table.ID] = table.OID
			}
			return err
		case entry.MessageSchema:
			names, err := filter.ListChangedTargets(message)
			for _, name := range names {
				comparison.redefined[name] = lacksCommit
			}
			return err
		case entry.MessageOmitted:
			omitted, err := entry.ParseOmitted(message)
			if slices.ContainsFunc(omitted.XIDs, func(xid pg.XID) bool { return !snapshot.XIDs.HasEnded(xid) }) {
				comparison.incomplete[omitted.Table] = true
			}
			return err
		case entry.MessageFailure:
			failed, err := entry.ParseFailure(message)
			comparison.written[failed.Table] = true
			return err
		case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
			if body := message.GetBody(); isMissing && len(body) >= entry.TableIDSize {
				comparison.written[oids[schema.TableID(binary.LittleEndian.Uint64(body))]] = true
			}
		default:
		}
		return nil
	}
	return comparison, source.readUntil(ctx, endLSN, func(messages []byte) error { return entry.ForEachMessage(messages, observeMessage) })
}

// canAdvance reports whether the log can bring the target's rows in the snapshot up to date.
func (c *snapshotComparison) canAdvance(target *publication.Table) bool {
	return c != nil && !c.redefined[target.Table.Name] &&
		!slices.ContainsFunc(target.Sources, func(source publication.Source) bool { return c.incomplete[source.Table.OID] })
}

// hasChanges reports whether a transaction may have changed the target's rows. OID 0 is that of a
// failure of all tables.
func (c *snapshotComparison) hasChanges(target *publication.Table) bool {
	return c.written[0] || slices.ContainsFunc(target.Sources, func(source publication.Source) bool { return c.written[source.Table.OID] })
}

// lacksEntry reports whether the transaction of an entry had not ended when the snapshot was taken.
func lacksEntry(snapshot *protocol.CopySnapshot, header *entry.Header) bool {
	return header.Kind != entry.Heartbeat && (header.EndLSN > snapshot.End.LSN || !snapshot.XIDs.HasEnded(header.XID))
}

// readMissingChanges passes to next the changes to the named targets of state from the commits up to
// endLSN that the snapshot lacks.
func (o *Options) readMissingChanges(ctx context.Context, snapshot *protocol.CopySnapshot, endLSN pg.LSN,
	state *schema.State, names []schema.TableName, next stage,
) error {
	filter := publication.NewFixedFilter(o.Publications, state, names)
	selectMissing := newSelector(func(header *entry.Header) bool { return lacksEntry(snapshot, header) },
		newResolver(ctx, o.getLogSource(), newFilterStage(filter, newUnwrapper(next))))
	return readRange(ctx, o.getLogSource(), snapshot.OldestActiveLSN, endLSN, selectMissing)
}

// compareStaged returns the comparison up to end for each staged table whose snapshot belongs to this log.
func (o *Options) compareStaged(ctx context.Context, end pg.Position) (map[schema.TableName]*snapshotComparison, error) {
	comparisons := map[schema.TableName]*snapshotComparison{}
	for _, staged := range o.Staged {
		snapshot := &staged.Snapshot
		// A snapshot of another timeline may contain commits that a failover has erased.
		if len(staged.Tables) == 0 || snapshot.Generation != o.Generation || snapshot.End.SystemID != end.SystemID ||
			snapshot.End.Timeline != end.Timeline || snapshot.End.LSN > end.LSN || snapshot.OldestActiveLSN < o.Log.GetFloor() {
			continue
		}
		anchor, err := o.Log.FindAnchor(ctx, snapshot.End)
		if err != nil {
			return nil, err
		}
		if anchor != snapshot.End.Anchor && max(anchor.LSN, snapshot.End.Anchor.LSN) > snapshot.OldestActiveLSN {
			continue
		}
		comparison, err := o.compareSnapshot(ctx, snapshot, end.LSN)
		if _, isGap := errors.AsType[*GapError](err); isGap {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, name := range staged.Tables {
			comparisons[name.ToSchema()] = comparison
		}
	}
	return comparisons, nil
}
