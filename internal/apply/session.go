package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/protocol"
)

// controlTimeout bounds a query on a connection that writes no rows.
const controlTimeout = 30 * time.Second

// session is one attempt to apply the stream. Unless noted, its fields belong to the goroutine that
// reads the stream, or are constant once that has started.
type session struct {
	*applier
	processContext context.Context
	ctx            context.Context // ends with the session
	cancel         context.CancelCauseFunc
	tasks          sync.WaitGroup

	store *store.Store
	info  protocol.StreamInfo
	// state is the state after all entries read so far, and so is ahead of the subscriber's.
	state *store.State
	// untracked holds the GIDs of the transactions that an earlier session prepared ahead of its position.
	untracked map[pg.LSN]string
	// committedByHand holds the prepare LSNs of the transactions that were committed before their verdict.
	committedByHand []pg.LSN
	skipLSN         pg.LSN

	reader
	tables
	batcher
	preparer

	directConnection                     *target.Writer // opened at its first use
	maxJobLaneCount, maxPrepareLaneCount int
	// The following fields are shared between goroutines.
	passed             atomic.Uint64 // the latest plan.Point that is known to have passed
	writerPIDs         sync.Map
	awaitCount         atomic.Int64 // of the jobs and direct statements that await the server
	answerCount        atomic.Int64 // of the server's answers to those
	averageJobDuration atomic.Int64 // in nanoseconds, from submission to success
	cleanups           chan cleanup
	unretired          unretiredJobs
	prepareLanes       prepareLanes
	relayFailed        atomic.Bool
	isPruningBlocked   atomic.Bool // see target.Writer
}

func (a *applier) runSession(ctx context.Context) error {
	conn, err := connectSubscriber(ctx, a.subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	s := &session{applier: a, processContext: ctx, cleanups: make(chan cleanup, 16)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	err = s.runWithTimeout(func(ctx context.Context) (err error) {
		if s.store, err = store.Open(ctx, conn, a.subscription.Name); err != nil {
			return err
		}
		return s.recoverState(ctx)
	})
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

// runWithTimeout runs queries on the control connection. They outlast the session's cancellation,
// which would close the connection that recordStop needs.
func (s *session) runWithTimeout(run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(s.processContext, controlTimeout)
	defer cancel()
	return run(ctx)
}

func (s *session) recoverState(ctx context.Context) (err error) {
	if s.epoch == 0 {
		if s.epoch, err = s.store.ClaimEpoch(ctx); err != nil {
			return err
		}
	}
	if err = s.store.StartSession(ctx, s.epoch); err != nil {
		return err
	}
	if err = s.store.Fence(ctx, s.epoch); err != nil {
		return err
	}
	if s.store.IsDropped {
		return &stopError{state: protocol.StateLost, text: fmt.Sprintf("the subscription was dropped; run `pgfanout resync %s` to start it again", s.subscription.Name)}
	}
	if err = s.checkHorizon(ctx, s.store.Conn); err != nil {
		return err
	}
	if s.skipLSN, err = s.store.ReadSkip(ctx); err != nil {
		return err
	}
	if err = s.store.Conn.QueryRow(ctx, "SELECT pg_catalog.current_setting('max_prepared_transactions')::int").Scan(&s.maxPreparedCount); err != nil {
		return err
	}
	connectionCount, err := s.limitConnections(ctx, cmp.Or(s.subscription.MaxConnections, DefaultMaxConnections))
	if err != nil {
		return err
	}
	s.maxPrepareLaneCount = connectionCount / 2
	s.maxJobLaneCount = connectionCount - s.maxPrepareLaneCount
	if s.state, s.untracked, err = s.store.Recover(ctx); err != nil {
		return err
	}
	if s.committedByHand, err = s.store.ListCommitted(ctx); err != nil {
		return err
	}
	s.progress.startSession(s.state.Clone())
	if s.state.Generation == 0 {
		s.exactUntil = 0
		if err = s.rollBackUntracked(ctx, ^pg.LSN(0)); err != nil {
			return err
		}
	}
	return s.store.Unfence(ctx)
}

func (s *session) applyStream() error {
	request := protocol.StreamRequest{
		Subscription: s.subscription.Name, Generation: s.state.Generation, Position: s.state.Position, OwedPrepares: s.state.OwedPrepares,
	}
	for _, name := range s.state.CopyTables {
		request.CopyTables = append(request.CopyTables, protocol.TableName{Namespace: []byte(name.Namespace), Name: []byte(name.Name)})
	}
	// The stream closes with s.ctx. Closing it earlier would count as a failure of the relay.
	stream, err := s.progress.getClient().OpenStream(s.ctx, request)
	if err != nil {
		s.relayFailed.Store(true)
		return err
	}
	s.info = stream.Info
	if err := s.runWithTimeout(func(ctx context.Context) error { return sqlconn.SetEncoding(ctx, s.store.Conn, s.info.Encoding) }); err != nil {
		return err
	}
	s.progress.startStream(s.info)

	s.initializeTables()
	s.pending = map[pg.LSN][]plan.Key{}
	if time.Now().After(s.uniqueOrderEnd) {
		s.uniqueOrder = plan.UniqueOrderNone
	}
	s.planner.UniqueOrder, s.preparePlanner = s.uniqueOrder, plan.Planner{UniqueOrder: s.uniqueOrder, Earlier: &s.planner}
	s.startBatcher()
	s.startReader(stream)
	s.startTask(s.runMonitor)

	err = s.readEntries()
	// Everything before the entry that failed is applied first.
	if drainErr := s.drainJobs(); drainErr != nil {
		return drainErr
	}
	return err
}

// startTask runs a goroutine whose error ends the session.
func (s *session) startTask(task func() error) {
	s.tasks.Go(func() {
		if err := task(); err != nil {
			s.cancel(err)
		}
	})
}

// waitUntilClosed waits until a channel is closed or the session ends.
func (s *session) waitUntilClosed(done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// recordStop leaves the subscriber exactly before the transaction that failed. The transactions that were
// prepared ahead of it are rolled back; since one of them may be the cause, it is then tried again.
func (s *session) recordStop(ctx context.Context, cause error) error {
	stop, isStop := errors.AsType[*stopError](cause)
	if !isStop || stop.lsn == 0 {
		return cause
	}
	if len(s.untracked) > 0 {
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
	for lsn, gid := range s.untracked {
		if lsn < endLSN {
			if err := s.store.EndPrepared(ctx, gid, false); err != nil {
				return err
			}
			delete(s.untracked, lsn)
		}
	}
	return nil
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
