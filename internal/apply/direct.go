package apply

import (
	"context"
	"errors"
	"slices"
	"strings"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// allPassed is a point after all others.
	allPassed = ^plan.Point(0)
	// maxPartSize is the size of the parts in which a directly applied entry is sent.
	maxPartSize = 2 << 20
)

// directWriter applies one entry of any size while no job runs. It sends the entry in parts, and
// plans one part while the server executes the previous one.
type directWriter struct {
	*session
	writer      *target.Writer // nil if the entry's changes are not to be written
	isExactMode bool
	copyStart   *entry.CopyStart
	locked      map[schema.TableName]*target.Table // exclusively, by writer, until the entry's end
	// firstAddedNumbers holds the lowest attnum that the entry has added, by the publisher's table OID.
	firstAddedNumbers map[pg.OID]int16

	insertSequence insertSequence

	leadingInserts plan.Statement // of the current part; they precede the operations of part
	partPlanner    plan.Planner
	part           *plan.Batch
	partSequence   int64
	partSize       int
	isPartSent     bool
	// queued and sent describe the statements of the last two parts, by their index in the sequence.
	queued, sent map[int]plan.Statement
}

// applyDirectly applies the current entry alone. It continues after the staged rows with next,
// unless that is nil.
func (s *session) applyDirectly(next entry.Message) error {
	if err := s.drainJobs(); err != nil {
		return err
	}
	s.planner.AddVerdict(nil, s.getPassed())
	d := &directWriter{
		session: s, isExactMode: s.isExact(), queued: map[int]plan.Statement{}, locked: map[schema.TableName]*target.Table{},
		firstAddedNumbers: map[pg.OID]int16{},
	}
	err := d.applyEntry(next)
	if err == nil {
		return nil
	}
	// The session's state may now describe a part of the entry, so no further job is submitted.
	s.isBatchOpen = false
	if s.ctx.Err() != nil || s.streamFailed || !isRejection(err) {
		return err
	}
	_, isServerError := errors.AsType[*pipeline.StatementError](err)
	if isServerError && !d.isExactMode && s.header.Kind != entry.Copy {
		return &replayError{startLSN: s.header.LSN, endLSN: s.header.EndLSN, cause: err}
	}
	stop := newStopError(&s.header, d.describeStatement(err), err)
	if sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		if statement, _ := d.findStatement(err); statement.IsExact && statement.Operations[0].Kind == target.VerifyUnique {
			stop.state = protocol.StateConflict
			stop.text += "; a pending prepared transaction has written the same value of a deferrable unique constraint, or holds a lock"
		}
		stop.text += s.describeLockHolders()
	}
	return stop
}

func (d *directWriter) applyEntry(next entry.Message) (err error) {
	header := &d.header
	isSkipped := header.LSN == d.skipLSN && header.Kind != entry.Copy
	isVerdict := header.Kind == entry.CommitPrepared || header.Kind == entry.RollbackPrepared
	_, isPrepared := d.untracked[header.LSN]
	if !isSkipped && !isVerdict && (!isPrepared || header.Kind != entry.Prepare) {
		if d.directConnection == nil {
			if d.directConnection, err = d.openWriter(); err != nil {
				return err
			}
		}
		d.writer = d.directConnection
		d.writer.Conn.Begin()
		d.openPart()
		for _, staged := range d.staged {
			if err = d.addOperation(staged.table, staged.Operation); err != nil {
				return err
			}
		}
		d.partSize = d.stagedSize
	}
	for ; next == nil || next.GetKind() != entry.MessageEnd; next, err = d.readMessage() {
		if err == nil && next != nil {
			err = d.applyMessage(next, isSkipped)
		}
		if err != nil {
			return err
		}
	}
	if isSkipped {
		d.logger.Warn("skipped a transaction on request", "lsn", header.LSN, "xid", header.XID)
		if _, isTracked := d.state.Prepared[header.PrepareLSN]; isVerdict && isTracked {
			return d.skipVerdict()
		}
	}
	return d.finishEntry(isSkipped, isVerdict)
}

func (d *directWriter) applyMessage(message entry.Message, isSkipped bool) error {
	kind := message.GetKind()
	if kind != entry.MessageInsert {
		if err := d.finishInsertSequence(); err != nil {
			return err
		}
	}
	switch {
	case kind == entry.MessageCopyRequired:
		required, err := entry.ParseCopyRequired(message)
		d.logger.Info("a table must be copied", "table", toUTF8(d.info.Encoding, required.Table.String()), "reason", toUTF8(d.info.Encoding, required.Reason))
		d.state.AddCopyTable(required.Table)
		d.needsCompleteRecord = true
		return err
	case kind == entry.MessageFailure && !isSkipped:
		failure, err := entry.ParseFailure(message)
		if err != nil {
			return err
		}
		return newBlockedError("%s", failure.Text)
	case kind == entry.MessageAdded:
		return d.applyAdded(message)
	case d.writer == nil:
		return nil
	case kind == entry.MessageInsert || kind == entry.MessageUpdate || kind == entry.MessageDelete:
		return d.applyRow(message)
	case kind == entry.MessageTruncate:
		return d.applyTruncate(message)
	case kind == entry.MessageCreated:
		return d.applyCreated(message)
	case kind == entry.MessageRenamed:
		return d.applyRenamed(message)
	case kind == entry.MessageFill:
		return d.applyFill(message)
	case kind == entry.MessageCopyStart && d.header.Kind == entry.Copy:
		return d.startCopy(message)
	default:
		return newSequenceError("a message of kind %q in entry %s", kind, d.header.LSN)
	}
}

