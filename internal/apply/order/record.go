package order

import (
	"cmp"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// DefaultCompactionInterval is the default of Options.CompactionInterval.
const DefaultCompactionInterval = 16 * schedule.MaxBatchCount

// Batch is what one commit adds to the stored state and to the progress.
type Batch struct {
	Sequence int64
	StartLSN pg.LSN // the position before the batch
	Record   Record
	// VerdictGIDs has the GID of each of Record.Verdicts.
	VerdictGIDs []string
	// ReplayedVerdict is the verdict's entry if that is replayed alone, so that its failure is a conflict.
	ReplayedVerdict *entry.Header
	// Obsolete may be deleted once the batch is complete, unless its EndSequence is 0.
	Obsolete Cleanup
	Progress
}

// Progress is what a batch adds to an applier's report besides its record.
type Progress struct {
	Time             pg.Timestamp // of the last entry
	TransactionCount int64
	// ResumeLSN is a position below every PREPARE that is unresolved after the batch, or 0 if unknown.
	// Without two_phase, the relay needs the log from there.
	ResumeLSN pg.LSN
}

// Cleanup is the records from FirstSequence up to but excluding the complete record EndSequence.
type Cleanup struct {
	FirstSequence, EndSequence int64
	PrepareLSNs                []int64 // of the transactions that were committed in the range
}

// recordBuilder holds the state after all entries read so far, and builds the record of each batch.
type recordBuilder struct {
	table    preparedTable
	settings Settings // without PreparesToResend, Preempted and Skipped, which table has
	sequence int64    // of the last record
	position pg.Position

	// hasChanges reports that entries have arrived since the last record, whose verdicts end at startLSN.
	hasChanges bool
	// hasVerdicts reports that the last record has verdicts. Readers in SQL see the position after those only in a further record.
	hasVerdicts bool
	startLSN    pg.LSN
	progress    Progress

	compactionInterval int
	// current and previous describe the records since the last compaction and since the one before.
	current, previous Cleanup
}

func newRecordBuilder(state *State, compactionInterval int) recordBuilder {
	b := recordBuilder{
		table: newPreparedTable(), settings: state.Settings, sequence: state.Sequence, position: state.Position, startLSN: state.Position.LSN,
		compactionInterval: cmp.Or(compactionInterval, DefaultCompactionInterval), current: Cleanup{FirstSequence: state.Sequence},
	}
	b.settings.clearPrepares()
	for _, lsn := range state.PreparesToResend {
		b.table.putTransaction(&transaction{Prepared: Prepared{LSN: lsn}, recorded: released})
	}
	b.table.releasedCount = len(state.PreparesToResend)
	for lsn := range state.Deferred {
		b.table.putTransaction(&transaction{Prepared: Prepared{LSN: lsn}, recorded: deferred})
	}
	for _, lsn := range state.Preempted {
		if state.Deferred[lsn] {
			b.table.byLSN[lsn].recorded = preempted
		}
	}
	for _, stored := range state.Skipped {
		b.table.putTransaction(&transaction{Prepared: Prepared{LSN: stored.LSN}, recorded: skipped, copiedTables: stored.CopiedTables})
	}
	for _, stored := range state.Prepared {
		b.table.setActual(&transaction{Prepared: stored, recorded: tracked}, prepared)
	}
	return b
}

func (s *Settings) clearPrepares() {
	s.PreparesToResend = nil
	s.Preempted = nil
	s.Skipped = nil
}

// GetState returns a copy of the state after all entries read so far.
func (b *recordBuilder) GetState() *State {
	state := &State{Settings: b.settings, Sequence: b.sequence, Position: b.position, Prepared: make(map[pg.LSN]Prepared, b.table.preparedCount)}
	state.PreparesToResend = b.table.listLSNs(func(t *transaction) bool { return t.recorded == released })
	state.Preempted = b.table.listLSNs(func(t *transaction) bool { return t.recorded == preempted })
	for _, lsn := range b.table.listLSNs(func(t *transaction) bool { return t.recorded == skipped }) {
		state.Skipped = append(state.Skipped, SkippedPrepare{LSN: lsn, CopiedTables: b.table.byLSN[lsn].copiedTables})
	}
	for lsn, t := range b.table.byLSN {
		switch t.recorded {
		case tracked:
			state.Prepared[lsn] = t.Prepared
		case deferred, preempted:
			state.addDeferred(lsn)
		}
	}
	return state
}

// GetSettings returns the settings without their lists of PREPAREs. The caller must not modify their slices.
func (b *recordBuilder) GetSettings() Settings { return b.settings }

// SetSettings changes the settings other than their lists of PREPAREs with the next record.
func (b *recordBuilder) SetSettings(settings Settings) {
	b.settings = settings
	b.settings.clearPrepares()
	b.table.needsCompleteRecord = true
}

// AddPendingCopy records a copy with the next record.
func (b *recordBuilder) AddPendingCopy(pending entry.PendingCopy) {
	b.settings.AddPendingCopy(pending)
	b.table.needsCompleteRecord = true
}

// advancePosition moves the position past an entry, unless that is a PREPARE that is sent again. A copy at
// the position itself moves the anchor.
func (b *recordBuilder) advancePosition(header *entry.Header) {
	if header.EndLSN > b.position.LSN || header.Kind == entry.Copy {
		b.setEndPosition(header)
		b.progress.Time = header.Time
		b.hasChanges = true
	}
}

// setEndPosition keeps an anchor that is beyond the entry; see startVerdict.
func (b *recordBuilder) setEndPosition(header *entry.Header) {
	anchor := b.position.Anchor
	if b.position = header.GetEndPosition(b.position); anchor.LSN > header.EndLSN {
		b.position.Anchor = anchor
	}
}

// addEntry records an entry that is applied, other than the verdict of a tracked transaction.
func (b *recordBuilder) addEntry(header *entry.Header) {
	switch header.Kind {
	case entry.Commit:
		b.progress.TransactionCount++
		b.removeTransaction(header.PrepareLSN)
	case entry.CommitPrepared, entry.RollbackPrepared:
		b.removeTransaction(header.PrepareLSN)
	case entry.Prepare:
		b.trackPrepare(header)
	case entry.Heartbeat, entry.Copy:
		b.progress.ResumeLSN = cmp.Or(header.PrepareLSN, header.EndLSN)
	}
	b.advancePosition(header)
}

// trackPrepare records that the subscriber has prepared the transaction of a Prepare entry.
func (b *recordBuilder) trackPrepare(header *entry.Header) {
	t := b.table.getTransaction(header.LSN)
	t.Prepared = Prepared{LSN: header.LSN, GID: header.GID, Time: header.Time, Keys: t.Keys}
	b.table.setRecorded(t, tracked)
	b.table.setActual(t, prepared)
	b.hasChanges = true
}

// removeTransaction records that a transaction, if there is one at lsn, needs no PREPARE or verdict.
func (b *recordBuilder) removeTransaction(lsn pg.LSN) {
	if lsn == 0 {
		return
	}
	if t := b.table.byLSN[lsn]; t != nil && t.recorded != unrecorded {
		b.table.setRecorded(t, unrecorded)
		b.hasChanges = true
	}
}

// finishRecord returns the next batch.
func (b *recordBuilder) finishRecord() *Batch {
	b.sequence++
	batch := &Batch{Sequence: b.sequence, StartLSN: b.startLSN, Record: b.table.changes, Progress: b.progress}
	batch.Record.Position = b.position
	batch.Record.IsIncomplete = b.settings.NeedsCopy() || b.table.releasedCount > 0
	// The records of one further interval remain, since running batches wait for them.
	isCompaction := b.sequence-b.current.FirstSequence >= int64(max(b.compactionInterval, len(b.table.byLSN)))
	if isCompaction {
		batch.Obsolete = b.previous
		b.previous = b.current
		b.previous.EndSequence = b.sequence
		b.current = Cleanup{FirstSequence: b.sequence}
	}
	if isCompaction || b.table.needsCompleteRecord {
		batch.Record = *b.GetState().ToRecord()
	}
	b.table.changes = Record{}
	b.table.needsCompleteRecord = false
	b.progress.TransactionCount = 0
	b.startLSN = b.position.LSN
	b.hasChanges = false
	b.hasVerdicts = false
	return batch
}

// addVerdict announces a verdict in the last record. No other entry may have been added since finishRecord.
func (b *recordBuilder) addVerdict(last *Batch, header *entry.Header, t *transaction) {
	b.setEndPosition(header)
	b.startLSN = b.position.LSN
	b.hasVerdicts = true
	b.table.addVerdict(t, schedule.GetVerdictIndex(last.Sequence))
	verdict := Verdict{PrepareLSN: t.LSN, IsCommit: header.Kind == entry.CommitPrepared, Position: b.position}
	last.Record.Verdicts = append(last.Record.Verdicts, verdict)
	last.VerdictGIDs = append(last.VerdictGIDs, t.GID)
	last.Time = header.Time
	if verdict.IsCommit {
		last.TransactionCount++
		b.current.PrepareLSNs = append(b.current.PrepareLSNs, int64(t.LSN))
	}
}
