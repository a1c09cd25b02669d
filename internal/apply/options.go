package apply

import (
	"log/slog"

	"pgfanout/internal/apply/alter"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/apply/locks"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/status"
	"pgfanout/internal/apply/tablecache"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// entryOptions has the parts of a session that every entry uses.
type entryOptions struct {
	control      *connection.Control
	tables       *tablecache.Cache
	sequencer    *order.Sequencer
	logger       *slog.Logger
	relay        *status.RelayClient
	info         *protocol.StreamInfo
	subscription *config.Subscription
	attempt      *copyAttempt
	// editorAttempts and locks.Order outlast the session.
	editorAttempts *alter.AttemptState
	lockOrder      *locks.Order
}

// newEntryWriter returns the writer of one entry. Only a Copy entry calls OpenWriter.
func (o entryOptions) newEntryWriter(current order.Entry, openWriter func() (*target.Writer, error)) *entryWriter {
	parts := newPartWriter(current.Header, o.control.Activity)
	parts.isRowByRow = current.IsRowByRow || current.Header.Kind == entry.Copy && o.attempt.hasEntryFailed
	w := &entryWriter{
		Control: o.control, partWriter: parts, tables: o.tables, sequencer: o.sequencer, logger: o.logger, relay: o.relay, info: o.info,
		locked: map[schema.TableName]*target.Table{}, lockOrder: o.lockOrder,
	}
	w.editor = alter.NewEditor(w, alter.Options{
		Header: current.Header, Tables: o.tables, Sequencer: o.sequencer, Logger: o.logger, Relay: o.relay, Info: o.info, Subscription: o.subscription, Attempts: o.editorAttempts,
		Copy: alter.CopyInput{Settings: o.attempt.settings, Staged: o.attempt.staged, HasEntryFailed: o.attempt.hasEntryFailed, MayLackPartition: o.attempt.mayLackPartition},
	})
	w.copy = &copyWriter{
		editor: w.editor, Control: o.control, partWriter: parts, copyAttempt: *o.attempt, entry: w, tables: o.tables, sequencer: o.sequencer, logger: o.logger,
		info: o.info, openWriter: openWriter,
	}
	return w
}

// recordBaseline calls alter.Editor.RecordBaseline at the position of state, outside any entry.
func (o entryOptions) recordBaseline(changes []schema.TableChange, state *order.State) error {
	header := &entry.Header{Kind: entry.Commit, LSN: state.Position.LSN, EndLSN: state.Position.LSN}
	return o.newEntryWriter(order.Entry{Header: header}, nil).editor.RecordBaseline(changes, state)
}
