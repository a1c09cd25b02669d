package direct

import (
	"errors"
	"log/slog"
	"slices"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/locks"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// copyPhase tells what a session does for the pending copies. All phases but CopySwitching and CopyPausing run copier.Load
// beside the stream. CopySwitching outlasts the restarts that the entries before the Copy entry cause.
//
//	copyStarting ---> CopySwitching ---> committed; the next session drops the staging tables
//	                    |      ^
//	                    +--> copyRepairing    DDL has outdated a table, or the subscriber has lost its rows
//	                    +--> copyRefreshing   a connection has failed, or the Copy entry has waited for a lock
//	                    +--> copyReloading    the Copy entry has failed with all fallbacks
//
// A change of the pending copies leads to copyStarting from every phase.
type copyPhase uint8

const (
	// copyStarting stages all tables, and keeps what an earlier process has staged.
	copyStarting copyPhase = iota
	// CopySwitching receives the Copy entry, which installs the staged rows.
	CopySwitching
	// copyRepairing stages only the tables that are not finished.
	copyRepairing
	// copyRefreshing brings the tables that have a key up to a new snapshot.
	copyRefreshing
	// copyReloading brings all tables up to a new snapshot, so that no change since an earlier one can fail again.
	copyReloading
	// CopyPausing follows a copier.PauseError in any phase or the failure of an entry.RewindRevert, and only changes the pending copies.
	CopyPausing
)

// CopyAttempt is what one session of a copy passes to the next.
type CopyAttempt struct {
	Settings order.Settings // has the pending copies to which the other fields refer
	Phase    copyPhase
	Staged   *copier.Result // of the last copier.Load that has succeeded
	copyFallbacks
	wasReloaded        bool                      // after a failure that was not reported
	wasSwitchRefused   bool                      // by the relay
	PausingTable       schema.TableName          // in CopyPausing
	lockConflictCount  int                       // see maxStagingConflictCount
	isKeyedCopyRefused map[schema.TableName]bool // see copier.Options
	// malformedValueCount is the number of restarts for isMalformedValue.
	malformedValueCount int
}

// PauseStream performs CopyPausing.
func (a *CopyAttempt) PauseStream(sequencer *order.Sequencer, logger *slog.Logger) error {
	isCancelable := slices.ContainsFunc(sequencer.GetSettings().CopyTables, func(pending entry.PendingCopy) bool {
		return pending.Table == a.PausingTable && pending.IsCancelable
	})
	sequencer.AddPendingCopy(entry.PendingCopy{Table: a.PausingTable, Mode: entry.CopyModePause, IsCancelable: isCancelable})
	if err := sequencer.StoreState(); err != nil {
		return err
	}
	// The stored state can end the session first, with the cause of StagingLoader.AwaitPendingChange.
	logger.Info("the stream pauses for the copy", "table", a.PausingTable)
	return order.NewRestart("the stream has paused")
}

// copyFallbacks select slower ways to apply the Copy entry, after it has failed.
type copyFallbacks struct {
	// hasEntryFailed reports any failure, which its merged changes can have caused.
	hasEntryFailed bool
	// mayLackPartition reports that it failed with the SQLSTATE of a row without a partition.
	mayLackPartition bool
}

// FinishSession takes the error of a session in CopySwitching, and returns the error to report. A failure
// is reported only after the fallbacks, which need no new snapshot, and one copyReloading.
func (a *CopyAttempt) FinishSession(err error, hasReachedCopyEntry bool) error {
	stop, isStop := errors.AsType[*sessionerror.Stop](err)
	_, isLockTimeout := errors.AsType[*locks.TimeoutError](err)
	_, needsReplay := errors.AsType[*sessionerror.Replay](err)
	if protocol.HasCode(err, protocol.CodeBlocked) {
		a.wasSwitchRefused = true
	}
	switch {
	case !hasReachedCopyEntry && (isLockTimeout || needsReplay || order.IsRestart(err) && !errors.Is(err, sessionerror.ErrStreamPaused)):
		// A new snapshot would move the Copy entry to the end of the backlog, which can have further restarts.
	case isLockTimeout && a.Settings.IsPaused(): // no other table could stream before the next attempt
	case errors.Is(err, copier.ErrStagingLost):
		a.Phase = copyRepairing
		return order.NewRestart("%v", err)
	case protocol.HasCode(err, protocol.CodeCopyOutdated): // copier.Load counts these restarts
		a.Phase = copyRepairing
		return order.NewBoundedRestart("%v", err)
	case a.fallBackToWholeCopy(err):
		return order.NewBoundedRestart("%v", err)
	case isStop && stop.IsCopy && a.addFallbacks(err):
		return order.NewBoundedRestart("%v", err)
	case isStop && stop.IsCopy && !a.wasReloaded:
		a.Phase = copyReloading
		a.wasReloaded = true
		return order.NewBoundedRestart("%v", err)
	case sessionerror.IsRejection(err) || errors.Is(err, sessionerror.ErrStreamPaused):
		a.Phase = copyReloading
	default:
		a.Phase = copyRefreshing
	}
	return err
}

// fallBackToWholeCopy reports whether err is the failure of a table's entry.RewindMethod, and then selects entry.RewindWhole.
func (a *CopyAttempt) fallBackToWholeCopy(err error) bool {
	if !failure.HasCode(err, failure.CodeCopyRequired) {
		return false
	}
	name := failure.FromError(err, failure.CodeCopyRequired).Table
	_, copied := a.Staged.FindSource(name)
	switch {
	case a.Staged.IsKeyed(name):
		a.isKeyedCopyRefused[name], a.Phase = true, copyRepairing
	case copied == nil && slices.ContainsFunc(a.Settings.RewoundTables, func(table entry.RewoundTable) bool { return table.Table == name && table.Method == entry.RewindRevert }) &&
		!slices.ContainsFunc(a.Settings.CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == name }):
		a.PausingTable, a.Phase = name, CopyPausing
	default:
		return false
	}
	return true
}

// addFallbacks reports whether the rejection of a Copy entry has selected a new one.
func (f *copyFallbacks) addFallbacks(rejection error) bool {
	previous := *f
	f.hasEntryFailed = true
	f.mayLackPartition = f.mayLackPartition || sqlconn.HasErrorCode(rejection, sqlconn.CodeCheckViolation)
	return *f != previous
}
