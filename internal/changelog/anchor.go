package changelog

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// searchDistanceFactor is the growth of the WAL range that FindAnchor reads in each attempt.
const searchDistanceFactor = 16

// FindAnchor returns the anchor of the last transaction entry that ends at or below position. If there
// is none above the floor, the result has an unknown record at the floor. It waits until the log
// reaches position. It ignores a Commit entry that has only annotations, because the logs of other relays may lack it.
func (l *Log) FindAnchor(ctx context.Context, position pg.Position) (pg.Anchor, error) {
	if err := l.WaitForLSN(ctx, position.LSN); err != nil {
		return pg.Anchor{}, err
	}
	endLSN := position.LSN
	for distance := pg.LSN(1); ; distance *= searchDistanceFactor {
		floor := l.GetFloor()
		if endLSN <= floor {
			return pg.Anchor{Timeline: position.Timeline, LSN: endLSN}, nil
		}
		startLSN := endLSN - min(distance, endLSN-floor)
		anchor, err := l.findLastAnchor(ctx, startLSN, endLSN)
		if err != nil || anchor.LSN != 0 {
			return anchor, err
		}
		endLSN = startLSN
	}
}

// FindSharedAnchor is FindAnchor without an entry that the logs of other relays lack.
func (l *Log) FindSharedAnchor(ctx context.Context, position pg.Position) (pg.Anchor, error) {
	anchor, err := l.FindAnchor(ctx, position)
	if err == nil && anchor.XID == entry.AnnouncementXID {
		return l.FindAnchor(ctx, pg.Position{Timeline: anchor.Timeline, LSN: anchor.LSN - 1})
	}
	return anchor, err
}

// findLastAnchor searches the entries with startLSN < EndLSN <= endLSN. It returns zero if all are heartbeats.
func (l *Log) findLastAnchor(ctx context.Context, startLSN, endLSN pg.LSN) (anchor pg.Anchor, err error) {
	reader, err := l.NewReader(ctx, startLSN)
	if err != nil {
		return anchor, err
	}
	defer reader.Close()
	reader.KeepRowBlocks()
	var header entry.Header
	var isUndecided, hasAnnotation, hasChange bool // of the open entry
	observeMessage := func(message entry.Message) error {
		switch kind := message.GetKind(); {
		case kind == entry.MessageBegin:
			hasAnnotation, hasChange = false, false
			if err := entry.ParseBegin(message, &header); err != nil {
				return err
			}
			isUndecided = header.Kind != entry.Heartbeat && header.EndLSN <= endLSN
		case kind.IsAnnotation():
			hasAnnotation = true
		case kind != entry.MessageTable && kind != entry.MessageEnd:
			hasChange = true
		}
		if isEnd := message.GetKind() == entry.MessageEnd; isUndecided && (header.Kind != entry.Commit || hasChange || isEnd && !hasAnnotation) {
			anchor, isUndecided = header.GetAnchor(), false
		} else if isEnd {
			isUndecided = false
		}
		return nil
	}
	for (header.EndLSN < endLSN || isUndecided) && ctx.Err() == nil {
		messages, _, err := reader.readMessages()
		if err != nil || len(messages) == 0 {
			return anchor, err
		}
		if err := entry.ForEachMessage(messages, observeMessage); err != nil {
			return anchor, err
		}
	}
	return anchor, ctx.Err()
}
