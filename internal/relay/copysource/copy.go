package copysource

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// maxEarlyPrepareSize limits the sum of entry.UnresolvedPrepare.Messages.
const maxEarlyPrepareSize = 8 << 20

// switchWriter performs step 4.
type switchWriter struct {
	*copyPlanner
	resources *CopyResources
}

// RunSwitch is stream.Run for a request with staged tables. Its last entry is the Copy entry.
func RunSwitch(ctx context.Context, sender stream.Sender, resources *CopyResources) error {
	if err := (&switchWriter{newCopyPlanner(&sender), resources}).writeSwitch(ctx); err != nil {
		sender.ReportCorruption(err)
		return err
	}
	<-ctx.Done() // the applier disconnects once it has committed the copy
	return ctx.Err()
}

// writeSwitch sends the entries up to the Copy entry. The last element of Staged has the latest snapshot.
func (w *switchWriter) writeSwitch(ctx context.Context) error {
	latest := &w.Staged[len(w.Staged)-1].Snapshot
	present, history, err := w.readPresentPosition(ctx)
	if err != nil {
		return w.classifyAccessError(err)
	}
	if reason, err := w.findDiscardReason(ctx, latest, present, history); err != nil {
		return w.classifyCopyError(err)
	} else if reason != "" {
		return protocol.NewError(protocol.CodeCopyOutdated, "%s", reason)
	}
	staged, err := w.compareStaged(ctx, present, history)
	if err != nil {
		return w.classifyCopyError(err)
	}
	end := present
	end.LSN = max(w.Position, latest.End.LSN)
	selected, err := w.selectTargets(ctx, end.LSN)
	if err != nil {
		return err
	}
	isMissing := func(target publication.Target) bool { return !staged[target.Table.Name].isFinished(&target, end.LSN) }
	if len(staged) != len(selected.targets) || slices.ContainsFunc(selected.targets, isMissing) {
		return protocol.NewError(protocol.CodeCopyOutdated, "the published tables changed during the copy")
	}
	for index := range selected.targets {
		target := &selected.targets[index]
		if canInstall, err := w.canInstall(ctx, staged[target.Table.Name], target, selected.state, end.LSN); !canInstall {
			return cmp.Or(err, w.classifyCopyError(publication.ErrMissingValue))
		}
	}
	if err = w.checkDepartedTables(ctx, selected, end.LSN); err != nil {
		return w.classifyCopyError(err)
	}
	if !w.IsPaused() {
		if err = w.SendEntries(ctx, end.LSN); err != nil {
			return err
		}
	}
	return w.sendCopyEntry(ctx, selected, latest, end)
}

func (w *switchWriter) readPresentPosition(ctx context.Context) (present pg.Position, history protocol.History, err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	host, err := w.Relay.GetPrimary()
	if err != nil {
		return present, history, err
	}
	conn, err := host.Connect(ctx, nil)
	if err != nil {
		return present, history, err
	}
	defer sqlconn.Close(conn)
	if history, err = readHistory(ctx, conn); err == nil {
		present, err = w.waitForPublisher(ctx, conn)
	}
	return present, history, err
}

