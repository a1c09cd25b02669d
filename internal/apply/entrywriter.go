package apply

import (
	"log/slog"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/plan"
	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

const (
	// maxCommitIndex is a commit index after all others.
	maxCommitIndex = ^schedule.CommitIndex(0)
	// maxPartSize is the size of the parts in which a directly applied entry is sent.
	maxPartSize = 2 << 20
)

// entryWriter applies one entry of any size while no batch runs. It sends the entry in parts, and
// plans one part while the server executes the previous one.
type entryWriter struct {
	*controlConnection
	tables    *tableCache
	sequencer *order.Sequencer
	logger    *slog.Logger
	progress  *progress
	info      *protocol.StreamInfo
	header    *entry.Header

	writer     *target.Writer // nil if the entry's changes are not to be written
	isRowByRow bool
	copy       copySwitch
	locked     map[schema.TableName]*target.Table // exclusively, by writer, until the entry's end
	schema     schemaState

	leadingInserts plan.Statement // of the current part; they precede the operations of part
	partPlanner    plan.Planner
	part           *plan.Batch
	partSequence   int64
	partSize       int
	isPartSent     bool
	// queued and sent describe the statements of the last two parts, by their index in the sequence.
	queued, sent map[int]plan.Statement
}

func (w *entryWriter) applyMessage(message entry.Message, isSkipped bool) error {
	kind := message.GetKind()
	switch {
	case kind == entry.MessageCopyRequired:
		required, err := entry.ParseCopyRequired(message)
		if err != nil {
			return err
		}
		return w.recordPendingCopy(required)
	case kind == entry.MessageFailure && !isSkipped:
		failure, err := entry.ParseFailure(message)
		if err != nil {
			return err
		}
		return failure.Error
	case kind == entry.MessageSchemaChange:
		return w.applySchemaChange(message)
	case w.writer == nil:
		return nil
	case kind == entry.MessageInsert || kind == entry.MessageUpdate || kind == entry.MessageDelete:
		return w.applyRow(message)
	case kind == entry.MessageTruncate:
		return w.applyTruncate(message)
	default:
		return w.applyCopyMessage(message)
	}
}

func (w *entryWriter) applyRow(message entry.Message) error {
	row, err := entry.ParseRow(message)
	if err != nil {
		return err
	}
	table, err := w.getRowTable(message.GetKind(), row.Table)
	if err != nil {
		return err
	}
	if err = w.addOperation(table, newOperation(message, row)); err != nil {
		return err
	}
	w.partSize += getChangeSize(message)
	if w.partSize >= maxPartSize {
		return w.sendPart()
	}
	return nil
}

func (w *entryWriter) applyTruncate(message entry.Message) error {
	truncate, err := entry.ParseTruncate(message)
	if err != nil {
		return err
	}
	truncation := &target.Truncation{RestartsIdentity: truncate.RestartIdentity}
	for _, id := range truncate.Tables {
		table, err := w.getTable(id)
		if err != nil {
			return err
		}
		truncation.Tables = append(truncation.Tables, table)
		w.locked[table.Source.Name] = table
	}
	if err = w.sendPart(); err == nil {
		w.writer.WriteTruncation(truncation)
	}
	return err
}
