package apply

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// progressMark is a position on the subscriber. restartLSN <= lsn.
type progressMark struct {
	sequence        int64
	lsn, restartLSN pg.LSN
	anchor          pg.Anchor
	hasPendingCopy  bool // see protocol.StateCheck
}

// freshness holds the times, by the current relay's clock, from which protocol.StateCheck.After follows.
// checkedAfter <= checkStartedAfter <= lastReceipt.
type freshness struct {
	lastReceipt       protocol.RelayTime
	checkStartedAfter protocol.RelayTime
	checkedAfter      protocol.RelayTime
}

// progress is the applier's state as the relay and the metrics see it.
type progress struct {
	flushShare   flushShare
	subscription string
	replayCount  atomic.Int64
	copy         copier.Progress
	// hasManyStagingTables extends a copy until they are dropped, which slows the writers as long as it lasts.
	hasManyStagingTables atomic.Bool
	settingsApplied      chan struct{} // signals a complete record
	checked              chan struct{} // signals finishCheck to sendReports

	mutex       sync.Mutex
	client      *protocol.Client
	info        protocol.StreamInfo
	isStreaming bool         // the session has a stream
	applied     *store.State // visible on the subscriber
	adopted     map[pg.LSN]store.Adopted
	confirmed   progressMark // durable on the subscriber
	total       order.Progress
	sessionID   protocol.SessionID
	idleAt      time.Time // see observeBuffer
	// sessionSequence is applied.Sequence at the start of the session.
	sessionSequence int64
	// problem is the last session's error. It is cleared when a stream opens, or, if it stopped the
	// subscription at a change, when a later session applies something.
	problem *problem
	// recurring outlasts problem until its recurrenceDeadline or the next progress.
	recurring   *problem
	stall       *problem // set by stallWatcher
	missingRows *problem // set by fileChecker
	freshness   freshness
	lossReport  error // a relay's answer that the slot is lost
}

func newProgress(subscription string) *progress {
	return &progress{subscription: subscription, applied: &store.State{}, checked: make(chan struct{}, 1), settingsApplied: make(chan struct{}, 1)}
}

func (p *progress) setClient(client *protocol.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client != nil {
		p.client.Close()
	}
	p.client = client
	p.freshness = freshness{}
}

func (p *progress) getClient() *protocol.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.client
}

// startSession takes the recovered state, which is durable.
func (p *progress) startSession(state *store.State, adopted map[pg.LSN]store.Adopted) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !hasSamePendingCopies(&state.Settings, &p.applied.Settings) {
		p.problem = nil
		p.recurring = nil
	}
	p.applied = state
	p.adopted = adopted
	p.sessionSequence = state.Sequence
	p.total.ResumeLSN = 0
	p.lossReport = nil
	p.info = protocol.StreamInfo{Generation: state.Generation, Encoding: state.Encoding}
	p.confirmed = p.getMark()
	p.stall = nil
	p.freshness.checkedAfter = p.freshness.checkStartedAfter
	p.sessionID = protocol.SessionID(rand.Uint64())
}

func (p *progress) getSessionID() protocol.SessionID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sessionID
}

func (p *progress) startStream(info protocol.StreamInfo) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.info = info
	p.isStreaming = true
	p.lossReport = nil
	if p.problem != nil && !p.problem.isAtEntry {
		p.problem = nil
	}
}

func (p *progress) clearCopyProblem() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.problem != nil && (p.problem.isCopy || p.problem.lsn == 0) {
		p.problem = nil
	}
}

func (p *progress) getCopyLSN() pg.LSN {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return getCopyLSN(p.applied)
}

func (p *progress) getSettings() store.Settings {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.Settings
}

