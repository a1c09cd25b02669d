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
	needsCompleteRecord bool
	ownsResendList      bool             // state.PreparesToResend may be modified in place
	prepared            []store.Prepared // since the last record
	update              progressUpdate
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
	case entry.Prepare:
		prepared := store.Prepared{LSN: header.LSN, GID: header.GID, Time: header.Time}
		b.state.AddPrepared(prepared)
		b.prepared = append(b.prepared, prepared)
		b.hasChanges = true
	case entry.Heartbeat, entry.Copy:
		b.update.resumeLSN = cmp.Or(header.PrepareLSN, header.EndLSN)
	}
	b.advancePosition(header)
}

// setNeedsResend adds a PREPARE to those that the relay must send again, or removes it.
func (b *recordBuilder) setNeedsResend(lsn pg.LSN, needsResend bool) {
	// The last complete record shares the list.
	if !b.ownsResendList {
		b.state.PreparesToResend = slices.Sorted(slices.Values(b.state.PreparesToResend))
		b.ownsResendList = true
	}
	index, isListed := slices.BinarySearch(b.state.PreparesToResend, lsn)
	if needsResend && !isListed {
		b.state.PreparesToResend = slices.Insert(b.state.PreparesToResend, index, lsn)
	} else if !needsResend && isListed {
		b.state.PreparesToResend = slices.Delete(b.state.PreparesToResend, index, index+1)
	}
	b.needsCompleteRecord = true
	b.hasChanges = true
}

// finishRecord returns the next batch's record.
func (b *recordBuilder) finishRecord() *recordedBatch {
	b.state.Sequence++
	batch := &recordedBatch{sequence: b.state.Sequence, record: &store.Record{Position: b.state.Position, Prepared: b.prepared}}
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
	b.ownsResendList = false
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
