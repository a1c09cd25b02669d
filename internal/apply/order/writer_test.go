package order

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// modelWriter turns messages into the writes of a modelTransaction. With its modelExecutor, it implements
// Batcher and EntryWriter.
type modelWriter struct {
	*modelExecutor
	stream *modelStream

	buffered     []*streamEntry
	open, alone  *modelTransaction
	writeIndexes map[int]schedule.CommitIndex // of the last write of each row
	barrier      schedule.CommitIndex         // of the last write of unknown rows
}

func (w *modelWriter) BufferChanges(*entry.Header) (isComplete bool, err error) {
	for {
		message, err := w.stream.ReadMessage()
		if err != nil || message.GetKind() == entry.MessageEnd {
			return true, err
		}
		change := w.stream.parseChange(message)
		if message.GetKind() == entry.MessageSchemaChange || change.isLarge {
			w.stream.UnreadMessages(message)
			return false, nil
		}
		w.buffered = append(w.buffered, change)
	}
}

func (w *modelWriter) NeedsOwnBatch() bool { return len(w.open.writes) > 0 && w.random.IntN(30) == 0 }

func (w *modelWriter) IsFull() bool { return len(w.open.writes) > 100 }

func (w *modelWriter) planBuffered(t *modelTransaction) {
	for _, change := range w.buffered {
		t.entryLSNs = append(t.entryLSNs, change.LSN)
		for _, write := range change.writes {
			write.dependency = max(w.writeIndexes[write.row], w.barrier)
			if index := slices.IndexFunc(t.writes, func(other rowWrite) bool { return other.row == write.row }); index >= 0 {
				write.dependency = t.writes[index].dependency
			}
			t.writes = append(t.writes, write)
		}
	}
	w.buffered = nil
}

func (w *modelWriter) trackWrites(writes []rowWrite, index schedule.CommitIndex) {
	for _, write := range writes {
		if write.row != untrackedRow {
			w.writeIndexes[write.row] = index
		}
	}
}

func (w *modelWriter) PlanCommit() error {
	w.planBuffered(w.open)
	w.trackWrites(w.open.writes, schedule.GetCommitIndex(w.submittedSequence+1))
	return nil
}

func (w *modelWriter) PlanPrepare(header *entry.Header, maxIndex schedule.CommitIndex) (schedule.Changes, Keys, error) {
	if err := w.checkRepeatedPrepare(header); err != nil {
		return schedule.Changes{}, "", err
	}
	t := &modelTransaction{prepare: new(*header)}
	w.planBuffered(t)
	for index := range t.writes {
		t.writes[index].dependency = min(t.writes[index].dependency, maxIndex)
	}
	keys := []byte{0} // Keys of a transaction without rows must not be empty
	for _, write := range t.writes {
		keys = binary.AppendVarint(keys, int64(write.row))
	}
	return describeChanges(t), Keys(keys), nil
}

// checkRepeatedPrepare rejects a PREPARE that can only conflict with the entries which have passed the first one.
func (w *modelWriter) checkRepeatedPrepare(header *entry.Header) error {
	verdictLSN := w.log.getEntry(header.LSN).verdictLSN
	// A transaction whose verdict was erased has been in doubt again.
	if w.subscriber.contendedRollbacks[header.GetAnchor()] && verdictLSN >= w.log.maxErasedLSN && w.log.getEntry(verdictLSN).Kind == entry.RollbackPrepared {
		return newViolation("false conflict", "transaction %d is prepared again for its rollback", header.LSN)
	}
	return nil
}

func (w *modelWriter) PlanVerdict(keys Keys, index schedule.CommitIndex) {
	if keys == "" {
		w.barrier = index
		return
	}
	for rest := []byte(keys[1:]); len(rest) > 0; {
		row, size := binary.Varint(rest)
		w.trackWrites([]rowWrite{{row: int(row)}}, index)
		rest = rest[size:]
	}
}

func describeChanges(t *modelTransaction) schedule.Changes {
	counts := map[schedule.CommitIndex]int{}
	if len(t.writes) == 0 && t.prepare != nil {
		counts[0] = 0
	}
	for _, write := range t.writes {
		counts[write.dependency] += 1 + write.row%3*15 // so that the scheduler sees large transactions too
	}
	changes := schedule.Changes{Payload: t}
	for _, index := range slices.Sorted(maps.Keys(counts)) {
		changes.Dependencies = append(changes.Dependencies, schedule.Dependency{Index: index, OperationCount: counts[index]})
	}
	return changes
}

func (w *modelWriter) SubmitBatch(batch *Batch) error {
	closed := w.open
	closed.batch = batch
	w.open = &modelTransaction{}
	return w.submitTransaction(closed)
}

