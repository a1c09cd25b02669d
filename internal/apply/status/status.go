package status

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/idle"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// progressMark is a position on the subscriber. restartLSN <= lsn.
type progressMark struct {
	sequence        int64
	LSN, restartLSN pg.LSN
	anchor          pg.Anchor
	HasPendingCopy  bool // see protocol.StateCheck
}

// checkTimes holds the times, by the current relay's clock, from which protocol.StateCheck.After follows.
// checkedAfter <= checkStartedAfter <= lastReceipt.
type checkTimes struct {
	lastReceipt       protocol.RelayTime
	checkStartedAfter protocol.RelayTime
	checkedAfter      protocol.RelayTime
	probeStartedAfter protocol.RelayTime
	// These two are the same for the comparisons of the subscriber's hosts.
	hostCheckStartedAfter, hostsCheckedAfter protocol.RelayTime
}

// Tracker is the applier's state as the relay and the metrics see it.
type Tracker struct {
	FlushShare    flushShare
	Startup       startupWatcher
	Idle          idle.Detector
	Subscription  string
	ReplayCount   atomic.Int64
	Copy          copier.Progress
	SavedRowCount atomic.Int64
	// HasManyStagingTables extends a copy until they are dropped, which slows the writers as long as it lasts.
	HasManyStagingTables atomic.Bool
	// IsInheritanceUnchecked keeps a wait from succeeding before session.checkInheritance has.
	IsInheritanceUnchecked atomic.Bool
	// isRelayStalled reports that the relay of the last receipt receives no WAL.
	isRelayStalled atomic.Bool
	intervalFactor atomic.Int64
	reachedPeers   atomic.Pointer[[]string] // of the last receipt
	// These mirror the fields of protocol.Report and protocol.ReportReceipt.
	NeedsCopyTurn     atomic.Bool
	CopyQueuePosition atomic.Int64
	SettingsApplied   chan struct{} // signals a complete record
	checked           chan struct{} // signals FinishCheck to SendReports

	mutex       sync.Mutex
	info        protocol.StreamInfo
	isStreaming bool         // the session has a stream
	applied     *order.State // visible on the subscriber
	adopted     map[pg.LSN]order.Adopted
	confirmed   progressMark // durable on the subscriber
	total       order.Progress
	sessionID   protocol.SessionID
	epoch       store.Epoch
	idleAt      time.Time // see ObserveBuffer
	isCurrent   bool      // the last received buffer has set idleAt
	// sessionSequence is applied.Sequence at the start of the session.
	sessionSequence int64
	// problem is the last session's error. It is cleared when a stream opens, or, if it stopped the
	// subscription at a change, when a later session applies something.
	problem *sessionerror.Reported
	// recurring outlasts problem until its RecurrenceDeadline or the next progress.
	recurring     *sessionerror.Reported
	stall         *sessionerror.Reported // set by stallWatcher
	longStatement string                 // set by stallWatcher
	// stop is the last problem at a transaction, until the next progress. It outlasts the errors of
	// sessions that do not reach that transaction, as while an operator's command fences the applier.
	stop *sessionerror.Reported
	// answeredAt is when the subscriber last completed a batch or a check of the monitor.
	answeredAt       time.Time
	missingRows      *sessionerror.Reported // set by fileChecker
	hasUnprovenTable bool                   // likewise
	checkTimes       checkTimes
	timeline         pg.TimelineID // see SetSubscriberTimeline
	followedEpoch    protocol.FollowedEpoch
	lossReport       error // a relay's answer that the slot is lost
}

func NewTracker(subscription string) *Tracker {
	return &Tracker{Subscription: subscription, applied: &order.State{}, checked: make(chan struct{}, 1), SettingsApplied: make(chan struct{}, 1)}
}

// resetCheckTimes must accompany a change of the relay.
func (p *Tracker) resetCheckTimes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes = checkTimes{}
	p.reachedPeers.Store(nil)
	p.Idle.RecordActivity()
}

