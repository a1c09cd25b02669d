package status

import (
	"cmp"
	"time"

	"fmt"
	"slices"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	maxCopyWaitDuration = 2 * time.Second
	// maxReportedPreparedCount bounds protocol.Report.OldestPrepared.
	maxReportedPreparedCount = 100
)

func (p *Tracker) TakeLossReport() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.lossReport
	p.lossReport = nil
	return err
}

func (p *Tracker) GetReport() protocol.Report {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	visible := IncludeAdopted(p.applied, p.adopted)
	report := protocol.Report{
		Subscription: p.Subscription, Generation: p.info.Generation, State: protocol.StateStreaming,
		AppliedLSN: p.applied.Position.LSN, ConfirmedLSN: p.confirmed.LSN, RestartLSN: p.confirmed.restartLSN,
		Anchor: p.confirmed.anchor, SessionID: p.sessionID, FollowedEpoch: p.followedEpoch, Epoch: int64(p.epoch), VerdictFlushShare: p.FlushShare.getShare(),
		TransactionCount: p.total.TransactionCount, PreparedCount: len(visible.Prepared),
		OldestPrepared: ListPrepared(visible, maxReportedPreparedCount), SavedRowCount: p.SavedRowCount.Load(),
	}
	if p.total.Time != 0 {
		report.AppliedTime = p.total.Time.ToTime()
	}
	report.Check = &protocol.StateCheck{After: p.checkTimes.checkedAfter, HasPendingCopy: p.getMark().HasPendingCopy || p.confirmed.HasPendingCopy || p.HasManyStagingTables.Load() || p.hasUnprovenTable}
	if p.timeline != 0 {
		report.Check.After = min(report.Check.After, p.checkTimes.hostsCheckedAfter)
	}
	report.NeedsCopyTurn, report.IsIdle = p.NeedsCopyTurn.Load(), p.Idle.IsIdle()
	switch current, position := p.getProblem(), p.CopyQueuePosition.Load(); {
	case position > 0 && (current == nil || current.State == protocol.StateDisconnected):
		report.State = protocol.StateCopying
		report.Error = fmt.Sprintf("the first copy is at position %d of its relay's queue", position)
	case current != nil:
		report.State = current.State
		report.Error = current.Text
		report.ErrorLSN = current.LSN
		report.Failure = current.Cause
		if p.stop != nil && current.State != protocol.StateLost {
			report.ErrorLSN = cmp.Or(current.LSN, p.stop.LSN)
		}
	case !p.isStreaming:
		report.State = protocol.StateDisconnected
	case p.applied.NeedsCopy(), report.Check.HasPendingCopy:
		p.describeCopy(&report)
	default:
		report.Error = p.longStatement
	}
	if p.missingRows != nil || p.IsInheritanceUnchecked.Load() {
		report.Check.HasPendingCopy = true
	}
	if p.applied.NeedsCopy() {
		report.RestartLSN = 0 // the confirmed mark may precede the pending copy
	}
	return report
}

// describeCopy reports a copy as blocked once it has waited for maxCopyWaitDuration.
func (p *Tracker) describeCopy(report *protocol.Report) {
	status := p.Copy.GetStatus(time.Now())
	report.State = protocol.StateCopying
	report.CopiedRowCount = status.RowCount
	report.EstimatedRowCount = status.EstimatedRowCount
	if p.applied.NeedsCopy() {
		report.CopyPhase = status.Phase
		report.CopyPause = p.describePause(status)
		report.CopyStandby, report.CopyFallback = status.Standby, status.Fallback
	}
	if status.Table != (schema.TableName{}) {
		report.CopyTable = sessionerror.ToUTF8(p.info.Encoding, status.Table.String())
	}
	if status.RowsPerSecond > 0 {
		report.CopyRowsPerSecond = status.RowsPerSecond
		report.CopyRemainingSeconds = status.RemainingTime.Seconds()
	}
	if status.LastRestart.Count > 0 {
		report.CopyRestart = status.LastRestart.Describe(func(name string) string { return sessionerror.ToUTF8(p.info.Encoding, name) })
	}
	switch {
	case status.WaitDuration >= maxCopyWaitDuration:
		report.Failure = failure.New(failure.CodeCopyWaiting, "the copy waits: %s", status.WaitReason)
	case status.LastRestart.IsPeriodic(time.Now()):
		report.Failure = failure.New(failure.CodeCopyWaiting, "the copy waits for a longer interval between restarts: %s", report.CopyRestart)
	default:
		return
	}
	report.State = protocol.StateBlocked
	report.ErrorLSN = getCopyLSN(p.applied)
	report.Error = report.Failure.Describe(p.Subscription)
}

