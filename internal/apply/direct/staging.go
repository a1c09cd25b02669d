package direct

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// DefaultMaxCopyConnections is the default of max_copy_connections.
const DefaultMaxCopyConnections = 16

// maxStagingConflictCount bounds the successive restarts for a lock of the subscription's own prepared transactions. Behind
// a backlog their verdicts follow at once, so only a lock that outlasts the restarts is reported.
const maxStagingConflictCount = 8

// resendCheckInterval also lets the stream catch up after its resent transactions.
const resendCheckInterval = time.Second

// maxMalformedValueCount bounds the restarts for isMalformedValue before that is reported.
const maxMalformedValueCount = 3

// isMalformedValue reports whether a copied value did not match its descriptor. A new snapshot may avoid that, because
// the publisher sends a composite value with the present fields of its type.
func isMalformedValue(err error) bool {
	return failure.HasCode(err, failure.CodeSubscriberSchema) && strings.Contains(err.Error(), datum.ErrMalformed.Error())
}

// stagingSettings leaves the flush of the staging tables to a later commit. copier.Result.CheckStaging detects their loss.
const stagingSettings = "SET synchronous_commit = off; SET session_replication_role = replica; SET lock_timeout = '5s'"

// StagingLoader does a session's work on staging tables. It implements copier.Subscriber.
type StagingLoader struct {
	*connection.Connector
	Relay              *status.RelayClient
	StatusTracker      *status.Tracker
	Logger             *slog.Logger
	Settings           order.Settings // at the start of the session
	MaxConnectionCount int
	Preinstaller       *copier.Preinstaller
	IsDeparted         map[pg.OID]bool // see connection.Control
}

func (s *StagingLoader) OpenWriter() (*target.Writer, error) {
	writer, pid, err := s.ConnectWriter()
	if err != nil {
		return nil, err
	}
	own := &connection.StagingActivity{PID: int64(pid)}
	s.Activity.StagingWriters.Store(writer, own)
	writer.Conn.OnProgress = func() { own.ResponseCount.Add(1) }
	return writer, nil
}

func (s *StagingLoader) StartWait(writer *target.Writer) func() {
	stored, _ := s.Activity.StagingWriters.Load(writer)
	own := stored.(*connection.StagingActivity)
	own.AwaitCount.Add(1)
	s.Activity.AwaitCount.Add(1)
	return func() {
		s.Activity.AwaitCount.Add(-1)
		own.AwaitCount.Add(-1)
		own.ResponseCount.Add(1)
	}
}

// ErrStaged is the restart after which the stream must be requested with CopyAttempt.Staged.
var ErrStaged = order.NewBoundedRestart("the rows of a copy are staged")

