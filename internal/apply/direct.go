package apply

import (
	"errors"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// directApplier applies the current entry alone, after all earlier ones, through an entryWriter.
type directApplier struct {
	stream      *streamReader
	batcher     *batcher
	editor      *stateEditor
	lockWatcher *lockWatcher
	staged      *stagedEntry
	newWriter   func() *entryWriter
}

// applyEntry continues after the staged changes with next, unless that is nil.
func (d *directApplier) applyEntry(next entry.Message) error {
	if err := d.batcher.drainBatches(); err != nil {
		return err
	}
	// The planner does not see the entry's keys.
	d.batcher.planner.AddVerdict(nil, schedule.GetVerdictIndex(d.batcher.getOpenSequence()-1))
	d.lockWatcher.isFinal.Store(len(d.batcher.executor.listPreparedAhead()) == 0 || d.staged.header.Kind == entry.Copy)
	defer d.lockWatcher.isFinal.Store(false)
	w := d.newWriter()
	err := d.writeChanges(w, next)
	if err == nil {
		err = w.finishSchemaChanges()
	}
	if err == nil {
		err = d.finishEntry(w)
	}
	if err == nil {
		return nil
	}
	// The state may now describe a part of the entry, so no further batch is submitted.
	d.batcher.records.hasChanges = false
	return d.describeFailure(w, err)
}

func (d *directApplier) describeFailure(w *entryWriter, err error) error {
	header := &d.staged.header
	if w.sessionContext.Err() != nil || d.stream.hasFailed || !isRejection(err) {
		return err
	}
	_, isServerError := errors.AsType[*pipeline.StatementError](err)
	if isServerError && !w.isRowByRow && header.Kind != entry.Copy {
		return &replayError{startLSN: header.LSN, endLSN: header.EndLSN, cause: err}
	}
	stop := newStopError(header, w.describeStatement(err), err)
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		if statement, _ := w.findStatement(err); statement.IsRowByRow && statement.Operations[0].Kind == target.VerifyUnique {
			stop.state = protocol.StateConflict
			stop.text += "; a pending prepared transaction has written the same value of a deferrable unique constraint, or holds a lock"
		}
		stop.text += w.tables.describeLockHolders()
	}
	return stop
}

func (d *directApplier) writeChanges(w *entryWriter, next entry.Message) (err error) {
	header := &d.staged.header
	isPrepared := header.Kind == entry.Prepare && d.batcher.executor.getPreparedState(header.LSN) == schedule.PreparedAhead
	if !d.staged.isSkipped && !d.staged.isVerdict() && !isPrepared {
		err = d.beginTransaction(w)
	}
	if err == nil && next == nil {
		next, err = d.stream.readMessage()
	}
	for err == nil && next.GetKind() != entry.MessageEnd {
		if err = w.applyMessage(next, d.staged.isSkipped); err == nil {
			next, err = d.stream.readMessage()
		}
	}
	return err
}

func (d *directApplier) beginTransaction(w *entryWriter) error {
	writer, err := d.batcher.executor.borrowWriter()
	if err != nil {
		return err
	}
	w.writer = writer
	w.writer.Conn.Begin()
	w.openPart()
	for _, staged := range d.staged.changes {
		if staged.truncation != nil {
			err = w.applyMessage(staged.truncation.message, false)
		} else {
			err = w.addOperation(staged.table, staged.Operation)
		}
		if err != nil {
			return err
		}
	}
	w.partSize = d.staged.size
	d.staged.clearChanges()
	return nil
}

func (d *directApplier) finishEntry(w *entryWriter) error {
	header := &d.staged.header
	if d.staged.isSkipped {
		w.logger.Warn("skipped a transaction on request", "lsn", header.LSN, "xid", header.XID)
		if err := d.editor.skipEntry(); err != nil {
			return err
		}
	}
	switch {
	case d.staged.isVerdict():
		if err := d.batcher.planEntry(d.staged); err != nil {
			return err
		}
		return d.batcher.drainBatches()
	case d.staged.isSkipped:
		d.batcher.records.advancePosition(header)
		return d.batcher.drainBatches()
	case header.Kind == entry.Prepare:
		return d.finishPrepare(w)
	case header.Kind == entry.Copy:
		if err := w.finishCopy(); err != nil {
			return err
		}
	}
	d.batcher.records.addEntry(header)
	return d.batcher.commitRecord(func(sequence int64, record *store.Record) error {
		return w.finishWrites(func(conn *pipeline.Conn) {
			w.store.ID.QueueRecord(conn, sequence, record, 0)
			conn.Queue("COMMIT")
		})
	})
}

func (d *directApplier) finishPrepare(w *entryWriter) error {
	header := &d.staged.header
	if w.writer != nil {
		err := w.finishWrites(func(conn *pipeline.Conn) {
			(&prepareTransaction{header: *header}).queueStart(conn, w.store.ID, 0)
			conn.QueueUnnamed()
		})
		if err != nil {
			return err
		}
	}
	d.batcher.executor.setPreparedState(header.LSN, header.GID, schedule.Prepared)
	d.batcher.records.addEntry(header)
	return nil
}
