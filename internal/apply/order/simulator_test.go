package order

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const maxSessionCount = 2000

var (
	// errFinished ends a simulation without a violation.
	errFinished    = errors.New("the simulation is finished")
	errEndOfStream = errors.New("the publisher has no further entry")
	errInjected    = errors.New("injected failure")
	errRelayLost   = errors.New("injected failure of the stream")
)

// modelReplay is the rejection of a batch.
type modelReplay struct{ LSNRange }

func (r *modelReplay) Error() string { return fmt.Sprintf("replay %d", r.LSNRange) }

// modelStop is the rejection of an entry that was applied alone.
type modelStop struct {
	lsn          pg.LSN
	blockingLSNs []pg.LSN
}

func (s *modelStop) Error() string {
	return fmt.Sprintf("stop at %d, blocked by %d", s.lsn, s.blockingLSNs)
}

// plantedBug changes the scheduler's input or output, as a defect in it would.
type plantedBug struct {
	extraPreparedCount int
	changeRun          func(*schedule.Run)
}

// simulation runs the sessions of one Sequencer after another, with faults between any two of their actions.
type simulation struct {
	random *rand.Rand
	bug    plantedBug
	shape  streamShape
	limits schedule.Limits
	// submitShare is the probability that the stream is idle before a message, and deferralShare that the relay
	// marks a resolved PREPARE.
	submitShare, deferralShare float64
	maxLag                     int // by which the relay's log advances at once
	maxEventCount              int // of the backends for each message
	compactionInterval         int
	faultCount                 int // remaining
	now                        schedule.Microseconds
	losesRows                  bool // of prepared transactions in a crash

	log              *modelLog
	subscriber       *modelSubscriber
	skipLSN, stopLSN pg.LSN
	ddlBlockerLSNs   []pg.LSN // for which another process's DDL waits

	// The applier's process has memory and replayed.
	memory   Memory
	replayed LSNRange

	sequencer        *Sequencer
	executor         *modelExecutor
	sessionErr       error  // the first failure of the session's connections
	sessionLogEndLSN pg.LSN // when the stream was opened
	hasSentDuplicate bool
}

// runSimulation returns the first violation, or nil.
func runSimulation(seed uint64, bug plantedBug) error {
	return newSimulation(rand.New(rand.NewPCG(seed, 0)), bug).runSessions()
}

func (s *simulation) runSessions() error {
	err := s.adoptSubscriber()
	for sessionCount := 0; err == nil; sessionCount++ {
		if sessionCount > maxSessionCount {
			return newViolation("livelock", "the position is %d after %d sessions", s.subscriber.position, sessionCount)
		}
		err = s.handleSessionEnd(s.runSession())
	}
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}

func newSimulation(random *rand.Rand, bug plantedBug) *simulation {
	isChosen := func(inverseShare int) bool { return random.IntN(inverseShare) == 0 }
	s := &simulation{
		random: random, bug: bug, limits: schedule.Limits{MaxWorkerCount: 2 + random.IntN(19), IsPollingAllowed: !isChosen(4), MinGroupSize: 1 + random.IntN(3)},
		shape: streamShape{
			maxPreparedCount: 1 << random.IntN(7), hasUntrackedRow: isChosen(5), hasDDL: isChosen(3), hasTrigger: isChosen(6),
			hasCopies: isChosen(4), hasRejectedRow: isChosen(4),
		},
		submitShare: random.Float64() / 4, deferralShare: float64(random.IntN(3)) / 2, maxLag: 1 << random.IntN(8), maxEventCount: 1 << random.IntN(5),
		compactionInterval: []int{3, 8, DefaultCompactionInterval}[random.IntN(3)], faultCount: random.IntN(16),
	}
	s.log = &modelLog{entries: generateStream(random, s.shape), endLSN: 1}
	s.subscriber = &modelSubscriber{}
	s.subscriber.subscriberSettings = &subscriberSettings{
		log: s.log, maxPreparedCount: s.shape.maxPreparedCount, isCoalescing: isChosen(5), isSkipped: map[pg.LSN]bool{}, stoppedPrepares: map[pg.Anchor]*stoppedPrepare{},
	}
	if isChosen(4) {
		s.log.appendEntries(random.IntN(20))
	}
	return s
}

