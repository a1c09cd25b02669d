package copysource

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/stream"
)

// nameSet is a set of targets.
type nameSet map[schema.TableName]bool

func (s nameSet) listNames() []schema.TableName { return slices.Collect(maps.Keys(s)) }

// newAlteredCollector returns a MessageHandler that adds the results of entry.ListAlteredTables, and passes all messages to next.
func (s nameSet) newAlteredCollector(next stream.MessageHandler) stream.MessageHandler {
	names := map[schema.TableID]schema.TableName{}
	return stream.NewMessageFilter(func(message entry.Message) (bool, error) {
		if message.GetKind() == entry.MessageTable {
			table, err := entry.ParseTable(message)
			if err == nil {
				names[table.ID] = table.Name
			}
			return true, err
		}
		altered, err := entry.ListAlteredTables(message, func(id schema.TableID) schema.TableName { return names[id] })
		for _, name := range altered {
			s[name] = true
		}
		return true, err
	}, next)
}

// selection is the tables that a copy at one LSN includes.
type selection struct {
	state   *schema.State
	targets []publication.Target
	// excluded has the names of targets, and those that such tables had since the position. It is nil
	// if the copy includes every table.
	excluded  nameSet
	transient *transientTables
	altered   nameSet // see entry.CopyStart
	// These are the results of the filter for the entries that a held stream skips.
	incompleteTable   schema.TableName
	sliceRemovals     map[pg.OID]publication.SliceRemoval
	intersectedTables []pg.OID
	attachedOIDs      []pg.OID
	omittedLeaves     []entry.RemainingLeaf // attachEarlyPrepares adds those of its entries

	unwrittenOIDs []pg.OID // those of attachedOIDs that have never had a row
}

// copyPlanner finds in the change log which tables a copy includes, and what their staged rows lack. It sends nothing.
type copyPlanner struct {
	*stream.Sender
	copyErrorClassifier
}

func newCopyPlanner(sender *stream.Sender) *copyPlanner {
	return &copyPlanner{Sender: sender, copyErrorClassifier: copyErrorClassifier{log: sender.Log, observeError: sender.ReportCorruption}}
}

// selectTargets returns the tables that a copy at endLSN must include.
func (p *copyPlanner) selectTargets(ctx context.Context, endLSN pg.LSN) (*selection, error) {
	state, err := p.ReadState(ctx, endLSN)
	if err != nil {
		return nil, err
	}
	selected := &selection{state: state, transient: &transientTables{}, altered: nameSet{}}
	if err = p.findExcluded(ctx, endLSN, selected); err != nil {
		return nil, err
	}
	if selected.incompleteTable != (schema.TableName{}) && len(selected.attachedOIDs) > 0 {
		if selected.unwrittenOIDs, err = p.listUnwrittenTables(ctx, selected.attachedOIDs); len(selected.unwrittenOIDs) > 0 {
			err = p.findExcluded(ctx, endLSN, selected)
		}
		if err != nil {
			return nil, err
		}
	}
	excluded := selected.excluded
	targets, err := publication.ResolveSlice(state, p.Publications)
	targets = slices.DeleteFunc(targets, func(target publication.Target) bool { return excluded != nil && !excluded[target.Table.Name] })
	for index := 0; err == nil && index < len(targets); index++ {
		err = targets[index].Check()
	}
	if err != nil {
		return nil, p.newBlockedError(err)
	}
	selected.targets = targets
	return selected, nil
}

func (p *copyPlanner) listUnwrittenTables(ctx context.Context, oids []pg.OID) ([]pg.OID, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	host, err := p.Relay.GetPrimary()
	if err != nil {
		return nil, p.classifyAccessError(err)
	}
	conn, err := host.Connect(ctx, sqlconn.Settings{"lock_timeout": "500ms"})
	if err != nil {
		return nil, p.classifyAccessError(err)
	}
	defer sqlconn.Close(conn)
	oids, err = publisher.ListUnwrittenTables(ctx, conn, oids)
	return oids, p.classifyCopyError(err)
}

// findExcluded sets the fields of selected that follow from the pending copies and the entries that a held stream skips. Those can require further
// copies, and so can the absence of those tables from the start, so the search repeats.
func (p *copyPlanner) findExcluded(ctx context.Context, endLSN pg.LSN, selected *selection) error {
	if p.Position == 0 {
		return nil
	}
	excluded := nameSet{}
	selected.excluded = excluded
	for _, pending := range p.PendingCopies {
		excluded[pending.Table] = true
	}
	for previousCount := 0; p.IsPaused() && len(excluded) > previousCount; {
		previousCount = len(excluded)
		filter, err := p.readSkippedEntries(ctx, endLSN, selected, selected.altered.newAlteredCollector(selected.transient.newCollector()))
		if err != nil {
			return err
		}
		for _, name := range filter.ListAwaitingCopy() {
			excluded[name] = true
		}
		selected.incompleteTable, selected.sliceRemovals = filter.GetIncompleteTable(), filter.GetHeldSliceRemovals()
		selected.intersectedTables, selected.attachedOIDs = filter.ListIntersectedTables(), filter.ListAttachedTables()
		selected.omittedLeaves = filter.ListOmittedLeaves()
	}
	return nil
}

