package direct

import (
	"log/slog"
	"slices"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/batch"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/locks"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// entryWriter applies one entry of any size while no batch runs. It resolves the tables of its
// messages, and passes rows to a partWriter, DDL to an alter.Editor and copies to a copyWriter. It implements Transaction.
type entryWriter struct {
	*connection.Control
	*partWriter
	tables    *tablecache.Cache
	sequencer *order.Sequencer
	logger    *slog.Logger
	relay     *status.RelayClient
	info      *protocol.StreamInfo

	copy   *copyWriter
	locked map[schema.TableName]*target.Table // exclusively, by writer, until the entry's end
	editor *alter.Editor
	// lockOrder is nil after lockFirstTables, and hasEarlyLocks reports that this has locked a table.
	lockOrder     *locks.Order
	hasEarlyLocks bool
}

func (w *entryWriter) applyMessage(message entry.Message, isSkipped bool) error {
	kind := message.GetKind()
	if kind == entry.MessagePreviewBlock {
		return w.speculation.matchBlock(message)
	}
	if w.speculation != nil && !kind.IsRow() {
		return errSpeculationUnusable
	}
	if kind == entry.MessageSchemaChange && w.copy.precedesBarrier {
		deferred := slices.Clone(message)
		w.copy.afterBarrier = append(w.copy.afterBarrier, func() error { return w.applyMessage(deferred, isSkipped) })
		return nil
	}
	if kind == entry.MessageSchemaChange || kind == entry.MessageTruncate || kind == entry.MessageCopyChanges {
		if err := w.lockFirstTables(message); err != nil {
			return err
		}
	}
	switch {
	case kind == entry.MessageCopyRequired:
		required, err := entry.ParseCopyRequired(message)
		if err != nil {
			return err
		}
		return w.applyCopyRequired(required)
	case kind == entry.MessageFailure && !isSkipped:
		failure, err := entry.ParseFailure(message)
		if err != nil {
			return err
		}
		return failure.Error
	case kind == entry.MessageSchemaChange:
		if err := w.sequencer.FollowRenames(message); err != nil {
			return err
		}
		return w.editor.ApplySchemaChange(message)
	case w.writer == nil:
		return nil
	case kind == entry.MessageInsert || kind == entry.MessageUpdate || kind == entry.MessageDelete:
		return w.applyRow(message)
	case kind == entry.MessageTruncate:
		return w.applyTruncate(message)
	default:
		return w.copy.applyMessage(message)
	}
}

func (w *entryWriter) applyRow(message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err != nil {
		return err
	}
	table, err := w.editor.GetRowTable(message.GetKind(), row.Table)
	if err != nil {
		return err
	}
	if err = w.addOperation(table, batch.NewOperation(message, row)); err != nil {
		return err
	}
	if err = w.copy.recordKeys(row); err != nil {
		return err
	}
	return w.countChange(message)
}

func (w *entryWriter) applyTruncate(message entry.Message) error {
	truncate, err := entry.ParseTruncate(message)
	if err != nil {
		return err
	}
	truncation := &target.Truncation{RestartsIdentity: truncate.RestartIdentity}
	for _, id := range truncate.Tables {
		table, err := w.GetTable(id)
		if err != nil {
			return err
		}
		if recorder := w.copy.keyRecorders[id]; recorder != nil {
			recorder.RecordTruncation()
		}
		truncation.Tables = append(truncation.Tables, table)
		w.locked[table.Source.Name] = table
	}
	if err = w.sendPart(); err == nil {
		w.writer.WriteTruncation(truncation)
	}
	return err
}

// RequireCopy records that the current entry requires a copy. If the stream must be held, it stores
// that with the position before the entry, and returns sessionerror.ErrStreamPaused.
func (w *entryWriter) RequireCopy(required entry.CopyRequired) error {
	pending := entry.PendingCopy{Table: required.Table, Mode: required.Mode, LSN: w.header.LSN}
	if w.header.Kind == entry.Copy {
		pending.Mode = entry.CopyModeExclude
	} else if pending.IsPaused() && slices.ContainsFunc(w.sequencer.GetSettings().CopyTables, func(other entry.PendingCopy) bool { return other.IsCancelable }) {
		return &sessionerror.PrecedingEntry{LSN: w.header.LSN}
	}
	w.logger.Info("a table must be copied", "table", sessionerror.ToUTF8(w.info.Encoding, required.Table.String()), "reason", sessionerror.ToUTF8(w.info.Encoding, required.Reason))
	w.sequencer.AddPendingCopy(pending)
	if !pending.IsPaused() {
		return nil
	}
	if err := w.sequencer.StoreState(); err != nil {
		return err
	}
	return sessionerror.ErrStreamPaused
}

func (w *entryWriter) GetConnection() *connection.Control { return w.Control }

func (w *entryWriter) GetWriter() *target.Writer { return w.writer }

func (w *entryWriter) FinishSourceTransaction() { w.partPlanner.FinishTransaction(w.part) }
