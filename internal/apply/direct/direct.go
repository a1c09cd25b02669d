package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/batch"
	"pgfanout/internal/apply/locks"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// Applier applies one entry at a time through an entryWriter. It implements order.EntryWriter.
type Applier struct {
	Options
	Buffer            *batch.EntryBuffer
	Speculator        *Speculator
	AcquireIdleWriter func() (*target.Writer, error)
	LockWatcher       *locks.Watcher
	OpenWriter        func() (*target.Writer, error)
	AttachWriter      func(*pgx.Conn) (*target.Writer, error)
	// RequireCurrentSettings is that of the applier.
	RequireCurrentSettings func() error

	// HasReachedCopyEntry reports that WriteChanges has received a Copy entry.
	HasReachedCopyEntry bool

	current *entryWriter
	hasDDL  bool // the current entry changes the schema or truncates
}

func (d *Applier) WriteChanges(next order.Entry) error {
	d.HasReachedCopyEntry = d.HasReachedCopyEntry || next.Header.Kind == entry.Copy
	d.current = d.newEntryWriter(next, d.OpenWriter)
	d.current.speculation = d.Speculator.takeSpeculation(next, len(d.Buffer.Stream.Omissions.Pending) > 0)
	d.hasDDL = false
	return d.runStep(func(w *entryWriter) error {
		if err := d.writeMessages(w, next); err != nil {
			return err
		}
		if err := w.editor.FinishSchemaChanges(); err != nil || next.Header.Kind != entry.Copy {
			return err
		}
		if err := w.editor.CheckCopiedExpressions(); err != nil {
			return err
		}
		return w.copy.finishCopy()
	})
}

func (d *Applier) CommitChanges(batch *order.Batch) error {
	return d.finishEntry(func(w *entryWriter) error {
		return w.finishWrites(func(conn *pipeline.Conn) {
			w.Store.ID.QueueRecord(conn, batch.Sequence, &batch.Record)
			conn.Queue("COMMIT")
		})
	})
}

func (d *Applier) PrepareChanges() error {
	return d.finishEntry(func(w *entryWriter) error { return w.prepareWrites(w.Store.ID, w.LastSliceRemovalLSN) })
}

func (d *Applier) finishEntry(step func(*entryWriter) error) error {
	defer func() { d.current = nil }()
	err := d.runStep(step)
	if continued := d.current.speculation; continued != nil && err == nil {
		d.Logger.Info("applied a transaction that was written ahead of its commit",
			"lsn", d.current.header.LSN, "row_count", continued.rows.written.count, "omitted_row_count", continued.rows.omittedCount)
	}
	return err
}

// runStep runs a part of the current entry, and returns the error with which the session ends.
func (d *Applier) runStep(step func(*entryWriter) error) error {
	d.LockWatcher.IsSerial.Store(true)
	defer d.LockWatcher.IsSerial.Store(false)
	if err := step(d.current); err != nil {
		return d.describeFailure(d.current, err)
	}
	return nil
}

func describeLockConflict(w *entryWriter, err error, blockingLSN pg.LSN) *sessionerror.Stop {
	stop := sessionerror.NewStop(w.header, w.describeStatement(err), fmt.Errorf("it needs a lock of the prepared transaction at LSN %s, "+
		"although it did not on the publisher; the subscription continues once the publisher has committed or rolled back that transaction", blockingLSN))
	stop.State = protocol.StateBlocked
	return stop
}

// isLimitedLockWait reports whether err is a lock timeout while sqlconn.LimitLockWaitsSQL has an effect.
func isLimitedLockWait(w *entryWriter, err error) (isLimited bool) {
	return sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) && w.RunWithTimeout(func(ctx context.Context) error {
		return w.Store.Conn.QueryRow(ctx, "SELECT "+sqlconn.CanOverflowDeadlockDetectorSQL).Scan(&isLimited)
	}) == nil && isLimited
}

// describeLimitedLockWait returns a conflict with unknown blockers, after which the sequencer releases all prepared
// transactions. The next wait then has no limit, so it can cancel an autovacuum and pass overlapping queries.
// A PREPARE releases none, and is only repeated.
func describeLimitedLockWait(w *entryWriter, err error) error {
	stop := sessionerror.NewStop(w.header, w.describeStatement(err), failure.New(failure.CodeLockWait,
		"the applier repeats a short wait for a lock, because a long wait behind the subscriber's many prepared transactions could crash that server"))
	if w.header.Kind == entry.Prepare || w.sequencer.GetPreparedCount() == 0 {
		return stop
	}
	return &order.LockConflict{HasDDL: true, Cause: stop}
}