// readSkippedEntries passes to next the contents of the transactions that commit after the position of
// a held stream, without the rows of the copied tables. It returns their filter, which is at endLSN.
func (p *copyPlanner) readSkippedEntries(ctx context.Context, endLSN pg.LSN, selected *selection, next stream.MessageHandler) (*publication.Filter, error) {
	source, err := stream.OpenCursor(ctx, p.GetLogSource(), p.Position)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	filter := publication.NewFilter(p.Publications, p.ViewState(source.Reader.GetState()), selected.excluded.listNames())
	filter.SetSeparateLeaves(p.SeparateLeaves)
	filter.SetCopyState(selected.state, selected.unwrittenOIDs)
	history := p.NewDeliveryHistory(ctx, endLSN)
	if err = filter.SetPendingCopies(p.PendingCopies, p.Position, history.ReadRetainedState); err != nil {
		return nil, err
	}
	contents := stream.NewUnwrapper(stream.NewMessageFilter(func(message entry.Message) (bool, error) {
		return message.GetKind() != entry.MessageCopyRequired, nil
	}, next))
	// The resolver does not keep the LSN of a Prepare entry, so the verdict is noted before it.
	isSkipped := map[pg.LSN]bool{}
	unskipped := stream.NewSelector(func(header *entry.Header) bool { return !isSkipped[header.LSN] }, contents)
	p.ConnectFilter(ctx, filter, unskipped)
	prepareLSNs := map[pg.LSN]pg.LSN{} // of the verdicts that the filter has yet to see
	if p.IsTwoPhase {
		filter.SetHeldDeliveryHistory(history, p.Position, func(commitLSN pg.LSN) pg.LSN {
			defer delete(prepareLSNs, commitLSN)
			return prepareLSNs[commitLSN]
		})
	}
	err = source.ReadUntil(ctx, endLSN, stream.NewSelector(func(header *entry.Header) bool {
		if p.IsTwoPhase && header.Kind == entry.CommitPrepared {
			prepareLSNs[header.LSN] = header.PrepareLSN
		}
		if header.Kind != entry.Heartbeat && (slices.Contains(p.SkippedLSNs, header.LSN) || slices.Contains(p.SkippedLSNs, header.PrepareLSN)) {
			isSkipped[header.LSN] = true
		}
		return true
	}, p.newHeldResolver(ctx, filter, stream.NewFilterHandler(filter, unskipped))))
	return filter, err
}

// newHeldResolver returns the resolver for the entries that a held stream skips. next passes them to filter, which requires
// a copy of the tables whose rows were in a Prepare entry that the log no longer has.
func (p *copyPlanner) newHeldResolver(ctx context.Context, filter *publication.Filter, next stream.MessageHandler) stream.MessageHandler {
	r := stream.BuildResolver(ctx, p.GetLogSource(), next)
	r.CanCopyAnyTable = true
	filter.CanCopyMissingRows = func() bool { return true }
	filter.HasOmittedPrepare = func() bool {
		return p.IsTwoPhase && r.Header.PrepareLSN < p.Position && !slices.Contains(p.PreparedLSNs, r.Header.PrepareLSN)
	}
	return r.ProcessMessages
}

// lacksEntry reports whether the transaction of an entry had not ended when the snapshot was taken.
func lacksEntry(snapshot *protocol.CopySnapshot, header *entry.Header) bool {
	return header.Kind != entry.Heartbeat && (header.EndLSN > snapshot.End.LSN || header.XID >= pg.FirstNormalXID && !snapshot.XIDs.HasEnded(header.XID))
}

// readMissingChanges passes to next the changes to the named targets of state from the commits up to
// endLSN that the snapshot lacks. It can return publication.ErrMissingValue.
func (p *copyPlanner) readMissingChanges(ctx context.Context, snapshot *protocol.CopySnapshot, endLSN pg.LSN,
	state *schema.State, names []schema.TableName, next stream.MessageHandler,
) error {
	filter := publication.NewFixedFilter(p.Publications, state, names)
	filter.EntryReader = p.NewEntryReader(ctx, stream.NewUnwrapper(next))
	return p.filterMissingChanges(ctx, snapshot, endLSN, filter, next)
}

// readMissingKeys is readMissingChanges for a consumer that reads only the replica identity.
func (p *copyPlanner) readMissingKeys(ctx context.Context, snapshot *protocol.CopySnapshot, endLSN pg.LSN,
	state *schema.State, name schema.TableName, next stream.MessageHandler,
) error {
	filter := publication.NewFixedFilter(p.Publications, state, []schema.TableName{name})
	filter.EntryReader = keyReader{p.NewEntryReader(ctx, stream.NewUnwrapper(next))}
	return p.filterMissingChanges(ctx, snapshot, endLSN, filter, next)
}

func (p *copyPlanner) filterMissingChanges(ctx context.Context, snapshot *protocol.CopySnapshot, endLSN pg.LSN, filter *publication.Filter, next stream.MessageHandler) error {
	// The staged rows already have the added columns.
	changes := stream.NewMessageFilter(func(message entry.Message) (bool, error) {
		return message.GetKind() != entry.MessageAddedColumnValue, nil
	}, stream.NewFilterHandler(filter, stream.NewUnwrapper(next)))
	selectMissing := stream.NewSelector(func(header *entry.Header) bool { return lacksEntry(snapshot, header) },
		stream.NewResolver(ctx, p.GetLogSource(), changes))
	return stream.ReadRange(ctx, p.GetLogSource(), snapshot.GetStartLSN(), endLSN, selectMissing)
}
