package apply

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// stateEditor makes the changes of the state and of prepared transactions that no batch expresses. It implements
// stateRecorder.
type stateEditor struct {
	*controlConnection
	batcher *batcher
	adopted *adoptedTransactions
	staged  *stagedEntry
	// unsentDeferred has the deferred PREPAREs of earlier sessions that the stream has yet to deliver.
	unsentDeferred map[pg.LSN]bool
	// mayHavePreparedAhead spares each entry a call of the scheduler.
	mayHavePreparedAhead bool
	// ownTransactions is read at the first PREPARE whose transaction is prepared ahead.
	ownTransactions map[pg.LSN]store.OwnTransaction
}

// startEntry checks the current entry's position. The first new entry shows that no PREPARE before it will
// arrive.
func (e *stateEditor) startEntry() error {
	header := &e.staged.header
	records := e.batcher.records
	isNew, err := checkOrder(records.state, header)
	if err != nil {
		return err
	}
	if isNew && len(records.state.PreparesToResend) > 0 {
		records.state.PreparesToResend = nil
		records.needsCompleteRecord = true
	}
	if header.Kind == entry.Prepare {
		delete(e.unsentDeferred, header.LSN)
	}
	if isNew && header.Kind != entry.Copy && e.unsentDeferred != nil {
		for lsn := range e.unsentDeferred {
			records.removeDeferred(lsn)
		}
		e.unsentDeferred = nil
	}
	if isNew && e.mayHavePreparedAhead {
		// A failover has erased the rest of the old timeline, and its LSNs now belong to other transactions.
		isNewTimeline := header.Timeline != records.state.Position.Timeline
		err = e.rollBackPreparedAhead(func(lsn pg.LSN) bool { return lsn < header.LSN || isNewTimeline })
	}
	switch {
	case err != nil:
		return err
	case header.Kind == entry.Prepare:
		return e.startPrepare()
	case e.staged.isVerdict():
		return e.startVerdict()
	}
	return nil
}

// startPrepare rolls back a transaction that is prepared at the entry's LSN, unless it is the entry's. After a
// restore of the publisher, another transaction can have the same LSN and GID.
func (e *stateEditor) startPrepare() error {
	header := &e.staged.header
	state := e.batcher.executor.getPreparedState(header.LSN)
	if state == schedule.ExternallyCommitted && !e.staged.isSkipped {
		return newStopError(header, "", errExternallyCommitted)
	}
	if state != schedule.PreparedAhead {
		return nil
	}
	if e.ownTransactions == nil {
		err := e.runWithTimeout(func(ctx context.Context) (err error) {
			e.ownTransactions, err = e.store.ListOwnTransactions(ctx)
			return err
		})
		if err != nil {
			return err
		}
	}
	if e.ownTransactions[header.LSN] == (store.OwnTransaction{GID: header.GID, Identity: store.NewIdentity(header.Time)}) {
		return nil
	}
	return e.rollBackPreparedAhead(func(lsn pg.LSN) bool { return lsn >= header.LSN })
}

// startVerdict supplies the GID of a verdict entry, which the relay omits, and ends an adopted transaction.
func (e *stateEditor) startVerdict() error {
	header := &e.staged.header
	header.GID = e.batcher.records.state.Prepared[header.PrepareLSN].GID
	if !e.adopted.isPending(header.PrepareLSN) {
		return nil
	}
	if err := e.batcher.drainBatches(); err != nil {
		return err
	}
	return e.adopted.applyVerdict(header, e.staged.isSkipped)
}

// rollBackPreparedAhead rolls back the transactions in state schedule.PreparedAhead whose LSN is selected.
func (e *stateEditor) rollBackPreparedAhead(isSelected func(pg.LSN) bool) error {
	lsns := e.batcher.executor.listPreparedAhead()
	e.mayHavePreparedAhead = len(lsns) > 0
	lsns = slices.DeleteFunc(lsns, func(lsn pg.LSN) bool { return !isSelected(lsn) })
	if len(lsns) == 0 {
		return nil
	}
	for _, lsn := range lsns {
		e.batcher.executor.setPreparedState(lsn, "", schedule.Absent)
	}
	return e.runWithTimeout(func(ctx context.Context) error {
		_, err := e.store.RollBackPrepared(ctx, func(lsn pg.LSN) bool { return slices.Contains(lsns, lsn) })
		return err
	})
}

