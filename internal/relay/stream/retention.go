package stream

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
)

// prepareRetention finds the oldest Prepare entry that a subscription without two-phase commit must retain.
// Its applier receives no Prepare entries, and takes restart_lsn from the PrepareLSN of heartbeats.
type prepareRetention struct {
	log    *changelog.Log
	relay  Relay
	filter *publication.Filter
	// The log lists only the transactions that are unresolved at its end, so a stream that lags keeps
	// one list until it has reached it: reached.EndLSN <= the last heartbeat < next.EndLSN. Both may be nil.
	reached, next *changelog.UnresolvedPrepares
}

// isLimited reports whether the heartbeat names a Prepare entry that is retained only if it changes a table of the slice.
func (p *prepareRetention) isLimited(heartbeat *entry.Header) bool {
	return heartbeat.PrepareLSN != 0 && heartbeat.PrepareLSN < p.relay.GetForeignPrepareFloor()
}

// findRetainedLSN returns the PrepareLSN of a heartbeat. The filter must have processed all earlier entries.
func (p *prepareRetention) findRetainedLSN(heartbeat *entry.Header) pg.LSN {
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
		if prepare.LSN >= heartbeat.PrepareLSN && (prepare.LSN >= p.relay.GetForeignPrepareFloor() || p.filter.ReceivesAny(prepare.Tables)) {
			return prepare.LSN
		}
	}
	return max(heartbeat.PrepareLSN, p.reached.EndLSN)
}
