package apply

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply/cycle"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

// Maintenance is an operator's exclusive access to a subscription's state. A running applier waits
// until Close, and then reads the state again.
type Maintenance struct {
	Store *store.Store // its connection uses State.Encoding
	State *store.State

	startTime time.Time
}

// StartMaintenance fences the subscription's applier. It creates the store if there is none.
func StartMaintenance(ctx context.Context, subscription *config.Subscription) (*Maintenance, error) {
	conn, err := connectSubscriber(ctx, subscription)
	if err != nil {
		return nil, err
	}
	m := &Maintenance{}
	m.Store, err = store.Open(ctx, conn, subscription.Name)
	if err == nil {
		err = m.Store.Fence(ctx, 0)
	}
	if err == nil {
		m.State, _, err = m.Store.Recover(ctx)
	}
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	m.startTime = time.Now()
	return m, nil
}

// Close lets the applier continue.
func (m *Maintenance) Close() { sqlconn.Close(m.Store.Conn) }

// IsApplierRunning reports whether an applier has reconnected within the time that a disconnected one needs.
func (m *Maintenance) IsApplierRunning(ctx context.Context) (bool, error) {
	if err := task.Sleep(ctx, 3*maxReconnectDelay-time.Since(m.startTime)); err != nil {
		return false, err
	}
	return m.Store.HasWaitingApplier(ctx)
}

// PendingTransaction is a transaction of the subscription that is prepared on the subscriber.
// PreparedAt is zero if it ran ahead of the position.
type PendingTransaction struct {
	protocol.PreparedTransaction
	encodedGID string
}

// ListPending returns the pending transactions in LSN order.
func (m *Maintenance) ListPending(ctx context.Context) ([]PendingTransaction, error) {
	gids, err := m.Store.ListPrepared(ctx)
	if err != nil {
		return nil, err
	}
	adopted, err := m.Store.ListAdopted(ctx)
	if err != nil {
		return nil, err
	}
	for lsn, transaction := range adopted {
		if transaction.GID != "" {
			gids[lsn] = transaction.GID
		}
	}
	tracked := includeAdopted(m.State, &adopted)
	var pending []PendingTransaction
	for lsn, gid := range gids {
		transaction := protocol.PreparedTransaction{LSN: lsn, GID: toUTF8(m.State.Encoding, gid), Verdict: protocol.VerdictUnknown}
		if prepared, isTracked := tracked.Prepared[lsn]; isTracked {
			transaction.PreparedAt = prepared.Time.ToTime()
		}
		pending = append(pending, PendingTransaction{PreparedTransaction: transaction, encodedGID: gid})
	}
	slices.SortFunc(pending, func(left, right PendingTransaction) int { return cmp.Compare(left.LSN, right.LSN) })
	return pending, nil
}

// EndPending commits a transaction, or rolls it back.
func (m *Maintenance) EndPending(ctx context.Context, transaction PendingTransaction, isCommit bool) error {
	return m.Store.EndPrepared(ctx, transaction.encodedGID, isCommit)
}

// ClearState deletes the position, after the pending transactions have ended. The applier then copies all
// tables again, or if isDropped, exits with ErrLost.
func (m *Maintenance) ClearState(ctx context.Context, isDropped bool) error {
	if _, err := m.Store.Clear(ctx, isDropped); err != nil {
		return err
	}
	if err := m.Store.ID.DropAllStaging(ctx, m.Store.Conn); err != nil {
		return err
	}
	return cycle.RecordOrigins(ctx, m.Store.Conn, m.Store.ID, nil)
}