func (d *directWriter) getTable(id schema.TableID) (*target.Table, error) {
	if table := d.loaded[id]; table != nil {
		return table, nil
	}
	if err := d.sendPart(); err != nil {
		return nil, err
	}
	table, isFirstUse, err := d.activateTable(id, d.locked)
	// A copy records its tables in its own transaction, once it has seen that it may write them.
	if err != nil || d.header.Kind == entry.Copy {
		return table, err
	}
	if isFirstUse {
		if err = d.requireReplaceable(table); err != nil {
			return nil, err
		}
		if err = d.runWithTimeout(func(ctx context.Context) error { return d.store.AddTables(ctx, table.Source.Name) }); err != nil {
			return nil, err
		}
	}
	return table, d.checkColumnNumbers(table)
}

func (d *directWriter) applyRow(message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err != nil {
		return err
	}
	table, err := d.getTable(row.Table)
	if err == nil && d.copyStart != nil && message.GetKind() == entry.MessageInsert {
		err = d.countCopiedRow(table)
	}
	if err != nil {
		return err
	}
	// A copy is never replayed, so the commits that follow its rows must not cause a false conflict.
	if d.header.Kind == entry.Copy && !d.isExactMode && message.GetKind() != entry.MessageInsert {
		if err = d.sendPart(); err != nil {
			return err
		}
		d.isExactMode = true
		d.openPart()
	}
	if err = d.addOperation(table, newOperation(message, row)); err != nil {
		return err
	}
	if d.partSize += getChangeSize(message); d.partSize >= maxPartSize {
		return d.sendPart()
	}
	return nil
}

func (d *directWriter) applyTruncate(message entry.Message) error {
	truncate, err := entry.ParseTruncate(message)
	if err != nil {
		return err
	}
	var names []string
	for _, id := range truncate.Tables {
		table, err := d.getTable(id)
		if err != nil {
			return err
		}
		names, d.locked[table.Source.Name] = append(names, table.GetSQLName()), table
	}
	sql := "TRUNCATE " + strings.Join(slices.Compact(names), ", ")
	if truncate.RestartIdentity {
		sql += " RESTART IDENTITY"
	}
	if err = d.sendPart(); err == nil {
		d.writer.Conn.Queue(sql)
	}
	return err
}

func (d *directWriter) applyFill(message entry.Message) error {
	fill, err := entry.ParseFill(message)
	if err != nil {
		return err
	}
	source, column, err := d.getSourceColumn(fill.Table, fill.ColumnIndex)
	if err != nil {
		return err
	}
	// The Fill messages of a table arrive in ascending order of attnum.
	if d.firstAddedNumbers[source.OID] == 0 {
		d.firstAddedNumbers[source.OID] = column.Number
	}
	table, err := d.getTable(fill.Table)
	if err != nil {
		return err
	}
	if err = d.sendPart(); err != nil {
		return err
	}
	return d.writer.WriteFill(table, int(fill.ColumnIndex), fill.Value)
}

func (d *directWriter) finishEntry(isSkipped, isVerdict bool) error {
	header := &d.header
	switch {
	case isVerdict:
		if err := d.planEntry(); err != nil {
			return err
		}
		return d.drainJobs()
	case isSkipped:
		d.state.OwedPrepares = slices.DeleteFunc(slices.Clone(d.state.OwedPrepares), func(lsn pg.LSN) bool { return lsn == header.LSN })
		d.needsCompleteRecord, d.isBatchOpen = true, true
		d.advancePosition()
		return d.drainJobs()
	case header.Kind == entry.Prepare:
		if !d.adoptPrepared() {
			if err := d.finishWrites(d.queuePrepare); err != nil {
				return err
			}
		}
		d.trackPrepared()
		d.advancePosition()
		return nil
	case header.Kind == entry.Copy:
		if err := d.finishCopy(); err != nil {
			return err
		}
	default:
		d.open.transactionCount++
	}
	d.advancePosition()
	committed := d.closeJob(nil)
	err := d.finishWrites(func(conn *pipeline.Conn) {
		d.store.ID.QueueRecord(conn, committed.sequence, committed.record)
		conn.Queue("COMMIT")
	})
	if err == nil {
		d.retireJob(committed)
	}
	return err
}

func (d *directWriter) queuePrepare(conn *pipeline.Conn) {
	d.store.ID.QueueMarker(conn, d.header.LSN)
	conn.ParseUnnamed(store.GetPrepareSQL(d.header.GID))
	conn.QueueUnnamed()
}

// skipVerdict stops tracking a transaction that was ended by hand. One that is still prepared, as
// when the entry was stopped for its schema change, gets its verdict.
func (d *directWriter) skipVerdict() error {
	err := d.runWithTimeout(func(ctx context.Context) error {
		prepared, err := d.store.ListPrepared(ctx)
		if _, isPrepared := prepared[d.header.PrepareLSN]; err == nil && !isPrepared {
			delete(d.state.Prepared, d.header.PrepareLSN)
			d.needsCompleteRecord = true
		}
		return err
	})
	if err != nil {
		return err
	}
	return d.finishEntry(true, true)
}
