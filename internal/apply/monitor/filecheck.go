package monitor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/idle"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// fileCheckPauseFactor limits the checks to 5% of the time, but each of them delays `pgfanout wait` by at
	// most maxFileCheckPause.
	fileCheckPauseFactor = 20
	maxFileCheckPause    = 3 * time.Second
	// finalFileCheckTimeout limits the delay of the applier's exit.
	finalFileCheckTimeout = 2 * time.Second
	// minCopyRetryDelay doubles with each failure of the same copy, up to maxCopyRetryDelay.
	minCopyRetryDelay = time.Minute
	maxCopyRetryDelay = 4 * time.Hour
)

// FileChecker reports the tables of the slice that were dropped, replaced, truncated or set UNLOGGED on the subscriber. The
// stream continues, because the same command may be about to arrive from the publisher. A table whose files have changed without
// such evidence, and without a proof that it is complete, is copied. The checker outlasts sessions.
type FileChecker struct {
	StatusTracker *status.Tracker
	Relay         *status.RelayClient
	Logger        *slog.Logger
	NextCheckTime time.Time
	horizon       store.FileHorizon
	WrittenLeaves target.WrittenLeaves
	// stopLSN is the entry of the last stop, or 0. No copy starts before the subscriber has passed it, and the verdict of a PREPARE,
	// because that entry can explain a rewrite which the operator has run for it, or would have to become part of the copy.
	stopLSN pg.LSN
	// precedingLSN is that of the last sessionerror.PrecedingEntry, or 0. It delays the copies like stopLSN, and also cancels the pending ones.
	precedingLSN pg.LSN
	copiedNames  []schema.TableName // of the last check
	failedCopy   failedCopy
	// MayClassifyPartitions is set once a session has run excludeLocalPartitions.
	MayClassifyPartitions bool
}

// failedCopy is a copy that only a FileChecker has required. It is canceled, so that the stream continues.
type failedCopy struct {
	names      []schema.TableName // in UTF-8
	cause      *failure.Error
	retryDelay time.Duration
	retryTime  time.Time
}

// fileFindings has the tables of the slice that a check has not found complete.
type fileFindings struct {
	cause       *failure.Error     // of the first table that awaits an operator
	copiedNames []schema.TableName // the tables that need a copy, in UTF-8
	// isCopyDelayed reports that copiedNames lacks such tables, for stopLSN or precedingLSN, or because the relay cannot list the slice.
	isCopyDelayed bool
}

// HandleSessionError returns a restart in place of the failure of a copy that only the checker has required.
func (c *FileChecker) HandleSessionError(err error) error {
	if preceding, isPreceding := errors.AsType[*sessionerror.PrecedingEntry](err); isPreceding {
		c.precedingLSN, c.NextCheckTime = preceding.LSN, time.Time{}
		return err
	}
	settings := c.StatusTracker.GetSettings()
	stop, isStop := errors.AsType[*sessionerror.Stop](err)
	isCopyFailure := isStop && stop.IsCopy || protocol.HasCode(err, protocol.CodeBlocked)
	if !isCopyFailure || len(c.copiedNames) == 0 || len(settings.CopyTables) == 0 ||
		slices.ContainsFunc(settings.CopyTables, func(pending entry.PendingCopy) bool { return !pending.IsCancelable }) {
		return err
	}
	if !slices.Equal(c.failedCopy.names, c.copiedNames) {
		c.failedCopy = failedCopy{names: c.copiedNames}
	}
	failed := &c.failedCopy
	failed.retryDelay = min(max(2*failed.retryDelay, minCopyRetryDelay), maxCopyRetryDelay)
	failed.retryTime = time.Now().Add(failed.retryDelay)
	described := sessionerror.NewReported(err, c.StatusTracker.Subscription, settings.Encoding).Cause
	name := failed.names[0]
	if slices.Contains(failed.names, described.Table) {
		name = described.Table
	}
	failed.cause = failure.New(failure.CodeCopyRequired, "its files have changed on the subscriber, so it may lack rows; if it is complete, call pgfanout.accept_table for it; "+
		"its automatic copy has failed: %s", described.Cause).WithTable(name)
	c.copiedNames = nil
	c.NextCheckTime = time.Time{}
	return order.NewBoundedRestart("the automatic copy of table %s has failed: %s", name, described.Cause)
}