func (p *progress) applyBatch(batch *order.Batch) {
	record := &batch.Record
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applied.Sequence = batch.Sequence
	p.recurring = nil
	wasCopying := p.needsCopy()
	p.applied.Apply(record)
	if wasCopying && !p.needsCopy() {
		p.problem = nil
	}
	if record.Settings != nil {
		select {
		case p.settingsApplied <- struct{}{}:
		default:
		}
	}
	p.applied.ApplyVerdicts(record.Verdicts...)
	p.total = order.Progress{Time: max(p.total.Time, batch.Time), TransactionCount: p.total.TransactionCount + batch.TransactionCount, ResumeLSN: batch.ResumeLSN}
	if p.problem != nil && p.problem.lsn != 0 && !p.problem.isCopy && p.applied.Position.LSN > p.problem.lsn {
		p.problem = nil
	}
}

// setError records why the session ended. It returns that as displayed, and whether the previous
// session ended differently.
func (p *progress) setError(err error, recurrenceDeadline time.Time) (current *problem, isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current = newProblem(err, p.subscription, p.info.Encoding)
	// A stall explains a timeout, and the next session meets it again.
	if !errors.Is(err, context.DeadlineExceeded) {
		p.stall = nil
	}
	// A relay refuses a copy only after the stream has opened.
	current.isAtEntry = current.isAtEntry || current.state == protocol.StateBlocked && p.isStreaming && p.needsCopy()
	current.recurrenceDeadline = recurrenceDeadline
	isNew = p.recurring == nil || p.recurring.text != current.text
	p.problem = current
	p.recurring = current
	p.isStreaming = false
	p.sessionSequence = p.applied.Sequence
	return current, isNew
}

// setStall records why the session makes no progress, or with nil that it does.
func (p *progress) setStall(cause *failure.Error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stall = nil
	if cause != nil {
		p.stall = newProblem(cause, p.subscription, "")
	}
}

// getProblem returns what a report shows, or nil.
func (p *progress) getProblem() *problem {
	if p.recurring != nil && time.Now().Before(p.recurring.recurrenceDeadline) {
		return cmp.Or(p.stall, p.recurring)
	}
	if p.needsCopy() {
		return cmp.Or(p.stall, p.problem)
	}
	return cmp.Or(p.stall, p.problem, p.missingRows)
}

func (p *progress) getSessionOutcome() failedSession {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return failedSession{hadStream: p.isStreaming, hasAdvanced: p.applied.Sequence != p.sessionSequence}
}

// startCheck precedes a recovery, or a query on a connection that Fence would have terminated.
func (p *progress) startCheck() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freshness.checkStartedAfter = p.freshness.lastReceipt
}

// finishCheck records that the query after startCheck has succeeded and that mark is durable.
func (p *progress) finishCheck(mark progressMark) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if mark != p.confirmed {
		p.stall = nil
	}
	p.confirmed = mark
	p.freshness.checkedAfter = p.freshness.checkStartedAfter
	select {
	case p.checked <- struct{}{}:
	default:
	}
}

func (p *progress) isCopying() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.needsCopy()
}

func (p *progress) needsCopy() bool {
	return p.applied.Generation == 0 || len(p.applied.CopyTables) > 0
}

func (p *progress) getMark() progressMark {
	mark := progressMark{sequence: p.applied.Sequence, lsn: p.applied.Position.LSN, anchor: p.applied.Position.Anchor}
	mark.hasPendingCopy = p.needsCopy() || len(p.applied.PreparesToResend) > 0
	mark.restartLSN = p.applied.GetRestartLSN(p.adopted)
	if !p.applied.IsTwoPhase {
		mark.restartLSN = min(mark.restartLSN, p.total.ResumeLSN)
	}
	// The relay moves restart_lsn back for a copy.
	if p.needsCopy() {
		mark.restartLSN = 0
	}
	return mark
}

func (p *progress) getApplied() (mark progressMark, isConfirmed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	mark = p.getMark()
	return mark, mark == p.confirmed
}

func (p *progress) getConfirmed() progressMark {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.confirmed
}

func (p *progress) getAppliedLSN() pg.LSN {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.Position.LSN
}

func (p *progress) removeAdopted(prepareLSN pg.LSN) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.adopted, prepareLSN)
}