// adoptSubscriber starts the subscriber at the end of the log, with the transactions that are pending there.
func (s *simulation) adoptSubscriber() error {
	initial := &modelTransaction{isCopy: true, batch: &Batch{Sequence: 1, Record: Record{
		Position: pg.Position{Timeline: 1, LSN: s.log.endLSN}, Settings: &Settings{Generation: 1, IsTwoPhase: true},
	}}}
	err := cmp.Or(s.subscriber.recoverWAL(0), s.subscriber.flushRecord(func(s *subscriberState) error { return s.commitBatch(initial) }))
	for _, pending := range s.log.listPending(s.log.endLSN) {
		t := &modelTransaction{entryLSNs: []pg.LSN{pending.LSN}, prepare: new(pending.Header), isAdopted: true}
		t.prepare.GID = fmt.Sprint("pg_gid_", pending.XID)
		for _, write := range pending.writes {
			t.sharedLocks |= 1 << (write.row % tableCount)
			if write.row != rejectedRow {
				t.writes = append(t.writes, write)
			}
		}
		err = cmp.Or(err, s.subscriber.flushRecord(func(s *subscriberState) error {
			s.adoptions[pending.LSN] = Adopted{LSN: pending.LSN, PublisherXID: pending.XID, GID: t.prepare.GID}
			return s.addPrepared(t)
		}))
	}
	return err
}

func (s *simulation) runSession() (err error) {
	s.subscriber.abortOpenTransactions()
	s.subscriber.canAheadConflict = s.subscriber.isCoalescing && slices.Max(append(s.subscriber.listPreparedLSNs(), 0)) >= s.subscriber.position
	s.sessionErr = nil
	s.hasSentDuplicate = false
	s.sequencer, err = Recover(context.Background(), Options{
		Store: modelStore{s}, RunWithTimeout: func(run func(context.Context) error) error { return run(context.Background()) },
		Memory: &s.memory, Skip: EntryID{LSN: s.skipLSN}, StopLSN: s.stopLSN, Replayed: s.replayed, IsCoalescing: s.subscriber.isCoalescing,
		CompactionInterval: s.compactionInterval, OnRollback: func(int) {}, OnAdoptedEnd: func(pg.LSN) {},
		CrashState: CrashState{IsPromoted: s.losesRows && s.random.IntN(4) > 0},
	})
	if err != nil {
		return err
	}
	if s.sequencer.GetState().Position.LSN > s.log.endLSN {
		return s.sequencer.RewindPosition(s.log.endLSN)
	}
	request := s.sequencer.GetRequest()
	stream, err := s.openStream(s.sequencer.GetState(), request)
	if err != nil {
		return err
	}
	s.sessionLogEndLSN = s.log.endLSN
	s.executor = newModelExecutor(s, s.sequencer.GetState())
	writer := &modelWriter{modelExecutor: s.executor, stream: stream, open: &modelTransaction{}, writeIndexes: map[int]schedule.CommitIndex{}}
	err = s.sequencer.Start(Session{
		Stream: stream, Batcher: writer, Writer: writer,
		ResolvedLSNs:     s.log.selectResolved(request.ContendedLSNs),
		IsRolledBack:     s.isRolledBack,
		MaxPreparedCount: s.shape.maxPreparedCount - len(s.subscriber.prepared) + s.sequencer.GetPreparedCount() + s.bug.extraPreparedCount,
	})
	if err != nil {
		return err
	}
	for err = s.sequencer.Run(); errors.Is(err, errRelayLost); err = s.sequencer.Run() {
		if err = s.continueStream(writer); err != nil {
			break
		}
	}
	return err
}

// isRolledBack answers as a relay does: for every PREPARE, and only from the entries that it has.
func (s *simulation) isRolledBack(id EntryID) bool {
	prepare := s.log.getEntry(id.LSN)
	if id.Time != prepare.Time || !s.log.hasVerdict(id.LSN) || s.log.getEntry(prepare.verdictLSN).Kind != entry.RollbackPrepared {
		return false
	}
	if stop := s.subscriber.stoppedPrepares[prepare.GetAnchor()]; stop != nil && id.LSN == s.stopLSN {
		stop.isRollbackReported = true
	}
	return true
}