func (d *Applier) describeFailure(w *entryWriter, err error) error {
	if missing, isMissing := errors.AsType[*target.MissingExecutorError](err); isMissing {
		return cmp.Or(w.tables.RunWithTimeout(func(ctx context.Context) error { return missing.CreateExecutor(ctx, w.tables.Store.Conn) }), order.NewRestart("%v", missing))
	}
	if conflict, isConflict := errors.AsType[*order.LockConflict](err); isConflict {
		return conflict
	}
	header := w.header
	statement, _ := w.findStatement(err)
	isUniqueCheck := statement.IsRowByRow && statement.Operations[0].Kind == target.VerifyUnique
	if blockingLSNs := w.Activity.LockCancellation.ListBlockers(err); len(blockingLSNs) > 0 && !isUniqueCheck {
		conflict := &order.LockConflict{BlockingLSNs: blockingLSNs, HasDDL: d.hasDDL, IsAvoidable: w.editor.MarkCreationShared(blockingLSNs),
			Cause: describeLockConflict(w, err, blockingLSNs[0])}
		// Only a replay tells whether rows wait for a uniqueness check.
		if len(statement.Operations) == 0 || w.isRowByRow || d.hasDDL || header.Kind == entry.Copy {
			return conflict
		}
	}
	if w.SessionContext.Err() != nil || d.Buffer.Stream.HasFailed || !sessionerror.IsRejection(err) {
		return err
	}
	if (d.hasDDL || header.Kind == entry.Copy) && isLimitedLockWait(w, err) {
		return describeLimitedLockWait(w, err)
	}
	_, isServerError := errors.AsType[*pipeline.StatementError](err)
	if isServerError && !w.isRowByRow && header.Kind != entry.Copy {
		return &sessionerror.Replay{StartLSN: header.LSN, EndLSN: header.EndLSN, Cause: err}
	}
	if target.IsOutdatedModel(err) {
		return order.NewRestart("%s", sessionerror.DescribeCause(err))
	}
	stop := sessionerror.NewStop(header, w.describeStatement(err), w.addRemedy(err))
	if sessionerror.Classify(err) == protocol.StateConflict && w.copy.hasEntryFailed && statement.Table != nil && slices.Contains(w.editor.Copy.IntersectedTables, statement.Table.Source.OID) {
		return w.RequireCopy(entry.CopyRequired{Table: statement.Table.Source.Name, Reason: "a change conflicts with the rows that its canceled copy has left"})
	}
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		if isUniqueCheck {
			stop.State = protocol.StateConflict
			stop.Text += "; a pending prepared transaction has written the same value of a deferrable unique constraint, or holds a lock"
		}
		stop.Text += w.tables.DescribeLockHolders()
	}
	return w.editor.RequireVerdict(stop)
}

func (d *Applier) writeMessages(w *entryWriter, current order.Entry) (err error) {
	if current.HasTransaction {
		err = d.beginTransaction(w, current.IsInDoubt)
	}
	d.Buffer.Buffered.ClearChanges()
	hasSchemaChange, hasCheckedSettings := false, false
	for err == nil {
		var message entry.Message
		if message, err = d.Buffer.Stream.ReadMessage(); err != nil || message.GetKind() == entry.MessageEnd {
			break
		}
		d.hasDDL = d.hasDDL || message.GetKind() == entry.MessageSchemaChange || message.GetKind() == entry.MessageTruncate
		if (d.hasDDL || current.Header.Kind == entry.Copy) && !hasCheckedSettings {
			hasCheckedSettings = true
			if err = d.RequireCurrentSettings(); err != nil {
				break
			}
		}
		if message.GetKind() == entry.MessageSchemaChange && current.HasTransaction {
			hasSchemaChange = true
			w.writer.OmitGuards()
		}
		if d.hasDDL && w.isRowByRow && current.HasTransaction {
			w.writer.OmitGuards() // TRUNCATE makes an invalid index valid
		}
		if hasSchemaChange || current.Header.Kind == entry.Copy {
			if err = w.editor.RecordWrittenSources(message); err != nil {
				break
			}
		}
		if message.GetKind() == entry.MessageMovedRow {
			err = d.applyMovedRows(w, message, current.IsSkipped)
		} else {
			err = w.applyMessage(message, current.IsSkipped)
		}
	}
	if err == nil && hasSchemaChange {
		return w.tables.RequireCurrentModels(w.writtenOIDs)
	}
	return err
}

func (d *Applier) beginTransaction(w *entryWriter, isInDoubt bool) error {
	writer, err := w.copy.takePreinstalledWriter(d.AttachWriter)
	if writer != nil {
		w.continueWrites(writer)
	} else if err == nil {
		if writer, err = d.AcquireIdleWriter(); err == nil {
			w.beginWrites(writer)
		}
	}
	if err != nil {
		return err
	}
	if isInDoubt {
		w.writer.Conn.Queue(store.MarkInDoubtSQL)
	}
	if w.header.Kind == entry.Copy {
		w.writer.Conn.Queue(sqlconn.LimitLockWaitsSQL)
	}
	for _, buffered := range d.Buffer.Buffered.Changes {
		if buffered.Truncation != nil {
			d.hasDDL = true
			if w.isRowByRow {
				w.writer.OmitGuards()
			}
			err = w.applyMessage(buffered.Truncation.Message, false)
		} else {
			err = w.addOperation(buffered.Table, buffered.Operation)
		}
		if err != nil {
			return err
		}
	}
	w.partSize = d.Buffer.Buffered.Size
	return nil
}
