package apply

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// recoveredState is what a session finds on the subscriber.
type recoveredState struct {
	state *store.State
	// preparedAheadGIDs holds the transactions that an earlier session prepared ahead of its position.
	preparedAheadGIDs map[pg.LSN]string
	// externallyCommittedLSNs holds the prepare LSNs of the transactions that were committed before their verdict.
	externallyCommittedLSNs []pg.LSN
	skipLSN, stopLSN        pg.LSN
	omissions               map[store.Omission]pg.LSN
}

// recoverState fences the earlier sessions and reads the state that they left.
func (a *applier) recoverState(ctx context.Context, subscriberStore *store.Store) (*recoveredState, error) {
	if err := a.subscriberTimeline.checkConnection(subscriberStore.Conn); err != nil {
		return nil, err
	}
	if err := a.fenceEarlierSessions(ctx, subscriberStore); err != nil {
		return nil, err
	}
	if subscriberStore.IsDropped {
		return nil, &stopError{state: protocol.StateLost, text: fmt.Sprintf("the subscription was dropped; run `pgfanout resync %s` to start it again", a.subscription.Name)}
	}
	stopLSN, err := subscriberStore.ReadStop(ctx)
	if err != nil {
		return nil, err
	}
	skipLSN, err := subscriberStore.ReadSkip(ctx)
	if err != nil {
		return nil, err
	}
	subscriberStore.RecoveredSequence = a.recoveredSequence
	state, preparedAheadGIDs, err := subscriberStore.Recover(ctx)
	if err != nil {
		return nil, err
	}
	committedLSNs, err := subscriberStore.ListCommitted(ctx)
	if err != nil {
		return nil, err
	}
	if err = a.files.checkTables(ctx, subscriberStore.Conn, subscriberStore.ID); err != nil {
		return nil, err
	}
	if a.copy.shouldHold && state.HoldForRequestedCopies() {
		if err = subscriberStore.ReplaceState(ctx, state); err != nil {
			return nil, err
		}
	}
	if err = a.yieldToDDL(ctx, subscriberStore, state); err != nil {
		return nil, err
	}
	a.recoveredSequence = state.Sequence
	a.progress.startSession(state.Clone())
	if state.Generation == 0 {
		for _, gid := range preparedAheadGIDs {
			if err = subscriberStore.EndPrepared(ctx, gid, false); err != nil {
				return nil, err
			}
		}
		clear(preparedAheadGIDs)
	}
	recovered := &recoveredState{state: state, preparedAheadGIDs: preparedAheadGIDs, externallyCommittedLSNs: committedLSNs, skipLSN: skipLSN, stopLSN: stopLSN}
	recovered.omissions, err = subscriberStore.LoadOmissions(ctx, state.Position.LSN)
	if err != nil {
		return nil, err
	}
	return recovered, subscriberStore.Unfence(ctx)
}

func (a *applier) fenceEarlierSessions(ctx context.Context, subscriberStore *store.Store) error {
	if a.epoch == 0 {
		epoch, err := subscriberStore.ClaimEpoch(ctx)
		if err != nil {
			return err
		}
		a.epoch = epoch
	}
	if err := subscriberStore.StartSession(ctx, a.epoch); err != nil {
		return err
	}
	return subscriberStore.Fence(ctx, a.epoch)
}

// newStreamRequest returns the request for the entries after state.
func newStreamRequest(subscription *config.Subscription, state *store.State, sessionID protocol.SessionID) protocol.StreamRequest {
	request := protocol.StreamRequest{
		Subscription: subscription.Name, Generation: state.Generation, Position: state.Position, SessionID: sessionID,
		PreparesToResend: state.ListUnprepared(), PreparedLSNs: slices.Collect(maps.Keys(state.Prepared)), IsCoalescing: subscription.IsCoalescing(),
	}
	for _, pending := range state.CopyTables {
		request.CopyTables = append(request.CopyTables, protocol.PendingCopy{TableName: protocol.NewTableName(pending.Table), Mode: pending.Mode, LSN: pending.LSN})
	}
	return request
}

// checkOrder rejects an entry that the subscriber already has. isNew is false for an entry that may
// precede the position: a heartbeat or a PREPARE that is sent again.
func checkOrder(state *store.State, header *entry.Header) (isNew bool, err error) {
	switch {
	case header.Kind == entry.Heartbeat && (state.Generation == 0 || header.EndLSN <= state.Position.LSN):
		return false, nil
	case state.Generation == 0 && header.Kind != entry.Copy:
		return false, newSequenceError("entry %s before the initial copy", header.LSN)
	case header.Kind == entry.Prepare && (state.Deferred[header.LSN] || slices.Contains(state.PreparesToResend, header.LSN)):
		return false, nil
	case header.EndLSN < state.Position.LSN, header.EndLSN == state.Position.LSN && header.Kind != entry.Copy:
		return false, newSequenceError("entry %s, which precedes the position %s", header.LSN, state.Position.LSN)
	}
	return true, nil
}

// getEndPosition returns the position after the entry that follows previous.
func getEndPosition(info *protocol.StreamInfo, previous pg.Position, header *entry.Header) pg.Position {
	previous.SystemID = info.SystemID
	return header.GetEndPosition(previous)
}