// StageTables stores its result in attempt, and returns ErrStaged or another error.
func (s *StagingLoader) StageTables(attempt *CopyAttempt) error {
	conn, err := s.JoinSession(stagingSettings)
	if sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		_, err = s.OpenWriter() // names the remedy
	}
	if conn == nil {
		return cmp.Or(err, order.NewRestart("staging has no connection"))
	}
	defer sqlconn.Close(conn)
	// A pool may have no more connections than the least number of writers, so conn counts as one.
	if sqlconn.IsPooled(conn.PgConn()) {
		s.MaxConnectionCount = max(1, s.MaxConnectionCount-1)
	}
	isInitial := s.Settings.Generation == 0
	isRequested := func(name schema.TableName) bool {
		return isInitial && s.Store.MayReplaceRows ||
			slices.ContainsFunc(s.Settings.CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == name && pending.IsRequested })
	}
	var previous *copier.Result
	if attempt.Phase == copyRepairing {
		previous = attempt.Staged
	}
	if attempt.Phase == copyStarting {
		s.StatusTracker.Copy.ForgetRestarts()
		attempt.Phase = copyRefreshing
		attempt.isKeyedCopyRefused = map[schema.TableName]bool{}
	}
	staged, err := copier.Load(s.Ctx, copier.Options{
		Subscription: s.Subscription.Name, Client: s.Relay.GetClient(), Subscriber: s, Conn: conn, Logger: s.Logger, Progress: &s.StatusTracker.Copy,
		Policy: copier.Policy{
			StoreID: s.Store.ID, IsInitial: isInitial, IsRewound: len(s.Settings.RewoundTables) > 0, IsRequested: isRequested,
			KeepsPartitions: s.Subscription.KeepsPartitions(), DropsTables: s.Subscription.GetSchemaChanges() == config.SchemaChangesAll,
		},
		Preinstaller: s.Preinstaller, PendingCopies: s.Settings.CopyTables, IsDeparted: s.IsDeparted, HasEntryFailed: attempt.hasEntryFailed,
		IsKeyedCopyRefused: attempt.isKeyedCopyRefused,
		GetAppliedLSN:      s.StatusTracker.GetAppliedLSN, IsRejection: sessionerror.IsRejection,
		IsPaused:           s.Settings.IsPaused(),
		MaxConnectionCount: min(s.MaxConnectionCount, cmp.Or(s.Subscription.MaxCopyConnections, DefaultMaxCopyConnections)),
		FollowsSchema:      s.Subscription.GetSchemaChanges() != config.SchemaChangesNone,
		OnAccepted: func() {
			// A rejection of the Copy entry is reported until one commits.
			if !attempt.hasEntryFailed && !attempt.wasSwitchRefused {
				s.StatusTracker.ClearCopyProblem()
			}
		},
		MaxBytesPerSecond: int64(s.Subscription.MaxCopyRate), Previous: previous, NeedsNewSnapshot: attempt.Phase == copyReloading,
	})
	if pause, needsPause := errors.AsType[*copier.PauseError](err); needsPause {
		s.Logger.Warn("the stream pauses for a copy that DDL keeps restarting", "table", pause.Table)
		attempt.Phase = CopyPausing
		attempt.PausingTable = pause.Table
		return order.NewRestart("the stream pauses for the copy of table %s", pause.Table)
	}
	if len(s.Activity.LockCancellation.ListBlockers(err)) == 0 {
		attempt.lockConflictCount = 0
	} else if attempt.lockConflictCount++; attempt.lockConflictCount <= maxStagingConflictCount {
		return order.NewBoundedRestart("a prepared transaction locks a staged table")
	}
	if isMalformedValue(err) && attempt.malformedValueCount < maxMalformedValueCount {
		attempt.malformedValueCount++
		return order.NewBoundedRestart("the fields of a copied type may have changed")
	}
	if _, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal && sessionerror.IsRejection(err) {
		subject := ""
		if tableError, hasTable := errors.AsType[*copier.TableError](err); hasTable {
			subject = "table " + tableError.Table.String() + ": "
			err = tableError.Cause
		}
		return sessionerror.NewStop(&entry.Header{Kind: entry.Copy}, subject, err)
	}
	if err != nil {
		return err
	}
	s.StatusTracker.Copy.SetPhase(protocol.CopyPhaseInstalling)
	attempt.Phase = CopySwitching
	attempt.Staged = staged
	attempt.malformedValueCount = 0
	s.StatusTracker.HasManyStagingTables.Store(len(staged.ListSources()) > store.MaxDropCount)
	return ErrStaged
}

// DropStaging analyzes the swapped tables of a copy that has committed, and removes its staging tables. If an event trigger or a lock prevents
// that, the stream continues.
func (s *StagingLoader) DropStaging() error {
	conn, err := s.JoinSession(stagingSettings)
	if err != nil {
		return err
	}
	defer sqlconn.Close(conn)
	defer s.StatusTracker.HasManyStagingTables.Store(false)
	if err = s.Store.ID.AnalyzeSwappedTables(s.Ctx, conn); err != nil && !sessionerror.IsRejection(err) { // autovacuum also analyzes them
		return err
	}
	// Deleting large files delays the flushes of the prepared transactions, which the stream awaits.
	for len(s.StatusTracker.GetSettings().PreparesToResend) > 0 {
		if task.Sleep(s.Ctx, resendCheckInterval) != nil {
			return nil
		}
	}
	for delay := time.Second; ; delay = min(2*delay, time.Hour) {
		if err = s.Store.ID.DropAllStagingAndLeave(s.Ctx, conn); !sessionerror.IsRejection(err) {
			return err
		}
		s.StatusTracker.HasManyStagingTables.Store(false)
		s.Logger.Warn("cannot drop the staging tables of a committed copy", "error", sessionerror.DescribeCause(err), "retry_delay", delay)
		if task.Sleep(s.Ctx, delay) != nil {
			return nil
		}
	}
}

// AwaitPendingChange ends the session once a record has committed that adds or completes a pending copy.
func (s *StagingLoader) AwaitPendingChange() error {
	for {
		select {
		case <-s.StatusTracker.SettingsApplied:
		case <-s.Ctx.Done():
			return nil
		}
		if applied := s.StatusTracker.GetSettings(); !status.HasSamePendingCopies(&applied, &s.Settings) {
			return order.NewRestart("the pending copies have changed")
		}
	}
}
