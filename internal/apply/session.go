package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// session is one attempt to apply the stream. It connects the parts, none of which refers to it.
type session struct {
	*applier
	group   *taskGroup
	control *controlConnection
	attempt copyAttempt
	editor  *stateEditor // nil until the stream is open

	hasRelayFailed atomic.Bool
}

func (a *applier) runSession(ctx context.Context) error {
	conn, err := connectSubscriber(ctx, a.subscription)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	group := newTaskGroup(ctx)
	control := &controlConnection{subscriptionName: a.subscription.Name, processContext: ctx, sessionContext: group.ctx, activity: &activity{}}
	control.activity.backendPIDs.Store(sqlconn.GetBackendPID(conn.PgConn()), true)
	group.tasks.Go(func() {
		(&stallWatcher{subscription: a.subscription, progress: a.progress, activity: control.activity}).watchProgress(group.ctx)
	})
	s := &session{applier: a, group: group, control: control, attempt: a.copy}
	a.copy.staged = nil
	// The first error is the cause; the others result from the cancellation.
	group.cancel(s.recoverAndApply(conn))
	group.tasks.Wait()
	if s.hasRelayFailed.Load() {
		a.switchRelay()
	}
	err = s.recordStop(context.Cause(group.ctx))
	if s.attempt.staged != nil {
		a.files.nextCheckTime = time.Time{}
		return a.copy.finishSession(err)
	}
	return err
}

func (s *session) recoverAndApply(conn *pgx.Conn) error {
	var recovered *recoveredState
	var limits schedule.Limits
	err := s.control.runWithTimeout(func(ctx context.Context) (err error) {
		recovered, err = s.openStore(ctx, conn)
		if err == nil {
			limits, err = s.readLimits(ctx, conn)
		}
		return err
	})
	if err != nil {
		return err
	}
	adopted, err := loadAdoptedTransactions(s.control, s.progress, recovered.state)
	if err != nil {
		return err
	}
	stream, err := s.openStream(recovered, adopted)
	if err != nil {
		return err
	}
	reader, err := s.startParts(stream, recovered, adopted, limits)
	if err != nil {
		return err
	}
	err = reader.readEntries()
	// Everything before the entry that failed is applied first.
	return cmp.Or(reader.batcher.drainBatches(), err)
}

func (s *session) openStore(ctx context.Context, conn *pgx.Conn) (*recoveredState, error) {
	if err := requireSessionPooling(ctx, conn, s.subscription); err != nil {
		return nil, err
	}
	subscriberStore, err := store.Open(ctx, conn, s.subscription.Name)
	if err != nil {
		return nil, err
	}
	s.control.store = subscriberStore
	recovered, err := s.recoverState(ctx, subscriberStore)
	if err != nil {
		return nil, err
	}
	if recovered.state.Generation == 0 {
		s.replays.replayed = lsnRange{}
	}
	return recovered, s.control.activity.checkXminAge(ctx, conn)
}

func (s *session) readLimits(ctx context.Context, conn *pgx.Conn) (limits schedule.Limits, err error) {
	limits.IsPollingAllowed = s.subscription.BusyWait == nil || *s.subscription.BusyWait
	limits.MaxWorkerCount, err = limitConnections(ctx, conn, s.poolLimit.getMaxConnections(conn, s.subscription))
	if err == nil {
		err = conn.QueryRow(ctx, "SELECT pg_catalog.current_setting('max_prepared_transactions')::int").Scan(&limits.MaxPreparedCount)
	}
	return limits, err
}

func (s *session) openStream(recovered *recoveredState, adopted *adoptedTransactions) (*protocol.Stream, error) {
	control := s.control
	state := recovered.state
	request := newStreamRequest(s.subscription, state, s.progress.getSessionID())
	request.PreparedLSNs = append(request.PreparedLSNs, adopted.listPending()...)
	request.SkippedLSNs = slices.DeleteFunc(append([]pg.LSN{recovered.skipLSN}, recovered.externallyCommittedLSNs...), func(lsn pg.LSN) bool { return lsn == 0 })
	if !hasSamePendingCopies(&s.attempt.settings, &state.Settings) {
		s.attempt = copyAttempt{settings: state.Settings}
		s.copy = s.attempt
	}
	if s.attempt.staged != nil {
		request.Staged = s.attempt.staged.Staged
	}
	// The stream closes with the session. Closing it earlier would count as a failure of the relay.
	stream, err := s.progress.getClient().OpenStream(s.group.ctx, request)
	if err != nil {
		err = control.runWithTimeout(func(ctx context.Context) error { return rewindPosition(ctx, control.store, state, err) })
		s.hasRelayFailed.Store(!errors.Is(err, errRestart))
		return nil, err
	}
	return stream, control.runWithTimeout(func(ctx context.Context) error {
		return sqlconn.SetEncoding(ctx, control.store.Conn, stream.Info.Encoding)
	})
}

