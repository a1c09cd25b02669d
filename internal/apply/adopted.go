package apply

import (
	"context"
	"maps"
	"slices"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// adoptedTransactions ends the transactions that were prepared before `pgfanout adopt`. They lack the
// markers and locks that order other verdicts, so each ends while no batch runs, directly before its verdict
// entry advances the position.
type adoptedTransactions struct {
	*controlConnection
	progress *progress
	pending  map[pg.LSN]store.Adopted // by prepare LSN; replaced, never modified
}

// loadAdoptedTransactions completes a rollBackResent that a failure has interrupted.
func loadAdoptedTransactions(control *controlConnection, progress *progress, state *store.State) (*adoptedTransactions, error) {
	a := &adoptedTransactions{controlConnection: control, progress: progress}
	err := a.runWithTimeout(func(ctx context.Context) (err error) {
		a.pending, err = a.store.ListAdopted(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	a.progress.adopted.Store(new(a.pending))
	return a, a.rollBackResent(state.PreparesToResend)
}

func (a *adoptedTransactions) isPending(prepareLSN pg.LSN) bool {
	_, isPending := a.pending[prepareLSN]
	return isPending
}

// applyVerdict ends the transaction of a verdict entry. isSkipped accepts that it was ended by hand with
// the other outcome.
func (a *adoptedTransactions) applyVerdict(header *entry.Header, isSkipped bool) error {
	adopted := a.pending[header.PrepareLSN]
	header.GID = adopted.GID
	if header.XID != adopted.PublisherXID {
		return newSequenceError("a verdict for XID %d at %s, expected the adopted XID %d", header.XID, header.LSN, adopted.PublisherXID)
	}
	err := a.runWithTimeout(func(ctx context.Context) error {
		err := a.store.EndAdopted(ctx, adopted, header.Kind == entry.CommitPrepared)
		if err != nil && isSkipped && classifyError(err) == protocol.StateConflict {
			return a.store.DeleteAdopted(ctx, adopted.LSN)
		}
		return err
	})
	if err == nil {
		a.removePending(adopted.LSN)
	} else if isRejection(err) {
		return newStopError(header, "", err)
	}
	return err
}

func (a *adoptedTransactions) listPending() []pg.LSN { return slices.Collect(maps.Keys(a.pending)) }

// rollBackResent rolls back the transactions whose Prepare entries the stored state requests again.
func (a *adoptedTransactions) rollBackResent(prepareLSNs []pg.LSN) error {
	for _, lsn := range prepareLSNs {
		if !a.isPending(lsn) {
			continue
		}
		if err := a.runWithTimeout(func(ctx context.Context) error { return a.store.EndAdopted(ctx, a.pending[lsn], false) }); err != nil {
			return err
		}
		a.removePending(lsn)
	}
	return nil
}

func (a *adoptedTransactions) removePending(prepareLSN pg.LSN) {
	a.pending = maps.Clone(a.pending)
	delete(a.pending, prepareLSN)
	a.progress.adopted.Store(new(a.pending))
}

// includeAdopted returns a state for display whose Prepared also has the adopted transactions.
func includeAdopted(state *store.State, adopted *map[pg.LSN]store.Adopted) *store.State {
	if adopted == nil || len(*adopted) == 0 {
		return state
	}
	state = state.Clone()
	for lsn, transaction := range *adopted {
		if transaction.GID != "" {
			state.Prepared[lsn] = store.Prepared{LSN: lsn, GID: transaction.GID, Time: transaction.Time}
		}
	}
	return state
}