// describePause returns protocol.CopyRate.CopyPause. A first copy has no other tables.
func (p *Tracker) describePause(status copier.Status) string {
	const prefix = "all tables are paused until the copy commits"
	getName := func(name schema.TableName) string { return sessionerror.ToUTF8(p.info.Encoding, name.String()) }
	switch index := slices.IndexFunc(p.applied.CopyTables, entry.PendingCopy.IsPaused); {
	case p.applied.Generation == 0:
	case len(p.applied.RewoundTables) > 0:
		return prefix + ", because the subscriber has erased transactions"
	case index >= 0 && p.applied.CopyTables[index].Table == schema.TableName{}:
		return prefix + ", because the change log no longer has a prepared transaction"
	case index >= 0:
		return prefix + ", because the stream cannot continue without the rows of table " + getName(p.applied.CopyTables[index].Table)
	case status.Phase == protocol.CopyPhaseInstalling && status.PauseReason != "":
		return prefix + "; table " + getName(status.PauseTable) + ": " + status.PauseReason
	case status.Phase == protocol.CopyPhaseInstalling:
		return prefix
	}
	return ""
}

// IncludeAdopted returns a state for display whose Prepared also has the adopted transactions.
func IncludeAdopted(state *order.State, adopted map[pg.LSN]order.Adopted) *order.State {
	if len(adopted) == 0 {
		return state
	}
	state = state.Clone()
	for lsn, transaction := range adopted {
		if transaction.GID != "" {
			state.Prepared[lsn] = order.Prepared{LSN: lsn, GID: transaction.GID, Time: transaction.Time}
		}
	}
	return state
}

func ListPrepared(state *order.State, maxCount int) []protocol.PreparedTransaction {
	all := state.ListPrepared()
	list := make([]protocol.PreparedTransaction, min(len(all), maxCount))
	for index := range list {
		list[index] = protocol.PreparedTransaction{GID: sessionerror.ToUTF8(state.Encoding, all[index].GID), LSN: all[index].LSN, PreparedAt: all[index].Time.ToTime()}
	}
	return list
}

// FailedSession is the outcome of a session that ended with an error.
type FailedSession struct {
	State       protocol.State
	Text        string
	StartTime   time.Time
	EndTime     time.Time
	HadStream   bool
	HasAdvanced bool
	// IsSourceUnavailable marks a copy whose relay cannot reach the publisher, although it opens a stream.
	IsSourceUnavailable bool
}

// getCopyLSN returns the LSN that a failed copy reports: that of the first entry which awaits it.
func getCopyLSN(state *order.State) pg.LSN {
	for _, pending := range state.CopyTables {
		if pending.LSN != 0 {
			return pending.LSN
		}
	}
	return state.Position.LSN
}

func HasSamePendingCopies(left, right *order.Settings) bool {
	return left.Generation == right.Generation && slices.Equal(left.CopyTables, right.CopyTables)
}

// silenceReportDelay is how long a subscriber may accept queries without answering one before that is reported.
// It lets a stallWatcher find a more specific cause first.
const silenceReportDelay = 7 * time.Second

var errSubscriberSilent = fmt.Errorf("the subscriber has answered no query for more than %s", silenceReportDelay)
