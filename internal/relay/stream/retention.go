package stream

import (
	"context"
	"errors"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// prepareRetention finds the oldest Prepare entry that a subscription without two-phase commit must retain.
// Its applier receives no Prepare entries, and takes restart_lsn from the PrepareLSN of heartbeats.
type prepareRetention struct {
	log          logSource
	publications []string
	relay        Relay
	filter       *publication.Filter
	// The log lists only the transactions that are unresolved at its end, so a stream that lags keeps
	// one list until it has reached it: reached.EndLSN <= the last heartbeat < next.EndLSN. Both may be nil.
	reached, next *changelog.UnresolvedPrepares
	// rejectingStates has, for each evaluated Prepare entry without a verdict, the state in which no row of it is in the slice, or nil.
	rejectingStates map[pg.LSN]*schema.State
}

// isLimited reports whether the heartbeat names a Prepare entry that is retained only if it changes the slice.
func (p *prepareRetention) isLimited(heartbeat *entry.Header) bool {
	return heartbeat.PrepareLSN != 0 && heartbeat.PrepareLSN < p.relay.GetForeignPrepareFloor()
}

// findRetainedLSN returns the PrepareLSN of a heartbeat. The filter must have processed all earlier entries.
func (p *prepareRetention) findRetainedLSN(ctx context.Context, heartbeat *entry.Header) pg.LSN {
	if p.next != nil && p.next.EndLSN <= heartbeat.EndLSN {
		p.reached, p.next = p.next, nil
	}
	if latest := p.log.GetUnresolved(); latest != nil && latest.EndLSN <= heartbeat.EndLSN {
		p.reached = latest
	} else if p.next == nil {
		p.next = latest
	}
	if p.reached == nil {
		return heartbeat.PrepareLSN
	}
	for _, prepare := range p.reached.ListSorted() {
		if prepare.LSN >= heartbeat.PrepareLSN && (prepare.LSN >= p.relay.GetForeignPrepareFloor() || p.isNeeded(ctx, prepare)) {
			return prepare.LSN
		}
	}
	return max(heartbeat.PrepareLSN, p.reached.EndLSN)
}

// isNeeded reports whether a Prepare entry that some relay may still have can change the slice. If the slice later
// includes its rows, the ChangedTables message of its verdict causes a copy or a stop.
func (p *prepareRetention) isNeeded(ctx context.Context, prepare entry.PendingPrepare) bool {
	state, isEvaluated := p.rejectingStates[prepare.LSN]
	switch {
	case state != nil || !p.filter.ReceivesAny(prepare.Tables):
		return false
	case isEvaluated:
		return true
	case prepare.LSN < p.log.GetFloor():
		return p.relay.MayPeerHave(prepare.LSN)
	case p.rejectsAllRows(ctx, prepare.LSN):
		state = p.filter.GetState()
	}
	p.rejectingStates[prepare.LSN] = state
	return state == nil
}

var errMayChangeSlice = errors.New("the entry may change the slice")

// rejectsAllRows reports whether the Prepare entry at lsn is readable, has only rows, and would have no output if it committed now.
func (p *prepareRetention) rejectsAllRows(ctx context.Context, lsn pg.LSN) bool {
	filterRows := NewFilterHandler(publication.NewFilter(p.publications, p.filter.GetState(), nil), func([]byte) error { return errMayChangeSlice })
	log := p.log
	log.keepsRowBlocks = false
	return ReadPrepares(ctx, log, []pg.LSN{lsn}, func(messages []byte) error {
		return entry.ForEachMessage(messages, func(message entry.Message) error {
			switch kind := message.GetKind(); {
			case kind == entry.MessageBegin:
				return filterRows(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, LSN: lsn, EndLSN: lsn + 1}))
			case kind.IsRow(), kind.IsAnnotation(), kind == entry.MessageTable, kind == entry.MessageEnd:
				return filterRows(message)
			default:
				return errMayChangeSlice
			}
		})
	}) == nil
}