// startParts starts the session's goroutines, and returns the part that the calling one runs.
func (s *session) startParts(stream *protocol.Stream, recovered *recoveredState, adopted *adoptedTransactions, limits schedule.Limits) (*entryReader, error) {
	info := &stream.Info
	connector := &connector{
		ctx: s.group.ctx, subscription: s.subscription, store: s.control.store, epoch: s.epoch, encoding: info.Encoding,
		activity: s.control.activity, poolLimit: &s.poolLimit,
	}
	follower, err := openFollower(connector, s.progress.getClient(), s.logger)
	if err != nil {
		return nil, err
	}
	s.group.startTask(follower.followPublisher)
	s.progress.startStream(*info)

	if s.subscription.GetSchemaChanges() == config.SchemaChangesAll {
		s.group.startTask((&indexBuilder{connector: connector, logger: s.logger}).runStatements)
	}
	tables := newTableCache(s.control)
	lockWatcher := &lockWatcher{connector: connector}
	s.group.startTask(lockWatcher.watchLocks)
	executor := newExecutor(s.group, connector, limits, recovered, s.startMonitor(connector, tables))
	batcher := newBatcher(executor, newRecordBuilder(info, recovered.state), &s.replays)
	deferred := &deferredPrepares{isCoalescing: s.subscription.IsCoalescing(), entries: map[pg.LSN]deferredPrepare{}}
	messages := newStreamReader(tables, batcher.submitDueBatch)
	messages.omissions.pending = recovered.omissions
	stream.SetAlternative(func() bool { return s.isNextRelayAhead(s.group.ctx) })
	s.group.tasks.Go(func() { s.hasRelayFailed.Store(messages.receiveBuffers(s.group.ctx, stream, s.progress.observeBuffer)) })

	staged := &stagedEntry{}
	s.editor = &stateEditor{controlConnection: s.control, batcher: batcher, adopted: adopted, unsentDeferred: maps.Clone(recovered.state.Deferred), staged: staged, mayHavePreparedAhead: true}
	direct := &directApplier{stream: messages, batcher: batcher, editor: s.editor, lockWatcher: lockWatcher, staged: staged}
	direct.newWriter = func() *entryWriter {
		return &entryWriter{
			controlConnection: s.control, tables: tables, recorder: s.editor, logger: s.logger, progress: s.progress, info: info,
			header: &staged.header, isRowByRow: staged.isReplayed || staged.header.Kind == entry.Copy && s.attempt.wasRejected,
			copy:   copySwitch{copyAttempt: s.attempt, openWriter: connector.openWriter},
			queued: map[int]plan.Statement{}, locked: map[schema.TableName]*target.Table{}, schema: schemaState{subscription: s.subscription},
		}
	}
	stager := &stager{connector: connector, progress: s.progress, logger: s.logger, settings: recovered.state.Settings, maxConnectionCount: limits.MaxWorkerCount}
	if err = s.startStager(stager); err != nil {
		return nil, err
	}
	return &entryReader{
		stream: messages, tables: tables, batcher: batcher, direct: direct, editor: s.editor, deferred: deferred,
		replay: s.replays.replayed, skipLSN: recovered.skipLSN, stopLSN: recovered.stopLSN, staged: staged,
	}, nil
}

// startStager starts the step of a copy that is due, unless that is the Copy entry.
func (s *session) startStager(stager *stager) error {
	s.group.startTask(stager.awaitPendingChange)
	return s.control.runWithTimeout(func(ctx context.Context) error {
		switch {
		case s.attempt.staged != nil:
			return nil
		case isHeld(&stager.settings):
			// Such a transaction has ended by the time of the snapshot, or else it is prepared again.
			lsns, err := s.control.store.ListExclusivePrepares(ctx)
			if err = cmp.Or(err, s.editor.releasePrepares(lsns)); err != nil {
				return err
			}
		case len(stager.settings.CopyTables) == 0:
			hasStaging, err := s.control.store.HasStaging(ctx)
			if hasStaging {
				s.group.startTask(stager.dropStaging)
			} else {
				s.progress.hasManyStagingTables.Store(false)
			}
			return err
		}
		s.group.startTask(func() error { return stager.stageTables(&s.copy) })
		return nil
	})
}

// startMonitor returns the function that publishes the effects of a complete batch.
func (s *session) startMonitor(connector *connector, tables *tableCache) func(*recordedBatch) {
	cleanups := make(chan cleanup, 16)
	s.group.startTask((&monitor{connector: connector, progress: s.progress, files: &s.files, tables: tables, cleanups: cleanups}).runChecks)
	s.group.startTask(func() error { return s.subscriberTimeline.watchPromotions(s.group.ctx, s.subscription) })
	return func(batch *recordedBatch) {
		s.progress.applyRecord(batch.sequence, batch.record, batch.progressUpdate)
		if batch.obsolete.endSequence != 0 {
			sendValue(s.group.ctx, cleanups, batch.obsolete)
		}
	}
}

// recordStop leaves the subscriber exactly before the transaction that failed. The transactions that were
// prepared ahead of it are rolled back; since one of them may be the cause, it is then tried again.
func (s *session) recordStop(cause error) error {
	stop, isStop := errors.AsType[*stopError](cause)
	if isStop && stop.isCopy {
		stop.lsn = s.progress.getCopyLSN()
		return cause
	}
	if !isStop || stop.lsn == 0 || s.editor == nil || stop.state == protocol.StateDisconnected {
		return cause
	}
	if (&store.State{Settings: s.progress.getSettings()}).HoldForRequestedCopies() {
		s.copy.shouldHold = true
		return errRestart
	}
	if len(s.editor.batcher.executor.listPreparedAhead()) > 0 {
		return cmp.Or(s.editor.rollBackPreparedAhead(func(pg.LSN) bool { return true }), errRestart)
	}
	err := s.control.runWithTimeout(func(ctx context.Context) error {
		return s.control.store.SetStop(ctx, stop.lsn, toUTF8(s.editor.batcher.records.info.Encoding, stop.text))
	})
	return cmp.Or(err, cause)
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
