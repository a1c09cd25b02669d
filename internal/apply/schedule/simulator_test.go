package schedule

import (
	"errors"
	"math/rand/v2"
	"slices"

	"pgfanout/internal/base/pg"
)

// errFinished ends a simulation without a violation.
var errFinished = errors.New("the simulation is finished")

// runResult is the subscriber's response to a run. failed is nil after success.
type runResult struct {
	failed *modelTransaction
	err    error
}

// modelConnection is a backend with its unread input and its undelivered results.
type modelConnection struct {
	runs      [][]Transaction
	results   []runResult
	hasFailed bool
	// stepShare is the probability that the backend or its responses proceed when they are chosen.
	stepShare float64
}

// plantedBug changes the scheduler's input or output, as a defect in it would.
type plantedBug struct {
	changeLimits func(*Limits)
	changeRun    func(*Run)
}

// simulation interleaves the reader, the backends, their responses and faults at random.
type simulation struct {
	random          *rand.Rand
	bug             plantedBug
	limits          Limits
	conflictLSN     pg.LSN // of the entry that the subscriber rejects, or 0
	hasUntrackedRow bool
	submitShare     float64 // probability that the reader submits the open batch
	faultCount      int     // remaining
	now             Microseconds

	subscriber  *modelSubscriber
	applier     *modelApplier
	connections []modelConnection
	replayed    modelTransaction // the entries in its range are applied alone
}

// runSimulation returns the first violation, or nil.
func runSimulation(seed uint64, bug plantedBug) error {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{random: random, bug: bug, hasUntrackedRow: random.IntN(4) == 0, submitShare: random.Float64() / 2, faultCount: random.IntN(6)}
	s.limits = Limits{MaxWorkerCount: 2 + random.IntN(9), MaxPreparedCount: 1 << random.IntN(7), IsPollingAllowed: random.IntN(2) == 0}
	entries := generateStream(random, s.limits.MaxPreparedCount, s.hasUntrackedRow)
	if random.IntN(4) == 0 {
		s.conflictLSN = addConflict(random, entries)
	}
	s.subscriber = &modelSubscriber{entries: entries, maxPreparedCount: s.limits.MaxPreparedCount}
	if bug.changeLimits != nil {
		bug.changeLimits(&s.limits)
	}
	err := s.restartSession(0)
	for eventCount := 0; err == nil; eventCount++ {
		if eventCount > 5_000_000 {
			return newViolation("livelock", "the position is %d after %d events", s.subscriber.visibleLSN, eventCount)
		}
		s.now += Microseconds(random.IntN(2000))
		err = s.runRandomEvent()
	}
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}

// restartSession aborts all open transactions, keeps recordCount WAL records, and recovers as the store does.
func (s *simulation) restartSession(recordCount int) error {
	if err := s.subscriber.recoverWAL(recordCount); err != nil {
		return err
	}
	for s.subscriber.visibleLSN < s.subscriber.lastBatch.getFinalLSN() {
		if err := s.subscriber.appendRecord(walRecord{verdict: s.subscriber.entries[s.subscriber.visibleLSN].verdict}); err != nil {
			return err
		}
	}
	s.applier = newModelApplier(s.limits, s.subscriber)
	s.connections = make([]modelConnection, s.limits.MaxWorkerCount)
	for index := range s.connections {
		s.connections[index].stepShare = 1 / float64(int(1)<<s.random.IntN(5))
	}
	return nil
}

// runRandomEvent lets one actor proceed: the reader, a backend, or the response of a backend.
func (s *simulation) runRandomEvent() error {
	if s.takeFault() {
		lostCount := s.random.IntN(len(s.subscriber.wal) - s.subscriber.flushedCount + 1)
		return s.restartSession(len(s.subscriber.wal) - lostCount)
	}
	actorCount := 1 + 2*len(s.connections)
	firstActor := s.random.IntN(actorCount)
	// The first pass skips the slow actors at random.
	for offset := range 2 * actorCount {
		actor := (firstActor + offset) % actorCount
		var err error
		switch worker := WorkerID((actor - 1) / 2); {
		case actor == 0:
			err = s.readEntry()
		case offset < actorCount && s.random.Float64() > s.connections[worker].stepShare:
			continue
		case actor%2 == 0:
			err = s.executeStep(&s.connections[worker])
		default:
			err = s.deliverResult(worker)
		}
		if !errors.Is(err, errBlocked) {
			return err
		}
	}
	return s.handleStandstill()
}

func (s *simulation) takeFault() bool {
	if s.faultCount == 0 || s.random.IntN(500) > 0 {
		return false
	}
	s.faultCount--
	return true
}

// handleStandstill ends the simulation, or cancels a wait for the untracked row as the applier's lock watcher does.
func (s *simulation) handleStandstill() error {
	for _, connection := range s.connections {
		if len(connection.runs) > 0 && connection.runs[0][0].Steps[0].Kind == Write && s.hasUntrackedRow {
			return s.replayTransaction(connection.runs[0][0].Payload.(*modelTransaction))
		}
	}
	switch {
	case int(s.subscriber.visibleLSN) < len(s.subscriber.entries) || !s.applier.scheduler.IsDrained():
		return newViolation("deadlock", "nothing can proceed at position %d", s.subscriber.visibleLSN)
	case s.conflictLSN != 0:
		return newViolation("P4", "the conflict at entry %d was passed", s.conflictLSN)
	}
	return s.checkPreparedTable()
}