func (w *modelWriter) WriteChanges(current Entry) error {
	header := current.Header
	hasDDL := false
	for {
		message, err := w.stream.ReadMessage()
		if err != nil {
			return err
		}
		if message.GetKind() == entry.MessageEnd {
			break
		}
		if message.GetKind() == entry.MessageSchemaChange {
			hasDDL = true
		} else {
			w.buffered = append(w.buffered, w.stream.parseChange(message))
		}
	}
	w.alone = &modelTransaction{isCopy: header.Kind == entry.Copy}
	if header.Kind == entry.Prepare {
		w.alone.prepare = header
		if err := w.checkRepeatedPrepare(header); err != nil {
			return err
		}
	}
	w.planBuffered(w.alone)
	switch {
	case !current.HasTransaction:
		return nil
	case w.alone.isCopy:
		return w.writeCopy(header)
	case !hasDDL, w.log.getEntry(header.LSN).attachesPartition && current.IsInDoubt:
		return w.writeAlone(header, 0, hasDDL)
	case w.log.getEntry(header.LSN).requiresCopy:
		w.sequencer.AddPendingCopy(entry.PendingCopy{Mode: entry.CopyModePause})
		if err := w.sequencer.StoreState(); err != nil {
			return err
		}
		return NewRestart("simulated")
	}
	return w.writeAlone(header, w.log.getEntry(header.LSN).ddlLocks, true)
}

func (w *modelWriter) writeCopy(header *entry.Header) error {
	resentLSNs, err := w.sequencer.RollBackPreparesForCopy(w.stream.listUnresolved(header.EndLSN))
	if err != nil {
		return err
	}
	for _, lsn := range resentLSNs {
		if err = w.prepareEarly(w.log.getEntry(lsn)); err != nil {
			return err
		}
	}
	w.sequencer.SetSettings(Settings{Generation: 1, IsTwoPhase: true})
	return w.writeAlone(header, lockSet(w.random.IntN(2)), true)
}

// prepareEarly prepares a transaction before the current Copy entry, unless it needs a row or a lock of that entry.
func (w *modelWriter) prepareEarly(prepare *streamEntry) error {
	needsCopy := func(write rowWrite) bool {
		return write.exclusiveLocks != 0 || write.row == rejectedRow || w.subscriber.versions[write.row] != write.expectedVersion || w.subscriber.rowLocks[write.row] != nil
	}
	isRejected := len(w.subscriber.prepared) >= w.subscriber.maxPreparedCount
	if isRejected || w.sequencer.WasCopyBlocked() || prepare.ddlLocks != 0 || prepare.requiresCopy || slices.ContainsFunc(prepare.writes, needsCopy) {
		return nil
	}
	copyTransaction := w.alone
	w.alone, w.buffered = &modelTransaction{prepare: new(prepare.Header)}, []*streamEntry{prepare}
	w.planBuffered(w.alone)
	err := w.writeAlone(&prepare.Header, 0, false)
	if err == nil {
		err = w.PrepareChanges()
	}
	if err == nil {
		w.sequencer.AddEarlyPrepare(&prepare.Header)
		w.alone = copyTransaction
	}
	return err
}

// writeAlone locks one table after another, as DDL does, and then writes the rows.
func (w *modelWriter) writeAlone(header *entry.Header, ddlLocks lockSet, hasDDL bool) (err error) {
	var blockers []*modelTransaction
	for table := 0; table < tableCount && blockers == nil; table++ {
		blockers = w.subscriber.lockTables(w.alone, 0, ddlLocks&(1<<table))
	}
	if blockers == nil {
		w.alone.unwritten = slices.Clone(w.alone.writes)
		blockers, err = w.subscriber.writeRows(w.alone, ^schedule.CommitIndex(0))
	}
	switch {
	case blockers != nil:
		var lsns []pg.LSN
		for _, blocker := range blockers {
			lsns = append(lsns, blocker.prepare.LSN)
		}
		return &LockConflict{BlockingLSNs: lsns, HasDDL: hasDDL, Cause: &modelStop{lsn: header.LSN, blockingLSNs: lsns}}
	case errors.Is(err, errConflict):
		return &modelStop{lsn: header.LSN}
	}
	return err
}

func (w *modelWriter) CommitChanges(batch *Batch) error {
	w.alone.batch = batch
	return w.PrepareChanges()
}

func (w *modelWriter) PrepareChanges() error {
	err := w.runAction(func() error { return w.subscriber.finishTransaction(w.alone) })
	if errors.Is(err, errConflict) {
		return &modelStop{lsn: w.alone.prepare.LSN}
	}
	return err
}
