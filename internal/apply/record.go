package apply

import (
	"cmp"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// minRecordsPerCompaction exceeds schedule.MaxBatchCount, so that no batch awaits a record that is deleted.
const minRecordsPerCompaction = 16 * schedule.MaxBatchCount

// recordedBatch is what one commit adds to the stored state and to the progress.
type recordedBatch struct {
	sequence int64
	record   *store.Record
	obsolete cleanup // may be deleted after the commit, unless its endSequence is 0
	progressUpdate
}

// cleanup is a range of records that a complete record has made obsolete.
type cleanup struct {
	firstSequence, endSequence int64
	prepareLSNs                []int64 // of the transactions that were committed in the range
}

// recordBuilder follows the entries, and builds the record of each batch.
type recordBuilder struct {
	info *protocol.StreamInfo
	// state is the state after all entries read so far, and so is ahead of the subscriber's.
	state *store.State
	// hasChanges reports that entries have arrived since the last record.
	hasChanges bool
	// needsCompleteRecord reports a change of state that only a complete record can express.
	needsCompleteRecord  bool
	prepared             []store.Prepared // since the last record
	deferred, undeferred []pg.LSN         // since the last record
	update               progressUpdate
	// current and previous describe the records since the last compaction and since the one before.
	current, previous cleanup
}

func newRecordBuilder(info *protocol.StreamInfo, state *store.State) *recordBuilder {
	return &recordBuilder{info: info, state: state, current: cleanup{firstSequence: state.Sequence}}
}

// advancePosition moves the position past an entry, unless that is a PREPARE that is sent again. A copy at
// the position itself moves the anchor.
func (b *recordBuilder) advancePosition(header *entry.Header) {
	if header.EndLSN > b.state.Position.LSN || header.Kind == entry.Copy {
		b.state.Position = getEndPosition(b.info, b.state.Position, header)
		b.update.time = header.Time
		b.hasChanges = true
	}
}

// addEntry records an entry that is applied, other than the verdict of a tracked transaction.
func (b *recordBuilder) addEntry(header *entry.Header) {
	switch header.Kind {
	case entry.Commit:
		b.update.transactionCount++
		if header.PrepareLSN != 0 {
			b.removeDeferred(header.PrepareLSN)
		}
	case entry.RollbackPrepared:
		b.removeDeferred(header.PrepareLSN)
	case entry.Prepare:
		prepared := store.Prepared{LSN: header.LSN, GID: header.GID, Time: header.Time}
		b.state.AddPrepared(prepared)
		b.prepared = append(b.prepared, prepared)
		b.hasChanges = true
	case entry.Heartbeat, entry.Copy:
		b.update.resumeLSN = cmp.Or(header.PrepareLSN, header.EndLSN)
	}
	if header.Kind == entry.Copy {
		b.state.Deferred = nil // its complete record lists those that are unresolved as PreparesToResend
	}
	b.advancePosition(header)
}

// addDeferred records that the position passes a Prepare entry that is not applied.
func (b *recordBuilder) addDeferred(header *entry.Header) {
	if !b.state.Deferred[header.LSN] {
		b.state.AddDeferred(header.LSN)
		b.deferred = append(b.deferred, header.LSN)
	}
	b.advancePosition(header)
}

// removeDeferred records that a PREPARE, if it is deferred, will never be applied.
func (b *recordBuilder) removeDeferred(lsn pg.LSN) {
	if b.state.Deferred[lsn] {
		delete(b.state.Deferred, lsn)
		b.undeferred = append(b.undeferred, lsn)
	}
}

// removeUnprepared records that the relay need not send a PREPARE again.
func (b *recordBuilder) removeUnprepared(lsn pg.LSN) {
	b.removeDeferred(lsn)
	// The last complete record shares the list.
	b.state.PreparesToResend = slices.DeleteFunc(slices.Clone(b.state.PreparesToResend), func(listed pg.LSN) bool { return listed == lsn })
	b.needsCompleteRecord = true
	b.hasChanges = true
}

// finishRecord returns the next batch's record.
func (b *recordBuilder) finishRecord() *recordedBatch {
	b.state.Sequence++
	batch := &recordedBatch{sequence: b.state.Sequence, record: &store.Record{Position: b.state.Position, Prepared: b.prepared, Deferred: b.deferred, Undeferred: b.undeferred}}
	if batch.sequence-b.current.firstSequence >= int64(max(minRecordsPerCompaction, len(b.state.Prepared))) {
		batch.obsolete = b.previous
		b.previous = b.current
		b.previous.endSequence = batch.sequence
		b.current = cleanup{firstSequence: batch.sequence}
		b.needsCompleteRecord = true
	}
	if b.needsCompleteRecord {
		batch.record = b.state.ToRecord()
	}
	batch.progressUpdate = b.update
	b.update.transactionCount = 0
	b.prepared = nil
	b.deferred = nil
	b.undeferred = nil
	b.hasChanges = false
	b.needsCompleteRecord = false
	return batch
}

// addVerdict announces a verdict in the last record. No other entry may have been added since finishRecord.
func (b *recordBuilder) addVerdict(last *recordedBatch, header *entry.Header) {
	verdict := store.Verdict{
		PrepareLSN: header.PrepareLSN, IsCommit: header.Kind == entry.CommitPrepared, Position: getEndPosition(b.info, b.state.Position, header),
	}
	last.record.Verdicts = append(last.record.Verdicts, verdict)
	last.time = header.Time
	b.state.ApplyVerdicts(verdict)
	if verdict.IsCommit {
		last.transactionCount++
		b.current.prepareLSNs = append(b.current.prepareLSNs, int64(verdict.PrepareLSN))
	}
}
