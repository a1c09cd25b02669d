package copysource

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/stream"
)

// One old transaction keeps the oldest active LSN far behind a snapshot, and the switch would read all later entries several times while
// the stream waits. So the planning of a snapshot summarizes the log up to the first entry that matters, and later snapshots continue from there.

// maxSummarizedPrepareCount bounds the size of a protocol.LogSummary, which is part of requests.
const maxSummarizedPrepareCount = 50_000

// hashTargets returns protocol.LogSummary.TargetHash.
func (s *selection) hashTargets() uint64 {
	var items []string
	for name := range s.excluded {
		items = append(items, name.Quote())
	}
	for _, target := range s.targets {
		items = append(items, fmt.Sprint(target.GetSourceOIDs()))
	}
	slices.Sort(items)
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, items) // never fails
	return hash.Sum64()
}

// inheritSummary gives snapshot the summary of the last staged snapshot, if that spares a part of the log. snapshot contains every commit that an earlier one does.
func (p *copyPlanner) inheritSummary(ctx context.Context, snapshot *protocol.CopySnapshot, selected *selection) error {
	if len(p.Staged) == 0 {
		return nil
	}
	earlier := &p.Staged[len(p.Staged)-1].Snapshot
	if earlier.Summary.LSN <= snapshot.OldestActiveLSN || earlier.Summary.TargetHash != selected.hashTargets() {
		return nil
	}
	reason, err := p.findDiscardReason(ctx, earlier, snapshot.End, snapshot.History)
	if reason == "" && err == nil {
		snapshot.Summary = earlier.Summary
	}
	return err
}

// advanceSummary summarizes the log of snapshot up to comparison.firstNeededLSN. A paused stream gains nothing from that.
func (p *copyPlanner) advanceSummary(ctx context.Context, snapshot *protocol.CopySnapshot, selected *selection, comparison *snapshotComparison) error {
	if p.IsPaused() {
		return nil
	}
	summary, err := p.summarizeLog(ctx, snapshot, selected, comparison.firstNeededLSN)
	if err == nil && len(summary.Prepares) <= maxSummarizedPrepareCount {
		snapshot.Summary = summary
	}
	return err
}

// summarizeLog returns the summary at endLSN, which is not below snapshot.GetStartLSN.
func (p *copyPlanner) summarizeLog(ctx context.Context, snapshot *protocol.CopySnapshot, selected *selection, endLSN pg.LSN) (protocol.LogSummary, error) {
	summary := snapshot.Summary
	if hash := selected.hashTargets(); summary.LSN == 0 || summary.TargetHash != hash {
		summary = protocol.LogSummary{LSN: snapshot.OldestActiveLSN, TargetHash: hash}
	}
	isOverlapping := map[pg.LSN]bool{} // has a key for each unresolved Prepare entry
	for _, prepare := range summary.Prepares {
		isOverlapping[prepare.LSN] = prepare.IsOverlapping
	}
	// A crash of the publisher can hide a prepared transaction from the oldest active LSN, and a later one restore it.
	if unresolved := p.Log.GetUnresolved(); unresolved != nil && unresolved.EndLSN >= summary.LSN {
		for _, prepare := range unresolved.ListSorted() {
			if prepare.LSN < snapshot.OldestActiveLSN {
				isOverlapping[prepare.LSN] = true
			}
		}
	}
	markOverlapping := stream.NewSelector(func(header *entry.Header) bool {
		if _, isUnresolved := isOverlapping[header.LSN]; isUnresolved {
			isOverlapping[header.LSN] = true
		}
		return false
	}, func([]byte) error { return nil })
	trackPrepares := stream.NewSelector(func(header *entry.Header) bool {
		switch header.Kind {
		case entry.Prepare:
			isOverlapping[header.LSN] = false
			return p.IsTwoPhase
		case entry.CommitPrepared, entry.RollbackPrepared:
			delete(isOverlapping, header.PrepareLSN)
		default:
		}
		return false
	}, stream.NewFilterHandler(newSourceFilter(selected), markOverlapping))
	redefinitionLSN, err := p.findLastRedefinition(ctx, selected, summary.LSN, endLSN, trackPrepares)
	summary.LSN, summary.RedefinitionLSN, summary.Prepares = endLSN, max(summary.RedefinitionLSN, redefinitionLSN), nil
	for _, lsn := range slices.Sorted(maps.Keys(isOverlapping)) {
		summary.Prepares = append(summary.Prepares, protocol.SummarizedPrepare{LSN: lsn, IsOverlapping: isOverlapping[lsn]})
	}
	return summary, err
}

// findLastRedefinition passes a range of the log to next, and returns the LSN of its last entry that changes a selected target, or 0.
func (p *copyPlanner) findLastRedefinition(ctx context.Context, selected *selection, startLSN, endLSN pg.LSN, next stream.MessageHandler) (lsn pg.LSN, err error) {
	source, err := stream.OpenCursor(ctx, p.GetLogSource(), startLSN)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	filter := publication.NewFilter(p.Publications, p.ViewState(source.Reader.GetState()), nil)
	isRedefinition := func(change publication.TargetChange) bool {
		return change.Kind != publication.PartitionsAdded && selected.excluded[change.Name]
	}
	var header entry.Header
	err = source.ReadUntil(ctx, endLSN, stream.NewMessageFilter(func(message entry.Message) (bool, error) {
		switch message.GetKind() {
		case entry.MessageBegin:
			return true, entry.ParseBegin(message, &header)
		case entry.MessageSchema:
			changes, err := filter.ListTargetChanges(message)
			if slices.ContainsFunc(changes, isRedefinition) {
				lsn = header.LSN
			}
			return true, err
		default:
			return true, nil
		}
	}, next))
	return lsn, err
}
