package apply

import (
	"context"
	"fmt"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

// recoveredState is what a session finds on the subscriber.
type recoveredState struct {
	sequencer      *order.Sequencer
	state          *order.State
	omissions      store.Omissions
	tablePositions []protocol.TablePosition
}

// recoverState fences the earlier sessions and reads the state that they left.
func (a *applier) recoverState(ctx context.Context, control *connection.Control) (*recoveredState, error) {
	subscriberStore := control.Store
	if err := store.RecordTimeline(ctx, subscriberStore.Conn); err != nil {
		return nil, err
	}
	if err := a.subscriberTimeline.CheckConnection(ctx, subscriberStore.Conn); err != nil {
		return nil, err
	}
	a.statusTracker.SetSubscriberTimeline(a.subscriberTimeline.Latest.Timeline)
	if err := a.fenceEarlierSessions(ctx, subscriberStore); err != nil {
		return nil, err
	}
	if err := subscriberStore.ProtectTables(ctx); err != nil {
		return nil, err
	}
	if subscriberStore.IsDropped {
		return nil, &sessionerror.Stop{State: protocol.StateLost, Text: fmt.Sprintf("the subscription was dropped; run `pgfanout resync %s` to start it again", a.subscription.Name)}
	}
	// DDL such as VACUUM FULL can begin to wait for a prepared transaction after order.Recover has looked for it.
	for {
		var recovered *recoveredState
		hasTimedOut, err := subscriberStore.RunWithLockTimeout(ctx, func() (err error) {
			recovered, err = a.readState(ctx, control)
			return err
		})
		if err != nil {
			return nil, err
		}
		if !hasTimedOut {
			return recovered, subscriberStore.Unfence(ctx)
		}
	}
}

// readState requires the fence. It can be repeated after any error.
func (a *applier) readState(ctx context.Context, control *connection.Control) (*recoveredState, error) {
	subscriberStore := control.Store
	stopLSN, err := subscriberStore.ReadStop(ctx)
	if err != nil {
		return nil, err
	}
	skipped, err := subscriberStore.ReadSkippedEntry(ctx)
	if err != nil {
		return nil, err
	}
	crashState, err := subscriberStore.ReadCrashState(ctx)
	if err == nil {
		err = subscriberStore.RollBackRestoredAdopted(ctx)
	}
	if err != nil {
		return nil, err
	}
	crashState.MayHaveLostPrepares = crashState.MayHaveLostPrepares || a.catalogLocks.HasRolledBack
	sequencer, err := order.Recover(ctx, order.Options{
		Store: subscriberStore, RunWithTimeout: control.RunWithTimeout, Memory: &a.memory, CrashState: crashState,
		Skip: skipped, StopLSN: stopLSN, Replayed: a.replays.Replayed, IsCoalescing: a.subscription.IsCoalescing(),
		OnAdoptedEnd: a.statusTracker.RemoveAdopted,
		OnRollback: func(count int) {
			a.logger.Warn("rolling back prepared transactions whose locks are needed; they are prepared again, unless a copy has their outcome", "count", count)
		},
	})
	if err == nil {
		err = subscriberStore.RecordCrash(ctx)
	}
	if err == nil {
		err = subscriberStore.ID.RecordCheckpoint(ctx, subscriberStore.Conn, true)
	}
	if err != nil {
		return nil, err
	}
	a.catalogLocks.HasRolledBack = false
	if err = subscriberStore.RebindRestoredColumns(ctx); err != nil {
		return nil, err
	}
	if err = a.files.CheckAtRecovery(ctx, subscriberStore, sequencer, stopLSN); err != nil {
		return nil, err
	}
	state := sequencer.GetState()
	a.statusTracker.StartSession(state.Clone(), sequencer.ListAdopted())
	a.statusTracker.FinishHostCheck()
	recovered := &recoveredState{sequencer: sequencer, state: state}
	if recovered.tablePositions, err = control.LoadTablePositions(ctx, sequencer); err != nil {
		return nil, err
	}
	recovered.omissions, err = subscriberStore.LoadOmissions(ctx, state.Position.LSN)
	return recovered, err
}

func (a *applier) fenceEarlierSessions(ctx context.Context, subscriberStore *store.Store) error {
	if a.epoch == 0 {
		if err := a.refuseForeignApplier(ctx, subscriberStore); err != nil {
			return err
		}
		epoch, err := subscriberStore.ClaimEpoch(ctx, a.previousEpoch)
		if err != nil {
			return err
		}
		a.epoch = epoch
		a.statusTracker.SetEpoch(epoch)
	}
	if err := subscriberStore.StartSession(ctx, a.epoch); err != nil {
		return err
	}
	return subscriberStore.Fence(ctx, a.epoch)
}

// newStreamRequest returns the request for the entries after state.
func newStreamRequest(subscription *config.Subscription, state *order.State, prepares order.Request, sessionID protocol.SessionID) protocol.StreamRequest {
	request := protocol.StreamRequest{
		Subscription: subscription.Name, Generation: state.Generation, Position: state.Position, SessionID: sessionID,
		Publications: subscription.Publications, Switches: state.Switches,
		PreparesToResend: prepares.ResentLSNs, PreparedLSNs: prepares.AwaitedLSNs, SkippedLSNs: prepares.SkippedLSNs, ContendedLSNs: prepares.ContendedLSNs,
		MarksAllResolved: prepares.MarksAllResolved, KeepsPartitions: subscription.GetRemovedPartitions() == config.RemovedPartitionsKeep,
	}
	for _, pending := range state.CopyTables {
		request.CopyTables = append(request.CopyTables, protocol.PendingCopy{
			TableName: protocol.NewTableName(pending.Table), Mode: pending.Mode, LSN: pending.LSN, IsRequested: pending.IsRequested,
		})
	}
	for _, table := range state.RewoundTables {
		request.RewoundTables = append(request.RewoundTables, protocol.RewoundTable{TableName: protocol.NewTableName(table.Table), Anchor: table.Anchor, Method: table.Method})
	}
	return request
}
