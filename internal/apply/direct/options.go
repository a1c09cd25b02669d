package direct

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

// Options has the parts of a session that every entry uses.
type Options struct {
	Control      *connection.Control
	Tables       *tablecache.Cache
	Sequencer    *order.Sequencer
	Logger       *slog.Logger
	Relay        *status.RelayClient
	Info         *protocol.StreamInfo
	Subscription *config.Subscription
	Attempt      *CopyAttempt
	// EditorAttempts and locks.Order outlast the session.
	EditorAttempts *alter.AttemptState
	LockOrder      *locks.Order
}

// newEntryWriter returns the writer of one entry. Only a Copy entry calls OpenWriter.
func (o Options) newEntryWriter(current order.Entry, openWriter func() (*target.Writer, error)) *entryWriter {
	parts := newPartWriter(current.Header, o.Control.Activity)
	parts.isRowByRow = current.IsRowByRow || current.Header.Kind == entry.Copy && o.Attempt.hasEntryFailed
	w := &entryWriter{
		Control: o.Control, partWriter: parts, tables: o.Tables, sequencer: o.Sequencer, logger: o.Logger, relay: o.Relay, info: o.Info,
		locked: map[schema.TableName]*target.Table{}, lockOrder: o.LockOrder,
	}
	w.editor = alter.NewEditor(w, alter.Options{
		Header: current.Header, Tables: o.Tables, Sequencer: o.Sequencer, Logger: o.Logger, Relay: o.Relay, Info: o.Info, Subscription: o.Subscription, Attempts: o.EditorAttempts,
		Copy: alter.CopyInput{Settings: o.Attempt.Settings, Staged: o.Attempt.Staged, HasEntryFailed: o.Attempt.hasEntryFailed, MayLackPartition: o.Attempt.mayLackPartition},
	})
	w.copy = &copyWriter{
		editor: w.editor, Control: o.Control, partWriter: parts, CopyAttempt: *o.Attempt, entry: w, tables: o.Tables, sequencer: o.Sequencer, logger: o.Logger,
		info: o.Info, openWriter: openWriter,
	}
	return w
}

// RecordBaseline calls alter.Editor.RecordBaseline at the position of state, outside any entry.
func (o Options) RecordBaseline(changes []schema.TableChange, state *order.State) error {
	header := &entry.Header{Kind: entry.Commit, LSN: state.Position.LSN, EndLSN: state.Position.LSN}
	return o.newEntryWriter(order.Entry{Header: header}, nil).editor.RecordBaseline(changes, state)
}