// continueStream replaces the stream by that of a relay which may have followed a failover.
func (s *simulation) continueStream(writer *modelWriter) error {
	request, isPossible := s.sequencer.GetContinuationRequest()
	if !isPossible {
		return errInjected
	}
	if s.random.IntN(2) == 0 {
		s.eraseLogTail()
	}
	state := s.sequencer.GetState()
	if state.Position.LSN > s.log.endLSN {
		return NewRestart("simulated")
	}
	stream, err := s.openStream(state, request)
	if err != nil {
		return err
	}
	*writer.stream = *stream
	writer.buffered = nil
	s.sessionLogEndLSN = min(s.sessionLogEndLSN, s.log.endLSN)
	return s.sequencer.AcceptContinuation(s.log.selectResolved(request.ContendedLSNs))
}

func (s *simulation) endSession(cause error) { s.sessionErr = cmp.Or(s.sessionErr, cause) }

// runConcurrently lets the backends proceed while the Sequencer reads.
func (s *simulation) runConcurrently() error {
	for count := s.random.IntN(s.maxEventCount); count > 0 && s.sessionErr == nil; count-- {
		err := s.executor.runRandomEvent()
		if errors.Is(err, errBlocked) {
			break
		}
		s.endSession(err)
	}
	return s.sessionErr
}

// runAction performs one of the Sequencer's actions, unless the session ends before it. It can also end afterwards.
func (s *simulation) runAction(action func() error) error {
	if s.takeFault(20) {
		s.endSession(errInjected)
	}
	if s.sessionErr == nil {
		s.endSession(action())
	}
	if s.takeFault(20) {
		s.endSession(errInjected)
	}
	return s.sessionErr
}

func (s *simulation) takeFault(inverseShare int) bool {
	if s.faultCount == 0 || s.random.IntN(inverseShare) > 0 {
		return false
	}
	s.faultCount--
	return true
}

// handleSessionEnd returns nil if a further session follows.
func (s *simulation) handleSessionEnd(cause error) error {
	if rejected, isRejected := errors.AsType[*EntryError](cause); isRejected && errors.Is(cause, ErrExternallyCommitted) {
		cause = &modelStop{lsn: rejected.Header.LSN}
	}
	_, isViolation := errors.AsType[*violation](cause)
	replay, isReplay := errors.AsType[*modelReplay](cause)
	switch stop, isStop := errors.AsType[*modelStop](cause); {
	case isViolation:
		return cause
	case isReplay:
		s.replayed = replay.LSNRange
	case isStop && !s.sequencer.ShouldRetryStop():
		return s.handleStop(stop)
	case errors.Is(cause, errEndOfStream) && s.subscriber.position != s.log.getFinalLSN():
		return newViolation("P1", "the stream has ended at position %d", s.subscriber.position)
	case errors.Is(cause, errEndOfStream):
		return cmp.Or(s.subscriber.checkPrepared(s.subscriber.position), errFinished)
	case !isStop && !IsRestart(cause) && !errors.Is(cause, errInjected) && !s.hasSentDuplicate:
		return newViolation("false conflict", "the session failed: %v", cause)
	}
	if errors.Is(cause, errInjected) || s.takeFault(20) {
		return s.injectCrash()
	}
	return nil
}

// handleStop checks that a stop has a cause, and does what an operator would.
func (s *simulation) handleStop(stop *modelStop) error {
	s.stopLSN = stop.lsn
	stopped := s.log.getEntry(min(stop.lsn, s.log.getFinalLSN()-1))
	if anchor := stopped.GetAnchor(); stopped.Kind == entry.Prepare && s.subscriber.stoppedPrepares[anchor] == nil {
		s.subscriber.stoppedPrepares[anchor] = &stoppedPrepare{}
	}
	isInDoubt := func(lsn pg.LSN) bool { return s.log.getEntry(lsn).verdictLSN >= s.sessionLogEndLSN }
	switch manualLSN := s.subscriber.manuallyEndedLSN; {
	case manualLSN == stop.lsn && s.sequencer.settings.IsPaused(): // a Copy entry that has not committed can have prepared it
		return errFinished
	case stop.lsn > s.subscriber.position, stop.lsn < s.subscriber.position && stopped.Kind != entry.Prepare:
	case slices.ContainsFunc(stop.blockingLSNs, isInDoubt) && (stopped.Kind == entry.Prepare || stopped.ddlLocks == 0):
		s.log.appendEntries(1 + s.random.IntN(20))
		return nil
	case manualLSN != 0 && (manualLSN == stop.lsn || manualLSN == stopped.PrepareLSN):
		return errFinished
	case len(stopped.writes) > 0 && stopped.writes[0].row == rejectedRow && stop.blockingLSNs == nil:
		s.skipLSN = stop.lsn
		s.subscriber.isSkipped[stop.lsn] = true
		return s.subscriber.checkPrepared(stop.lsn)
	}
	return newViolation("P4", "%v at position %d", stop, s.subscriber.position)
}

