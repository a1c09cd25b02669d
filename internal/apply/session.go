package apply

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/protocol"
)

// session is one attempt to apply the stream. Unless noted, its fields belong to the goroutine that
// reads the stream, or are constant once that has started.
type session struct {
	*applier
	*taskGroup
	*controlConnection
	// Its state is that after all entries read so far, and so is ahead of the subscriber's.
	recoveredState

	info        protocol.StreamInfo
	connector   *connector
	lockWatcher *lockWatcher
	stream      *streamReader
	tables      *tableCache
	adopted     *adoptedTransactions

	reader
	batcher
	preparer

	directConnection                     *target.Writer // opened at its first use
	maxJobLaneCount, maxPrepareLaneCount int
	// The following fields are shared between goroutines.
	passed             atomic.Uint64 // the latest plan.Point that is known to have passed
	averageJobDuration atomic.Int64  // in nanoseconds, from submission to success
	cleanups           chan cleanup
	unretired          unretiredJobs
	prepareLanes       prepareLanes
	relayFailed        atomic.Bool
}

func (a *applier) runSession(ctx context.Context) error {
	conn, err := connectSubscriber(ctx, a.subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	s := &session{applier: a, taskGroup: newTaskGroup(ctx), cleanups: make(chan cleanup, 16)}
	s.controlConnection = &controlConnection{subscriptionName: a.subscription.Name, processContext: ctx, sessionContext: s.ctx, activity: &activity{}}
	s.activity.backendPIDs.Store(sqlconn.GetBackendPID(conn.PgConn()), true)
	s.tasks.Go(func() {
		(&stallWatcher{subscription: a.subscription, progress: a.progress, activity: s.activity}).watchProgress(s.ctx)
	})
	err = s.runWithTimeout(func(ctx context.Context) error { return s.openStore(ctx, conn) })
	if err == nil {
		err = s.applyStream()
	}
	// The first error is the cause; the others result from the cancellation.
	s.cancel(err)
	err = context.Cause(s.ctx)
	s.tasks.Wait()
	if s.relayFailed.Load() {
		a.switchRelay()
	}
	if s.state == nil || classifyError(err) == protocol.StateDisconnected {
		return err
	}
	return s.runWithTimeout(func(ctx context.Context) error { return s.recordStop(ctx, err) })
}

func (s *session) openStore(ctx context.Context, conn *pgx.Conn) (err error) {
	if err = requireSessionPooling(ctx, conn, s.subscription); err != nil {
		return err
	}
	s.store, err = store.Open(ctx, conn, s.subscription.Name)
	if err != nil {
		return err
	}
	recovered, err := s.recoverState(ctx, s.store)
	if err != nil {
		return err
	}
	s.recoveredState = *recovered
	if s.state.Generation == 0 {
		s.exactUntil = 0
	}
	if err = s.activity.checkHorizon(ctx, conn); err != nil {
		return err
	}
	if err = conn.QueryRow(ctx, "SELECT pg_catalog.current_setting('max_prepared_transactions')::int").Scan(&s.maxPreparedCount); err != nil {
		return err
	}
	connectionCount, err := limitConnections(ctx, conn, s.poolLimit.getMaxConnections(conn, s.subscription))
	s.maxPrepareLaneCount = connectionCount / 2
	s.maxJobLaneCount = connectionCount - s.maxPrepareLaneCount
	return err
}

func (s *session) applyStream() error {
	// The stream closes with s.ctx. Closing it earlier would count as a failure of the relay.
	stream, err := s.progress.getClient().OpenStream(s.ctx, newStreamRequest(s.subscription, s.state, s.progress.getSessionID()))
	if err != nil {
		err = s.runWithTimeout(func(ctx context.Context) error { return rewindPosition(ctx, s.store, s.state, err) })
		s.relayFailed.Store(!errors.Is(err, errRestart))
		return err
	}
	s.info = stream.Info
	if err := s.runWithTimeout(func(ctx context.Context) error { return sqlconn.SetEncoding(ctx, s.store.Conn, s.info.Encoding) }); err != nil {
		return err
	}
	s.connector = &connector{ctx: s.ctx, subscription: s.subscription, store: s.store, epoch: s.epoch, encoding: s.info.Encoding, activity: s.activity, poolLimit: &s.poolLimit}
	s.adopted, err = loadAdoptedTransactions(s.controlConnection, s.progress, s.state)
	if err != nil {
		return err
	}
	follower, err := openFollower(s.connector, s.progress.getClient(), s.logger)
	if err != nil {
		return err
	}
	s.startTask(follower.followPublisher)
	s.progress.startStream(s.info)

	s.tables = newTableCache(s.controlConnection)
	s.lockWatcher = &lockWatcher{connector: s.connector}
	s.startTask(s.lockWatcher.watchLocks)
	s.pending = map[pg.LSN][]plan.Key{}
	if time.Now().After(s.uniqueOrderEnd) {
		s.uniqueOrder = plan.UniqueOrderNone
	}
	s.planner.UniqueOrder, s.preparePlanner = s.uniqueOrder, plan.Planner{UniqueOrder: s.uniqueOrder, Earlier: &s.planner}
	s.startBatcher()
	s.stream = newStreamReader(s.tables, s.submitDueJob)
	s.stream.omissions.pending = s.omissions
	s.tasks.Go(func() { s.relayFailed.Store(s.stream.receiveBuffers(s.ctx, stream)) })
	s.startTask((&monitor{connector: s.connector, progress: s.progress, tables: s.tables, cleanups: s.cleanups}).runChecks)

	err = s.readEntries()
	// Everything before the entry that failed is applied first.
	if drainErr := s.drainJobs(); drainErr != nil {
		return drainErr
	}
	return err
}

// recordStop leaves the subscriber exactly before the transaction that failed. The transactions that were
// prepared ahead of it are rolled back; since one of them may be the cause, it is then tried again.
func (s *session) recordStop(ctx context.Context, cause error) error {
	stop, isStop := errors.AsType[*stopError](cause)
	if !isStop || stop.lsn == 0 {
		return cause
	}
	if len(s.preparedAheadGIDs) > 0 {
		if err := s.rollBackUntracked(ctx, ^pg.LSN(0)); err != nil {
			return err
		}
		return errRestart
	}
	if err := s.store.SetStop(ctx, stop.lsn, toUTF8(s.info.Encoding, stop.text)); err != nil {
		return err
	}
	return cause
}

// rollBackUntracked rolls back the untracked transactions that were prepared below endLSN.
func (s *session) rollBackUntracked(ctx context.Context, endLSN pg.LSN) error {
	selected := map[pg.LSN]bool{}
	for lsn := range s.preparedAheadGIDs {
		if lsn < endLSN {
			selected[lsn] = true
			delete(s.preparedAheadGIDs, lsn)
		}
	}
	if len(selected) == 0 {
		return nil
	}
	_, err := s.store.RollBackPrepared(ctx, func(lsn pg.LSN) bool { return selected[lsn] })
	return err
}

// toUTF8 converts text for display. Text that cannot be converted is quoted instead.
func toUTF8(encoding, text string) string {
	if encoding == "" {
		return text
	}
	converted, err := datum.ToUTF8(encoding, []byte(text))
	if err != nil {
		return fmt.Sprintf("%+q", text)
	}
	return converted
}