// recordReceipt takes the current relay's answer to a report of the given generation.
func (p *Tracker) recordReceipt(generation protocol.Generation, receiptTime protocol.RelayTime, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.checkTimes.lastReceipt = receiptTime
		return
	}
	p.Idle.RecordActivity()
	if sessionerror.Classify(err) == protocol.StateLost && generation != 0 && generation == p.info.Generation {
		p.lossReport = err
	}
}

// StartSession takes the recovered state, which is durable.
func (p *Tracker) StartSession(state *order.State, adopted map[pg.LSN]order.Adopted) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !HasSamePendingCopies(&state.Settings, &p.applied.Settings) {
		p.problem = nil
		p.recurring = nil
	}
	if p.problem == nil || state.Position.LSN != p.applied.Position.LSN {
		p.stop = nil
	}
	p.applied = state
	p.adopted = adopted
	p.sessionSequence = state.Sequence
	p.total.ResumeLSN = 0
	p.lossReport = nil
	p.info = protocol.StreamInfo{Generation: state.Generation, Encoding: state.Encoding}
	p.confirmed = p.getMark()
	p.stall = nil
	p.longStatement = ""
	p.isCurrent = false
	p.checkTimes.checkedAfter = p.checkTimes.checkStartedAfter
	p.sessionID = protocol.SessionID(rand.Uint64())
}

// RenewSessionID keeps a relay that admitted an earlier stream from accepting the positions of the next one.
func (p *Tracker) RenewSessionID() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessionID = protocol.SessionID(rand.Uint64())
}

func (p *Tracker) GetSessionID() protocol.SessionID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sessionID
}

func (p *Tracker) StartStream(info protocol.StreamInfo) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answeredAt = time.Now()
	p.info = info
	p.isStreaming = true
	p.lossReport = nil
	if p.problem != nil && !p.problem.IsAtEntry {
		p.problem = p.stop
	}
}

func (p *Tracker) ClearCopyProblem() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.problem != nil && (p.problem.IsCopy || p.problem.LSN == 0) {
		p.problem = nil
	}
}

func (p *Tracker) GetCopyLSN() pg.LSN {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return getCopyLSN(p.applied)
}

func (p *Tracker) GetSettings() order.Settings {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.Settings
}

func (p *Tracker) ApplyBatch(batch *order.Batch) {
	record := &batch.Record
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answeredAt = time.Now()
	p.applied.Sequence = batch.Sequence
	p.recurring = nil
	p.stop = nil
	previousLSN := p.applied.Position.LSN
	wasCopying := p.applied.NeedsCopy()
	p.applied.Apply(record)
	if wasCopying && !p.applied.NeedsCopy() {
		p.problem = nil
	}
	if record.Settings != nil {
		select {
		case p.SettingsApplied <- struct{}{}:
		default:
		}
	}
	p.applied.ApplyVerdicts(record.Verdicts...)
	p.total = order.Progress{Time: max(p.total.Time, batch.Time), TransactionCount: p.total.TransactionCount + batch.TransactionCount, ResumeLSN: batch.ResumeLSN}
	// A stop follows all earlier entries, so the position advances below it only after a failover or restore.
	if lsn := p.applied.Position.LSN; p.problem != nil && p.problem.LSN != 0 && !p.problem.IsCopy && lsn > min(p.problem.LSN, previousLSN) {
		p.problem = nil
	}
}

// SetError records why the session ended. It returns that as displayed, and whether the previous
// session ended differently.
func (p *Tracker) SetError(err error, recurrenceDeadline time.Time) (current *sessionerror.Reported, isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current = sessionerror.NewReported(err, p.Subscription, p.info.Encoding)
	// A stall explains a timeout, and the next session meets it again.
	if !errors.Is(err, context.DeadlineExceeded) {
		p.stall = nil
	}
	// A relay refuses a copy only after the stream has opened.
	current.IsAtEntry = current.IsAtEntry || current.State == protocol.StateBlocked && p.isStreaming && p.applied.NeedsCopy()
	current.RecurrenceDeadline = recurrenceDeadline
	isNew = p.recurring == nil || p.recurring.Text != current.Text
	p.problem = current
	p.recurring = current
	if current.IsAtEntry && current.LSN != 0 && !current.IsCopy {
		p.stop = current
	}
	p.isStreaming = false
	p.sessionSequence = p.applied.Sequence
	return current, isNew
}

