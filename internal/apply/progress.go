package apply

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// progressUpdate is what a job adds to the progress besides its record.
type progressUpdate struct {
	time             pg.Timestamp // of the last entry
	transactionCount int64
	// resumeLSN is a position below every PREPARE that is unresolved after the job, or 0 if unknown.
	// Without two_phase, the relay needs the log from there.
	resumeLSN pg.LSN
}

// progressMark is a position on the subscriber. restartLSN <= lsn.
type progressMark struct {
	sequence        int64
	lsn, restartLSN pg.LSN
	anchor          pg.Anchor
}

// progress is the applier's state as the relay and the metrics see it.
type progress struct {
	subscription                string
	replayCount, copiedRowCount atomic.Int64

	mutex       sync.Mutex
	client      *protocol.Client
	info        protocol.StreamInfo
	isStreaming bool         // the session has a stream
	applied     *store.State // visible on the subscriber
	confirmed   progressMark // durable on the subscriber
	total       progressUpdate
	sessionID   protocol.SessionID
	// sessionSequence is applied.Sequence at the start of the session.
	sessionSequence   int64
	estimatedRowCount int64
	// failure is the last session's error. It is cleared when a stream opens, or, if it stopped the
	// subscription at a change, when a later session applies something.
	failure    *stopError
	lossReport error // a relay's answer that the slot is lost
}

func newProgress(subscription string) *progress {
	return &progress{subscription: subscription, applied: &store.State{}}
}

func (p *progress) setClient(client *protocol.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client != nil {
		p.client.Close()
	}
	p.client = client
}

func (p *progress) getClient() *protocol.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.client
}

// startSession takes the recovered state, which is durable.
func (p *progress) startSession(state *store.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state.Generation == 0 && p.applied.Generation != 0 {
		p.failure = nil
	}
	p.applied, p.sessionSequence, p.total.resumeLSN, p.lossReport = state, state.Sequence, 0, nil
	p.info = protocol.StreamInfo{Generation: state.Generation, Encoding: state.Encoding}
	p.confirmed = p.getMark()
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
	p.info, p.isStreaming, p.lossReport = info, true, nil
	if p.failure != nil && !p.failure.isAtEntry {
		p.failure = nil
	}
}

func (p *progress) startCopy(estimatedRowCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.estimatedRowCount, p.failure = estimatedRowCount, nil
	p.copiedRowCount.Store(0)
}

func (p *progress) applyRecord(sequence int64, record *store.Record, update progressUpdate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applied.Sequence = sequence
	p.applied.Apply(record)
	if record.Verdict != nil {
		p.applied.ApplyVerdict(record.Verdict)
	}
	p.total = progressUpdate{
		time: max(p.total.time, update.time), transactionCount: p.total.transactionCount + update.transactionCount, resumeLSN: update.resumeLSN,
	}
	if p.failure != nil && p.failure.lsn != 0 && p.applied.Position.LSN > p.failure.lsn {
		p.failure = nil
	}
}

// setError records why the session ended. It returns the text for display, and whether the previous
// session ended differently.
func (p *progress) setError(state protocol.State, err error) (text string, isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	text = failure.DescribeError(err, p.subscription)
	failure := &stopError{state: state, text: text}
	if stop, isStop := errors.AsType[*stopError](err); isStop {
		failure.lsn, failure.isAtEntry, failure.text = stop.lsn, stop.isAtEntry, toUTF8(p.info.Encoding, text)
	}
	// A relay refuses a copy only after the stream has opened.
	failure.isAtEntry = failure.isAtEntry || state == protocol.StateBlocked && p.isStreaming && p.needsCopy()
	isNew = p.failure == nil || *p.failure != *failure
	p.failure, p.isStreaming = failure, false
	return failure.text, isNew
}

func (p *progress) hasAdvanced() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.applied.Sequence != p.sessionSequence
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
	mark := progressMark{sequence: p.applied.Sequence, lsn: p.applied.Position.LSN, restartLSN: p.applied.Position.LSN, anchor: p.applied.Position.Anchor}
	for _, lsn := range p.applied.OwedPrepares {
		mark.restartLSN = min(mark.restartLSN, lsn)
	}
	if !p.applied.IsTwoPhase {
		mark.restartLSN = min(mark.restartLSN, p.total.resumeLSN)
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

func (p *progress) confirmMark(mark progressMark) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.confirmed = mark
}