// skipEntry stops tracking the transaction of a skipped verdict if it was ended by hand. One that is still
// prepared, as when the entry was stopped for its schema change, gets its verdict.
func (e *stateEditor) skipEntry() error {
	header := &e.staged.header
	records := e.batcher.records
	records.removeUnprepared(header.LSN)
	records.removeDeferred(header.PrepareLSN)
	if _, isTracked := records.state.Prepared[header.PrepareLSN]; !isTracked || !e.staged.isVerdict() {
		return nil
	}
	return e.runWithTimeout(func(ctx context.Context) error {
		prepared, err := e.store.ListPrepared(ctx)
		if _, isPrepared := prepared[header.PrepareLSN]; err == nil && !isPrepared {
			e.untrackPrepared(header.PrepareLSN, schedule.Absent)
		}
		return err
	})
}

func (e *stateEditor) untrackPrepared(lsn pg.LSN, newState schedule.PreparedState) {
	state := e.batcher.records.state
	e.batcher.executor.setPreparedState(lsn, state.Prepared[lsn].GID, newState)
	delete(state.Prepared, lsn)
	delete(e.batcher.preparedKeys, lsn)
}

func (e *stateEditor) settlePrepares(unresolved []entry.UnresolvedPrepare, releasesOverlapping bool) (preparesToResend []pg.LSN, err error) {
	released := map[pg.LSN]bool{}
	for _, lsn := range slices.AppendSeq(e.adopted.listPending(), maps.Keys(e.batcher.records.state.Prepared)) {
		released[lsn] = true
	}
	for _, prepare := range unresolved {
		if prepare.Effect == entry.PrepareUnaffected || prepare.Effect == entry.PrepareOverlapping && released[prepare.LSN] && !releasesOverlapping {
			delete(released, prepare.LSN)
		} else {
			preparesToResend = append(preparesToResend, prepare.LSN)
		}
	}
	return preparesToResend, e.releasePrepares(slices.Sorted(maps.Keys(released)))
}

// releasePrepares rolls back the given transactions, and those that are prepared ahead. They are first
// listed in PreparesToResend, so each is prepared again unless a Copy entry commits its outcome.
func (e *stateEditor) releasePrepares(lsns []pg.LSN) error {
	state := e.batcher.records.state
	for _, lsn := range lsns {
		_, isTracked := state.Prepared[lsn]
		if isTracked {
			e.untrackPrepared(lsn, schedule.PreparedAhead)
		}
		if isTracked || e.adopted.isPending(lsn) {
			state.PreparesToResend = append(slices.Clip(state.PreparesToResend), lsn)
		}
	}
	if len(e.batcher.executor.listPreparedAhead()) == 0 && !slices.ContainsFunc(lsns, e.adopted.isPending) {
		return nil
	}
	if err := e.runWithTimeout(e.storeState); err != nil {
		return err
	}
	if err := e.adopted.rollBackResent(lsns); err != nil {
		return err
	}
	return e.rollBackPreparedAhead(func(pg.LSN) bool { return true })
}

func (e *stateEditor) storeState(ctx context.Context) error {
	e.batcher.records.needsCompleteRecord = true
	return e.batcher.commitRecord(func(sequence int64, record *store.Record) error { return e.store.InsertRecord(ctx, sequence, record) })
}

func (e *stateEditor) getSettings() store.Settings { return e.batcher.records.state.Settings }

func (e *stateEditor) setSettings(settings store.Settings) {
	e.batcher.records.state.Settings = settings
	e.batcher.records.needsCompleteRecord = true
}

func (e *stateEditor) addPendingCopy(pending entry.PendingCopy) {
	e.batcher.records.state.AddPendingCopy(pending)
	e.batcher.records.needsCompleteRecord = true
}
