package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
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
	State *order.State

	startTime time.Time
}

// StartMaintenance fences the subscription's applier. It creates the store if there is none.
func StartMaintenance(ctx context.Context, subscription *config.Subscription) (*Maintenance, error) {
	conn, err := connection.ConnectSubscriber(ctx, subscription)
	if err != nil {
		return nil, err
	}
	m := &Maintenance{}
	if err = sqlconn.RequireSynchronousStandby(ctx, conn, "subscriber"); err == nil {
		m.Store, err = openStore(ctx, conn, subscription)
	}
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

// Inspect returns a Maintenance only for reading, or nil if the subscriber has no state of the subscription. It
// neither fences the applier nor upgrades the state.
func Inspect(ctx context.Context, conn *pgx.Conn, name string) (*Maintenance, error) {
	found, err := store.Inspect(ctx, conn, name)
	if found == nil {
		return nil, err
	}
	state, _, err := found.ReadState(ctx)
	if err == nil {
		err = sqlconn.SetEncoding(ctx, conn, state.Encoding)
	}
	if err != nil {
		return nil, err
	}
	return &Maintenance{Store: found, State: state}, nil
}

// Close lets the applier continue.
func (m *Maintenance) Close() { sqlconn.Close(m.Store.Conn) }

// IsApplierRunning reports whether an applier has reconnected within the time that a disconnected one needs.
func (m *Maintenance) IsApplierRunning(ctx context.Context) (bool, error) {
	if err := task.Sleep(ctx, 3*connection.MaxReconnectDelay-time.Since(m.startTime)); err != nil {
		return false, err
	}
	return m.Store.HasWaitingApplier(ctx)
}

// PendingTransaction is a transaction of the subscription that is prepared on the subscriber.
// PreparedAt is zero if it was prepared before its position.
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
	if err != nil && !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) { // see Inspect
		return nil, err
	}
	for lsn, transaction := range adopted {
		if transaction.GID != "" {
			gids[lsn] = transaction.GID
		}
	}
	tracked := status.IncludeAdopted(m.State, adopted)
	var pending []PendingTransaction
	for lsn, gid := range gids {
		transaction := protocol.PreparedTransaction{LSN: lsn, GID: sessionerror.ToUTF8(m.State.Encoding, gid), Verdict: protocol.VerdictUnknown}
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
	if m.State.Generation != 0 {
		if err := m.Store.RecordPublisher(ctx, m.State.Position.SystemID); err != nil {
			return err
		}
	}
	if _, err := m.Store.Clear(ctx, isDropped); err != nil {
		return err
	}
	if err := m.Store.ID.DropAllStaging(ctx, m.Store.Conn); err != nil {
		return err
	}
	if _, err := m.Store.ID.RestoreFillfactors(ctx, m.Store.Conn, 0); err != nil {
		return err
	}
	return m.Store.ID.RecordOrigins(ctx, m.Store.Conn, nil)
}

// ErrPendingSkip reports that the applier has yet to pass a transaction that an operator has skipped.
var ErrPendingSkip = errors.New("the applier has not yet passed the skipped transaction; start it")

// RequireExactPosition returns an error unless the subscriber has exactly the commits up to its position, and
// will apply all later ones.
func (m *Maintenance) RequireExactPosition(ctx context.Context) error {
	if m.State.Generation == 0 {
		return cmp.Or(m.Store.RequireUnpromoted(ctx), errNotStarted)
	}
	skipLSN, skipErr := m.Store.ReadSkip(ctx)
	endedLSNs, committedErr := m.Store.ListCommitted(ctx)
	adopted, adoptedErr := m.Store.ListAdopted(ctx)
	preparedGIDs, preparedErr := m.Store.ListPrepared(ctx)
	if err := errors.Join(skipErr, committedErr, adoptedErr, preparedErr); err != nil {
		return err
	}
	if skipLSN >= m.State.Position.LSN || slices.Contains(m.State.ListUnprepared(), skipLSN) {
		return ErrPendingSkip
	}
	for lsn, transaction := range adopted {
		if transaction.GID == "" {
			endedLSNs = append(endedLSNs, lsn)
		}
	}
	for lsn := range m.State.Prepared {
		if _, isPrepared := preparedGIDs[lsn]; !isPrepared && adopted[lsn].GID == "" {
			endedLSNs = append(endedLSNs, lsn)
		}
	}
	if len(endedLSNs) > 0 {
		return fmt.Errorf("the transaction that was prepared at %s was ended manually on the subscriber, whose rows therefore match no position "+
			"until the applier has passed its verdict; run `pgfanout skip` when it stops there, and then this command", endedLSNs[0])
	}
	return nil
}

// RecordColumns is recordBaselineColumns for an adoption, which a resync can follow without any session.
func (m *Maintenance) RecordColumns(ctx context.Context, client *protocol.Client, subscriptionName string) error {
	// Without the marker of that call, the first session would take the records for those of an earlier release.
	if err := m.Store.RebindRestoredColumns(ctx); err != nil {
		return err
	}
	tables, err := m.Store.ListUnrecordedTables(ctx)
	if err == nil {
		_, err = alter.RecordColumns(ctx, m.Store, client, subscriptionName, m.State, tables, store.MarkerAdopted)
	}
	return err
}