// sendCopyEntry sends, in one entry: CopyStart, the entries that a held stream has skipped, CopyChanges,
// the changes that the staged rows lack, the key changes that a held stream has skipped, and CopyInstall.
func (w *switchWriter) sendCopyEntry(ctx context.Context, selected *selection, latest *protocol.CopySnapshot, end pg.Position) error {
	anchor, err := w.Log.FindSharedAnchor(ctx, end)
	if err != nil {
		return err
	}
	prepares, err := w.listUnresolvedPrepares(ctx, selected, latest, end.LSN)
	if err != nil {
		return w.classifyCopyError(err)
	}
	header := entry.Header{Kind: entry.Copy, Timeline: end.Timeline, LSN: end.LSN, EndLSN: end.LSN, Time: pg.NewTimestamp(time.Now()), Anchor: anchor}
	if len(prepares) > 0 {
		header.PrepareLSN = prepares[0].LSN
	}
	if !w.IsTwoPhase {
		prepares = nil
	}
	if err = w.attachEarlyPrepares(ctx, selected, prepares, end.LSN); err != nil {
		return err
	}
	start := entry.CopyStart{Prepares: prepares, AlteredTables: selected.altered.listNames(), IntersectedTables: selected.intersectedTables, OmittedLeaves: selected.omittedLeaves}
	for oid, sliceRemoval := range selected.sliceRemovals {
		if sliceRemoval.HasLaterRows || len(prepares) > 0 && prepares[0].LSN < sliceRemoval.LSN {
			start.SliceRemovals = append(start.SliceRemovals, entry.SliceRemoval{Table: oid, LSN: sliceRemoval.LSN, StoredLSN: sliceRemoval.StoredLSN})
		}
	}
	output := &stream.OutputBuffer{Next: w.Send, Messages: entry.AppendCopyStart(entry.AppendBegin(nil, &header), start)}
	if w.IsPaused() && selected.excluded != nil {
		if err = w.revertErasedRows(ctx, selected, output.Write); err == nil {
			err = w.sendSkippedEntries(ctx, selected, end.LSN, output.Write)
		}
		if err != nil {
			return err
		}
	}
	if parents := publication.DescribeParents(selected.state, w.Publications, selected.targets); len(parents) > 0 {
		if err = output.Write(entry.AppendSchemaChange(nil, parents)); err != nil {
			return err
		}
	}
	if err = output.Write(entry.StartMessage(nil, entry.MessageCopyChanges)); err != nil {
		return err
	}
	for _, staged := range w.Staged {
		if err = w.sendMissingChanges(ctx, &staged, end.LSN, selected, output.Write); err != nil {
			return err
		}
	}
	if w.IsPaused() && selected.excluded != nil {
		if err = w.sendKeyChanges(ctx, selected, end.LSN, output.Write); err != nil {
			return err
		}
	}
	if err = output.Write(entry.AppendEnd(entry.StartMessage(nil, entry.MessageCopyInstall))); err != nil {
		return err
	}
	w.Logger.Info("copy sent", "lsn", end.LSN, "table_count", len(selected.targets), "unresolved_prepare_count", len(prepares))
	return output.Flush()
}

// sendSkippedEntries fails if the entries need a copy of more tables than were selected, because the log has lost a Prepare entry since.
func (w *switchWriter) sendSkippedEntries(ctx context.Context, selected *selection, endLSN pg.LSN, next stream.MessageHandler) error {
	filter, err := w.readSkippedEntries(ctx, endLSN, selected, selected.transient.newRemover(next))
	if err == nil && slices.ContainsFunc(filter.ListAwaitingCopy(), func(name schema.TableName) bool { return !selected.excluded[name] }) {
		return protocol.NewError(protocol.CodeCopyOutdated, "the change log no longer has a prepared transaction that committed during the copy")
	}
	return err
}

// sendMissingChanges sends the changes that the tables of one snapshot lack. A snapshot whose tables were all
// staged again no longer retains the log.
func (w *switchWriter) sendMissingChanges(ctx context.Context, staged *protocol.StagedTables, endLSN pg.LSN, selected *selection, next stream.MessageHandler) error {
	if len(staged.Tables) == 0 {
		return nil
	}
	names := make([]schema.TableName, len(staged.Tables))
	for index, name := range staged.Tables {
		names[index] = name.ToSchema()
	}
	err := w.sendKeptRows(ctx, selected, &staged.Snapshot, names, endLSN, next)
	if err == nil {
		err = w.readMissingChanges(ctx, &staged.Snapshot, endLSN, selected.state, names, next)
	}
	if _, isUnreadable := errors.AsType[*stream.ReadError](err); isUnreadable || failure.HasCode(err, failure.CodeCopyRequired) || errors.Is(err, publication.ErrMissingValue) {
		return w.classifyCopyError(err)
	}
	return err
}

// newSourceFilter returns a filter that passes every change to the sources of the selected targets. The
// subscriber may have prepared a transaction under earlier row filters than the present ones.
func newSourceFilter(selected *selection) *publication.Filter {
	var names []schema.TableName
	for _, target := range selected.targets {
		for _, source := range target.Sources {
			names = append(names, source.Table.Name)
		}
	}
	unfiltered := *selected.state
	unfiltered.Publications = []schema.Publication{{Name: "everything", IsAllTables: true, Actions: schema.AllActions}}
	return publication.NewFixedFilter([]string{"everything"}, &unfiltered, names)
}