// CheckAtRecovery makes the pending copies that only a check has required equal to those that it now requires. pgfanout.accept_table
// therefore cancels one. It requires the fence.
func (c *FileChecker) CheckAtRecovery(ctx context.Context, subscriberStore *store.Store, sequencer *order.Sequencer, stopLSN pg.LSN) error {
	c.WrittenLeaves.SetLeaves(nil) // a crash or a restore can have undone their records
	c.stopLSN = stopLSN
	if state := sequencer.GetState(); state.Generation == 0 || state.Position.LSN > c.precedingLSN {
		c.precedingLSN = 0
	}
	if time.Now().Before(c.NextCheckTime) {
		return nil
	}
	findings, err := c.checkTables(ctx, subscriberStore.Conn, subscriberStore.ID, sequencer.GetState().HasPassed, true)
	if err == nil {
		err = subscriberStore.ResetWrittenLeaves(ctx)
	}
	if err == nil {
		err = c.loadWrittenLeaves(ctx, subscriberStore.Conn, subscriberStore.ID)
	}
	settings := sequencer.GetSettings()
	if err != nil || findings.isCopyDelayed && c.precedingLSN == 0 || settings.Generation == 0 {
		return err
	}
	required := map[schema.TableName]bool{}
	for _, name := range findings.copiedNames {
		if name, err = connection.EncodeTableName(settings.Encoding, name); err != nil {
			return err
		}
		required[name] = true
	}
	previous, wasHeld := settings.CopyTables, settings.IsPaused()
	settings.CopyTables = slices.DeleteFunc(slices.Clone(previous), func(pending entry.PendingCopy) bool {
		return pending.IsCancelable && !required[pending.Table]
	})
	for _, pending := range settings.CopyTables {
		delete(required, pending.Table)
	}
	for name := range required {
		c.Logger.Info("a table must be copied", "table", sessionerror.ToUTF8(settings.Encoding, name.String()), "reason", "its files have changed on the subscriber, and nothing proves that it has all rows")
		settings.CopyTables = append(settings.CopyTables, entry.PendingCopy{Table: name, Mode: entry.CopyModeWiden, IsCancelable: true})
	}
	if slices.Equal(settings.CopyTables, previous) {
		return nil
	}
	sequencer.SetSettings(settings)
	if err = sequencer.StoreState(); err != nil || settings.IsPaused() == wasHeld {
		return err
	}
	return order.NewBoundedRestart("the copy for which the stream had paused is canceled") // sequencer was recovered for a held stream
}

// checkInSession ends the session if a table needs a copy, which the next one records.
func (c *FileChecker) checkInSession(ctx context.Context, conn *pgx.Conn, id store.ID, cursor *idle.Cursor) error {
	if time.Now().Before(c.NextCheckTime) {
		return nil
	}
	if !c.StatusTracker.Idle.TakeChange(cursor) {
		c.StatusTracker.AcceptProbe()
		return nil
	}
	findings, err := c.checkTables(ctx, conn, id, c.StatusTracker.HasPassed, false)
	if err != nil {
		return err
	}
	if len(findings.copiedNames) > 0 {
		return order.NewRestart("the files of table %s have changed", findings.copiedNames[0])
	}
	return c.loadWrittenLeaves(ctx, conn, id)
}

// RunFinalCheck runs after ctx has ended, so that a dump of a stopped subscriber has no records of recently dropped tables,
// and maintenance finds a recent horizon.
func (c *FileChecker) RunFinalCheck(ctx context.Context, subscriberStore *store.Store) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalFileCheckTimeout)
	defer cancel()
	_, err := c.checkTables(ctx, subscriberStore.Conn, subscriberStore.ID, c.StatusTracker.HasPassed, true)
	return err
}