// injectCrash does to the stopped applier what a crash, an operator or a failover of the publisher can.
func (s *simulation) injectCrash() (err error) {
	if s.random.IntN(2) == 0 {
		s.memory = Memory{}
		s.replayed = LSNRange{}
	}
	if subscriber := s.subscriber; s.random.IntN(2) == 0 {
		err = subscriber.recoverWAL(subscriber.flushedCount + s.random.IntN(len(subscriber.wal)-subscriber.flushedCount+1))
		for _, lsn := range subscriber.listPreparedLSNs() {
			if s.losesRows && s.random.IntN(4) > 0 {
				subscriber.prepared[lsn].hasLostRows = true
			}
		}
	}
	switch s.random.IntN(12) {
	case 0:
		return cmp.Or(err, s.endManually())
	case 1, 2:
		s.replaceHistory()
	case 3, 4, 5:
		s.eraseLogTail()
		return cmp.Or(err, s.checkEndedVerdicts())
	}
	return err
}

// checkEndedVerdicts requires that a history with the subscriber's anchor has every verdict that has run.
func (s *simulation) checkEndedVerdicts() error {
	for lsn := range s.subscriber.isEnded {
		if !s.log.hasVerdict(lsn) {
			return newViolation("P5", "the verdict of transaction %d has run, but is beyond the anchor", lsn)
		}
	}
	return nil
}

// endManually gives the wrong outcome to a transaction prepared before its position, or whose verdict is next.
func (s *simulation) endManually() error {
	subscriber := s.subscriber
	for _, lsn := range subscriber.listPreparedLSNs() {
		isDue := s.log.getEntry(lsn).verdictLSN == subscriber.position
		if subscriber.manuallyEndedLSN != 0 || subscriber.prepared[lsn].isAdopted || lsn < subscriber.position && !isDue {
			continue
		}
		isCommit := !isDue || s.log.getEntry(subscriber.position).Kind == entry.RollbackPrepared
		subscriber.manuallyEndedLSN = lsn
		return subscriber.flushRecord(func(s *subscriberState) error {
			s.removePrepared(lsn)
			s.markers[lsn] = isCommit
			return nil
		})
	}
	return nil
}

// replaceHistory replaces each transaction prepared before its position: by another at the same LSN, or by an ordinary one.
func (s *simulation) replaceHistory() {
	for _, lsn := range s.subscriber.listPreparedLSNs() {
		switch prepare := s.log.getEntry(lsn); {
		case lsn < s.subscriber.position:
		case prepare.verdictLSN == 0 || s.random.IntN(2) == 0:
			prepare.Time++
		default:
			verdict := s.log.getEntry(prepare.verdictLSN)
			verdict.PrepareLSN = 0
			if verdict.Kind == entry.CommitPrepared {
				verdict.Kind = entry.Commit
				verdict.writes = prepare.writes
			} else {
				verdict.Kind = entry.Heartbeat
			}
			*prepare = streamEntry{Header: entry.Header{Kind: entry.Heartbeat, LSN: lsn, EndLSN: lsn + 1}}
		}
	}
}

// eraseLogTail erases entries that the subscriber has not applied, or only as heartbeats. A deferred transaction can
// then be in doubt again.
func (s *simulation) eraseLogTail() {
	state, verdicts, err := modelStore{s}.LoadState(context.Background())
	if err != nil || s.subscriber.manuallyEndedLSN != 0 {
		return
	}
	if state.ApplyVerdicts(verdicts...); state.Position.LSN > s.subscriber.position {
		return // an announced verdict runs without the relay, like a commit that is under way at the failover
	}
	s.log.maxErasedLSN = max(s.log.maxErasedLSN, s.log.endLSN)
	minLSN := max(state.Position.GetAnchor().LSN, s.log.floorLSN)
	s.log.endLSN = min(s.log.endLSN, minLSN+pg.LSN(s.random.IntN(2)))
}
