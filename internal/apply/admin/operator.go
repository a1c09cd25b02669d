package admin

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

var errNotStarted = errors.New("the subscription has not finished its initial copy")

// withStore runs an operator's command on the subscriber. It works whether or not an applier runs.
func withStore(ctx context.Context, subscription *config.Subscription,
	open func(context.Context, *pgx.Conn, *config.Subscription) (*store.Store, error), run func(*store.Store) error,
) error {
	conn, err := connection.ConnectSubscriber(ctx, subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	subscriberStore, err := open(ctx, conn, subscription)
	if err != nil {
		return err
	}
	if subscriberStore == nil {
		return errNotStarted
	}
	return run(subscriberStore)
}

// findWritableStore is FindStore for a command that commits.
func findWritableStore(ctx context.Context, conn *pgx.Conn, subscription *config.Subscription) (*store.Store, error) {
	if err := sqlconn.RequireSynchronousStandby(ctx, conn, "subscriber"); err != nil {
		return nil, err
	}
	return FindStore(ctx, conn, subscription)
}

// Skip makes the applier skip the transaction at lsn, at which the subscription must be stopped.
func Skip(ctx context.Context, subscription *config.Subscription, lsn pg.LSN) error {
	return withStore(ctx, subscription, findWritableStore, func(s *store.Store) error { return s.Skip(ctx, lsn) })
}

// RequestCopy makes the applier replace the rows of tables, whose names are in UTF-8.
func RequestCopy(ctx context.Context, subscription *config.Subscription, names []schema.TableName) error {
	return withStore(ctx, subscription, findWritableStore, func(s *store.Store) error {
		if err := s.Fence(ctx, 0); err != nil {
			return err
		}
		return s.UpdateState(ctx, func(state *order.State) error {
			if state.Generation == 0 {
				return cmp.Or(s.RequireUnpromoted(ctx), errNotStarted)
			}
			for _, name := range names {
				name, err := connection.EncodeTableName(state.Encoding, name)
				if err != nil {
					return err
				}
				state.AddPendingCopy(entry.PendingCopy{Table: name, Mode: entry.CopyModeWiden, IsRequested: true})
			}
			return nil
		})
	})
}

// Progress is a subscription's state as its subscriber stores it.
type Progress struct {
	Generation protocol.Generation // 0 before the initial copy
	AppliedLSN pg.LSN
	NeedsCopy  bool
	Prepared   []protocol.PreparedTransaction // including those prepared ahead of AppliedLSN
	// IsResyncPending reports that the outstanding initial copy follows a resync, and so replaces the tables' rows.
	IsResyncPending bool
}

// ReadProgress reads the subscription's state from its subscriber, and changes nothing. It fails with
// failure.CodePromoted for a promoted subscriber.
func ReadProgress(ctx context.Context, subscription *config.Subscription) (*Progress, error) {
	progress := &Progress{}
	err := withStore(ctx, subscription, inspectStore, func(s *store.Store) error {
		if err := s.RequireUnpromoted(ctx); err != nil {
			return err
		}
		state, err := s.ReadVisibleState(ctx)
		if err != nil {
			return err
		}
		adopted, err := s.ListAdopted(ctx)
		if err != nil && !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) { // see store.Inspect
			return err
		}
		state = status.IncludeAdopted(state, adopted)
		*progress = Progress{Generation: state.Generation, AppliedLSN: state.Position.LSN, Prepared: status.ListPrepared(state, math.MaxInt)}
		progress.NeedsCopy = len(state.CopyTables)+len(state.ListUnprepared()) > 0
		progress.IsResyncPending = state.Generation == 0 && s.MayReplaceRows && !s.IsDropped
		return nil
	})
	if errors.Is(err, errNotStarted) {
		err = nil
	}
	return progress, err
}

// ExplainLoss replaces the error of a promoted subscriber's applier, whose usual remedy would erase the new writes.
func ExplainLoss(ctx context.Context, subscription *config.Subscription, cause error) error {
	if sessionerror.Classify(cause) != protocol.StateLost {
		return cause
	}
	if _, err := ReadProgress(ctx, subscription); failure.HasCode(err, failure.CodePromoted) {
		return &sessionerror.Stop{State: protocol.StateLost, Text: err.Error(), Cause: err}
	}
	return cause
}

// CheckTables returns for each table the reason why the subscriber cannot receive its rows, or nil. The
// connection's client_encoding must be that of the tables' names.
func CheckTables(ctx context.Context, conn *pgx.Conn, tables []*schema.Table) (reasons []error, err error) {
	for chunk := range slices.Chunk(tables, maxLockedTableCount) {
		chunkReasons, err := target.Check(ctx, conn, chunk)
		if err != nil {
			return nil, err
		}
		reasons = append(reasons, chunkReasons...)
	}
	return reasons, nil
}

// maxLockedTableCount limits the definitions that one transaction reads.
const maxLockedTableCount = 200

// ListConfinementWarnings is target.ListConfinementWarnings for any number of tables.
func ListConfinementWarnings(ctx context.Context, conn *pgx.Conn, tables []*schema.Table) (warnings []string, err error) {
	for chunk := range slices.Chunk(tables, maxLockedTableCount) {
		chunkWarnings, err := target.ListConfinementWarnings(ctx, conn, chunk)
		if err != nil {
			return nil, err
		}
		warnings = append(warnings, chunkWarnings...)
	}
	return warnings, nil
}