// checkPreparedTable compares the drained scheduler's table with the subscriber.
func (s *simulation) checkPreparedTable() error {
	for _, entry := range s.subscriber.entries {
		expected := Absent
		if s.subscriber.prepared[entry.lsn] != nil {
			expected = Prepared
		}
		if actual := s.applier.scheduler.GetPrepared(entry.lsn).State; actual != expected {
			return newViolation("P3", "state of transaction %d: expected %d, actual %d", entry.lsn, expected, actual)
		}
	}
	return errFinished
}

func (s *simulation) readEntry() error {
	a := s.applier
	next := a.getNextEntry()
	isReplayed := next != nil && next.kind != verdictEntry && s.replayed.startLSN < next.lsn && next.lsn <= s.replayed.endLSN &&
		a.scheduler.GetPrepared(next.lsn).State == Absent
	switch {
	case a.scheduler.IsFull():
		return errBlocked
	case a.hasOpenEntries() && (next == nil || isReplayed || s.random.Float64() < s.submitShare):
		a.submitBatch(s.now)
	case next == nil, isReplayed && !a.scheduler.IsDrained():
		return errBlocked
	case isReplayed:
		return s.applyAlone(next)
	default:
		a.planEntry(next, s.now)
	}
	return s.performActions()
}

func (s *simulation) performActions() error {
	actions := s.applier.scheduler.TakeActions()
	for _, run := range actions.Runs {
		if s.bug.changeRun != nil {
			s.bug.changeRun(&run)
		}
		s.connections[run.Worker].runs = append(s.connections[run.Worker].runs, run.Transactions)
	}
	for _, payload := range actions.Completed {
		batch := payload.(*modelTransaction)
		if batch.getFinalLSN() > s.subscriber.visibleLSN {
			return newViolation("P1", "batch %d is reported complete at position %d", batch.sequence, s.subscriber.visibleLSN)
		}
	}
	return nil
}

func (s *simulation) executeStep(connection *modelConnection) error {
	if len(connection.runs) == 0 {
		return errBlocked
	}
	current := &connection.runs[0][0]
	transaction := current.Payload.(*modelTransaction)
	err := errInjected
	if !s.takeFault() {
		err = s.subscriber.executeStep(transaction, current.Steps[0])
	}
	if connection.hasFailed && current.Steps[0].Kind == Write && transaction.prepare == nil {
		// The batch may write too early. That must remain invisible even if the subscriber accepts the rows.
		transaction.unwritten = nil
		err = nil
	}
	switch {
	case errors.Is(err, errInjected), errors.Is(err, errConflict):
		if transaction.prepare == nil || s.subscriber.prepared[transaction.prepare.lsn] == nil {
			s.subscriber.releaseLocks(transaction)
		}
		connection.hasFailed = true
		connection.finishRun(runResult{failed: transaction, err: err})
	case err != nil:
		return err
	case len(current.Steps[0].Verdicts) > 1:
		current.Steps[0].Verdicts = current.Steps[0].Verdicts[1:]
	case len(current.Steps) > 1:
		current.Steps = current.Steps[1:]
	case len(connection.runs[0]) > 1:
		connection.runs[0] = connection.runs[0][1:]
	default:
		connection.finishRun(runResult{})
	}
	return nil
}

func (c *modelConnection) finishRun(result runResult) {
	c.runs = c.runs[1:]
	c.results = append(c.results, result)
}

func (s *simulation) deliverResult(worker WorkerID) error {
	connection := &s.connections[worker]
	if len(connection.results) == 0 {
		return errBlocked
	}
	result := connection.results[0]
	connection.results = connection.results[1:]
	switch {
	case errors.Is(result.err, errConflict):
		return s.replayTransaction(result.failed)
	case result.err != nil:
		return s.restartSession(len(s.subscriber.wal))
	}
	s.applier.scheduler.CompleteRun(worker, s.now)
	return s.performActions()
}

func (s *simulation) replayTransaction(failed *modelTransaction) error {
	s.replayed = *failed
	return s.restartSession(len(s.subscriber.wal))
}

// applyAlone applies an entry outside a run. Only its failure stops the subscription.
func (s *simulation) applyAlone(entry *streamEntry) error {
	a := s.applier
	transaction := &modelTransaction{startLSN: entry.lsn - 1, endLSN: entry.lsn, sequence: a.open.sequence, writes: entry.writes}
	if entry.kind == prepareEntry {
		transaction.prepare = entry
	}
	transaction.unwritten = slices.Clone(entry.writes)
	if err := s.subscriber.writeRows(transaction, 0); errors.Is(err, errConflict) || errors.Is(err, errBlocked) {
		return s.stopAtEntry(entry)
	} else if err != nil {
		return err
	}
	if entry.kind == prepareEntry {
		a.scheduler.SetPrepared(PreparedTransaction{LSN: entry.lsn, GID: entry.gid, State: Prepared})
		a.open.endLSN = entry.lsn
	} else {
		a.scheduler.SkipSequence()
		a.openBatch(transaction.sequence+1, entry.lsn)
	}
	return s.subscriber.finishTransaction(transaction)
}

func (s *simulation) stopAtEntry(entry *streamEntry) error {
	aheadLSNs := s.applier.scheduler.ListPreparedAhead()
	for _, lsn := range aheadLSNs {
		if err := s.subscriber.rollBackAhead(lsn); err != nil {
			return err
		}
	}
	if len(aheadLSNs) > 0 {
		return s.restartSession(len(s.subscriber.wal))
	}
	if entry.lsn != s.conflictLSN || s.subscriber.visibleLSN != entry.lsn-1 {
		return newViolation("P4", "stop at entry %d and position %d, expected entry %d", entry.lsn, s.subscriber.visibleLSN, s.conflictLSN)
	}
	return s.checkPreparedTable()
}