// listUnresolvedPrepares returns the Prepare entries that have no verdict at endLSN.
func (w *switchWriter) listUnresolvedPrepares(ctx context.Context, selected *selection, snapshot *protocol.CopySnapshot, endLSN pg.LSN) ([]entry.UnresolvedPrepare, error) {
	summary, err := w.summarizeLog(ctx, snapshot, selected, endLSN)
	if err != nil {
		return nil, err
	}
	hasSliceChanged := slices.ContainsFunc(w.PendingCopies, func(pending entry.PendingCopy) bool { return pending.LSN != 0 }) ||
		len(selected.excluded) != len(w.PendingCopies)
	var prepares []entry.UnresolvedPrepare
	for _, unresolved := range summary.Prepares {
		lsn := unresolved.LSN
		isUnsent := w.IsPaused() && (lsn >= w.Position || slices.Contains(w.PreparesToResend, lsn)) && !slices.Contains(w.SkippedLSNs, lsn)
		prepare := entry.UnresolvedPrepare{LSN: lsn}
		switch {
		case isUnsent, unresolved.IsOverlapping && (hasSliceChanged || lsn < summary.RedefinitionLSN):
			prepare.Effect = entry.PrepareChanged
		case unresolved.IsOverlapping:
			prepare.Effect = entry.PrepareOverlapping
		}
		prepares = append(prepares, prepare)
	}
	return prepares, nil
}

// attachEarlyPrepares sets the Messages of the prepared transactions that only insert into copied tables.
func (w *switchWriter) attachEarlyPrepares(ctx context.Context, selected *selection, prepares []entry.UnresolvedPrepare, endLSN pg.LSN) error {
	isCopied := map[schema.TableID]bool{}
	history := w.NewDeliveryHistory(ctx, endLSN)
	for oid, position := range history.Positions {
		position.HasLayout = false // the copy can put a table below a retired one
		history.Positions[oid] = position
	}
	for _, target := range selected.targets {
		isCopied[target.Table.ID] = true
		history.Positions[target.Table.OID] = protocol.TablePosition{OID: target.Table.OID, CopyLSN: endLSN}
	}
	for oid, sliceRemoval := range selected.sliceRemovals {
		history.Positions[oid] = protocol.TablePosition{OID: oid, SliceRemovalLSN: sliceRemoval.LSN, StoredLSN: sliceRemoval.StoredLSN, RetiredName: protocol.NewTableName(sliceRemoval.Name)}
	}
	byLSN := map[pg.LSN]*entry.UnresolvedPrepare{}
	for index := range prepares {
		if prepares[index].Effect != entry.PrepareUnaffected {
			byLSN[prepares[index].LSN] = &prepares[index]
		}
	}
	availableSize := maxEarlyPrepareSize
	var header entry.Header
	var collected []byte // nil once the open entry does not qualify
	collectMessage := func(message entry.Message) error {
		switch kind := message.GetKind(); {
		case kind == entry.MessageBegin:
			collected = slices.Clone(message)
			return entry.ParseBegin(message, &header)
		case kind == entry.MessageTable || collected == nil:
		case kind == entry.MessageEnd:
			byLSN[header.LSN].Messages = append(collected, message...)
			availableSize -= len(collected)
		default:
			row, err := entry.ParseRow(message)
			if kind == entry.MessageInsert && err == nil && isCopied[row.Table] && len(collected)+len(message) <= availableSize {
				collected = append(collected, message...)
			} else {
				collected = nil
			}
		}
		return nil
	}
	filter := publication.NewFilter(w.Publications, selected.state, nil)
	filter.SetDeliveryHistory(history)
	filter.SetSeparateLeaves(w.SeparateLeaves)
	err := stream.ReadPrepares(ctx, w.GetLogSource(), slices.Sorted(maps.Keys(byLSN)),
		stream.NewFilterHandler(filter, func(messages []byte) error { return entry.ForEachMessage(messages, collectMessage) }))
	selected.omittedLeaves = append(selected.omittedLeaves, filter.ListOmittedLeaves()...)
	return err
}