// SetStall records why the session makes no progress, or with zero values that it does.
func (p *Tracker) SetStall(cause *failure.Error, longStatement string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.longStatement = longStatement
	p.stall = nil
	if cause != nil {
		p.stall = sessionerror.NewReported(cause, p.Subscription, "")
	}
}

// getProblem returns what a report shows, or nil.
func (p *Tracker) getProblem() *sessionerror.Reported {
	if p.recurring != nil && time.Now().Before(p.recurring.RecurrenceDeadline) {
		return cmp.Or(p.stall, p.recurring)
	}
	if slowStartup := p.Startup.getProblem(p.Subscription); slowStartup != nil {
		return cmp.Or(p.stall, p.problem, slowStartup)
	}
	if p.isStreaming && time.Since(p.answeredAt) > silenceReportDelay {
		return cmp.Or(p.stall, p.problem, sessionerror.NewReported(errSubscriberSilent, p.Subscription, ""))
	}
	if p.applied.NeedsCopy() {
		return cmp.Or(p.stall, p.problem)
	}
	return cmp.Or(p.stall, p.problem, p.missingRows)
}

func (p *Tracker) GetSessionOutcome() FailedSession {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return FailedSession{HadStream: p.isStreaming, HasAdvanced: p.applied.Sequence != p.sessionSequence}
}

// StartCheck precedes a recovery, or a query on a connection that Fence would have terminated.
func (p *Tracker) StartCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.checkStartedAfter = p.checkTimes.lastReceipt
}

// StartProbe precedes the query for idle.Detector.RecordProbe.
func (p *Tracker) StartProbe() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.probeStartedAfter = p.checkTimes.lastReceipt
}

// AcceptProbe replaces StartCheck if the last probe has found no change since the last check.
func (p *Tracker) AcceptProbe() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkTimes.checkStartedAfter = max(p.checkTimes.checkStartedAfter, p.checkTimes.probeStartedAfter)
}

// FinishCheck records that the query after StartCheck has succeeded and that mark is durable.
func (p *Tracker) FinishCheck(mark progressMark) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answeredAt = time.Now()
	if mark != p.confirmed {
		p.stall = nil
		p.longStatement = ""
	}
	p.confirmed = mark
	p.checkTimes.checkedAfter = p.checkTimes.checkStartedAfter
	select {
	case p.checked <- struct{}{}:
	default:
	}
}

func (p *Tracker) IsCopying() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.NeedsCopy()
}

func (p *Tracker) getMark() progressMark {
	mark := progressMark{sequence: p.applied.Sequence, LSN: p.applied.Position.LSN, anchor: p.applied.Position.Anchor}
	mark.HasPendingCopy = p.applied.NeedsCopy() || len(p.applied.PreparesToResend) > 0
	mark.restartLSN = p.applied.GetRestartLSN(p.adopted)
	if !p.applied.IsTwoPhase {
		mark.restartLSN = min(mark.restartLSN, p.total.ResumeLSN)
	}
	// The relay moves restart_lsn back for a copy.
	if p.applied.NeedsCopy() {
		mark.restartLSN = 0
	}
	return mark
}

func (p *Tracker) GetApplied() (mark progressMark, isConfirmed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mark = p.getMark()
	return mark, mark == p.confirmed
}

func (p *Tracker) GetConfirmed() progressMark {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.confirmed
}

func (p *Tracker) GetAppliedLSN() pg.LSN {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.Position.LSN
}

// HasPassed is order.State.HasPassed for the applied state.
func (p *Tracker) HasPassed(lsn pg.LSN) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.HasPassed(lsn)
}

func (p *Tracker) RemoveAdopted(prepareLSN pg.LSN) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.adopted, prepareLSN)
}

func (p *Tracker) HasPrepared() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.applied.Prepared) > 0
}

// SetFileFindings records the result of a check of the tables' files. cause may be nil.
func (p *Tracker) SetFileFindings(hasUnprovenTable bool, cause *failure.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasUnprovenTable = hasUnprovenTable
	p.missingRows = nil
	if cause != nil {
		p.missingRows = sessionerror.NewReported(cause, p.Subscription, "")
	}
}