// checkTables calls progress.StartCheck. mustStore is as in store.ID.CheckFilesSince.
func (c *FileChecker) checkTables(ctx context.Context, conn *pgx.Conn, id store.ID, hasPassed func(pg.LSN) bool, mustStore bool) (findings fileFindings, err error) {
	// An entry that commits during the check can explain its findings.
	awaitsEntry := c.stopLSN != 0 && !hasPassed(c.stopLSN) || c.precedingLSN != 0 && !hasPassed(c.precedingLSN)
	startTime := time.Now()
	c.StatusTracker.StartCheck()
	if c.MayClassifyPartitions {
		if err = id.ClassifyUnrecordedPartitions(ctx, conn); err != nil {
			return findings, err
		}
	}
	check, err := id.CheckFilesSince(ctx, conn, c.horizon, mustStore)
	if err != nil {
		return findings, err
	}
	c.horizon = check.Horizon
	unlogged, err := id.ListUnloggedTables(ctx, conn)
	if err == nil && len(check.Tables)+len(unlogged) > 0 {
		findings, err = c.classifyTables(ctx, conn, id, check.Tables, unlogged)
	}
	if err == nil && len(check.Tables) > 0 {
		err = id.DeleteDanglingRecords(ctx, conn)
	}
	if err != nil {
		return findings, err
	}
	switch {
	case len(findings.copiedNames) == 0:
	case awaitsEntry:
		findings.copiedNames, findings.isCopyDelayed = nil, true
	case slices.Equal(findings.copiedNames, c.failedCopy.names) && time.Now().Before(c.failedCopy.retryTime):
		findings.copiedNames = nil
		findings.addCause(c.failedCopy.cause)
	}
	c.copiedNames = findings.copiedNames
	c.StatusTracker.SetFileFindings(len(findings.copiedNames) > 0 || findings.isCopyDelayed, findings.cause)
	if len(findings.copiedNames) == 0 {
		c.NextCheckTime = time.Now().Add(min(fileCheckPauseFactor*time.Since(startTime), maxFileCheckPause))
	}
	return findings, nil
}

func (c *FileChecker) loadWrittenLeaves(ctx context.Context, conn *pgx.Conn, id store.ID) error {
	isWritten := map[target.Leaf]bool{}
	err := id.VisitWrittenLeaves(ctx, conn, func(table, leaf pg.OID) { isWritten[target.Leaf{TableOID: table, OID: leaf}] = true })
	if err == nil {
		c.WrittenLeaves.SetLeaves(isWritten)
	}
	return err
}

// classifyTables forgets the tables that have left the slice. While the relay cannot list the slice, all tables count as part
// of it, and none is copied.
func (c *FileChecker) classifyTables(ctx context.Context, conn *pgx.Conn, id store.ID, tables []store.IncompleteTable, unlogged []store.UnloggedTable) (fileFindings, error) {
	relayCtx, cancel := context.WithTimeout(ctx, status.ReportTimeout)
	defer cancel()
	slice, relayErr := c.Relay.GetClient().GetOrigins(relayCtx, c.StatusTracker.Subscription)
	var findings fileFindings
	isInSlice := func(name schema.TableName) bool { return relayErr != nil || alter.ContainsTable(slice, name.Quote()) }
	for _, table := range tables {
		switch {
		case !isInSlice(table.Name):
			if err := id.ForgetTableFiles(ctx, conn, table.OID); err != nil {
				return findings, err
			}
		case !table.IsUnproven:
			findings.addCause(failure.New(failure.CodeCopyRequired, "%s on the subscriber, which therefore lacks rows that were replicated", table.Cause).WithTable(table.Name))
		case slices.ContainsFunc(unlogged, func(other store.UnloggedTable) bool { return other.Name == table.Name }): // the copy follows SET LOGGED
		case relayErr != nil:
			findings.isCopyDelayed = true
		default:
			findings.copiedNames = append(findings.copiedNames, table.Name)
		}
	}
	for _, table := range unlogged {
		if isInSlice(table.Name) {
			findings.addCause(target.NewUnloggedFailure(table.Name, table.LeafName))
		}
	}
	return findings, nil
}

func (f *fileFindings) addCause(cause *failure.Error) { f.cause = cmp.Or(f.cause, cause) }
